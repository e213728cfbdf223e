package read_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/reedsolomon"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/placement"
)

var compareParity = flag.Bool("parity", false, "compare parity with spare copies, which takes minutes")

// code is a way to spend three quarters of a byte for each byte stored. Data always has three copies.
type code struct {
	name                 string
	data, parity, copies int     // parts of a stripe, each in a volume of its own, and copies of each parity part
	spare                float64 // the share of objects with a fourth copy
}

// stripe is the parts of one stripe, data first, with their hosts.
type stripe struct {
	parts []stored
	hosts [][]*host
}

func (c *town) stripe(k code, shards [][]byte) (s stripe) {
	for i, shard := range shards {
		copies := placement.Copies
		if i >= k.data {
			copies = k.copies
		} else if c.random.Float64() < k.spare {
			copies++
		}
		b := stored{c.store(1, 0)[0].Ref, shard}
		hosts := c.ranking(b.Volume, copies)
		for _, h := range hosts {
			h.blocks.Store(b.Ref, shard)
		}
		s.parts, s.hosts = append(s.parts, b), append(s.hosts, hosts)
	}
	return s
}

// decode reads the same run of the wanted parts. If presence says that one is asleep, it rebuilds that from others.
func (c *town) decode(g *gateway, k code, coder reedsolomon.Encoder, s stripe, asleep map[*host]bool, wanted []int, offset, length int) error {
	awake := func(i int) bool { return slices.ContainsFunc(s.hosts[i], func(h *host) bool { return !asleep[h] }) }
	reading := wanted
	degraded := slices.ContainsFunc(wanted, func(i int) bool { return !awake(i) })
	if degraded {
		if reading = nil; k.parity > 0 {
			for i := range s.parts {
				if awake(i) && len(reading) < k.data {
					reading = append(reading, i)
				}
			}
		}
		if len(reading) < k.data {
			return block.ErrAsleep
		}
	}
	shards, errs := make([][]byte, len(s.parts)), make([]error, len(s.parts))
	var reads sync.WaitGroup
	for _, i := range reading {
		reads.Go(func() { shards[i], errs[i] = g.Read(c.Context(), s.parts[i].part(offset, length)) })
	}
	reads.Wait()
	if err := cmp.Or(errs...); err != nil || !degraded {
		return err
	}
	fixture.Must(c, coder.ReconstructData(shards))
	for _, i := range wanted {
		if r := s.parts[i].part(offset, length); !bytes.Equal(shards[i], s.parts[i].data[r.Offset:][:r.Length]) {
			c.Error("rebuilt wrong bytes")
		}
	}
	return nil
}

// night reads a uniform store through the real reader, with a share of the laptops asleep throughout.
func (c *town) night(k code, share float64, photos bool) *outcome {
	const scale, photo = 0.3, 3 * block.MaxSize
	c.build(evening{scale: scale})
	asleep := map[*host]bool{}
	for _, n := range c.random.Perm(len(c.hosts))[:int(share*float64(len(c.hosts)))] {
		asleep[c.hosts[n]] = true
		c.sleep(c.hosts[n].node, 0)
	}
	size, rps, span := block.MaxSize, 460*scale, 40*time.Second
	if photos {
		size, rps, span = min(photo/k.data, block.MaxSize), 45*scale, 200*time.Second
	}
	shards := make([][]byte, k.data+k.parity)
	for i := range shards {
		shards[i] = slices.Clone(content[i:][:size])
	}
	var coder reedsolomon.Encoder
	if k.parity > 0 {
		var err error
		coder, err = reedsolomon.New(k.data, k.parity)
		fixture.Must(c, cmp.Or(err, coder.Encode(shards)))
	}
	var o outcome
	var requests sync.WaitGroup
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Duration(c.random.ExpFloat64() / rps * 1e9)) {
		g, start := c.gateways[c.random.IntN(len(c.gateways))], time.Now()
		if photos && k.parity == 0 {
			copies := placement.Copies
			if c.random.Float64() < k.spare {
				copies++
			}
			reads := all(c.store(photo, copies))
			requests.Go(func() {
				took, err := c.try(g, reads...)
				o.large.add(photo, took, err)
			})
			continue
		}
		s, wanted, offset, length, kind := c.stripe(k, shards), []int{c.random.IntN(k.data)}, 0, size, &o.large
		if photos {
			wanted = []int{0, 1, 2, 3}
		} else if c.random.IntN(460) < 400 {
			offset, length, kind = c.random.IntN(56)*block.ChunkSize, 8*block.ChunkSize, &o.small
		}
		requests.Go(func() {
			err := c.decode(g, k, coder, s, asleep, wanted, offset, length)
			kind.add(length*len(wanted), time.Since(start), err)
		})
	}
	requests.Wait()
	return &o
}

func TestParityAgainstSpares(t *testing.T) {
	if !*compareParity {
		t.Skip("needs -parity")
	}
	for _, photos := range []bool{true, false} {
		for _, share := range []float64{0.3, 0.5, 0.7} {
			for _, k := range []code{{"three", 1, 0, 0, 0}, {"spares", 1, 0, 0, 0.72}, {"4+3", 4, 3, 1, 0}, {"4+1x3", 4, 1, 3, 0}} {
				t.Run(fmt.Sprint(photos, share, k.name), func(t *testing.T) {
					t.Parallel()
					withTown(t, 1, func(c *town) {
						o := c.night(k, share, photos)
						c.Logf("photos %v, %.0f%% asleep, %s: small %v of %d, large %v of %d", photos, 100*share, k.name, &o.small, o.small.requests, &o.large, o.large.requests)
					})
				})
			}
		}
	}
}
