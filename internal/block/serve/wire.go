// Package serve answers readers. Hosts and gateways' caches answer in the same way.
package serve

import (
	"math/bits"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The calls. A pull takes a Query, and its reply is an Offer followed by any bytes.
var (
	PullMethod = rpc.Method{
		ID: 81, Name: "block.pull", Access: rpc.Members, ReadOnly: true, MaxRequest: block.SmallRequest,
		MaxReply: block.SmallReply + block.MaxSize,
	}
	KeepMethod = rpc.Typed[Notice, struct{}]{
		Method: rpc.Method{
			ID: 85, Name: "block.keep", Access: rpc.Members, ReadOnly: true, MaxRequest: block.SmallRequest,
			MaxReply: block.SmallReply,
		},
	}
	DoubtMethod = rpc.Typed[block.Ref, struct{}]{
		Method: rpc.Method{
			ID: 86, Name: "block.doubt", Access: rpc.Members, MaxRequest: block.SmallRequest,
			MaxReply: block.SmallReply,
		},
	}
)

// ListedMethod says of each block whether a host's catalogue lists it.
var ListedMethod = rpc.Typed[ListedQuery, []bool]{Method: rpc.Method{
	ID: 253, Name: "block.listed", Access: rpc.Members, ReadOnly: true,
	MaxRequest: 32 * MaxListed, MaxReply: block.SmallReply,
}}

// MaxListed is the most blocks in a ListedQuery.
const MaxListed = 1024

// ListedQuery names blocks of one volume.
type ListedQuery struct {
	Volume block.Volume `cbor:"1,keyasint"`
	Blocks []block.ID   `cbor:"2,keyasint"`
}

// Query asks for a run of bytes in a block.
type Query struct {
	Ref    block.Ref `cbor:"1,keyasint"`
	Offset uint32    `cbor:"2,keyasint,omitempty"`
	Length uint32    `cbor:"3,keyasint,omitempty"`
	// Within is the longest that the bytes may take to leave. Past it the source declines, and sends only its Offer.
	Within block.Millis `cbor:"4,keyasint,omitempty"`
	// Behind, unless zero, is the most of larger replies that the bytes may overtake.
	Behind block.Millis `cbor:"7,keyasint,omitempty"`
	// Ask is set if the reader wants only the Offer.
	Ask bool `cbor:"5,keyasint,omitempty"`
	// Refer has a host decline if it knows a gateway that keeps these bytes.
	Refer bool `cbor:"6,keyasint,omitempty"`
	// Lendable says that devices which lend disk keep blocks like this one.
	Lendable bool `cbor:"12,keyasint,omitempty"`
}

// chunks is those that the query is for. It starts with a chunk, which tells their size unless it is the first.
func (q Query) chunks() Chunks {
	chunkSize := block.ChunkSize
	if q.Offset%block.ChunkSize != 0 {
		chunkSize = block.UnsignedChunkSize
	}
	return ChunksOf(int(q.Offset), int(q.Length), chunkSize)
}

// Offer is a source's answer.
type Offer struct {
	// Status is OK if the bytes follow, Busy if the source has them but does not send them, or Absent.
	Status     block.Status `cbor:"1,keyasint"`
	Wait       block.Millis `cbor:"2,keyasint,omitempty"` // until the last of the bytes would have left
	ByteNanos  uint32       `cbor:"3,keyasint,omitempty"` // what one byte takes on its line, as measured
	Overloaded bool         `cbor:"4,keyasint,omitempty"` // many readers have lately found a long queue here
	Gap        block.Millis `cbor:"5,keyasint,omitempty"` // between this block's latest readers; zero if this is the only one
	Crowd      bool         `cbor:"6,keyasint,omitempty"` // many want it at once, and there is a queue
	Lenders    []Lender     `cbor:"7,keyasint,omitempty"`
	Short      bool         `cbor:"10,keyasint,omitempty"` // the block is read too often for the lenders that it has
	Popular    bool         `cbor:"9,keyasint,omitempty"`  // another gateway has just wanted some block of this upload
	Behind     block.Millis `cbor:"8,keyasint,omitempty"`  // the larger replies that these bytes would overtake, here or on laptops of the same home
	Brokers    bool         `cbor:"12,keyasint,omitempty"` // this host knows of some device that lends disk
}

// Lender is a gateway that has part of a block in its cache or on a disk that it lends, and serves it.
type Lender struct {
	Key    identity.Key `cbor:"1,keyasint"`
	Has    Chunks       `cbor:"2,keyasint,omitempty"`
	Cost   Cost         `cbor:"3,keyasint,omitempty"`
	OnDisk bool         `cbor:"4,keyasint,omitempty"`
}

// Cost is what the bytes that a lender sends take from others.
type Cost uint8

// From least to most.
const (
	IdleLine        Cost = iota
	PublicRelayLine      // every NAT can reach it, so its uplink is needed as a relay
	RelayedLine          // it needs a relay for most readers
	HostLine             // it shares a host's uplink
)

// Notice tells a host what a gateway keeps of a block. Anyone may say that a gateway keeps nothing, but
// only the gateway itself that it keeps something.
type Notice struct {
	Block  block.ID `cbor:"1,keyasint"`
	Lender Lender   `cbor:"2,keyasint"`
	// Faulty says that the gateway was silent, slow or wrong, which speaks for its other blocks too.
	Faulty bool `cbor:"3,keyasint,omitempty"`
}

// Chunks is a set of a block's chunks. Bit 0 is the first.
type Chunks uint64

// AllChunks is a whole block of any size.
const AllChunks = ^Chunks(0)

// ChunksOf is the chunks that a run of bytes touches.
func ChunksOf(offset, length, chunkSize int) Chunks {
	first, end := offset/chunkSize, (offset+length+chunkSize-1)/chunkSize
	return Chunks(1)<<end - Chunks(1)<<first
}

// Count is how many chunks there are.
func (c Chunks) Count() int { return bits.OnesCount64(uint64(c)) }

// FirstRun is the lowest chunk and those that follow it without a gap, up to most in all.
func (c Chunks) FirstRun(most int) Chunks {
	first := bits.TrailingZeros64(uint64(c))
	length := min(most, bits.TrailingZeros64(^uint64(c>>first)))
	return (Chunks(1)<<length - 1) << first
}

// Span is the bytes of a run of chunks.
func (c Chunks) Span(blockSize, chunkSize int) (offset, length int) {
	offset = bits.TrailingZeros64(uint64(c)) * chunkSize
	return offset, min(c.Count()*chunkSize, blockSize-offset)
}
