package maps

import (
	"internal/abi"
	"unsafe"
)

//go:linkname seededOrder
func seededOrder() uint64

//go:linkname typehash
func typehash(t *abi.Type, p unsafe.Pointer) uintptr

// seededHash depends neither on the map's random seed nor on addresses.
func seededHash(typ *abi.MapType, key unsafe.Pointer, _ uintptr) uintptr {
	if typ.Key.Pointers() && typ.Key.Kind() != abi.String {
		return typehash(typ.Key, key)
	}
	return typ.Hasher(key, 0)
}
