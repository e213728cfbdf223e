package write_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// The times that holders and writers keep to.
const holderCheck, holderRetry, slowCopy, burstOver = 30 * time.Second, 15 * time.Second, 700 * time.Millisecond, 3 * time.Second

// withBusyLines runs a test in which every block is sent once, and passed on.
func withBusyLines(t *testing.T, homes int, test func(*blocktest.Cooperative)) {
	blocktest.WithCooperative(t, homes, func(c *blocktest.Cooperative) {
		c.Lines = 200 * time.Millisecond
		test(c)
	})
}

// bothWays runs it also on idle lines, from which small blocks are sent twice.
func bothWays(t *testing.T, homes int, test func(*blocktest.Cooperative)) {
	withBusyLines(t, homes, test)
	blocktest.WithCooperative(t, homes, test)
}

func TestWriterUploadsOnceAndHoldersShareTheRest(t *testing.T) {
	bothWays(t, 9, func(c *blocktest.Cooperative) {
		const blocks, size = 12, 100_000
		g := c.Gateway()
		id := c.NewKey(g)
		upload, volumes := g.NewUpload(c.Context(), 1, id, id.ID, blocks*block.MaxSize), map[block.Volume]bool{}
		var refs []block.Ref
		for seq := range uint32(blocks) {
			v, err := upload.Put(c.Context(), seq, 1, fixture.RandomBytes(int(seq), size))
			fixture.Must(c, err)
			refs, volumes[v] = append(refs, block.Ref{ID: block.ID{Partition: 1, Upload: id.ID, Seq: seq}, Volume: v}), true
			if n := c.Copies(refs[seq]); n < 2 {
				c.Fatalf("acknowledged with %d copies", n)
			}
		}
		c.Net.Remove(g.Key)
		time.Sleep(2 * holderCheck)
		if sent := g.Endpoint.Sent(pace.Live); sent > blocks*size*101/100 || len(volumes) != 1 || g.Endpoint.Calls(block.AdmitMethod.Method) != 3 {
			c.Fatalf("sent %d bytes to %d volumes after %d probes", sent, len(volumes), g.Endpoint.Calls(block.AdmitMethod.Method))
		}
		for _, ref := range refs {
			if n := c.Copies(ref); n != 3 {
				c.Fatalf("%d copies", n)
			}
		}
		for _, h := range c.Holders(refs[0].Volume) {
			if sent := h.Endpoint.Sent(pace.Live) + h.Endpoint.Sent(pace.Copy); sent > blocks*size*85/100 || h.Repair.Owed() != 0 {
				c.Errorf("a holder sent %d of %d bytes, and owes %d", sent, 2*blocks*size, h.Repair.Owed())
			}
		}
	})
}

func TestPartsShareTheirVolumes(t *testing.T) {
	bothWays(t, 20, func(c *blocktest.Cooperative) {
		affinity, volumes := c.NewID(), map[block.Volume]bool{}
		for range 3 { // as if the gateway had restarted
			g := c.Gateway()
			for range 6 {
				v, err := g.NewUpload(c.Context(), 1, c.NewKey(g), affinity, 10).Put(c.Context(), 0, 1, []byte("part"))
				fixture.Must(c, err)
				volumes[v] = true
			}
		}
		if len(volumes) != 2 {
			c.Fatalf("volumes %v", volumes)
		}
	})
}

func TestWriterAvoidsSleepingBusyAndFullHosts(t *testing.T) {
	withBusyLines(t, 8, func(c *blocktest.Cooperative) {
		all := c.Ranking(0, 8)
		c.Sleep(all[0], true)
		c.Sleep(all[1], true)
		all[2].Store.SetCapacity(0)
		g := c.Gateway()
		for range 20 {
			if b := c.Put(g, 1000); c.Copies(b.Ref) != 3 {
				c.Fatalf("%d copies", c.Copies(b.Ref))
			}
			time.Sleep(burstOver)
		}
		all[3].Endpoint.SetBacklog(2 * time.Second)
		before := all[3].Store.Usage().Blocks
		for range 10 {
			c.Put(c.Gateway(), 1000)
		}
		if all[3].Store.Usage().Blocks != before {
			c.Fatal("a busy host was chosen")
		}
	})
}

