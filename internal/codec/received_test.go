package codec

import (
	"errors"
	"reflect"
	"slices"
	"testing"
)

type heavy struct {
	Key   [200]byte `cbor:"1,keyasint,omitzero"`
	Inner []heavy   `cbor:"2,keyasint,omitempty"`
}

type row struct {
	_       struct{} `cbor:",toarray"`
	Numbers []uint64
	Heavy   []heavy
}

type message struct {
	Numbers []uint64      `cbor:"1,keyasint,omitempty"`
	Heavy   []heavy       `cbor:"2,keyasint,omitempty"`
	Pointed []*heavy      `cbor:"3,keyasint,omitempty"`
	Mapped  map[int]heavy `cbor:"4,keyasint,omitempty"`
	Row     *row          `cbor:"5,keyasint,omitempty"`
	Named   []heavy       `cbor:"named,omitempty"`
}

func TestWhatSwellsIsNotDecoded(t *testing.T) {
	nulls, mapped := make([]any, 100_000), map[int]any{}
	for i := range 100_000 {
		mapped[i] = nil
	}
	for name, value := range map[string]map[any]any{
		"a list":           {2: nulls},
		"many short lists": {2: slices.Repeat([]any{map[int]any{2: nulls[:100]}}, 1000)},
		"pointers":         {3: slices.Repeat([]any{struct{}{}}, 100_000)},
		"a map":            {4: mapped},
		"a row":            {5: []any{nil, nulls}},
		"a name":           {"NAMED": nulls},
	} {
		data := Marshal(value)
		if err := Unmarshal(data, new(message)); err != nil {
			t.Fatalf("%s is no message: %v", name, err)
		}
		_, first := UnmarshalReceivedFirst(append(data, 1, 2, 3), new(message))
		if err := UnmarshalReceived(data, new(message)); !errors.Is(err, ErrSwells) || !errors.Is(first, ErrSwells) {
			t.Errorf("%s: %v, and with bytes after it %v", name, err, first)
		}
	}
}

func TestALargeHonestValueIsDecoded(t *testing.T) {
	numbers, full := make([]uint64, 200_000), slices.Repeat([]heavy{{Key: [200]byte{1}}}, 10_000)
	sent, got := message{Numbers: numbers, Heavy: full, Row: &row{Numbers: numbers, Heavy: full}}, message{}
	if err := UnmarshalReceived(Marshal(sent), &got); err != nil || !reflect.DeepEqual(sent, got) {
		t.Error(err)
	}
}

func TestAnyBytesCanBeReckoned(t *testing.T) {
	data := Marshal(message{Numbers: []uint64{1 << 40}, Pointed: []*heavy{{Inner: []heavy{{}}}}, Mapped: map[int]heavy{-1: {}}, Row: &row{}})
	for i := range data {
		for b := range 256 {
			changed := slices.Concat(data[:i], []byte{byte(b)}, data[i+1:])
			for _, input := range [][]byte{changed, changed[:i+1]} {
				r := reckoning{rest: input, left: spareBytes}
				if r.item(shapeOf(reflect.TypeFor[*message]()), 0); Unmarshal(input, new(message)) == nil && (r.left < 0 || len(r.rest) > 0) {
					t.Errorf("%x is read otherwise than the decoder reads it", input)
				}
			}
		}
	}
}
