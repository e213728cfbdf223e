package repair

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/lend"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// lender is a member's device that lends disk.
type lender struct {
	*lend.Lender
	key  identity.Key
	dir  string
	stop func()

	rest  atomic.Pointer[lend.Rest]
	busy  atomic.Bool
	tight atomic.Bool // its disk is full
}

func (l *lender) Rest(context.Context) lend.Rest { return *l.rest.Load() }
func (l *lender) Cost() serve.Cost               { return serve.IdleLine }
func (l *lender) Busy() bool                     { return l.busy.Load() }

func (l *lender) Free() int64 {
	if l.tight.Load() {
		return 0
	}
	return 1 << 40
}

// village is eight laptops that hold 24 volumes of two small objects each, and one large object.
type village struct {
	*cooperative
	small, large []block.Block
	lenders      []*lender
}

var volumeBytes = 2 * store.Footprint(blockSize)

const plenty = 1 << 30

func withLenders(t *testing.T, lenders int, offer int64, test func(village)) {
	withCooperative(t, 8, func(c *cooperative) {
		v := village{cooperative: c, small: c.fill(24, 2), large: c.upload(0, 2, blockSize)}
		c.settleSpares()
		devices := c.devices()
		for i := range lenders {
			l := &lender{key: secretOf("lender", i).Key(), dir: filepath.Join(c.TempDir(), "lent")}
			l.rest.Store(new(lend.Working))
			v.lenders = append(v.lenders, l)
			devices = append(devices, roster.Device{Key: l.key, Member: l.key})
		}
		c.roster.Set(devices...)
		for _, l := range v.lenders {
			v.start(l, offer)
			defer func() { l.stop() }()
			v.settle()
		}
		test(v)
	}, withSpares)
}

func (v village) start(l *lender, offer int64) {
	l.Lender = lend.New(lend.Config{
		Dir: l.dir, Offer: offer, Device: l, Endpoint: v.net.Add(l.key, roster.Gate(v.roster)),
		Roster: v.roster, Presence: v, Log: slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = l.Run(ctx) })
	l.stop = func() { cancel(); running.Wait() }
}

// settle also leaves time for the brokers to hear.
func (v village) settle() {
	v.Helper()
	time.Sleep(15 * time.Second)
	v.await(time.Minute, "lenders settle", func() bool {
		return !slices.ContainsFunc(v.lenders, func(l *lender) bool { return l.Lender != nil && l.Pending() > 0 })
	})
	time.Sleep(15 * time.Second)
}

// named is the lenders that a block's broker names to a reader.
func (v village) named(b block.Block) []serve.Lender {
	awake := slices.DeleteFunc(v.ranking(b.Volume, 8), func(h *host) bool { return v.Asleep(h.Key) })
	query := codec.Marshal(serve.Query{Ref: b.Ref, Ask: true, Lendable: true})
	reply, err := awake[1].endpoint.Call(v.Context(), rpc.Call{To: awake[0].Key, Method: serve.PullMethod, Body: query})
	fixture.Must(v, err)
	var offer serve.Offer
	fixture.Must(v, codec.Unmarshal(reply, &offer))
	return offer.Lenders
}

// wantLent fails unless so many lenders serve each block, and are named for it.
func (v village) wantLent(copies int, blocks ...block.Block) {
	v.Helper()
	for _, b := range blocks {
		has := count(v.lenders, func(l *lender) bool { return l.Has(b.Ref, b.Size) })
		if named := len(v.named(b)); has != copies || named != copies {
			v.Fatalf("%d lenders serve %v and %d are named, not %d", has, b.Ref, named, copies)
		}
	}
}

// files is when each lender stored each of its blocks.
func (v village) files() (all []store.Info) {
	for _, l := range v.lenders {
		for info, err := range l.Store().All() {
			fixture.Must(v, err)
			all = append(all, info)
		}
	}
	return all
}

func TestLendersShareTheSmallObjectsOutEvenly(t *testing.T) {
	offer := 13 * volumeBytes
	withLenders(t, 4, offer, func(v village) {
		v.wantLent(2, v.small...)
		for _, l := range v.lenders {
			if held := l.State().Held; held > offer || l.Has(v.large[0].Ref, 1) {
				v.Errorf("a lender of %d bytes holds %d, or a large object", offer, held)
			}
		}
	})
}

func TestLentCopiesFollowTheirVolume(t *testing.T) {
	withLenders(t, 1, plenty, func(v village) {
		gone, added := v.small[0], v.store(v.small[0].Volume, 3)
		for _, h := range v.ranking(gone.Volume, placement.Copies) {
			fixture.Must(v, h.store.Delete(gone.Ref))
		}
		damaged, l := v.small[5], v.lenders[0]
		fixture.Must(v, os.WriteFile(l.Store().Path(damaged.Ref), make([]byte, 2*blockSize), 0o600))
		serve.DoubtMethod.Notify(v.hosts[0].endpoint, l.key, damaged.Ref)
		time.Sleep(3 * time.Minute)
		v.wantLent(1, added...)
		if _, err := l.Store().Get(damaged.Ref); err != nil || l.Has(gone.Ref, 1) {
			v.Errorf("a deleted block stays, or a damaged one: %v", err)
		}
	})
}

