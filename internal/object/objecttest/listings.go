package objecttest

import (
	"bytes"
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/snapshot"
)

// These hosts keep no snapshots, and describe every bucket as seats describe a small one.

func (s seats) Since(_ context.Context, bucket index.Bucket, _ *index.Delta, _ bool) (*index.Delta, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	policy, err := s.admit(bucket, false)
	d := &index.Delta{Bucket: bucket, Policy: policy.Entry.Stamp, Standing: index.Complete}
	for name, r := range s.records[bucket] {
		d.Changes = append(d.Changes, index.Change{
			Change: snapshot.Change{Was: snapshot.Entry{Name: name}, Now: r.Entry.Stamp}, Settled: true,
		})
	}
	slices.SortFunc(d.Changes, func(a, b index.Change) int { return bytes.Compare(a.Was.Name[:], b.Was.Name[:]) })
	return d, err
}

func (s seats) Entries(_ context.Context, d *index.Delta, changes []index.Change) (entries []index.Entry, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range changes {
		entries = append(entries, s.records[d.Bucket][c.Was.Name].Entry)
	}
	return entries, nil
}

func (seats) Pages(context.Context, *index.Delta, []snapshot.Span, bool, func([]byte) bool) error {
	return index.ErrLost
}

func (seats) TakeTurn(context.Context, index.Bucket, bool) (func(), error) { return nil, nil }

func (seats) Publish(context.Context, *index.Delta, [][]byte, *snapshot.Root, []snapshot.Entry) error {
	return index.ErrRefused
}