func TestUploadCarriesOnWhenAHolderSleeps(t *testing.T) {
	for _, homes := range []int{3, 10} {
		for victim := range 3 {
			bothWays(t, homes, func(c *blocktest.Cooperative) {
				g := c.Gateway()
				id := c.NewKey(g)
				upload := g.NewUpload(c.Context(), 1, id, id.ID, 10*block.MaxSize)
				v, err := upload.Put(c.Context(), 0, 1, []byte("first"))
				fixture.Must(c, err)
				time.Sleep(time.Second)
				c.Sleep(c.Holders(v)[victim], false)
				var refs []block.Ref
				start := time.Now()
				for seq := uint32(1); seq <= 6; seq++ {
					v, err := upload.Put(c.Context(), seq, 1, []byte("more"))
					fixture.Must(c, err)
					refs = append(refs, block.Ref{ID: block.ID{Partition: 1, Upload: id.ID, Seq: seq}, Volume: v})
				}
				if stall := time.Since(start) - 6*4*blocktest.OneWay; stall > 300*time.Millisecond {
					c.Errorf("stalled for %v", stall)
				}
				time.Sleep(time.Minute)
				for _, ref := range refs {
					if n := c.Copies(ref); n != min(3, homes-1) {
						c.Errorf("%d homes: %d copies while a holder sleeps", homes, n)
					}
				}
				owed := 0
				for _, h := range c.Hosts {
					owed += h.Repair.Owed()
				}
				if short := len(refs) * (3 - min(3, homes-1)); owed != short {
					c.Errorf("%d homes: %d copies are said to be owed, and %d are missing", homes, owed, short)
				}
				c.Net.Resume(c.Holders(v)[victim].Key)
				time.Sleep(2 * holderRetry)
				for _, ref := range refs {
					if n := c.Copies(ref); n < 3 {
						c.Errorf("%d homes: %d copies after it woke", homes, n)
					}
				}
			})
		}
	}
}

func TestWriterCopiesItselfWhenHoldersCannotReachEachOther(t *testing.T) {
	bothWays(t, 3, func(c *blocktest.Cooperative) {
		for a := range c.Hosts {
			for b := range c.Hosts {
				c.Net.Cut(a, b)
			}
		}
		if b := c.Put(c.Gateway(), 1000); c.Copies(b.Ref) < 2 {
			c.Fatal("acknowledged with one copy")
		}
	})
}

func TestSlowSecondHolderIsRaced(t *testing.T) {
	withBusyLines(t, 3, func(c *blocktest.Cooperative) {
		slow := c.Holders(0)[0]
		slow.Endpoint.SetBacklog(300 * time.Millisecond) // so that it is never the first
		slow.Endpoint.Handle(block.CopyMethod, func(ctx context.Context, _ identity.Key, _ []byte) ([]byte, error) {
			<-ctx.Done() // it still answers pings
			return nil, ctx.Err()
		})
		for range 4 {
			start := time.Now()
			if _, err := c.TryPut(c.Gateway(), 1000); err != nil || time.Since(start) > slowCopy+10*blocktest.OneWay {
				c.Fatalf("after %v: %v", time.Since(start), err)
			}
		}
	})
}

func TestWriterSendsToAHolderThatNeedsNoRelay(t *testing.T) {
	bothWays(t, 3, func(c *blocktest.Cooperative) {
		g, hosts := c.Gateway(), c.Holders(0)
		for _, h := range hosts[1:] {
			g.Endpoint.SetPath(h.Key, mesh.Path{Kind: mesh.Routed, Best: mesh.Relayed})
		}
		for range 5 {
			c.Put(g, 10_000)
		}
		// From an idle line the writer sends the second copy itself.
		passed, sent := hosts[0].Endpoint.Sent(pace.Live)/50_000, g.Endpoint.Sent(pace.Live)/50_000
		if c.Lines > 0 && (passed != 1 || sent != 1) || c.Lines == 0 && (passed != 0 || sent != 2) {
			c.Fatalf("the writer sent %d copies, and the direct holder %d", sent, passed)
		}
	})
}

func TestOneHomeIsNotEnough(t *testing.T) {
	for _, warm := range []bool{false, true} {
		bothWays(t, 7, func(c *blocktest.Cooperative) {
			g := c.Gateway()
			v := block.Volume(0)
			if warm {
				v = c.Put(g, 10).Volume
			}
			for _, h := range c.Ranking(v, 7)[1:] {
				c.Sleep(h, false)
			}
			start := time.Now()
			if _, err := c.TryPut(g, 10); !errors.Is(err, block.ErrNoVolume) || time.Since(start) > 11*time.Second {
				c.Fatalf("after %v: %v", time.Since(start), err)
			}
		})
	}
}

func TestAnyTwoHomesAreEnoughWhateverTheHints(t *testing.T) {
	bothWays(t, 7, func(c *blocktest.Cooperative) {
		for i, h := range c.Ranking(0, 7) {
			if c.Sleep(h, i < 2); i < 2 {
				c.Net.Resume(h.Key)
			}
		}
		c.Put(c.Gateway(), 10)
	})
}

