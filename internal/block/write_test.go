package block

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

func TestWriterUploadsOnceAndHoldersShareTheRest(t *testing.T) {
	withCooperative(t, 9, func(c *cooperative) {
		const blocks, size = 12, 100_000
		g := c.gateway(0)
		id := c.newID().For(g.key)
		upload, volumes := g.NewUpload(c.Context(), 1, id, id, blocks*MaxSize), map[Volume]bool{}
		var refs []Ref
		for seq := range uint32(blocks) {
			v, err := upload.Put(c.Context(), seq, 1, randomBytes(int(seq), size))
			must(c, err)
			refs, volumes[v] = append(refs, Ref{ID: ID{Partition: 1, Upload: id, Seq: seq}, Volume: v}), true
			if n := c.copies(refs[seq]); n < 2 {
				c.Fatalf("acknowledged with %d copies", n)
			}
		}
		c.net.Remove(g.key)
		time.Sleep(2 * checkAfter)
		if sent := g.endpoint.Sent(pace.Live); sent > blocks*size*101/100 || len(volumes) != 1 || calls(admitMethod.Method, g) != 3 {
			c.Fatalf("sent %d bytes to %d volumes after %d probes", sent, len(volumes), calls(admitMethod.Method, g))
		}
		for _, ref := range refs {
			if n := c.copies(ref); n != 3 {
				c.Fatalf("%d copies", n)
			}
		}
		for _, h := range c.holders(refs[0].Volume) {
			if sent := h.endpoint.Sent(pace.Live) + h.endpoint.Sent(pace.Copy); sent > blocks*size*85/100 || h.Owed() != 0 {
				c.Errorf("a holder sent %d of %d bytes, and owes %d", sent, 2*blocks*size, h.Owed())
			}
		}
	})
}

func TestPartsShareAVolume(t *testing.T) {
	withCooperative(t, 20, func(c *cooperative) {
		affinity, volumes := c.newID(), map[Volume]bool{}
		for range 3 { // as if the gateway had restarted
			g := c.gateway(0)
			for range 2 {
				v, err := g.NewUpload(c.Context(), 1, c.newID().For(g.key), affinity, 10).Put(c.Context(), 0, 1, []byte("part"))
				must(c, err)
				volumes[v] = true
			}
		}
		if len(volumes) != 1 {
			c.Fatalf("volumes %v", volumes)
		}
	})
}

func TestWriterAvoidsSleepingBusyAndFullHosts(t *testing.T) {
	withCooperative(t, 8, func(c *cooperative) {
		all := c.ranking(0, 8)
		c.sleep(all[0], true)
		c.sleep(all[1], true)
		all[2].store.SetCapacity(0)
		g := c.gateway(0)
		for range 20 {
			if b := c.put(g, 1000); c.copies(b.Ref) != 3 {
				c.Fatalf("%d copies", c.copies(b.Ref))
			}
			time.Sleep(burstTime)
		}
		all[3].endpoint.SetBacklog(2 * time.Second)
		before := all[3].store.Usage().Blocks
		for range 10 {
			c.put(c.gateway(0), 1000)
		}
		if all[3].store.Usage().Blocks != before {
			c.Fatal("a busy host was chosen")
		}
	})
}

func TestUploadCarriesOnWhenAHolderSleeps(t *testing.T) {
	for _, homes := range []int{3, 10} {
		for victim := range 3 {
			withCooperative(t, homes, func(c *cooperative) {
				g := c.gateway(0)
				id := c.newID().For(g.key)
				upload := g.NewUpload(c.Context(), 1, id, id, 10*MaxSize)
				v, err := upload.Put(c.Context(), 0, 1, []byte("first"))
				must(c, err)
				time.Sleep(time.Second)
				c.sleep(c.holders(v)[victim], false)
				var refs []Ref
				start := time.Now()
				for seq := uint32(1); seq <= 6; seq++ {
					v, err := upload.Put(c.Context(), seq, 1, []byte("more"))
					must(c, err)
					refs = append(refs, Ref{ID: ID{Partition: 1, Upload: id, Seq: seq}, Volume: v})
				}
				if stall := time.Since(start) - 6*4*oneWay; stall > 300*time.Millisecond {
					c.Errorf("stalled for %v", stall)
				}
				time.Sleep(time.Minute)
				for _, ref := range refs {
					if n := c.copies(ref); n != min(3, homes-1) {
						c.Errorf("%d homes: %d copies while a holder sleeps", homes, n)
					}
				}
				owed := 0
				for _, h := range c.hosts {
					owed += h.Owed()
				}
				if short := len(refs) * (3 - min(3, homes-1)); owed != short {
					c.Errorf("%d homes: %d copies are said to be owed, and %d are missing", homes, owed, short)
				}
				c.net.Resume(c.holders(v)[victim].key)
				time.Sleep(2 * lastRetry)
				for _, ref := range refs {
					if n := c.copies(ref); n < 3 {
						c.Errorf("%d homes: %d copies after it woke", homes, n)
					}
				}
			})
		}
	}
}

