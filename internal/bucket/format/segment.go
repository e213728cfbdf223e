package format

import (
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// Amazon's clients copy a large object in ranges of 8 MiB. So each such stretch of a longer upload has a key and an MD5
// of its own. A copy of it then need not read it, and holds no key to the rest.
const (
	StretchBlocks = 8
	Stretch       = StretchBlocks * PlainBlock
)

// Segment is the bytes of one upload.
type Segment struct {
	Upload  block.UploadID
	Key     seal.Key
	Size    int64
	Volumes []VolumeRun
	Digests
	// SignerUnknown is never stored. It marks a segment that a listing has described, and whose record has a Signer.
	SignerUnknown bool
}

// Digests is what vouches for a segment's bytes, and lets a copy name them unread. Releases up to 0.4 stored none.
type Digests struct {
	// MD5 is set only in an object that was made of parts. Otherwise it is in the Summary.
	MD5 [16]byte `cbor:"1,keyasint,omitzero"`
	// Stretched says that the segment's key seals nothing itself, and gives a key for each stretch.
	Stretched bool `cbor:"2,keyasint,omitzero"`
	// Stretches has the MD5 of each, unless the object has too many.
	Stretches [][16]byte `cbor:"3,keyasint,omitempty"`
	// Signer has signed each chunk.
	Signer identity.Key `cbor:"4,keyasint,omitzero"`
	// Mark lets a member tell that a device of theirs drew the signer, and so that no guest has kept its secret.
	Mark [8]byte `cbor:"5,keyasint,omitzero"`
	// Hashes bind the plaintext. Uploads below level.Fourth have none.
	Hashes []Digest `cbor:"6,keyasint,omitempty"`
	// Vouch may be set in an object's first segment. See Vouched.
	Vouch identity.Signature `cbor:"7,keyasint,omitzero"`
	// Binding may be set in the first segment of an object that was stored without hashes.
	Binding *Binding `cbor:"9,keyasint,omitempty"`
	// Striped says that each stretch is a stripe. The segment's only volume is then the first of their group.
	Striped bool `cbor:"10,keyasint,omitzero"`
}

// MarshalCBOR writes an array, which ends with the digests only if there are any.
func (s Segment) MarshalCBOR() ([]byte, error) {
	fields := []any{s.Upload, s.Key, s.Size, s.Volumes}
	if s.MD5 != [16]byte{} || s.Stretched || s.Striped || !s.Signer.IsZero() || s.Binding != nil {
		fields = append(fields, s.Digests)
	}
	return codec.Marshal(fields), nil
}

// UnmarshalCBOR reverses MarshalCBOR.
func (s *Segment) UnmarshalCBOR(data []byte) (err error) {
	const arrayOfFour, arrayOfFive = 0x84, 0x85
	*s = Segment{}
	fields := []any{&s.Upload, &s.Key, &s.Size, &s.Volumes}
	if data[0] == arrayOfFive {
		fields = append(fields, &s.Digests)
	} else if data[0] != arrayOfFour {
		return errInconsistent
	}
	rest := data[1:]
	for _, field := range fields {
		rest, err = codec.UnmarshalFirst(rest, field)
		if err != nil {
			return err
		}
	}
	return nil
}

// Blocks is how many the segment has.
func (s Segment) Blocks() uint32 { return uint32((s.Size + PlainBlock - 1) / PlainBlock) }

// Cipher seals and opens a block, whose first chunk has the number that comes with it.
func (s Segment) Cipher(seq uint32) (cipher seal.Content, firstChunk int64) {
	key := s.Key
	if s.Stretched {
		key = s.Key.Stretch(seq / StretchBlocks)
		seq %= StretchBlocks
	}
	cipher = seal.NewContent(key)
	if s.IsUnsigned() {
		cipher = cipher.Unsigned()
	}
	return cipher, int64(seq) * ChunksPerBlock
}

// IsUnsigned reports whether only the content key authenticates the chunks, as in releases up to 0.4.
func (s Segment) IsUnsigned() bool { return s.Signer.IsZero() && !s.SignerUnknown }

// Extent is bytes that have a key of their own: a segment, or one of its stretches.
type Extent struct {
	// Segment has the upload and the volumes of the whole, and the key, the size and the digests of the extent.
	Segment
	First uint32 // the number of its first block
	Whole bool
}

// Extent is the whole segment.
func (s Segment) Extent() Extent { return Extent{Segment: s, Whole: true} }

// ExtentAt finds the extent that is just this range of an object. Its MD5 is zero if that is unknown.
func (c Content) ExtentAt(offset, length int64) (e Extent, found bool) {
	for _, s := range c.Detail.Segments {
		if offset == 0 && length == s.Size {
			if c.Summary.Parts == 0 && length == c.Summary.Size {
				s.MD5 = c.Summary.MD5
			}
			return s.Extent(), true
		}
		if offset < s.Size {
			return s.stretchAt(offset, length)
		}
		offset -= s.Size
	}
	return Extent{}, false
}

func (s Segment) stretchAt(offset, length int64) (e Extent, found bool) {
	if !s.Stretched || offset%Stretch != 0 || length != min(Stretch, s.Size-offset) {
		return Extent{}, false
	}
	number := uint32(offset / Stretch)
	e.Segment = Segment{Upload: s.Upload, Key: s.Key.Stretch(number), Size: length, Volumes: s.Volumes}
	e.Signer, e.Mark, e.Hashes = s.Signer, s.Mark, s.stretchHashes(int(number))
	e.Striped = s.Striped
	e.First = number * StretchBlocks
	if int(number) < len(s.Stretches) {
		e.MD5 = s.Stretches[number]
	}
	return e, true
}

// maxStretches bounds the digests in a record, which every read of the object fetches.
const maxStretches = 1024

// Trimmed returns an object's segments, with no more digests than a record should have, and with no Vouch
// or Binding.
func Trimmed(segments []Segment) []Segment {
	segments = slices.Clone(segments)
	if len(segments) == 1 && segments[0].Size <= PlainBlock { // so that a listing describes it in full
		segments[0].MD5 = [16]byte{}
	}
	coarsen(segments)
	count := 0
	for i := range segments {
		segments[i].Vouch, segments[i].Binding = identity.Signature{}, nil
		count += len(segments[i].Stretches)
		if count > maxStretches {
			segments[i].Stretches = nil
		}
	}
	return segments
}
