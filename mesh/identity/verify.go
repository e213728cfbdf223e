package identity

// Most of the time of checking a signature goes to doubling points. A node often checks thousands by the same few keys: the
// records of a bucket that it copies, or the promises of a bucket's seats. For such a key it keeps a table of multiples, and
// then only adds. The equation is that of crypto/ed25519, so both ways accept exactly the same signatures.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

const (
	// A table takes so many bits of a scalar at a time. A key's has 133 kB, and the base point's 655 kB.
	keyBits, baseBits = 5, 8
	// Each use of a key gives it a point. Each use of any key takes one from the next of keySlots in turn, and from a key that
	// has its slot. So only keys that make a large share of all uses reach tabledFrom.
	keySlots, tabledFrom, mostPoints = 128, 32, 64
)

// multiples has, for each digit of a scalar, a point times each value of that digit from one up.
type multiples struct {
	bits   int
	digits [][]edwards25519.Point
}

func multiplesOf(point *edwards25519.Point, bits int) *multiples {
	m := &multiples{bits: bits, digits: make([][]edwards25519.Point, (256+bits-1)/bits)}
	unit := new(edwards25519.Point).Set(point)
	for i := range m.digits {
		row := make([]edwards25519.Point, 1<<(bits-1))
		row[0].Set(unit)
		for n := 1; n < len(row); n++ {
			row[n].Add(&row[n-1], unit)
		}
		m.digits[i] = row
		unit.Add(&row[len(row)-1], &row[len(row)-1])
	}
	return m
}

// addTo adds the point times a scalar to sum. Its time depends on the scalar, which must be public. A digit in the upper half
// of its range is taken as negative, and carries one. A scalar has 253 bits, so the last digit never does.
func (m *multiples) addTo(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var padded [34]byte
	copy(padded[:], scalar.Bytes())
	carry := 0
	for i, row := range m.digits {
		at := i * m.bits
		digit := (int(padded[at/8])|int(padded[at/8+1])<<8)>>(at%8)&(1<<m.bits-1) + carry
		if carry = 0; digit > len(row) {
			digit, carry = digit-1<<m.bits, 1
		}
		if digit > 0 {
			sum.Add(sum, &row[digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &row[-digit-1])
		}
	}
}

var baseMultiples = sync.OnceValue(func() *multiples { return multiplesOf(edwards25519.NewGeneratorPoint(), baseBits) })

// tableOf returns the multiples of a key's negative, or nil if it is no point.
func tableOf(k Key) *multiples {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return nil
	}
	return multiplesOf(point.Negate(point), keyBits)
}

// verifyBy takes the key's table.
func (k Key) verifyBy(table *multiples, message []byte, sig Signature) bool {
	s, err := edwards25519.NewScalar().SetCanonicalBytes(sig[32:])
	if err != nil {
		return false
	}
	hash := sha512.New()
	hash.Write(sig[:32])
	hash.Write(k[:])
	hash.Write(message)
	h, _ := edwards25519.NewScalar().SetUniformBytes(hash.Sum(nil)) // it fails only for another length
	r := edwards25519.NewIdentityPoint()
	baseMultiples().addTo(r, s)
	table.addTo(r, h)
	return bytes.Equal(r.Bytes(), sig[:32])
}

func (k Key) verify(message []byte, sig Signature) bool {
	if table := frequent.use(k); table != nil {
		return k.verifyBy(table, message, sig)
	}
	return ed25519.Verify(k[:], message, sig[:])
}

// frequent is the keys that this process has used most lately.
var frequent keyCounts

type keyCounts struct {
	mu    sync.Mutex
	slots [keySlots]keySlot
	next  int
}

type keySlot struct {
	key    Key
	points int
	table  func() *multiples // nil until the key has had enough points
}

// use returns the key's table, or nil.
func (c *keyCounts) use(k Key) *multiples {
	c.mu.Lock()
	c.next = (c.next + 1) % keySlots
	c.slots[c.next].losePoint()
	slot := &c.slots[k[0]%keySlots]
	if slot.key != k && slot.points > 0 {
		slot.losePoint()
		c.mu.Unlock()
		return nil
	}
	slot.key, slot.points = k, min(slot.points+1, mostPoints)
	if slot.table == nil && slot.points >= tabledFrom {
		slot.table = sync.OnceValue(func() *multiples { return tableOf(k) })
	}
	table := slot.table
	c.mu.Unlock()
	if table == nil {
		return nil
	}
	return table()
}

func (s *keySlot) losePoint() {
	if s.points--; s.points <= 0 {
		*s = keySlot{}
	}
}