func TestFirstHolderMakesTheThirdCopyIfTheSecondSleeps(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		time.AfterFunc(9*oneWay/2, func() { // just after the second holder has stored the block
			for _, h := range c.hosts {
				if h.Owed() > 0 {
					_ = h.Close()
				}
			}
		})
		b := c.put(c.gateway(0), 1000)
		if c.copies(b.Ref) != 2 {
			c.Fatal("the third copy was made too early for this test")
		}
		time.Sleep(checkAfter)
		if n := c.copies(b.Ref); n != 3 {
			c.Fatalf("%d copies", n)
		}
	})
}

func TestWriterCopiesItselfWhenHoldersCannotReachEachOther(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		for a := range c.hosts {
			for b := range c.hosts {
				c.net.Cut(a, b)
			}
		}
		if b := c.put(c.gateway(0), 1000); c.copies(b.Ref) < 2 {
			c.Fatal("acknowledged with one copy")
		}
	})
}

func TestSlowSecondHolderIsRaced(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		slow := c.holders(0)[0]
		slow.endpoint.SetBacklog(300 * time.Millisecond) // so that it is never the first
		slow.endpoint.Handle(copyMethod, func(ctx context.Context, _ identity.Key, _ []byte) ([]byte, error) {
			<-ctx.Done() // it still answers pings
			return nil, ctx.Err()
		})
		for range 4 {
			start := time.Now()
			if _, err := c.tryPut(c.gateway(0), 1000); err != nil || time.Since(start) > slowPass+10*oneWay {
				c.Fatalf("after %v: %v", time.Since(start), err)
			}
		}
	})
}

func TestWriterSendsToAHolderThatNeedsNoRelay(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		g, hosts := c.gateway(0), c.holders(0)
		for _, h := range hosts[1:] {
			g.endpoint.SetPath(h.key, mesh.Path{Kind: mesh.Routed, Best: mesh.Relayed})
		}
		for range 5 {
			c.put(g, 10_000)
		}
		if sent := hosts[0].endpoint.Sent(pace.Live); sent < 50_000 {
			c.Fatalf("the direct holder passed on only %d bytes", sent)
		}
	})
}

func TestOneHomeIsNotEnough(t *testing.T) {
	for _, warm := range []bool{false, true} {
		withCooperative(t, 7, func(c *cooperative) {
			g := c.gateway(0)
			v := Volume(0)
			if warm {
				v = c.put(g, 10).Volume
			}
			for _, h := range c.ranking(v, 7)[1:] {
				c.sleep(h, false)
			}
			start := time.Now()
			if _, err := c.tryPut(g, 10); !errors.Is(err, ErrNoVolume) || time.Since(start) > 11*time.Second {
				c.Fatalf("after %v: %v", time.Since(start), err)
			}
		})
	}
}

func TestAnyTwoHomesAreEnoughWhateverTheHints(t *testing.T) {
	withCooperative(t, 7, func(c *cooperative) {
		for i, h := range c.ranking(0, 7) {
			if c.sleep(h, i < 2); i < 2 {
				c.net.Resume(h.key)
			}
		}
		c.put(c.gateway(0), 10)
	})
}

func TestLyingHostCannotAcknowledgeAlone(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		hosts := c.holders(0)
		for i, h := range hosts {
			h.endpoint.Handle(putMethod, storeHandler(func(_ context.Context, _ identity.Key, request storeRequest, _ Block) (storeReply, error) {
				if i > 0 {
					return storeReply{}, errors.New("broken disk")
				}
				own := h.sign(request)
				forged, stranger := own, signReceipt(bob, own.Placement, request.Header, request.Nonce)
				forged.Holder = hosts[1].key
				return storeReply{Receipts: []Receipt{own, [...]Receipt{own, forged, stranger}[int(request.Header.Volume)%3]}}, nil
			}))
		}
		for range 6 {
			if _, err := c.tryPut(c.gateway(0), 10); !errors.Is(err, ErrNoVolume) {
				c.Fatalf("put: %v", err)
			}
		}
	})
}

