package codec

import (
	"errors"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// A received value may decode to spareBytes, and to growth times its length.
const spareBytes, growth = 4 << 20, 4

// ErrSwells means that a value would take far more memory than its encoding does.
var ErrSwells = errors.New("the value is too large once decoded")

// UnmarshalReceived is Unmarshal for what another node has sent. One byte can stand for a structure of any size,
// in each of many lists, so the memory is reckoned before any is taken.
func UnmarshalReceived(data []byte, v any) error {
	if swells(data, v) {
		return ErrSwells
	}
	return Unmarshal(data, v)
}

// UnmarshalReceivedFirst is the same for UnmarshalFirst.
func UnmarshalReceivedFirst(data []byte, v any) (rest []byte, err error) {
	if swells(data, v) {
		return nil, ErrSwells
	}
	return UnmarshalFirst(data, v)
}

func swells(data []byte, v any) bool {
	s, r := shapeOf(reflect.TypeOf(v)), reckoning{rest: data, left: spareBytes + growth*int64(len(data))}
	if int64(len(data))*s.worst <= r.left {
		return false
	}
	r.item(s, 0)
	return r.left < 0
}

// shape is where the decoding of a type allocates.
type shape struct {
	kind     reflect.Kind
	each     int64             // bytes for each element, or for what a pointer points to
	elem     *shape            // of a list, a map or a pointer
	numbered map[uint64]*shape // a structure's fields, by key
	listed   []*shape          // and in order
	worst    int64             // the most that any one item inside can take
}

// What an item in an interface, and an entry of a map besides its key and value, may take.
const boxed = 64

var (
	shapes      sync.Map // by reflect.Type
	unmarshaler = reflect.TypeFor[cbor.Unmarshaler]()
)

func shapeOf(t reflect.Type) *shape {
	s, ok := shapes.Load(t)
	if !ok {
		s, _ = shapes.LoadOrStore(t, newShape(t, map[reflect.Type]*shape{}))
	}
	return s.(*shape)
}

func newShape(t reflect.Type, made map[reflect.Type]*shape) *shape {
	if made[t] != nil {
		return made[t]
	}
	s := &shape{kind: t.Kind()}
	made[t] = s
	switch s.kind {
	case reflect.Pointer, reflect.Slice:
		s.each = int64(t.Elem().Size())
	case reflect.Map:
		s.each = int64(t.Key().Size()+t.Elem().Size()) + boxed
	case reflect.Interface:
		s.worst = boxed
		return s
	case reflect.Struct:
		s.addFields(t, made)
		return s
	case reflect.Array:
	default:
		return s
	}
	s.elem = newShape(t.Elem(), made)
	s.worst = s.each + s.elem.worst
	return s
}

func (s *shape) addFields(t reflect.Type, made map[reflect.Type]*shape) {
	s.numbered = map[uint64]*shape{}
	plain := !reflect.PointerTo(t).Implements(unmarshaler)
	for i := range t.NumField() {
		f := t.Field(i)
		name, _, _ := strings.Cut(f.Tag.Get("cbor"), ",")
		if !f.IsExported() && !f.Anonymous || name == "-" {
			continue
		}
		field := newShape(f.Type, made)
		s.worst, s.listed, plain = max(s.worst, field.worst), append(s.listed, field), plain && !f.Anonymous
		if key, err := strconv.ParseUint(name, 10, 64); err == nil {
			s.numbered[key] = field
		}
	}
	if !plain { // the order on the wire is not that of the fields
		s.listed = nil
	}
}

// reckoning walks an encoding beside its shape. Where the two do not match, each item counts as the worst that it
// could be. It stops at what is malformed, which the decoder refuses before it allocates.
type reckoning struct {
	rest []byte
	left int64
}

// CBOR's major types, and the depth past which the decoder refuses a value.
const (
	majorUint, majorBytes, majorText, majorArray, majorMap, majorTag = 0, 2, 3, 4, 5, 6
	maxDepth                                                         = 64
)

func (r *reckoning) head() (major byte, argument uint64) {
	first := r.rest[0]
	major, argument, r.rest = first>>5, uint64(first&31), r.rest[1:]
	if argument < 24 {
		return major, argument
	}
	size := min(1<<(argument-24), len(r.rest))
	argument = 0
	for _, b := range r.rest[:size] {
		argument = argument<<8 | uint64(b)
	}
	r.rest = r.rest[size:]
	return major, argument
}

// item reckons one item and all inside it, and returns its head.
func (r *reckoning) item(s *shape, depth int) (major byte, argument uint64) {
	if depth > maxDepth {
		r.left = -1
	}
	if r.done() {
		return 0, 0
	}
	for ; s.kind == reflect.Pointer; s = s.elem {
		r.left -= s.each
	}
	switch major, argument = r.head(); major {
	case majorBytes, majorText:
		r.rest = r.rest[min(argument, uint64(len(r.rest))):]
	case majorTag:
		r.item(s, depth+1)
	case majorArray, majorMap:
		for i := uint64(0); i < argument && !r.done(); i++ {
			r.element(s, major, i, depth+1)
		}
	}
	return major, argument
}

func (r *reckoning) done() bool { return len(r.rest) == 0 || r.left < 0 }

// element reckons the i-th element of an array, or pair of a map.
func (r *reckoning) element(s *shape, major byte, i uint64, depth int) {
	var inner *shape
	if major == majorMap {
		if keyMajor, key := r.item(&shape{}, depth); keyMajor == majorUint {
			inner = s.numbered[key]
		}
	} else if i < uint64(len(s.listed)) {
		inner = s.listed[i]
	}
	switch {
	case inner != nil:
	case s.elem != nil:
		inner, r.left = s.elem, r.left-s.each
	default:
		inner, r.left = &shape{worst: s.worst}, r.left-s.worst
	}
	r.item(inner, depth)
}
