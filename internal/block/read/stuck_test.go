package read

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// putLarge writes an object of so many whole blocks.
func (c *readers) putLarge(blocks int) (object []blocktest.Stored) {
	g := c.reader(0)
	id, data := c.NewID().For(g.Key), fixture.RandomBytes(c.Uploads, block.MaxSize)
	upload := g.NewUpload(c.Context(), 7, id, id, int64(blocks*block.MaxSize))
	for seq := range uint32(blocks) {
		v, err := upload.Put(c.Context(), seq, 1, data)
		fixture.Must(c, err)
		object = append(object, blocktest.Stored{Ref: block.Ref{ID: block.ID{Partition: 7, Upload: id, Seq: seq}, Volume: v}, Data: data})
	}
	time.Sleep(time.Second)
	return object
}

// getLarge reads blocks in order, ten at a time, as the rest of an answer that has begun.
func (c *readers) getLarge(g *reading, object []blocktest.Stored) time.Duration {
	start := time.Now()
	var pending []chan error
	for _, b := range object {
		if len(pending) == 10 {
			fixture.Must(c, <-pending[0])
			pending = pending[1:]
		}
		done, read := make(chan error, 1), b.Whole()
		read.Patient, pending = true, append(pending, done)
		go func() { _, err := g.Read(c.Context(), read); done <- err }()
		time.Sleep(time.Microsecond)
	}
	for _, done := range pending {
		fixture.Must(c, <-done)
	}
	return time.Since(start)
}

// throttle makes a host's pulls leave one after another, each byte taking so long.
func throttle(h *blocktest.Host, byteTime time.Duration) {
	s, line := &serve.Source{Shelf: h.Store, Endpoint: h.Endpoint, Demand: h.Demand}, make(chan struct{}, 1)
	s.Handle(serve.HostSource)
	h.Endpoint.Handle(serve.HostSource.Pull, func(_ context.Context, from identity.Key, body []byte) ([]byte, error) {
		reply, err := s.Answer(from, body, true)
		line <- struct{}{}
		time.Sleep(time.Duration(len(reply)) * byteTime)
		<-line
		return reply, err
	})
}

func (c *readers) cacheFor(b blocktest.Stored, gateways ...*reading) (cache *reading, others []*reading) {
	key, _ := cacheOf(c.Roster.Current(), b.Whole())
	for _, g := range gateways {
		if g.Key == key {
			cache = g
		} else {
			others = append(others, g)
		}
	}
	return cache, others
}

func TestALongDownloadUsesRelayedHoldersToo(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		object, g := c.putLarge(30), c.reader(0)
		for i, h := range c.Holders(object[0].Volume) {
			if throttle(h, block.UsualByteTime); i > 0 {
				g.Endpoint.SetPath(h.Key, mesh.Path{Kind: mesh.Relayed, Best: mesh.Relayed, RTT: 4 * blocktest.OneWay})
			}
		}
		for range 3 {
			g.relays.observe(time.Second)
		}
		oneUplink := time.Duration(len(object)*block.MaxSize) * block.UsualByteTime
		if took := c.getLarge(g, object); took > oneUplink*45/100 {
			c.Fatalf("took %v, and one uplink needs %v", took, oneUplink)
		}
	})
}

func TestAnIdleHostIsNotKeptWaitingForTheCache(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		gateways := []*reading{c.reader(1e6), c.reader(1e6), c.reader(1e6), c.reader(1e6)}
		b := c.write(gateways[0], 100_000)
		cache, others := c.cacheFor(b, gateways...)
		c.Net.SetDelayFunc(func(from, to identity.Key) time.Duration {
			return blocktest.OneWay + time.Duration(boolInt(from == cache.Key || to == cache.Key))*blocktest.OneWay
		})
		for _, g := range others {
			g.Endpoint.SetPath(cache.Key, mesh.Path{})
		}
		for key := range c.Hosts {
			others[1].Endpoint.SetPath(key, mesh.Path{})
		}
		if warm, cold := c.get(others[0], b), c.get(others[1], b); warm > 2*blocktest.OneWay || cold > 4*blocktest.OneWay {
			c.Errorf("a read took %v from connected hosts, and %v from others", warm, cold)
		}

		// Hosts that are in demand leave to the cache what it has.
		for range serve.SpareBytes / len(b.Data) {
			for key := range c.Hosts {
				_, err := cache.Endpoint.Call(c.Context(), askFor(key, b))
				fixture.Must(c, err)
			}
		}
		cache.cache.Add(b.Ref, b.Data, 0)
		before := c.HostBytes()
		if c.get(others[2], b); c.HostBytes()-before > 1000 {
			c.Error("a host in demand served a cached block")
		}
	})
}

