package seat

import (
	"slices"

	"keyroute.example/keyroute/internal/codec"
)

// Epochs and states are CBOR arrays, which have grown. An epoch is encoded without the last elements that it does not use. So
// stored chains still verify, and an earlier release reads all that is written before the level rises.

// The first byte of a short array, and the elements that are left out.
const arrayOfNone = 0x80

var (
	cborFalse    = []byte{0xf4}
	cborNull     = []byte{0xf6}
	noneShut     = codec.Marshal([]Shut(nil))
	noObjections = codec.Marshal(Objections(nil))
)

// The fewest elements that each has had.
const shortestConfig, shortestState = 6, 8

// MarshalCBOR encodes the epoch. Up to release 0.4 it had no Start, and up to 0.6 nothing after that.
func (c Config) MarshalCBOR() ([]byte, error) {
	type withoutMethods Config
	if c.Strict {
		return codec.Marshal(withoutMethods(c)), nil
	}
	if c.Shut = nil; len(c.Objections) == 0 {
		c.Objections = nil
	}
	data := dropLast(dropLast(codec.Marshal(withoutMethods(c)), noneShut), cborFalse)
	if c.Objections != nil {
		return data, nil
	}
	data = dropLast(data, noObjections)
	if c.Start == nil {
		data = dropLast(data, cborNull)
	}
	return data, nil
}

// UnmarshalCBOR decodes any of its forms.
func (c *Config) UnmarshalCBOR(data []byte) error {
	type withoutMethods Config
	*c = Config{}
	return codec.UnmarshalShort(lengthen(data, shortestConfig, cborNull, noObjections, cborFalse, noneShut), (*withoutMethods)(c))
}

// UnmarshalCBOR decodes the state, which ended with Merged up to release 0.4.
func (s *State) UnmarshalCBOR(data []byte) error {
	type withoutMethods State
	return codec.Unmarshal(lengthen(data, shortestState, cborFalse, cborFalse), (*withoutMethods)(s))
}

// dropLast takes the last element off a short array, in place.
func dropLast(array, last []byte) []byte {
	array[0]--
	return array[:len(array)-len(last)]
}

// lengthen adds those elements that an array lacks, of the ones that follow its shortest form.
func lengthen(array []byte, shortest int, later ...[]byte) []byte {
	if len(array) == 0 {
		return array
	}
	has := int(array[0]) - arrayOfNone - shortest
	if has < 0 || has >= len(later) {
		return array
	}
	long := slices.Concat(append([][]byte{array}, later[has:]...)...)
	long[0] += byte(len(later) - has) //nolint:gosec // a few
	return long
}
