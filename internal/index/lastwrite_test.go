package index

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

func TestReadsAndRestartsPushOutNoMarkOfALastWrite(t *testing.T) {
	bucket, path := Bucket{Owner: identity.Key{1}}, filepath.Join(t.TempDir(), "marks")
	device := roster.Device{Key: identity.Key{2}, Member: bucket.Owner}
	network := rpctest.New()
	defer network.Close()
	config := Config{Endpoint: network.Add(device.Key, nil), Roster: rostertest.New(device)}
	written := wire.Mark{Key: record.Key{Bucket: bucket.ID(), Name: Name{9: 1}}, Stamp: Stamp{Counter: 7}}
	c := NewClient(config)
	c.mark(bucket, Entry{Name: written.Key.Name, Stamp: written.Stamp}, 0, seat.Config{})
	c.noteLastWrite(written.Key)
	for restarts := range 3 {
		for i := range keptMarks {
			c.mark(bucket, Entry{Name: Name{byte(i), byte(i >> 8), 1}, Stamp: Stamp{Counter: 1}}, 0, seat.Config{})
		}
		told, err := c.family.tellMarks(t.Context(), identity.Key{}, wire.MarksRequest{Partition: bucket.Partition()})
		if err != nil || !slices.Contains(told, written) {
			t.Fatalf("after %d restarts the write is not told: %v", restarts, err)
		}
		stopped, stop := context.WithCancel(t.Context())
		stop()
		c.KeepMarks(stopped, path)
		c = NewClient(config)
		if err := c.RecallMarks(path); err != nil {
			t.Fatal(err)
		}
	}
}
