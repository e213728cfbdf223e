package block

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// putLarge writes an object of so many whole blocks.
func (c *cooperative) putLarge(blocks int) (object []stored) {
	g := c.gateway(0)
	id, data := c.newID().For(g.key), randomBytes(c.uploads, MaxSize)
	upload := g.NewUpload(c.Context(), 7, id, id, int64(blocks*MaxSize))
	for seq := range uint32(blocks) {
		v, err := upload.Put(c.Context(), seq, 1, data)
		must(c, err)
		object = append(object, stored{Ref{ID: ID{Partition: 7, Upload: id, Seq: seq}, Volume: v}, data})
	}
	time.Sleep(time.Second)
	return object
}

// getLarge reads blocks in order, ten at a time, as the rest of an answer that has begun.
func (c *cooperative) getLarge(g *gateway, object []stored) time.Duration {
	start := time.Now()
	var pending []chan error
	for _, b := range object {
		if len(pending) == 10 {
			must(c, <-pending[0])
			pending = pending[1:]
		}
		done, read := make(chan error, 1), b.whole()
		read.Patient, pending = true, append(pending, done)
		go func() { _, err := g.Read(c.Context(), read); done <- err }()
		time.Sleep(time.Microsecond)
	}
	for _, done := range pending {
		must(c, <-done)
	}
	return time.Since(start)
}

// throttle makes a host's pulls leave one after another, each byte taking so long.
func (h *host) throttle(byteTime time.Duration) {
	s, line := &source{shelf: h.store, endpoint: h.endpoint, demand: h.demand}, make(chan struct{}, 1)
	s.handle(hostSource)
	h.endpoint.Handle(hostSource.pull, func(_ context.Context, from identity.Key, body []byte) ([]byte, error) {
		reply, err := s.answer(from, body, true)
		line <- struct{}{}
		time.Sleep(time.Duration(len(reply)) * byteTime)
		<-line
		return reply, err
	})
}

func (c *cooperative) cacheFor(b stored, gateways ...*gateway) (cache *gateway, others []*gateway) {
	key, _ := cacheOf(c.roster.Current(), b.whole())
	for _, g := range gateways {
		if g.key == key {
			cache = g
		} else {
			others = append(others, g)
		}
	}
	return cache, others
}

func TestALongDownloadUsesRelayedHoldersToo(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		object, g := c.putLarge(30), c.gateway(0)
		for i, h := range c.holders(object[0].Volume) {
			if h.throttle(usualByteTime); i > 0 {
				g.endpoint.SetPath(h.key, mesh.Path{Kind: mesh.Relayed, Best: mesh.Relayed, RTT: 4 * oneWay})
			}
		}
		for range 3 {
			g.relays.observe(time.Second)
		}
		oneUplink := time.Duration(len(object)*MaxSize) * usualByteTime
		if took := c.getLarge(g, object); took > oneUplink*45/100 {
			c.Fatalf("took %v, and one uplink needs %v", took, oneUplink)
		}
	})
}

func TestAnIdleHostIsNotKeptWaitingForTheCache(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		gateways := []*gateway{c.gateway(1e6), c.gateway(1e6), c.gateway(1e6), c.gateway(1e6)}
		b := c.put(gateways[0], 100_000)
		cache, others := c.cacheFor(b, gateways...)
		c.net.SetDelayFunc(func(from, to identity.Key) time.Duration {
			return oneWay + time.Duration(boolInt(from == cache.key || to == cache.key))*oneWay
		})
		for _, g := range others {
			g.endpoint.SetPath(cache.key, mesh.Path{})
		}
		for key := range c.hosts {
			others[1].endpoint.SetPath(key, mesh.Path{})
		}
		if warm, cold := c.get(others[0], b), c.get(others[1], b); warm > 2*oneWay || cold > 4*oneWay {
			c.Errorf("a read took %v from connected hosts, and %v from others", warm, cold)
		}

		// Hosts that are in demand leave to the cache what it has.
		for range spareBytes / len(b.data) {
			for key := range c.hosts {
				_, err := cache.endpoint.Call(c.Context(), askFor(key, b))
				must(c, err)
			}
		}
		cache.cache.add(b.Ref, b.data, 0)
		before := c.hostBytes()
		if c.get(others[2], b); c.hostBytes()-before > 1000 {
			c.Error("a host in demand served a cached block")
		}
	})
}

