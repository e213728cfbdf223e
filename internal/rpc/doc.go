// Package rpc makes reliable calls of any size up to MaxMessage between nodes, on mesh datagrams.
//
// # Wire format
//
// Numbers are big-endian. Every datagram starts with the same 10 bytes, and one of another protocol is dropped.
//
//	Bytes  Field
//	1      the protocol number (4) in the high four bits, kind in the low four
//	1      flags
//	8      call id, counted up from a random start
//
//	Kind  Name                                          Then, with sizes in bytes
//	0     request                                       method 1, credit 2, train 2, total 3, offset 3, data,
//	                                                    padding
//	1     reply                                         run 3, train 2, total 3, offset 3, data
//	2, 3  acknowledgement of a request, of a reply      run 3, train 2, credit 2, arrival 4, held 4, then up to 128
//	                                                    of (start 3, end 3)
//	4     poll                                          nothing
//	5     cancel                                        nothing
//	6     unknown call                                  nothing
//	7     notification                                  method 1, up to 900 of data
//	8, 9  ping, pong                                    arrival 4
//	10    "I am sending", to a device of the same home  nothing. The call id holds the live bytes queued 4, and for
//	                                                    how many microseconds 4.
//
//	Field          Meaning
//	credit         The KiB that the other end may have in flight. On a round trip of over 80 ms, it may have more in
//	               proportion.
//	train          The number of the train: about 8 ms of packets that are sent and acknowledged together. In a
//	               request of one packet it counts the retries, and the reply repeats it.
//	run            A random tag of one attempt at serving the call.
//	arrival, held  When the ping or the train's first packet came, and how much later the train's last did, in
//	               microseconds of the receiver's own clock.
//	start, end     The bytes that the receiver holds: sorted, and not touching.
//
//	Flag  On                            Meaning
//	0x80  request, reply                Last of a train: acknowledge it.
//	0x70  request, reply, notification  The level that the sender supports, less 3. Zero is 3 or lower, and 7 is 10
//	                                    or higher.
//	0x40  acknowledgement               The request may be a replay, so the reply is held back until the caller
//	                                    polls.
//	0x20  acknowledgement               It answers a train, so train, arrival and held are set.
//	0x10  poll, unknown call            The server had acknowledged this call.
//	0x0f  request                       The class: 0 control, 1 index, 2 live, 3 copy, 4 repair.
//	0x0f  reply                         0 success, 1 error text, 2 denied, 3 busy, 4 too large, 5 no such method, 6
//	                                    abandoned.
//
// # Methods
//
// Each method is declared once, in the package that serves it, and a test in package node checks that no two share an
// ID. Releases 0.5 and 0.6 also used 242 to 245.
//
// A node serves no program that the level has passed, and takes no answer from one. The exceptions are marked
// AnyProgram: the roster, the pieces of a release, and which laptops are awake.
package rpc
