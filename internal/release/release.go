// Package release names builds of Keyroute, and keeps those that a node has fetched.
//
// An installed program may read these files for years after later ones have written them. So their formats only gain
// fields, and a release's hash is always worked out in the same way.
package release

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
)

// version follows the first heading of the changelog. scripts/release can set another, with the linker's -X.
var version = "v0.7.0"

// System is what this program was built for, as a release names it.
const System = runtime.GOOS + "-" + runtime.GOARCH

// Name is the version and the system, such as "v0.5.0 linux/amd64". A build from a clone adds its commit after a plus.
func Name() string {
	name := version
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				name += fmt.Sprintf("+%.8s", setting.Value)
			}
		}
	}
	return name + " " + runtime.GOOS + "/" + runtime.GOARCH
}

// Running is the version of this program.
func Running() (v Version) {
	_ = v.UnmarshalText([]byte(version)) // scripts/release refuses a malformed one
	return v
}

// Version is the three numbers of a name such as v0.5.0.
type Version [3]uint16

func (v Version) String() string { return fmt.Sprintf("v%d.%d.%d", v[0], v[1], v[2]) }

// After reports whether v is the later version.
func (v Version) After(other Version) bool { return slices.Compare(v[:], other[:]) > 0 }

// MarshalText implements encoding.TextMarshaler.
func (v Version) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Version) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "v%d.%d.%d", &v[0], &v[1], &v[2])
	if err != nil || v.String() != string(text) {
		return fmt.Errorf("%.40q is not a version such as v1.2.3", text)
	}
	return nil
}

// Hash is the SHA-256 of a manifest, or of a piece of a program.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(h) {
		return errors.New("a hash is 64 hexadecimal digits")
	}
	*h = Hash(decoded)
	return nil
}

// ID is what members vote for. The hash is that of the release's manifest.
type ID struct {
	Version Version `cbor:"1,keyasint" json:"version"`
	Hash    Hash    `cbor:"2,keyasint" json:"hash"`
}

// Compare orders releases by version, and then by hash.
func (id ID) Compare(other ID) int {
	return cmp.Or(slices.Compare(id.Version[:], other.Version[:]), bytes.Compare(id.Hash[:], other.Hash[:]))
}
