package block

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/zeebo/blake3"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// A header of the first version has no key of the upload. The second adds that, and its signature, as a tail.
	firstVersion, finalVersion = 1, 2

	RefSize    = 2 + 16 + 4 + 2
	bodySize   = 1 + RefSize + 8 + 4 + 32 + 32
	HeaderSize = bodySize + 64 // without the tail
	TailSize   = 32 + 64

	LongestHeader = HeaderSize + TailSize

	headerPurpose  = "keyroute block v1"
	uploadPurpose  = "keyroute block of an upload v1"
	receiptPurpose = "keyroute block receipt v1"
)

// ErrDamaged means that a block does not match its header, or the header its signature.
var ErrDamaged = errors.New("block is damaged")

// Ref names a block in a volume. A writer that changed volume may leave the same ID in two.
type Ref struct {
	_      struct{} `cbor:",toarray"`
	ID     ID
	Volume Volume
}

func (r Ref) String() string {
	digits := hex.EncodeToString(r.Append(make([]byte, 0, RefSize)))
	return digits[:4] + "-" + digits[4:8] + "-" + digits[8:40] + "-" + digits[40:]
}

// Append writes the reference so that byte order is the order of volume, partition, upload and sequence.
func (r Ref) Append(out []byte) []byte {
	out = binary.BigEndian.AppendUint16(out, uint16(r.Volume))
	out = binary.BigEndian.AppendUint16(out, r.ID.Partition)
	out = append(out, r.ID.Upload[:]...)
	return binary.BigEndian.AppendUint32(out, r.ID.Seq)
}

func DecodeRef(in [RefSize]byte) Ref {
	return Ref{
		Volume: Volume(binary.BigEndian.Uint16(in[0:])),
		ID: ID{
			Partition: binary.BigEndian.Uint16(in[2:]),
			Upload:    UploadID(in[4:20]),
			Seq:       binary.BigEndian.Uint32(in[20:]),
		},
	}
}

// Header is a writer's signed statement of what a block holds. It travels with every copy, so that
// a host can check a block that it cannot decrypt.
type Header struct {
	Ref
	Generation uint64
	Size       int
	Hash       [32]byte // BLAKE3 of the data
	Writer     identity.Key
	Signature  identity.Signature // the writer's, of all the other fields

	// These are zero unless the header is Final.
	UploadKey       identity.Key
	UploadSignature identity.Signature // of the fields before Signature
}

// Block is a header and its data.
type Block struct {
	Header
	Data []byte
}

func newHeader(writer identity.Key, ref Ref, generation uint64, data []byte) Header {
	return Header{Ref: ref, Generation: generation, Size: len(data), Hash: blake3.Sum256(data), Writer: writer}
}

// Sign makes a block as releases up to 0.4 did. Hosts copy such blocks, but take no new ones from a writer.
func Sign(writer identity.Secret, ref Ref, generation uint64, data []byte) Block {
	h := newHeader(writer.Key(), ref, generation, data)
	h.Signature = writer.Sign(headerPurpose, h.statement())
	return Block{Header: h, Data: data}
}

// Verify checks the data and the signature. Whether the writer is admitted is the caller's concern.
func (b Block) Verify() error {
	if len(b.Data) != b.Size || b.Size > b.ID.MaxSize() || b.Volume >= layout.Volumes || blake3.Sum256(b.Data) != b.Hash || !b.Signed() {
		return fmt.Errorf("%w: %s", ErrDamaged, b.Ref)
	}
	return nil
}

func (h Header) Signed() bool {
	return h.Writer.Verify(headerPurpose, h.statement(), h.Signature)
}

// Covers reports whether holding h is as good as holding other: the same bytes, kept at least as long.
func (h Header) Covers(other Header) bool {
	return h.SameBytes(other) && h.Generation >= other.Generation
}

func (h Header) SameBytes(other Header) bool {
	return h.Ref == other.Ref && h.Writer == other.Writer && h.Hash == other.Hash
}

