package object

import (
	"crypto/md5"
	"hash"

	"keyroute.example/keyroute/internal/bucket/format"
)

// digester works out the MD5 of a body and of each of its stretches, and its hashes.
type digester struct {
	whole     hash.Hash
	stretch   hash.Hash // the same, during the first stretch
	filled    int       // bytes of that stretch
	stretches [][16]byte
	hashes    format.Hasher
}

func newDigester() *digester {
	whole := md5.New()
	return &digester{whole: whole, stretch: whole}
}

func (d *digester) Write(p []byte) (int, error) {
	d.hashes.Add(p)
	for rest := p; len(rest) > 0; {
		if d.filled == format.Stretch {
			d.endStretch()
		}
		n := min(len(rest), format.Stretch-d.filled)
		d.whole.Write(rest[:n])
		if len(d.stretches) > 0 {
			d.stretch.Write(rest[:n])
		}
		d.filled += n
		rest = rest[n:]
	}
	return len(p), nil
}

func (d *digester) endStretch() {
	d.stretches = append(d.stretches, [16]byte(d.stretch.Sum(nil)))
	d.stretch, d.filled = md5.New(), 0
}

func (d *digester) sum() [16]byte { return [16]byte(d.whole.Sum(nil)) }

// describe returns the segments of a body that has ended.
func (d *digester) describe(b *objects, s format.Segment) []format.Segment {
	switch {
	case !b.StoresHashes():
	case b.IsOwn():
		s.Hashes = d.hashes.Stretches()
	default: // other readers check a guest's upload, and finer hashes let them read less for that
		s.Hashes = d.hashes.Blocks()
	}
	switch {
	case s.Size > format.Stretch:
		d.endStretch()
		s.Stretches = d.stretches
	case s.Stretched: // it was shorter than its bound, and a listing can describe only a plain segment
		s.Key, s.Stretched = s.Key.Stretch(0), false
	}
	return b.vouched(format.Trimmed([]format.Segment{s}))
}
