package object_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/block/write"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const mib = 1 << 20

// town is a gateway whose blocks lie on real holders, in enough homes for stripes. They make no rows.
type town struct {
	*blocktest.Cooperative
	*object.Gateway
	device *blocktest.Gateway
}

func inTown(t *testing.T, test func(town)) {
	skipIfShort(t)
	blocktest.WithCooperative(t, placement.StripeHomes, func(c *blocktest.Cooperative) {
		device := c.Gateway()
		config := objecttest.NewHosts().Config(identity.Generate())
		config.Device, config.Blocks = device.Key, struct {
			*read.Reader
			*write.Writer
		}{read.New(read.Config{Endpoint: device.Endpoint, Roster: c.Roster}), device.Writer}
		g := object.New(config)
		want(c.T, g.CreateBucket(c.Context(), bucket), nil)
		test(town{c, g, device})
		time.Sleep(time.Minute)
	})
}

func (w town) stat(key string) object.Object {
	o, err := w.Stat(w.Context(), bucket, key)
	want(w.T, err, nil)
	return o
}

func TestEveryRangeOfAStripedObjectReadsBack(t *testing.T) {
	inTown(t, func(w town) {
		for i, size := range []int{mib, mib + 1, 8 * mib, 8*mib + 40_000} {
			data := random(byte(i), size)
			want(w.T, put(w.T, w.Gateway, bucket, "k", data), nil)
			holds(w.T, w.Gateway, bucket, "k", data)
			o := w.stat("k")
			if at := o.Locations(); at[0].Block.IsSlice() != (size > mib) || o.IsLost(w.Context()) {
				t.Errorf("an object of %d bytes is in %v", size, at)
			}
			for _, r := range [][2]int{{0, 1}, {size - 1, 1}, {16_383, 2}, {70_001, 900_000}, {size - mib, mib}, {1, size - 1}} {
				var out bytes.Buffer
				if err := o.WriteRange(w.Context(), &out, int64(r[0]), int64(r[1])); err != nil || !bytes.Equal(out.Bytes(), data[r[0]:][:r[1]]) {
					t.Errorf("%v of %d bytes: got %d, %v", r, size, out.Len(), err)
				}
			}
		}
	})
}

func TestABodyThatEndsBeforeItsBoundIsStripedOnlyIfItIsLarge(t *testing.T) {
	inTown(t, func(w town) {
		for i, size := range []int{0, 100, mib, mib + 1, 8 * mib} {
			data := random(byte(i), size)
			_, err := w.Gateway.Put(w.Context(), bucket, "k", nil, object.Body{Reader: bytes.NewReader(data), Size: 20 * mib, AtMost: true})
			want(w.T, err, nil)
			holds(w.T, w.Gateway, bucket, "k", data)
			if at := w.stat("k").Locations(); len(at) > 1 != (size > mib) {
				t.Errorf("an object of %d bytes is in %v", size, at)
			}
		}
	})
}

func TestABucketStaysOnOneGroupWhoeverSleepsAndSendsEachByteOnce(t *testing.T) {
	inTown(t, func(w town) {
		groups := map[placement.Group]bool{}
		for i := range 4 {
			w.Sleep(w.Holders(0)[i%3], true)
			w.Sleep(w.Ranking(1, 4)[i], i%2 == 0)
			want(w.T, put(w.T, w.Gateway, bucket, "k", random(byte(i), 2*mib)), nil)
			for _, at := range w.stat("k").Locations() {
				groups[placement.GroupOf(uint16(at.Volume))] = true
				if copies := w.Copies(block.Ref{ID: at.Block, Volume: at.Volume}); copies < block.Quorum {
					t.Fatalf("an acknowledged slice has %d copies", copies)
				}
			}
		}
		if sent := w.device.Endpoint.Sent(pace.Live); len(groups) != 1 || sent > 9*mib {
			t.Errorf("it lies on %v, and %d bytes were sent", groups, sent)
		}
	})
}

func TestACopyOfAStripedObjectCarriesOnlyTheSlicesThatCannotBeCloned(t *testing.T) {
	inTown(t, func(w town) {
		data := random(1, 8*mib+40_000)
		want(w.T, put(w.T, w.Gateway, bucket, "k", data), nil)
		time.Sleep(time.Minute)
		for key, sleepers := range [][]*blocktest.Host{nil, w.Holders(w.stat("k").Locations()[1].Volume)[:2]} {
			for _, h := range sleepers {
				w.Sleep(h, true)
			}
			name, before := string(rune('a'+key)), w.device.Endpoint.Sent(pace.Live)
			_, err := w.Copy(w.Context(), w.stat("k"), bucket, name, nil)
			want(w.T, err, nil)
			if sent := w.device.Endpoint.Sent(pace.Live) - before; sent > 50_000+len(sleepers)*mib {
				t.Errorf("with %d asleep, %d bytes were sent", len(sleepers), sent)
			}
			holds(w.T, w.Gateway, bucket, name, data)
		}

		// The short last stretch becomes an object of its own, which a listing must not take for a plain block.
		id, err := w.CreateUpload(w.Context(), bucket, "tail", nil)
		want(w.T, err, nil)
		part, copied, err := w.CopyPart(w.Context(), bucket, "tail", id, 1, object.Range{
			Of: w.stat("k"), Offset: 8 * mib, Length: 40_000,
			Checksums: func(object.Attributes) (object.Attributes, error) { return nil, nil },
		})
		want(w.T, err, nil)
		_, err = w.CompleteUpload(w.Context(), bucket, "tail", id, []object.Part{part}, nil)
		want(w.T, err, nil)
		if holds(w.T, w.Gateway, bucket, "tail", data[8*mib:]); !copied {
			t.Error("it was not cloned")
		}
	})
}

func TestADownloadThatLacksASliceFailsBeforeItsFirstByte(t *testing.T) {
	inTown(t, func(w town) {
		want(w.T, put(w.T, w.Gateway, bucket, "k", random(1, 9*mib)), nil)
		time.Sleep(time.Minute)
		o := w.stat("k")
		for _, h := range w.Holders(o.Locations()[9].Volume) {
			w.Sleep(h, true)
		}
		var out bytes.Buffer
		if err := o.WriteRange(w.Context(), &out, 0, o.Size); err == nil || out.Len() > 0 || o.IsLost(w.Context()) {
			t.Errorf("%d bytes came: %v", out.Len(), err)
		}
	})
}

func TestUploadsWhoseBodiesHaveNotBegunHoldNoOtherUp(t *testing.T) {
	inTown(t, func(w town) {
		silent, speak := io.Pipe()
		var waiting sync.WaitGroup
		for range 20 {
			waiting.Go(func() {
				_, _ = w.Gateway.Put(w.Context(), bucket, "silent", nil, object.Body{Reader: silent, Size: 16 * mib})
			})
		}
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		_, err := w.Gateway.Put(ctx, bucket, "k", nil, body(random(1, 2*mib)))
		speak.Close()
		waiting.Wait()
		want(w.T, err, nil)
	})
}
