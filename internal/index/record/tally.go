package record

import (
	"crypto/sha256"
	"hash"

	"filippo.io/edwards25519"
)

// Tally is a Sum while it is being worked out. It keeps the point unpacked, as packing costs far more than adding. The
// zero value is the empty set's.
type Tally struct {
	checksum Sum
	state    hashState
	point    edwards25519.Point // if state is onCurve
}

type hashState uint8

const (
	neutral  hashState = iota // no point has been added
	onCurve                   // point is the hash
	unhashed                  // a part had no hash, so the total has none
	offCurve                  // a part's hash was no point, so the total matches no set's
)

// noPoint is the hash of a total that is offCurve. No point of the curve has the coordinate 2.
var noPoint = [32]byte{2}

// Tally begins with the digest. If that has no hash, the tally works none out.
func (s Sum) Tally() Tally {
	t := Tally{checksum: s.Checksum(), state: onCurve}
	if s == (Sum{}) {
		t.state = neutral
	} else if !s.Hashed() {
		t.state = unhashed
	} else if _, err := t.point.SetBytes(s.Hash[:]); err != nil {
		t.state = offCurve
	}
	return t
}

// Add puts a stamp into the set.
func (t *Tally) Add(key Key, v Stamp) { t.Change(key, Stamp{}, v) }

// Change takes a key from one stamp to another. The zero stamp stands for no record.
func (t *Tally) Change(key Key, from, to Stamp) {
	t.Merge(t.single(key, to))
	t.Merge(t.single(key, from).negated())
}

// single is the tally of one stamp. It has a point only if t has a use for that.
func (t *Tally) single(key Key, v Stamp) Tally {
	one := Tally{checksum: ChecksumOf(key, v)}
	if !v.IsZero() && t.state <= onCurve {
		one.state, one.point = onCurve, pointOf(elementOf(key, v))
	}
	return one
}

// pointOf hashes an element with a rising counter until the result is a point, as every second one is. Elements are
// public, so the time may depend on them. The cofactor need not be cleared: equal sums stay equal when multiplied by it.
func pointOf(e element) (point edwards25519.Point) {
	const purpose = "kr sum" // with the element and the counter, it fits one block of SHA-256
	var input [len(purpose) + len(e) + 1]byte
	copy(input[copy(input[:], purpose):], e[:])
	for ; ; input[len(input)-1]++ {
		candidate := sha256.Sum256(input[:])
		if _, err := point.SetBytes(candidate[:]); err == nil {
			return point
		}
	}
}

// Merge adds another tally.
func (t *Tally) Merge(o Tally) {
	t.checksum = t.checksum.addChecksum(o.checksum)
	switch {
	case t.state == onCurve && o.state == onCurve:
		t.point.Add(&t.point, &o.point)
	case o.state > t.state:
		t.state, t.point = o.state, o.point
	}
}

func (t Tally) negated() Tally {
	t.checksum = Sum{}.subChecksum(t.checksum)
	if t.state == onCurve {
		t.point.Negate(&t.point)
	}
	return t
}

// Checksum is the digest so far, without its hash.
func (t *Tally) Checksum() Sum { return t.checksum }

// Sum is the digest so far.
func (t *Tally) Sum() Sum {
	sum := t.checksum
	switch t.state {
	case onCurve:
		empty := sum == Sum{} && t.point.Equal(edwards25519.NewIdentityPoint()) == 1
		if !empty {
			sum.Hash = [32]byte(t.point.Bytes())
		}
	case offCurve:
		sum.Hash = noPoint
	case neutral, unhashed:
	}
	return sum
}

// Sequence works out the digest of a range that is read whole, in the order of its names. Its hash is a plain SHA-256,
// which takes a hundredth of a Tally's time. Such digests can be compared with each other, but not added up.
// The zero value is the empty range's.
type Sequence struct {
	checksum Sum
	hash     hash.Hash
}

// Append adds the range's next stamp.
func (s *Sequence) Append(key Key, v Stamp) {
	if s.hash == nil {
		s.hash = sha256.New()
	}
	s.checksum = s.checksum.addChecksum(ChecksumOf(key, v))
	e := elementOf(key, v)
	s.hash.Write(e[:])
}

// Sum is the digest so far.
func (s *Sequence) Sum() Sum {
	sum := s.checksum
	if s.hash != nil {
		s.hash.Sum(sum.Hash[:0])
	}
	return sum
}
