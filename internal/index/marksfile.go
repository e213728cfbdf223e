package index

import (
	"context"
	"errors"
	"os"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// storeMarksEvery bounds the marks that a crash loses, but for those of last writes. The whole file, of up to 1.6 MB, is written each time.
const storeMarksEvery = time.Minute

// storedMarks has the marks of each index, the least recently used first. The last write in each partition
// follows them twice, which tells it from the others in a form that release 0.5 can read.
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
	var stored storedMarks
	state, err := statefile.Load(path, &stored)
	if state == statefile.Absent { // its owner may have deleted it, to accept older answers
		return errors.Join(safefile.Remove(slotsPath(path)), safefile.Remove(proofsPath(path)))
	}
	if err != nil {
		return err
	}
	if stored == nil {
		stored = storedMarks{}
	}
	for _, last := range readSlots(path) {
		stored[last.Successor] = append(stored[last.Successor], last.Mark, last.Mark)
	}
	for id, marks := range stored {
		client := c.For(id)
		for i, m := range marks {
			if i > 0 && m == marks[i-1] {
				client.lastWrites.Add(m.Key.Bucket.Partition(), m)
			}
			client.isMarked[m.Key.Bucket.Partition()].Store(true)
			if known, _ := client.marks.Peek(m.Key); known.stamp.Compare(m.Stamp) < 0 {
				client.marks.Add(m.Key, mark{stamp: m.Stamp, owner: m.Owner, passed: m.Passed})
			}
		}
		client.unmarkFormerMembers(c.roster.Current())
	}
	return c.recallProofs(proofsPath(path))
}

// storedProofs has the records that keepProof has kept, for each index.
type storedProofs map[roster.Hash][]record.Item

func proofsPath(marksPath string) string { return marksPath + ".grants" }

func (c *Client) recallProofs(path string) error {
	var stored storedProofs
	_, err := statefile.Load(path, &stored)
	for id, items := range stored {
		for _, item := range items {
			if signed, err := record.Decode(item.Body); err == nil {
				c.For(id).keepProof(item, signed)
			}
		}
	}
	return err
}

// storeProofs writes them if they have changed.
func (f *family) storeProofs(path string) {
	if !f.proved.Swap(false) {
		return
	}
	all := storedProofs{}
	f.mu.Lock()
	for id, client := range f.clients {
		all[id] = client.proofs.items()
	}
	f.mu.Unlock()
	if statefile.Save(path, all) != nil {
		f.proved.Store(true)
	}
}

// KeepMarks stores the marks whenever they have changed, and once more when ctx ends. A write that fails is tried again,
// as a full disk must not stop the device.
func (c *Client) KeepMarks(ctx context.Context, path string) {
	f := c.family
	store := func() {
		f.storeProofs(proofsPath(path))
		if f.marked.Swap(false) && statefile.Save(path, f.allMarks()) != nil {
			f.marked.Store(true)
		}
	}
	if slots, err := os.OpenFile(slotsPath(path), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		f.slots.Store(slots)
		defer slots.Close()
		defer f.slots.Store(nil)
	}
	f.marked.Store(true) // the slots count only beside the file
	store()
	for running := true; running; {
		running = wake.After(ctx, storeMarksEvery)
		store()
	}
}

func (f *family) allMarks() storedMarks {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := storedMarks{}
	for id, client := range f.clients {
		all[id] = client.allMarks()
	}
	return all
}

func (c *Client) allMarks() (all []storedMark) {
	for _, key := range c.marks.Keys() {
		if m, kept := c.marks.Peek(key); kept {
			all = append(all, m.stored(key))
		}
	}
	for _, m := range c.lastWrites.Values() {
		all = append(all, m, m)
	}
	return all
}

func (m mark) stored(key record.Key) storedMark {
	return storedMark{Key: key, Stamp: m.stamp, Owner: m.owner, Passed: m.passed}
}