// statement is what the writer signs.
func (h Header) statement() []byte { return h.appendTail(h.appendBody(nil)) }

func (h Header) appendBody(out []byte) []byte {
	version := byte(firstVersion)
	if h.Final() {
		version = finalVersion
	}
	out = h.Ref.Append(append(out, version))
	out = binary.BigEndian.AppendUint64(out, h.Generation)
	out = binary.BigEndian.AppendUint32(out, uint32(h.Size))
	out = append(out, h.Hash[:]...)
	return append(out, h.Writer[:]...)
}

func (h Header) appendTail(out []byte) []byte {
	if !h.Final() {
		return out
	}
	return append(append(out, h.UploadKey[:]...), h.UploadSignature[:]...)
}

func (h Header) Append(out []byte) []byte {
	return h.appendTail(append(h.appendBody(out), h.Signature[:]...))
}

// Rest reads the first HeaderSize bytes of a header, and returns the sizes of the block's data and of the header's tail.
func Rest(start [HeaderSize]byte) (data int64, tail int) {
	if start[0] == finalVersion {
		tail = TailSize
	}
	return int64(binary.BigEndian.Uint32(start[1+RefSize+8:])), tail
}

// MarshalBinary writes the header as it is stored and sent.
func (h Header) MarshalBinary() ([]byte, error) { return h.Append(nil), nil }

// UnmarshalBinary reads a header without checking its signature.
func (h *Header) UnmarshalBinary(in []byte) error {
	first := len(in) == HeaderSize && in[0] == firstVersion
	final := len(in) == HeaderSize+TailSize && in[0] == finalVersion && !identity.Key(in[HeaderSize:]).IsZero()
	if !first && !final {
		return fmt.Errorf("%w: not a header", ErrDamaged)
	}
	tail := in[HeaderSize:]
	ref, in := DecodeRef([RefSize]byte(in[1:])), in[1+RefSize:]
	size := binary.BigEndian.Uint32(in[8:])
	if int64(size) > int64(ref.ID.MaxSize()) || ref.Volume >= layout.Volumes {
		return fmt.Errorf("%w: size or volume out of range", ErrDamaged)
	}
	*h = Header{
		Ref: ref, Generation: binary.BigEndian.Uint64(in), Size: int(size),
		Hash: [32]byte(in[12:]), Writer: identity.Key(in[44:]), Signature: identity.Signature(in[76:]),
	}
	if final {
		h.UploadKey = identity.Key(tail)
		h.UploadSignature = identity.Signature(tail[len(h.UploadKey):])
	}
	return nil
}

// Nonce is chosen by whoever asks for a receipt, and so proves the receipt fresh.
type Nonce [16]byte

// NewNonce draws a nonce.
func NewNonce() (n Nonce) {
	rand.Read(n[:])
	return n
}

// Receipt is a host's signed word that it has a good copy of a block, fsynced.
type Receipt struct {
	Holder    identity.Key       `cbor:"1,keyasint"`
	Placement roster.Hash        `cbor:"2,keyasint"` // of the roster that the holder had
	Signature identity.Signature `cbor:"3,keyasint"`
}

// SignReceipt makes a receipt.
func SignReceipt(holder identity.Secret, placement roster.Hash, h Header, nonce Nonce) Receipt {
	r := Receipt{Holder: holder.Key(), Placement: placement}
	r.Signature = holder.Sign(receiptPurpose, r.statement(h, nonce))
	return r
}

// Verify reports whether the holder signed this receipt for that block and nonce.
func (r Receipt) Verify(h Header, nonce Nonce) bool {
	return r.Holder.Verify(receiptPurpose, r.statement(h, nonce), r.Signature)
}

func (r Receipt) statement(h Header, nonce Nonce) []byte {
	return append(append(h.Append(nil), r.Placement[:]...), nonce[:]...)
}
