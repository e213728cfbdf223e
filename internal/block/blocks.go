// Package block defines blocks of ciphertext, their headers and receipts, and the calls that store them.
package block

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/layout"
)

// Sizes. A block is a run of chunks, each of which its reader can authenticate alone.
const (
	ChunkSize = 16<<10 + 80    // every chunk but a block's last is exactly this long
	MaxSize   = 64 * ChunkSize // one MiB of plaintext

	// UnsignedChunkSize is ChunkSize in the blocks of releases up to 0.4, whose chunks end without a signature.
	UnsignedChunkSize = 16<<10 + 16
	// FullSize is the size from which a block of either kind counts as full.
	FullSize = 64 * UnsignedChunkSize
)

// Reach is how far down a volume's ranking readers look when the hosts above are silent. A copy that
// stands in for a lost one must be within it.
const Reach = 24

// Errors that a gateway passes on to its client.
var (
	ErrNoVolume = errors.New("fewer than two homes that can store this object are reachable")
	ErrAsleep   = errors.New("every laptop that holds part of this object is asleep or unreachable. " +
		"Most are back by the morning, and `keyroute status` names them")
	// ErrNotFoundYet is also an ErrAsleep. A read that has not asked every awake laptop cannot say that all copies sleep.
	ErrNotFoundYet error = notFoundYet{}

	ErrMissing = errors.New("no reachable laptop holds a good copy of part of this object")
	ErrFull    = errors.New("the cooperative's disks are full")
	ErrQuota   = errors.New("this member's quota is used up")
	// ErrUncollected and ErrKept are also an ErrQuota.
	ErrUncollected = fmt.Errorf("%w by failed uploads and deleted objects, whose space mostly comes back within four days", ErrQuota)
	ErrKept        = fmt.Errorf("%w by deleted and overwritten objects, which are kept for 30 days so that they can be brought back. "+
		"Wait for that, or free their room with `keyroute history forget BUCKET`, which takes the recovery phrase. "+
		"In a cooperative of few homes, most of that room comes back only after four days", ErrQuota)
	ErrBusy = errors.New("the laptops that hold this object are overloaded")
)

type notFoundYet struct{}

func (notFoundYet) Error() string {
	return "the laptops that should hold part of this object are asleep or unreachable, and no other copy has been found yet. " +
		"A retry looks further. Most laptops are back by the morning, and `keyroute status` names them"
}

func (notFoundYet) Unwrap() error { return ErrAsleep }

// ID names a block.
type ID struct {
	_         struct{} `cbor:",toarray"`
	Partition uint16   // of the index, where the records that name the upload live
	Upload    UploadID
	Seq       uint32
}

// ParityPartition stands in the IDs of the parity that releases 0.5 and 0.6 made across objects. The index has no such
// partition.
const ParityPartition = 1<<16 - 1

// IsParity reports whether a block holds such parity, which hosts now delete.
func (id ID) IsParity() bool { return id.Partition == ParityPartition }

// MaxSize is the most data that the block may have. Parity also covered the headers of the blocks that it was made of.
func (id ID) MaxSize() int {
	if id.IsParity() {
		return MaxSize + LongestHeader
	}
	return MaxSize
}

// Volume is the number of a group of three holders.
type Volume uint16

// Blocks is a gateway's access to the volumes.
type Blocks interface {
	// NewUpload starts looking for awake holders in the background, until ctx ends. Uploads with the
	// same affinity, such as the parts of one object, share their volumes while those stay usable.
	// An upload that is a whole object has its own ID as its affinity. size is the expected total in bytes.
	NewUpload(ctx context.Context, partition uint16, key UploadKey, affinity UploadID, size int64) Upload
	// NewPrivateUpload is NewUpload for a bucket that only its owner uses. Its large objects share few volumes, so that
	// they can all be read together while laptops sleep.
	NewPrivateUpload(ctx context.Context, partition uint16, key UploadKey, affinity UploadID, size int64) Upload
	// Clone returns once two homes that hold the twin's source have fsynced the twin. It moves no data, and fails if
	// they cannot. The twin may then be put like any other block. After ErrHalfCloned, only PutIn leaves no stray.
	Clone(ctx context.Context, twin Twin) error
	// Read fetches part of a block or of a stripe, from any copy, cache or row. The caller does not change the result.
	Read(ctx context.Context, read Read) ([]byte, error)
	// Asleep reports whether some of a volume's required hosts seem to be away, and whether all do. It is only a hint.
	Asleep(volume Volume) (some, all bool)
	// Unseen returns those of the blocks that no required host is quick to say it has. It is only a hint.
	Unseen(ctx context.Context, refs []Ref) []Ref
	// Prefetch starts fetching bytes that will probably be read soon. It is only a hint.
	Prefetch(read Read)
	// DropCache forgets all cached blocks.
	DropCache()
}

