// Package codec is the one encoding of stored and exchanged structures: deterministic, bounded CBOR.
package codec

import (
	"bytes"
	"errors"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// These bound any one array or map. The input's length bounds everything else.
const (
	maxElements = 1 << 20
	fewElements = 1 << 14
)

var (
	encoder               = must(cbor.CoreDetEncOptions().UserBufferEncMode())
	decoder, shortDecoder = newDecoder(maxElements, cbor.ExtraDecErrorNone), newDecoder(fewElements,
		cbor.ExtraDecErrorNone)
	strictDecoder = newDecoder(fewElements, cbor.ExtraDecErrorUnknownField)
)

func newDecoder(elements int, extra cbor.ExtraDecErrorCond) cbor.DecMode {
	return must(cbor.DecOptions{
		ExtraReturnErrors: extra,
		MaxArrayElements:  elements,
		MaxMapPairs:       elements,
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		UTF8:              cbor.UTF8DecodeInvalid, // object names are opaque bytes
	}.DecMode())
}

// Marshal encodes v. Equal values give equal bytes, so the result can be hashed or signed. It panics
// on a type that CBOR cannot express, which no input can cause.
func Marshal(v any) []byte {
	buf := buffers.Get().(*bytes.Buffer)
	must(0, encoder.MarshalToBuffer(v, buf))
	if buf.Cap() > pooledBytes {
		return buf.Bytes()
	}
	defer buffers.Put(buf)
	defer buf.Reset()
	return bytes.Clone(buf.Bytes())
}

// pooledBytes bounds a buffer that is used again. The library's own pool would keep the largest for good.
const pooledBytes = 32 << 10

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Unmarshal decodes data, which must hold exactly one value.
func Unmarshal(data []byte, v any) error { return decoder.Unmarshal(data, v) }

// UnmarshalShort is Unmarshal for a value whose lists hold 16,384 elements at most. An element of one byte
// can decode to a structure of any size, so a large input needs this to bound its memory.
func UnmarshalShort(data []byte, v any) error { return shortDecoder.Unmarshal(data, v) }

// UnmarshalKnown is UnmarshalShort, and also reports whether v has a place for every field in data.
func UnmarshalKnown(data []byte, v any) (known bool, err error) {
	err = strictDecoder.Unmarshal(data, v)
	if _, unknown := errors.AsType[*cbor.UnknownFieldError](err); unknown {
		return false, UnmarshalShort(data, v)
	}
	return true, err
}

// UnmarshalFirst decodes one value and returns what follows it without copying, as for a header
// in front of bulk bytes.
func UnmarshalFirst(data []byte, v any) (rest []byte, err error) {
	return decoder.UnmarshalFirst(data, v)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
