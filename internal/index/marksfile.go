package index

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// storeMarksEvery bounds the marks that a crash loses. The whole file, of up to 1.6 MB, is written each time.
const storeMarksEvery = time.Minute

// storedMarks has the marks of each index, the least recently used first.
type storedMarks map[roster.Hash][]storedMark

type storedMark struct {
	_      struct{} `cbor:",toarray"`
	Key    record.Key
	Stamp  Stamp
	Owner  identity.Key
	Passed uint64
}

// RecallMarks reads the file that KeepMarks has written, and must come before any request. If that fails, the device
// only knows less, as a new one does.
func (c *Client) RecallMarks(path string) error {
	data, err := safefile.ReadChecked(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var stored storedMarks
	if err == nil {
		err = codec.Unmarshal(data, &stored)
	}
	if err != nil {
		return err
	}
	for id, marks := range stored {
		client := c.For(id)
		for _, m := range marks {
			client.marks.Add(m.Key, mark{stamp: m.Stamp, owner: m.Owner, passed: m.Passed})
		}
		client.unmarkFormerMembers(c.roster.Current())
	}
	return nil
}

// KeepMarks stores the marks whenever they have changed, and once more when ctx ends. A write that fails is tried again,
// as a full disk must not stop the device.
func (c *Client) KeepMarks(ctx context.Context, path string) {
	f := c.family
	for running := true; running; {
		running = wake.After(ctx, storeMarksEvery)
		if f.marked.Swap(false) && safefile.WriteChecked(path, codec.Marshal(f.allMarks())) != nil {
			f.marked.Store(true)
		}
	}
}

func (f *family) allMarks() storedMarks {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := storedMarks{}
	for id, client := range f.clients {
		for _, key := range client.marks.Keys() {
			m, kept := client.marks.Peek(key)
			if kept {
				all[id] = append(all[id], storedMark{Key: key, Stamp: m.stamp, Owner: m.owner, Passed: m.passed})
			}
		}
	}
	return all
}