// Upload writes the blocks of one upload.
type Upload interface {
	// Admit returns ErrBusy if the holders are overloaded and the upload had better not begin.
	// Put works whether or not it was called.
	Admit(ctx context.Context) error
	// TakeTurns has each block wait for a request's turn on the gateway's line. It comes before the first Put.
	TakeTurns(place *admit.Request)
	// WhenSending has note called each time that a block leaves for a volume. It comes before the first Put.
	WhenSending(note func(Volume))
	// Reachable asks anew whether any two homes would take a byte. It may run beside Put.
	Reachable(ctx context.Context) error
	// Put returns once the block is fsynced in two homes. It changes volume if it must. Several calls may
	// run at once. data must never change afterwards, as an attempt that lost may still be sending it.
	Put(ctx context.Context, seq uint32, generation uint64, data []byte) (Volume, error)
	// PutIn is Put for a block of which one volume may have a copy already. Other hosts stand in for its holders that
	// are away. It fails rather than change volume.
	PutIn(ctx context.Context, volume Volume, seq uint32, generation uint64, data []byte) error
	// Stripes finds a group for the upload. It returns nil if the upload is to be put block by block: the
	// cooperative is small, or no group will take it. TakeTurns comes first.
	Stripes(ctx context.Context) Stripes
	// StripesIn is Stripes for the group that begins with a volume.
	StripesIn(first Volume) Stripes
}

// Stripes writes the stripes of one upload. It is safe for concurrent use.
type Stripes interface {
	// First is the first volume of their group.
	First() Volume
	// Cut returns the blocks to put for a stripe, which comes as runs of whole chunks. It leaves out any that Clone has stored.
	Cut(number uint32, generation uint64, sealed ...[]byte) []Block
	// Put returns once the blocks are fsynced in two homes. They share one turn on the gateway's line.
	Put(ctx context.Context, blocks ...Block) error
	// Clone has the holders store another stripe of the group again. If they cannot store it whole, it must be cut and put.
	// size is the source's sealed bytes, as its record has them.
	Clone(ctx context.Context, source ID, size int, number uint32, generation uint64) (whole bool, err error)
}

// Read asks for whole chunks of one block. With a StripeID it asks for those of a stripe, and names its group's first volume.
type Read struct {
	Block          ID
	Volume         Volume
	BlockSize      int
	Offset, Length int  // Offset is a multiple of ChunkSize, and so is Length unless it reaches the end
	Unsigned       bool // the block's chunks have UnsignedChunkSize
	Patient        bool // the answer has begun, so wait out overload and short outages rather than fail
	// Verify authenticates a run of whole chunks that starts at offset in the block. Bytes that fail are
	// fetched elsewhere. It is called on every byte of the result, possibly from several goroutines.
	Verify func(offset int, ciphertext []byte) error

	Band    int  // if the block is a slice: the bytes of its stripe that are being read together
	Retried bool // it was refused a moment ago, and has waited its turn
	// Stranded is called once the holders are known to sleep, and nobody else is likely to have the block. The read goes
	// on waiting. It may be nil.
	Stranded func()
	// Place is told while the bytes move, or wait behind others that do. It may be nil.
	Place *admit.Request
}

// ChunkSize is that of the block's chunks.
func (r Read) ChunkSize() int {
	if r.Unsigned {
		return UnsignedChunkSize
	}
	return ChunkSize
}

func (r Read) Check() error {
	end, chunk := r.Offset+r.Length, r.ChunkSize()
	largest := MaxSize
	if r.Block.IsStripe() {
		largest = MaxStripe
	}
	if r.Block.IsStripe() && r.Unsigned || r.BlockSize > largest || r.Offset < 0 || r.Length < 0 || r.Length > r.BlockSize-r.Offset ||
		r.Offset%chunk != 0 || end%chunk != 0 && end != r.BlockSize || r.Volume >= layout.Volumes {
		return errors.New("a read must be of whole chunks inside a block")
	}
	return nil
}

// Refusable reports whether a read may end with ErrBusy rather than wait.
func (r Read) Refusable() bool { return !r.Patient && !r.Retried }

// Errors of a host's store, besides ErrDamaged and ErrFull.
var (
	ErrNotHeld  = errors.New("block is not held here")
	ErrConflict = errors.New("another block has this name")
)

const (
	// Quorum is how many homes must have a block before it counts as stored.
	Quorum = 2
	// UsualByteTime is what a byte is expected to take until it has been measured: 20 Mbit/s, less headers.
	UsualByteTime = 440 * time.Nanosecond
	// SlowTransfer is the time, beyond twice the usual for its bytes, from which a transfer is described in the debug log.
	SlowTransfer = 600 * time.Millisecond
)

// Events counts what happens to a gateway's reads and writes. The nil value counts nothing.
type Events func(event string)

// Count records an event.
func (e Events) Count(event string) {
	if e != nil {
		e(event)
	}
}
