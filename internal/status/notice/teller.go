package notice

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/status"
)

// File has what a node has told.
const File = "notices.json"

// Teller tells each need once through each outlet. It is for one goroutine.
type Teller struct {
	path   string
	told   map[string]memory // by the outlets' names
	saved  []byte
	failed map[string]time.Time // likewise
}

// Open goes on from the file at path. If that is missing or damaged, everything is told again.
func Open(path string) *Teller {
	t := &Teller{path: path, failed: map[string]time.Time{}}
	data, _ := os.ReadFile(path)
	if json.Unmarshal(data, &t.told) != nil || t.told == nil {
		t.told = map[string]memory{}
	}
	t.saved = t.encode()
	return t
}

// Tell shows what is due. A need counts as told only once an outlet has taken it, so neither a failure nor a restart
// loses it.
func (t *Teller) Tell(ctx context.Context, needs status.Needs, outlets []Outlet, now time.Time) error {
	var failures error
	before := t.told
	t.told = map[string]memory{}
	for _, outlet := range outlets {
		m := before[outlet.Name]
		if m == nil {
			m = memory{}
		}
		m.forgetEnded(needs, now)
		err := t.tellThrough(ctx, outlet, m, needs.List, now)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", outlet.Name, err))
		}
		if len(m) > 0 {
			t.told[outlet.Name] = m
		}
	}
	return errors.Join(failures, t.save())
}

func (t *Teller) tellThrough(ctx context.Context, outlet Outlet, m memory, needs []status.Need, now time.Time) error {
	if since(t.failed[outlet.Name], now) < outlet.rest {
		return nil
	}
	for _, need := range needs {
		if !m.isDue(need, now) {
			continue
		}
		if err := outlet.Show(ctx, need); err != nil {
			t.failed[outlet.Name] = now
			return err
		}
		m.told(need, now)
	}
	return nil
}

func (t *Teller) encode() []byte {
	data, _ := json.Marshal(t.told) // fails only for a year past 9999
	return data
}

func (t *Teller) save() error {
	data := t.encode()
	if bytes.Equal(data, t.saved) {
		return nil
	}
	if err := safefile.Write(t.path, data, 0o600); err != nil {
		return err
	}
	t.saved = data
	return nil
}
