package seat

import (
	"slices"

	"keyroute.example/keyroute/internal/codec"
)

// An epoch is signed as a CBOR array. One without a Start has six elements, as all had up to release 0.4, so that
// stored chains still verify.

// sixElements is the first byte of such an array.
const sixElements = 0x86

type shortConfig struct {
	_          struct{} `cbor:",toarray"`
	Partition  uint16
	Epoch      uint64
	Seats      []Seat
	Generation uint64
	Age        uint32
	Given      []uint32
}

// longConfig is Config without its methods.
type longConfig Config

// MarshalCBOR encodes the epoch.
func (c Config) MarshalCBOR() ([]byte, error) {
	if c.Start != nil {
		return codec.Marshal(longConfig(c)), nil
	}
	return codec.Marshal(shortConfig{
		Partition: c.Partition, Epoch: c.Epoch, Seats: c.Seats, Generation: c.Generation, Age: c.Age, Given: c.Given,
	}), nil
}

// UnmarshalCBOR decodes either form.
func (c *Config) UnmarshalCBOR(data []byte) error {
	if len(data) == 0 || data[0] != sixElements {
		return codec.UnmarshalShort(data, (*longConfig)(c))
	}
	var s shortConfig
	err := codec.UnmarshalShort(data, &s)
	*c = Config{Partition: s.Partition, Epoch: s.Epoch, Seats: s.Seats, Generation: s.Generation, Age: s.Age, Given: s.Given}
	return err
}

// A State is stored as a CBOR array too. Up to release 0.4 it lacked the last two elements.
const (
	eightElements, tenElements = 0x88, 0x8a
	cborFalse                  = 0xf4
)

// UnmarshalCBOR decodes either form.
func (s *State) UnmarshalCBOR(data []byte) error {
	type withoutMethods State
	if len(data) > 0 && data[0] == eightElements {
		data = slices.Concat([]byte{tenElements}, data[1:], []byte{cborFalse, cborFalse})
	}
	return codec.Unmarshal(data, (*withoutMethods)(s))
}
