package record

// Fanout is how many children a Range has.
const Fanout = 16

// maxDepth is the depth of a range of one name.
const maxDepth = 2 * len(Name{})

// Range is the names in a bucket that share their first Depth hexadecimal digits with First.
type Range struct {
	_      struct{} `cbor:",toarray"`
	Bucket BucketID
	First  Name
	Depth  uint8
}

// RangeSum is someone's digest of a range.
type RangeSum struct {
	_     struct{} `cbor:",toarray"`
	Range Range
	Sum   Sum
}

// Splits reports whether the range has children.
func (r Range) Splits() bool { return int(r.Depth) < maxDepth }

// Contains reports whether the name lies in the range.
func (r Range) Contains(name Name) bool {
	for i := range min(int(r.Depth), maxDepth) {
		if digit(name, i) != digit(r.First, i) {
			return false
		}
	}
	return true
}

// Branch is the number of the child that holds the name.
func (r Range) Branch(name Name) int { return digit(name, min(int(r.Depth), maxDepth-1)) }

// Child is one sixteenth of a range that Splits.
func (r Range) Child(i int) Range {
	r.First[r.Depth/2] |= byte(i&0xf) << (4 * (1 - r.Depth%2))
	r.Depth++
	return r
}

func digit(name Name, i int) int { return int(name[i/2]>>(4*(1-i%2))) & 0xf }
