package checksum

import (
	"encoding/base64"
	"strings"

	"keyroute.example/keyroute/internal/object"
)

// partsAttribute holds the checksums of an object's parts, one after another. As on S3, only an object whose own
// checksum is Composite has them.
const partsAttribute = object.PartChecksumsAttribute

// maxPartsText holds 10,000 of SHA-256. Each read of the object fetches it.
const maxPartsText = 440_000

// KeepParts adds the parts' checksums to an object's attributes. Join has found that each part has one.
func (a *Algorithm) KeepParts(attributes object.Attributes, parts []object.Part) {
	var all strings.Builder
	for _, part := range parts {
		all.WriteString(part.Attributes[a.Header])
	}
	if all.Len() <= maxPartsText {
		attributes[partsAttribute] = all.String()
	}
}

// OfPart is Stored for one of an object's parts, which count from 1.
func OfPart(o object.Object, number int) (*Algorithm, string) {
	a, _ := Stored(o.Attributes)
	if a == nil || number < 1 || number > len(o.PartSizes) {
		return nil, ""
	}
	all := o.Attributes[partsAttribute]
	width := base64.StdEncoding.EncodedLen(a.New().Size())
	if len(all) != width*len(o.PartSizes) {
		return nil, ""
	}
	return a, all[(number-1)*width : number*width]
}

// Carry gives a copy the checksums of its source.
func Carry(to, from object.Attributes) {
	if a, value := Stored(from); a != nil {
		to[a.Header] = value
	}
	if all, kept := from[partsAttribute]; kept {
		to[partsAttribute] = all
	}
}

// Drop removes an object's checksums.
func Drop(attributes object.Attributes) {
	for _, a := range All {
		delete(attributes, a.Header)
	}
	delete(attributes, partsAttribute)
}
