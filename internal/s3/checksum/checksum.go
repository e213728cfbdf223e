// Package checksum has S3's x-amz-checksum algorithms.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"net/http"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// The two kinds of checksum that a multipart object can have: of its bytes, or of its parts' checksums.
const (
	FullObject = "FULL_OBJECT"
	Composite  = "COMPOSITE"
)

// Algorithm is one of S3's x-amz-checksum algorithms.
type Algorithm struct {
	Name       string
	Header     string // also the name of the attribute that keeps it
	New        func() hash.Hash
	Polynomial uint64 // bit-reversed; zero unless it is a CRC
}

// All lists the algorithms.
var All = []*Algorithm{
	{"CRC32", "x-amz-checksum-crc32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	{
		"CRC32C", "x-amz-checksum-crc32c", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
		crc32.Castagnoli,
	},
	{"CRC64NVME", "x-amz-checksum-crc64nvme", func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	{"SHA1", "x-amz-checksum-sha1", sha1.New, 0},
	{"SHA256", "x-amz-checksum-sha256", sha256.New, 0},
	{"SHA512", "x-amz-checksum-sha512", sha512.New, 0},
	{"MD5", "x-amz-checksum-md5", md5.New, 0},
	{"XXHASH64", "x-amz-checksum-xxhash64", func() hash.Hash { return xxhash.New() }, 0},
	{"XXHASH3", "x-amz-checksum-xxhash3", func() hash.Hash { return xxh3.New() }, 0},
	{"XXHASH128", "x-amz-checksum-xxhash128", func() hash.Hash { return xxh3.New128() }, 0},
}

// OfHeader returns the algorithm whose checksum a header holds, or nil.
func OfHeader(header string) *Algorithm {
	for _, a := range All {
		if strings.EqualFold(header, a.Header) {
			return a
		}
	}
	return nil
}

// Named returns the algorithm of a name such as CRC32, or nil.
func Named(name string) *Algorithm { return OfHeader("x-amz-checksum-" + name) }

// Element is the algorithm's name in XML.
func (a *Algorithm) Element() string { return "Checksum" + a.Name }

// InHeader returns the one checksum among a request's headers, if there is one.
func InHeader(header http.Header) (found *Algorithm, value string, _ error) {
	for _, a := range All {
		if values := header.Values(a.Header); values != nil {
			if found != nil || len(values) > 1 || values[0] == "" {
				return nil, "", refusal.InvalidRequest.Because("a request has at most one x-amz-checksum, " +
					"which is not empty")
			}
			found, value = a, values[0]
		}
	}
	return found, value, nil
}

// Stored returns the checksum kept with an object or a part, if there is one.
func Stored(attributes object.Attributes) (*Algorithm, string) {
	for _, a := range All {
		if value, ok := attributes[a.Header]; ok {
			return a, value
		}
	}
	return nil, ""
}

// TypeOf says which of the two kinds a checksum is.
func TypeOf(value string) string {
	if strings.Contains(value, "-") { // which base64 does not use
		return Composite
	}
	return FullObject
}

// Join works out an object's checksum from its parts'. It fails if a part has none, or the kind needs a CRC.
func (a *Algorithm) Join(kind string, parts []object.Part) (string, bool) {
	h := a.New()
	var crc uint64
	for _, part := range parts {
		sum, err := base64.StdEncoding.DecodeString(part.Attributes[a.Header])
		if err != nil || len(sum) != h.Size() || kind != Composite && a.Polynomial == 0 {
			return "", false
		}
		if kind == Composite {
			h.Write(sum)
			continue
		}
		var word [8]byte
		copy(word[8-len(sum):], sum)
		crc = a.shift(crc, part.Size, 8*h.Size()) ^ binary.BigEndian.Uint64(word[:])
	}
	if kind == Composite {
		return base64.StdEncoding.EncodeToString(h.Sum(nil)) + "-" + strconv.Itoa(len(parts)), true
	}
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc)[8-h.Size():]), true
}

// shift multiplies a CRC by x^(8·length) modulo the polynomial. CRCs are linear, so that the CRC of A
// followed by B is shift(CRC(A), len(B)) xor CRC(B).
func (a *Algorithm) shift(crc uint64, length int64, width int) uint64 {
	one := uint64(1) << (width - 1) // the top bit holds the coefficient of x^0
	multiply := func(x, y uint64) (product uint64) {
		for bit := one; bit != 0; bit >>= 1 {
			if x&bit != 0 {
				product ^= y
			}
			y = y>>1 ^ (y&1)*a.Polynomial
		}
		return product
	}
	for power := one >> 8; length > 0; length >>= 1 {
		if length&1 != 0 {
			crc = multiply(crc, power)
		}
		power = multiply(power, power)
	}
	return crc
}