// crowd makes a block popular at a source.
func crowd(d *demand, b stored) {
	for i := range 4 * popularReaders {
		d.asked(b.ID, identity.Key{byte(i + 1)})
	}
}

func TestABusyCacheServesAHotBlockWhoseHoldersSleep(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		gateways := []*gateway{c.gateway(4e6), c.gateway(4e6)}
		b := c.put(gateways[0], MaxSize)
		cache, others := c.cacheFor(b, gateways...)
		cache.cache.add(b.Ref, b.data, 0)
		cache.endpoint.SetBacklog(500 * time.Millisecond)
		for _, h := range c.hosts {
			c.sleep(h, true)
		}
		for range 2 { // the second read knows of the crowd from the start
			crowd(cache.cache.demand, b)
			others[0].DropCache()
			if took := c.get(others[0], b); took > 2*time.Second {
				c.Errorf("took %v", took)
			}
			downloadOf(others[0].downloads, b.ID.Upload).answered(true)
		}
		cache.DropCache()
		others[0].DropCache()
		start := time.Now()
		if _, err := others[0].Read(c.Context(), b.whole()); !errors.Is(err, ErrAsleep) || time.Since(start) > 2*giveUpAfter {
			c.Errorf("with no copy awake, after %v: %v", time.Since(start), err)
		}
	})
}

func TestAHotReadGivesUpOnHelpThatNobodyOffers(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		b := c.put(c.gateway(0), MaxSize)
		for _, h := range c.hosts {
			h.endpoint.SetBacklog(2 * time.Second)
			crowd(h.demand, b)
		}
		part, start := b.whole(), time.Now()
		part.Length -= ChunkSize
		got, err := c.gateway(0).Read(c.Context(), part)
		if err != nil || !bytes.Equal(got, b.data[:part.Length]) || time.Since(start) > 12*time.Second {
			c.Fatalf("%d bytes after %v: %v", len(got), time.Since(start), err)
		}
		if took := c.get(c.gateway(0), b); took > 37*time.Second { // an S3 request is overdue at 45 s
			c.Fatalf("the whole block took %v", took)
		}
	})
}

// A block's patience must not be spent while it waits behind the blocks before it.
func TestASlowDownloadOutlastsAnOutage(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		object := c.putLarge(12)
		hosts := c.holders(object[0].Volume)
		c.sleep(hosts[0], true)
		c.sleep(hosts[1], true)
		hosts[2].throttle(16 * usualByteTime)
		time.AfterFunc(50*time.Second, func() { c.sleep(hosts[2], true) })
		time.AfterFunc(65*time.Second, func() { c.net.Resume(hosts[2].key) })
		c.getLarge(c.cold(), object)
	})
}

func TestAStandInIsAskedAgain(t *testing.T) {
	withCooperative(t, 8, func(c *cooperative) {
		object := c.putLarge(1)
		b, g := object[0], c.cold()
		ranking := c.ranking(b.Volume, layout.Copies+1)
		standIn := ranking[layout.Copies]
		block, err := ranking[0].store.Get(b.Ref)
		must(c, err)
		must(c, standIn.store.Put(block, alice.Key()))
		for _, h := range ranking[:layout.Copies] {
			c.sleep(h, true)
		}
		c.get(g, b)
		c.sleep(standIn, false)
		time.AfterFunc(2*rpctest.Silence, func() { c.net.Resume(standIn.key) })
		c.getLarge(g, object)
	})
}

func TestOneRequestDoesNotHoldUpAnotherInACrowd(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		d := downloadOf(c.gateway(0).downloads, c.newID())
		d.answered(true)
		ctx, cancel := context.WithTimeout(c.Context(), time.Second)
		defer cancel()
		var wg sync.WaitGroup
		for _, seq := range []uint32{0, 1, 2, 500, 501, 502} {
			wg.Go(func() {
				if err := d.enter(ctx, seq); (err == nil) != (seq%500 < narrowWindow) {
					c.Errorf("block %d: %v", seq, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		wg.Wait()
	})
}

func askFor(host identity.Key, b stored) rpc.Call {
	return rpc.Call{To: host, Method: hostSource.ask, Class: pace.Index, Body: codec.Marshal(query{Ref: b.Ref, Length: uint32(len(b.data)), Patience: toMillis(shedQueue)})}
}
