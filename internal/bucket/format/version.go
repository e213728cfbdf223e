package format

// In a bucket with versioning, an object's record is its head. That has the current version. A version that is no
// longer current, or that is locked, is filed: it gets a record of its own.

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// VersionID names one version of an object. A later version has a higher one. What was stored while the bucket had no
// versioning has the zero ID.
type VersionID [16]byte

// NewVersionID starts with a serial number, which is about the Unix time in microseconds, and ends with the write's
// ID.
func NewVersionID(serial, write uint64) (id VersionID) {
	binary.BigEndian.PutUint64(id[:], serial)
	binary.BigEndian.PutUint64(id[8:], write)
	return id
}

// Compare orders versions from the oldest to the newest.
func (id VersionID) Compare(other VersionID) int { return bytes.Compare(id[:], other[:]) }

// Serial is as in NewVersionID.
func (id VersionID) Serial() uint64 { return binary.BigEndian.Uint64(id[:]) }

// Beside is another ID that sorts in the same place. A version takes it if a thief has locked junk under its own.
func (id VersionID) Beside() VersionID {
	return NewVersionID(id.Serial(), binary.BigEndian.Uint64(id[8:])+1)
}

// Label is what a summary says of versions. It is zero in a record that was written without versioning.
type Label struct {
	ID     VersionID `cbor:"1,keyasint,omitzero"`
	Marker bool      `cbor:"2,keyasint,omitzero"` // it is a delete marker, and has no contents
	// The rest is set only in a head.
	Serial  uint64     `cbor:"3,keyasint,omitzero"`  // of the latest version that was made
	Null    *VersionID `cbor:"4,keyasint,omitempty"` // the version that S3 calls "null", which may be gone
	Pending []Pending  `cbor:"5,keyasint,omitempty"`
}

func (l Label) isZero() bool {
	return l.ID == VersionID{} && !l.Marker && l.Serial == 0 && l.Null == nil && len(l.Pending) == 0
}

// NullID is the version that "null" means under this head.
func (l Label) NullID() VersionID {
	if l.Null == nil {
		return VersionID{}
	}
	return *l.Null
}

// IsMarker reports whether the summary is a delete marker's.
func (s Summary) IsMarker() bool { return s.Label.Marker }

// In a version's name, a zero byte ends the key. One within the key is followed by a letter that sorts after every
// digit of an ID. So the names sort by key.
const (
	keyEnd    = "\x00"
	zeroInKey = "\x00z"
)

// VersionsUnder starts the names of the versions whose keys have a prefix.
func VersionsUnder(prefix string) string {
	return KindVersion + strings.ReplaceAll(prefix, keyEnd, zeroInKey)
}

// VersionsOf starts the names of one key's versions.
func VersionsOf(key string) string { return VersionsUnder(key) + keyEnd }

// VersionName is the name of a version's own record. Among those of one key, the newest sorts first.
func VersionName(key string, id VersionID) string {
	return VersionsOf(key) + hex.EncodeToString(inverted(id[:]))
}

// SplitVersionName undoes VersionName. It fails for any other name.
func SplitVersionName(name string) (key string, id VersionID, ok bool) {
	end := strings.LastIndex(name, keyEnd)
	if !IsVersion(name) || end < 0 {
		return "", id, false
	}
	raw, _ := hex.DecodeString(name[end+len(keyEnd):]) // the name is compared below
	copy(id[:], inverted(raw))
	key = strings.ReplaceAll(name[len(KindVersion):end], zeroInKey, keyEnd)
	return key, id, VersionName(key, id) == name
}

// IsVersion reports whether a name is that of a version's own record.
func IsVersion(name string) bool { return strings.HasPrefix(name, KindVersion) }

// KeyOf returns the key, if the name is that of an object or of one of its versions.
func KeyOf(name string) (key string, ok bool) {
	if IsVersion(name) {
		key, _, ok = SplitVersionName(name)
		return key, ok
	}
	return strings.CutPrefix(name, KindObject)
}

func inverted(data []byte) []byte {
	data = slices.Clone(data)
	for i := range data {
		data[i] ^= 0xff
	}
	return data
}

// Hash is how hosts know a name. Only a version's own record can be locked.
func Hash(key seal.NameKey, name string) index.Name {
	hash := index.Name(key.Name(name))
	if IsVersion(name) {
		return hash.Lockable()
	}
	return hash
}
