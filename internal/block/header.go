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
	headerVersion = 1
	RefSize       = 2 + 16 + 4 + 2
	signedSize    = 1 + RefSize + 8 + 4 + 32 + 32
	HeaderSize    = signedSize + 64

	headerPurpose  = "keyroute block v1"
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
	Signature  identity.Signature
}

// Block is a header and its data.
type Block struct {
	Header
	Data []byte
}

// Sign makes a block of data, which it keeps.
func Sign(writer identity.Secret, ref Ref, generation uint64, data []byte) Block {
	h := Header{Ref: ref, Generation: generation, Size: len(data), Hash: blake3.Sum256(data), Writer: writer.Key()}
	h.Signature = writer.Sign(headerPurpose, h.Append(nil)[:signedSize])
	return Block{Header: h, Data: data}
}

// Verify checks the data and the signature. Whether the writer is admitted is the caller's concern.
func (b Block) Verify() error {
	if len(b.Data) != b.Size || b.Size > MaxSize || b.Volume >= layout.Volumes || blake3.Sum256(b.Data) != b.Hash || !b.Signed() {
		return fmt.Errorf("%w: %s", ErrDamaged, b.Ref)
	}
	return nil
}

func (h Header) Signed() bool {
	return h.Writer.Verify(headerPurpose, h.Append(nil)[:signedSize], h.Signature)
}

// Covers reports whether holding h is as good as holding other: the same bytes, kept at least as long.
func (h Header) Covers(other Header) bool {
	return h.SameBytes(other) && h.Generation >= other.Generation
}

func (h Header) SameBytes(other Header) bool {
	return h.Ref == other.Ref && h.Writer == other.Writer && h.Hash == other.Hash
}

func (h Header) Append(out []byte) []byte {
	out = h.Ref.Append(append(out, headerVersion))
	out = binary.BigEndian.AppendUint64(out, h.Generation)
	out = binary.BigEndian.AppendUint32(out, uint32(h.Size))
	out = append(out, h.Hash[:]...)
	out = append(out, h.Writer[:]...)
	return append(out, h.Signature[:]...)
}

// MarshalBinary writes the header as it is stored and sent.
func (h Header) MarshalBinary() ([]byte, error) { return h.Append(nil), nil }

// UnmarshalBinary reads a header without checking its signature.
func (h *Header) UnmarshalBinary(in []byte) error {
	if len(in) != HeaderSize || in[0] != headerVersion {
		return fmt.Errorf("%w: not a version %d header", ErrDamaged, headerVersion)
	}
	ref, in := DecodeRef([RefSize]byte(in[1:])), in[1+RefSize:]
	size := binary.BigEndian.Uint32(in[8:])
	if size > MaxSize || ref.Volume >= layout.Volumes {
		return fmt.Errorf("%w: size or volume out of range", ErrDamaged)
	}
	*h = Header{
		Ref: ref, Generation: binary.BigEndian.Uint64(in), Size: int(size),
		Hash: [32]byte(in[12:]), Writer: identity.Key(in[44:]), Signature: identity.Signature(in[76:]),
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