func TestFullCooperativeSaysSo(t *testing.T) {
	withCooperative(t, 0, func(c *cooperative) {
		c.addHomes(5, 6*footprint(10_000))
		g, n := c.gateway(0), 0
		var err error
		for ; err == nil; n++ {
			_, err = c.tryPut(g, 10_000)
			time.Sleep(time.Second)
		}
		if !errors.Is(err, ErrFull) || n < 10 {
			c.Fatalf("block %d: %v", n, err)
		}
	})
}

func TestQuotaStopsOneMemberAndNotAnother(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		const quota, size = 2_000_000, 100_000
		c.roster.SetQuota(quota)
		g, total := c.gateway(0), 0
		for ; ; total += size {
			if _, err := c.tryPut(g, size); errors.Is(err, ErrQuota) {
				break
			} else if err != nil || total > 2*quota {
				c.Fatalf("after %d bytes: %v", total, err)
			}
			time.Sleep(burstTime)
		}
		if total < quota*8/10 || total > quota*13/10 {
			c.Fatalf("refused after %d bytes", total)
		}
		c.put(c.gateway(0), size)
	})
}

func TestOnlyTheWriterMayPutAndOnlyHostsMayCopy(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		g, h, b := c.gateway(0), c.holders(0)[0], testBlock(1, 10)
		for _, m := range []rpc.Method{putMethod, copyMethod} {
			if _, err := g.endpoint.Call(c.Context(), rpc.Call{To: h.key, Method: m, Body: withData(storeRequest{Header: b.Header}, b.Data)}); err == nil {
				c.Errorf("%s was accepted", m.Name)
			}
		}
		if _, err := c.holders(0)[1].Push(c.Context(), h.key, b, pace.Repair); err == nil || c.copies(b.Ref) != 0 {
			c.Error("a stranger's block was stored")
		}
	})
}

func TestConcurrentUploadsWhileLidsClose(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		var wg sync.WaitGroup
		for range 4 {
			g := c.gateway(0)
			id := c.newID().For(g.key)
			upload := g.NewUpload(c.Context(), 1, id, id, 30*MaxSize)
			for worker := range uint32(3) {
				wg.Go(func() {
					for seq := worker; seq < 45; seq += 3 {
						v, err := upload.Put(c.Context(), seq, 1, []byte("data"))
						if err != nil || c.copies(Ref{ID: ID{Partition: 1, Upload: id, Seq: seq}, Volume: v}) < 2 {
							c.Errorf("put: %v", err)
						}
					}
				})
			}
		}
		for _, h := range c.ranking(0, 7) {
			time.Sleep(170 * time.Millisecond)
			c.sleep(h, false)
		}
		wg.Wait()
	})
}

func FuzzHandlers(f *testing.F) {
	b := testBlock(1, 10)
	f.Add(withData(storeRequest{Header: b.Header}, b.Data))
	f.Add(codec.Marshal(query{Ref: b.Ref, Offset: 1 << 31, Length: 1 << 31}))
	f.Add(codec.Marshal(query{Ref: Ref{Volume: 65535}, Length: 10}))
	f.Add(withData(b.Ref, b.Data))
	f.Fuzz(func(t *testing.T, body []byte) {
		withCooperative(t, 2, func(c *cooperative) {
			g, hosts := c.gateway(1000), c.holders(0)
			for id := hostSource.ask.ID; id <= pingMethod.ID; id++ {
				for _, to := range []identity.Key{g.key, hosts[0].key} {
					_, _ = hosts[1].endpoint.Call(c.Context(), rpc.Call{To: to, Method: rpc.Method{ID: id}, Body: body})
				}
			}
			if hosts[0].store.Usage().Blocks != 0 {
				t.Fatal("stored a block that no admitted writer signed")
			}
		})
	})
}

// Holders and caches learn a block's name. One that took it first on the other hosts would leave no room
// for a true copy, and look like one in every list.
func TestOnlyItsWriterCanUseABlocksName(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		b := c.put(c.gateway(0), 10)
		ranking := c.ranking(b.Volume, 4)
		liar, spare := ranking[0], ranking[3]
		if _, err := liar.Push(c.Context(), spare.key, Sign(liar.cfg.Secret, b.Ref, 1, []byte("0123456789")), pace.Copy); err == nil {
			c.Error("a host stored other bytes under the block's name")
		}
		good, err := ranking[1].store.Get(b.Ref)
		must(c, err)
		_, err = ranking[1].Push(c.Context(), spare.key, good, pace.Copy)
		must(c, err)
	})
}
