// Package statefile keeps the small files in which a node remembers its progress. Each has a checksum, and one value.
//
// An absent file means that nothing has happened yet. A damaged one means that nobody knows what has. So the reader
// tells them apart, and a caller whose report or decision rests on the file must assume the worst of a damaged one.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/safefile"
)

// State is what a read has found.
type State uint8

// The states.
const (
	Damaged State = iota // or the disk does not give it
	Absent
	Present
)

// Load reads what Save wrote. It leaves into as it is unless the file is Present. The error says why it is Damaged.
func Load[T any](path string, into *T) (State, error) { return load(path, into, codec.Unmarshal) }

// LoadJSON is Load for the few files that hold JSON.
func LoadJSON[T any](path string, into *T) (State, error) { return load(path, into, json.Unmarshal) }

func load[T any](path string, into *T, decode func([]byte, any) error) (State, error) {
	data, err := safefile.ReadChecked(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Absent, nil
	}
	if err != nil {
		return Damaged, err
	}
	var value T
	if err := decode(data, &value); err != nil {
		return Damaged, fmt.Errorf("%s: %w", path, err)
	}
	*into = value
	return Present, nil
}

// Save replaces the file. Once it returns nil, the value survives a power cut.
func Save(path string, value any) error { return safefile.WriteChecked(path, codec.Marshal(value)) }

// Recall is Load for a caller that goes on without the file. It logs the damage.
func Recall[T any](log *slog.Logger, path string, into *T) State {
	state, err := Load(path, into)
	if err != nil {
		log.Warn("going on without a file of state", "err", err)
	}
	return state
}

// Keep is Save for a caller that goes on if that fails. It logs the failure.
func Keep(log *slog.Logger, path string, value any) {
	if err := Save(path, value); err != nil {
		log.Warn("cannot save a file of state", "err", err)
	}
}
