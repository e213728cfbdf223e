package objecttest

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// errNoPast is the answer of these seats, which drop a record that loses. Tests of history run the real index.
var errNoPast = errors.New("the index in memory keeps no past")

func (seats) History(context.Context, index.Bucket, index.HistoryQuery, func([]index.Version) error) error {
	return errNoPast
}

func (seats) Cut(context.Context, index.Bucket) (index.Since, error) { return index.Since{}, errNoPast }

func (seats) DropPast(context.Context, index.Bucket, index.Forget) error { return errNoPast }

func (seats) Dropped(context.Context, index.Bucket) (index.Since, error) {
	return index.Since{}, errNoPast
}

// Seek is an object.Seeker.
func (h *Hosts) Seek(_ context.Context, objects []object.Object) ([]object.Presence, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	found := make([]object.Presence, len(objects))
	for i, o := range objects {
		for _, at := range o.Locations() {
			if h.blocks[at.Block] == nil {
				found[i] = object.Missing
			}
		}
	}
	return found, nil
}

func (seats) Skew(context.Context, index.Bucket) (index.Skew, error) { return index.Skew{}, nil }
