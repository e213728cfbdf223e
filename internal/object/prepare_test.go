package object_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
)

// watchedPuts notes the stamps that are prepared and put.
type watchedPuts struct {
	index.Index
	prepared, put index.Stamp
	preparedAt    time.Time
}

func (w *watchedPuts) Prepare(_ context.Context, _ index.Bucket, r index.Record, _ uint64) {
	w.prepared, w.preparedAt = r.Entry.Stamp, time.Now()
}

func (w *watchedPuts) Put(ctx context.Context, b index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	w.put = r.Entry.Stamp
	return w.Index.Put(ctx, b, r, generation)
}

// detour sends each block to one volume first, and a step later stores it in volume 0 or fails.
type detour struct {
	block.Blocks
	block.Upload
	first block.Volume
	err   error
	note  func(block.Volume)
}

func (d detour) NewUpload(ctx context.Context, p uint16, key block.UploadKey, affinity block.UploadID, size int64) block.Upload {
	d.Upload = d.Blocks.NewUpload(ctx, p, key, affinity, size)
	return &d
}

func (d detour) NewPrivateUpload(ctx context.Context, p uint16, key block.UploadKey, affinity block.UploadID, size int64) block.Upload {
	return d.NewUpload(ctx, p, key, affinity, size)
}

func (d *detour) WhenSending(note func(block.Volume)) { d.note = note }

func (d *detour) Put(ctx context.Context, seq uint32, generation uint64, data []byte) (block.Volume, error) {
	d.note(d.first)
	if time.Sleep(step); d.err != nil {
		return 0, d.err
	}
	return d.Upload.Put(ctx, seq, generation, data)
}

func TestANewObjectsRecordIsPreparedWhileItsBlockTravels(t *testing.T) {
	for name, c := range map[string]struct {
		blocks                 detour
		replaces               bool
		isPrepared, asPrepared bool
	}{
		"as it should be":       {isPrepared: true, asPrepared: true},
		"its volume fails":      {blocks: detour{first: 7}, isPrepared: true},
		"its block is not kept": {blocks: detour{err: block.ErrNoVolume}, isPrepared: true},
		"it replaces another":   {replaces: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, writer, reader := pair(t)
				if c.replaces {
					want(t, put(t, writer, bucket, "k", random(2, 1000)), nil)
				}
				seats, data, began := &watchedPuts{Index: writer.Index}, random(1, 100_000), time.Now()
				c.blocks.Blocks = writer.Blocks
				writer.Index, writer.Blocks = seats, &c.blocks
				err := put(t, writer, bucket, "k", data)
				if seats.preparedAt.Equal(began) != c.isPrepared || (seats.put == seats.prepared) != c.asPrepared {
					t.Errorf("%v was prepared at %v, and %v put", seats.prepared, seats.preparedAt, seats.put)
				}
				if c.blocks.err == nil {
					want(t, err, nil)
					opens(t, reader, data)
				} else if err == nil || !seats.put.IsZero() {
					t.Error("a record was put without its block:", err)
				}
			})
		})
	}
}
