package wire

import "keyroute.example/keyroute/internal/rpc"

// Named returns those of the uploads that one of the seat's current records names. It leaves out those that are
// only in shared buckets whose owners have gone, which take nobody's quota. Only hosts may ask.
var Named = quorum[[][16]byte, [][16]byte](rpc.Method{ID: 44, Name: "index.named", ReadOnly: true, MaxReply: uploadsReply})

// Kept is Named for the seat's kept records.
var Kept = quorum[[][16]byte, [][16]byte](rpc.Method{ID: 186, Name: "index.kept", ReadOnly: true, MaxReply: uploadsReply})
