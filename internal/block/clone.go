package block

// A copy of an object can have holders store its blocks again under new names, so that no bytes cross a line. The
// writer learns a block's hash from its header, and signs a new header as if it had sent the data. A holder then does
// what it does for any new block, with the data from its own disk.

import (
	"errors"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The calls that clone blocks. A clone is a StoreRequest with a Source and no data.
var (
	HeaderMethod = rpc.Typed[Ref, *Header]{Method: rpc.Method{
		ID: 223, Name: "block.header", Access: rpc.Members, ReadOnly: true,
		MaxRequest: SmallRequest, MaxReply: SmallReply,
	}}
	CloneMethod = rpc.Method{
		ID: 224, Name: "block.clone", Access: rpc.Members, MaxRequest: SmallRequest, MaxReply: SmallReply,
	}
)

// ErrHalfCloned says that a clone has failed, but that a holder may have stored the twin all the same.
var ErrHalfCloned = errors.New("the block may have been cloned in one home")

// Twin is a new block that is to have the bytes of a stored one, and to lie in the same volume.
type Twin struct {
	Source     Ref
	Header     *Header // of the source, if it is known
	ID         ID
	Key        *UploadKey // of ID's upload
	Generation uint64
	Total      int64 // the bytes of that upload
	Begins     bool  // it is that upload's first block in the volume, so the holders may still turn the upload away
}

// Sign makes the twin's header from that of its source.
func (t Twin) Sign(writer identity.Secret, source Header) Header {
	return t.Key.SignAs(writer, Ref{ID: t.ID, Volume: t.Source.Volume}, t.Generation, source)
}