func TestLyingHostCannotAcknowledgeAlone(t *testing.T) {
	bothWays(t, 3, func(c *blocktest.Cooperative) {
		hosts := c.Holders(0)
		for i, h := range hosts {
			h.Endpoint.Handle(block.PutMethod, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
				var request block.StoreRequest
				if _, err := codec.UnmarshalFirst(body, &request); err != nil || i > 0 {
					return nil, errors.New("broken disk")
				}
				own := block.SignReceipt(h.Secret, c.Roster.Current().Placement(), request.Header, request.Nonce)
				forged, stranger := own, block.SignReceipt(fixture.Bob, own.Placement, request.Header, request.Nonce)
				forged.Holder = hosts[1].Key
				return codec.Marshal(block.StoreReply{Status: block.StatusOK, Receipts: []block.Receipt{own, [...]block.Receipt{own, forged, stranger}[int(request.Header.Volume)%3]}}), nil
			})
		}
		for range 6 {
			if _, err := c.TryPut(c.Gateway(), 10); !errors.Is(err, block.ErrNoVolume) {
				c.Fatalf("put: %v", err)
			}
		}
	})
}

func TestFullCooperativeSaysSo(t *testing.T) {
	bothWays(t, 0, func(c *blocktest.Cooperative) {
		c.AddHomes(5, 10*store.Footprint(10_000))
		g, n := c.Gateway(), 0
		var err error
		for ; err == nil; n++ {
			_, err = c.TryPut(g, 10_000)
			time.Sleep(time.Second)
		}
		if !errors.Is(err, block.ErrFull) || n < 10 {
			c.Fatalf("block %d: %v", n, err)
		}
	})
}

func TestQuotaStopsOneMemberAndNotAnother(t *testing.T) {
	bothWays(t, 6, func(c *blocktest.Cooperative) {
		const quota, size = 2_000_000, 100_000
		c.Roster.SetQuota(quota)
		g, total := c.Gateway(), 0
		for ; ; total += size {
			if _, err := c.TryPut(g, size); errors.Is(err, block.ErrQuota) {
				break
			} else if err != nil || total > 2*quota {
				c.Fatalf("after %d bytes: %v", total, err)
			}
			time.Sleep(burstOver)
		}
		if total < quota*8/10 || total > quota*13/10 {
			c.Fatalf("refused after %d bytes", total)
		}
		c.Put(c.Gateway(), size)
	})
}

func TestOnlyTheWriterMayPutAndOnlyHostsMayCopy(t *testing.T) {
	bothWays(t, 3, func(c *blocktest.Cooperative) {
		g, h, b := c.Gateway(), c.Holders(0)[0], fixture.TestBlock(1, 10)
		for _, m := range []rpc.Method{block.PutMethod, block.CopyMethod} {
			if _, err := g.Endpoint.Call(c.Context(), rpc.Call{To: h.Key, Method: m, Body: codec.Marshal(block.StoreRequest{Header: b.Header}), Tail: b.Data}); err == nil {
				c.Errorf("%s was accepted", m.Name)
			}
		}
		if _, err := c.Holders(0)[1].Push(c.Context(), h.Key, b, pace.Repair); err == nil || c.Copies(b.Ref) != 0 {
			c.Error("a stranger's block was stored")
		}
	})
}

func TestConcurrentUploadsWhileLidsClose(t *testing.T) {
	bothWays(t, 12, func(c *blocktest.Cooperative) {
		var wg sync.WaitGroup
		for range 4 {
			g := c.Gateway()
			id := c.NewKey(g)
			upload := g.NewUpload(c.Context(), 1, id, id.ID, 30*block.MaxSize)
			for worker := range uint32(3) {
				wg.Go(func() {
					for seq := worker; seq < 45; seq += 3 {
						v, err := upload.Put(c.Context(), seq, 1, []byte("data"))
						if err != nil || c.Copies(block.Ref{ID: block.ID{Partition: 1, Upload: id.ID, Seq: seq}, Volume: v}) < 2 {
							c.Errorf("put: %v", err)
						}
					}
				})
			}
		}
		for _, h := range c.Ranking(0, 7) {
			time.Sleep(170 * time.Millisecond)
			c.Sleep(h, false)
		}
		wg.Wait()
	})
}

// Holders and caches learn a block's name. One that took it first on the other hosts would leave no room
// for a true copy, and look like one in every list.
func TestOnlyItsWriterCanUseABlocksName(t *testing.T) {
	bothWays(t, 6, func(c *blocktest.Cooperative) {
		b := c.Put(c.Gateway(), 10)
		ranking := c.Ranking(b.Volume, 4)
		liar, spare := ranking[0], ranking[3]
		if _, err := liar.Push(c.Context(), spare.Key, block.Sign(liar.Secret, b.Ref, 1, []byte("0123456789")), pace.Copy); err == nil {
			c.Error("a host stored other bytes under the block's name")
		}
		good, err := ranking[1].Store.Get(b.Ref)
		fixture.Must(c, err)
		_, err = ranking[1].Push(c.Context(), spare.Key, good, pace.Copy)
		fixture.Must(c, err)
	})
}