func TestALenderReplacesFilesThatAreCutShortOrDeleted(t *testing.T) {
	withLenders(t, 1, plenty, func(v village) {
		short, deleted, l := v.small[0], v.small[5], v.lenders[0]
		fixture.Must(v, os.Truncate(l.Store().Path(short.Ref), 300))
		fixture.Must(v, os.Remove(l.Store().Path(deleted.Ref)))
		if l.Has(short.Ref, short.Size) || l.Has(deleted.Ref, deleted.Size) {
			v.Fatal("it offers a block that it has lost")
		}
		time.Sleep(3 * time.Minute)
		v.wantLent(1, short, deleted)

		fixture.Must(v, os.RemoveAll(l.dir))
		time.Sleep(3 * time.Minute)
		v.wantLent(1, v.small...)
	})
}

func TestSleepAndRestartsMoveNoLentCopy(t *testing.T) {
	withLenders(t, 2, 13*volumeBytes, func(v village) {
		before, holders := v.files(), v.ranking(v.small[0].Volume, placement.Copies)
		for _, h := range holders {
			h.sleep()
		}
		time.Sleep(3 * time.Second)
		v.wantLent(1, v.small...)
		for _, h := range holders {
			h.wake()
		}

		v.lenders[0].stop()
		if named := count(v.small, func(b block.Block) bool { return len(v.named(b)) > 0 }); named != len(v.small)/2 {
			v.Errorf("%d blocks have a lender named, after one of two has stopped", named)
		}
		for _, h := range v.hosts { // which so forget it
			h.start()
		}
		time.Sleep(2 * time.Hour)
		v.start(v.lenders[0], 13*volumeBytes)
		v.settle()
		v.wantLent(1, v.small...)
		if !slices.Equal(v.files(), before) {
			v.Error("lent copies have moved")
		}
	})
}

func TestALenderThatRestsNeitherServesNorFetches(t *testing.T) {
	withLenders(t, 1, plenty, func(v village) {
		l, before := v.lenders[0], v.files()
		l.busy.Store(true)
		if l.Delay() < time.Second {
			v.Error("a lender takes reads while its household needs the line")
		}
		l.rest.Store(new(lend.OnBattery))
		v.settle()
		added := v.store(v.small[0].Volume, 3)
		v.wantLent(0, v.small...)
		time.Sleep(10 * time.Minute)
		if !slices.Equal(v.files(), before) {
			v.Error("a lender on its battery has fetched or dropped blocks")
		}
		l.rest.Store(new(lend.Working))
		v.settle()
		v.wantLent(1, append(added, v.small...)...)
	})
}

func TestALenderGivesItsDiskBack(t *testing.T) {
	withLenders(t, 3, plenty, func(v village) {
		v.lenders[0].SetOffer(v.Context(), 0)
		v.lenders[1].SetOffer(v.Context(), 5*volumeBytes)
		v.lenders[2].tight.Store(true)
		v.lenders[2].rest.Store(new(lend.Metered))
		v.settle()
		for i, want := range []int64{0, 5 * volumeBytes, 0} {
			if held := v.lenders[i].State().Held; held != want {
				v.Errorf("lender %d holds %d bytes, not %d", i, held, want)
			}
		}
	})
}

func TestALenderSwapsToVolumesThatHaveNone(t *testing.T) {
	withLenders(t, 2, 26*volumeBytes, func(v village) {
		v.wantLent(2, v.small...)
		for _, l := range v.lenders { // both give up the same volumes
			l.SetOffer(v.Context(), 14*volumeBytes)
		}
		v.settle()
		unlent := func() int { return count(v.small, func(b block.Block) bool { return len(v.named(b)) == 0 }) }
		before := unlent()
		time.Sleep(26 * time.Hour)
		if now := unlent(); now >= before {
			v.Errorf("%d blocks have no lender, and a day before %d had none", now, before)
		}
	})
}

func TestAMembersDeviceCannotPullAheadOfRepair(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		b, device := c.store(0, 1)[0], c.net.Add(c.writer.Key(), nil)
		for rank, served := range map[queue.Rank]bool{queue.Third: false, queue.Last: false, queue.Spare: true} {
			request := transfer.Request{IDs: []block.ID{b.ID}, Rank: rank, Within: 1000}
			reply, _ := transfer.PullMethod.Call(c.Context(), device, rpc.Call{To: c.hosts[0].Key}, request)
			if len(reply.Blocks) > 0 != served {
				c.Errorf("a pull of rank %d gets %d blocks", rank, len(reply.Blocks))
			}
		}
	})
}

func TestALenderGivesItsDiskBackAfterAPassingFault(t *testing.T) {
	withLenders(t, 1, plenty, func(v village) {
		l := v.lenders[0]
		back := v.hide(filepath.Join(l.dir, "incoming"), func(dir string) error { return os.WriteFile(dir, nil, 0o600) })
		l.Store().Health().Condemn(os.ErrPermission)
		l.SetOffer(v.Context(), 0)
		time.Sleep(10 * time.Minute)
		back()
		v.await(time.Hour, "an empty disk", func() bool { return l.State().Held == 0 })
	})
}
