package release

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

const (
	// PieceSize is the size of all but the last piece of a program.
	PieceSize = 1 << 20
	// maxPieces bounds a release, so that its manifest fits in a piece too.
	maxPieces = 2048

	manifestTitle = "keyroute "
)

var errManifest = errors.New("the release's list of contents is malformed")

// Manifest lists the pieces of each system's program. It has their hashes before any compression, so a release's hash
// depends on nothing but the programs.
type Manifest struct {
	Version  Version
	Programs map[string][]Hash
}

// encode gives a title, and then a line with the system and the hash of each piece.
func (m Manifest) encode() []byte {
	text := fmt.Appendln(nil, manifestTitle+m.Version.String())
	for _, system := range m.Systems() {
		for _, piece := range m.Programs[system] {
			text = fmt.Appendln(text, system, piece)
		}
	}
	return text
}

func parseManifest(text []byte) (Manifest, error) {
	m := Manifest{Programs: map[string][]Hash{}}
	title, rest, _ := strings.Cut(string(text), "\n")
	err := m.Version.UnmarshalText([]byte(strings.TrimPrefix(title, manifestTitle)))
	if err != nil || strings.Count(rest, "\n") > maxPieces {
		return m, errManifest
	}
	for line := range strings.Lines(rest) {
		system, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		var piece Hash
		if piece.UnmarshalText([]byte(digits)) != nil {
			return m, errManifest
		}
		m.Programs[system] = append(m.Programs[system], piece)
	}
	return m, nil
}

// ID names the release.
func (m Manifest) ID() ID { return ID{Version: m.Version, Hash: sha256.Sum256(m.encode())} }

// Systems lists, in order, those that the release has a program for.
func (m Manifest) Systems() []string { return slices.Sorted(maps.Keys(m.Programs)) }

func hashPieces(program io.Reader) (pieces []Hash, _ error) {
	for {
		sum := sha256.New()
		size, err := io.Copy(sum, io.LimitReader(program, PieceSize))
		if size == 0 || err != nil {
			return pieces, err
		}
		pieces = append(pieces, Hash(sum.Sum(nil)))
	}
}

// Pieces lists those of all systems.
func (m Manifest) Pieces() []Hash { return slices.Concat(slices.Collect(maps.Values(m.Programs))...) }