// crowd makes a block popular at a source.
func crowd(d *serve.Demand, b blocktest.Stored) {
	for i := range 4 * serve.PopularReaders {
		d.Asked(b.ID, identity.Key{byte(i + 1)})
	}
}

func TestABusyCacheServesAHotBlockWhoseHoldersSleep(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		gateways := []*reading{c.reader(4e6), c.reader(4e6)}
		b := c.write(gateways[0], block.MaxSize)
		cache, others := c.cacheFor(b, gateways...)
		cache.cache.Add(b.Ref, b.Data, 0)
		cache.Endpoint.SetBacklog(500 * time.Millisecond)
		for _, h := range c.Hosts {
			c.Sleep(h, true)
		}
		for range 2 { // the second read knows of the crowd from the start
			crowd(cache.cache.Demand, b)
			others[0].DropCache()
			if took := c.get(others[0], b); took > 2*time.Second {
				c.Errorf("took %v", took)
			}
			downloadOf(others[0].downloads, b.ID.Upload).answered(true)
		}
		cache.DropCache()
		others[0].DropCache()
		start := time.Now()
		if _, err := others[0].Read(c.Context(), b.Whole()); !errors.Is(err, block.ErrAsleep) || time.Since(start) > 2*giveUpAfter {
			c.Errorf("with no copy awake, after %v: %v", time.Since(start), err)
		}
	})
}

func TestAHotReadGivesUpOnHelpThatNobodyOffers(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		b := c.write(c.reader(0), block.MaxSize)
		for _, h := range c.Hosts {
			h.Endpoint.SetBacklog(2 * time.Second)
			crowd(h.Demand, b)
		}
		part, start := b.Whole(), time.Now()
		part.Length -= block.ChunkSize
		got, err := c.reader(0).Read(c.Context(), part)
		if err != nil || !bytes.Equal(got, b.Data[:part.Length]) || time.Since(start) > 12*time.Second {
			c.Fatalf("%d bytes after %v: %v", len(got), time.Since(start), err)
		}
		if took := c.get(c.reader(0), b); took > 37*time.Second { // an S3 request is overdue at 45 s
			c.Fatalf("the whole block took %v", took)
		}
	})
}

// A block's patience must not be spent while it waits behind the blocks before it.
func TestASlowDownloadOutlastsAnOutage(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		object := c.putLarge(12)
		hosts := c.Holders(object[0].Volume)
		c.Sleep(hosts[0], true)
		c.Sleep(hosts[1], true)
		throttle(hosts[2], 16*block.UsualByteTime)
		time.AfterFunc(50*time.Second, func() { c.Sleep(hosts[2], true) })
		time.AfterFunc(65*time.Second, func() { c.Net.Resume(hosts[2].Key) })
		c.getLarge(c.cold(), object)
	})
}

func TestAStandInIsAskedAgain(t *testing.T) {
	withReaders(t, 8, func(c *readers) {
		object := c.putLarge(1)
		b, g := object[0], c.cold()
		ranking := c.Ranking(b.Volume, layout.Copies+1)
		standIn := ranking[layout.Copies]
		block, err := ranking[0].Store.Get(b.Ref)
		fixture.Must(c, err)
		fixture.Must(c, standIn.Store.Put(block, fixture.Alice.Key()))
		for _, h := range ranking[:layout.Copies] {
			c.Sleep(h, true)
		}
		c.get(g, b)
		c.Sleep(standIn, false)
		time.AfterFunc(2*rpctest.Silence, func() { c.Net.Resume(standIn.Key) })
		c.getLarge(g, object)
	})
}

func TestOneRequestDoesNotHoldUpAnotherInACrowd(t *testing.T) {
	withReaders(t, 3, func(c *readers) {
		d := downloadOf(c.reader(0).downloads, c.NewID())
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

func askFor(host identity.Key, b blocktest.Stored) rpc.Call {
	return rpc.Call{To: host, Method: serve.HostSource.Ask, Class: pace.Index, Body: codec.Marshal(serve.Query{Ref: b.Ref, Length: uint32(len(b.Data)), Patience: block.ToMillis(serve.ShedQueue)})}
}
