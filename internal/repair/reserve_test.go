package repair

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/block/write"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/provision"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/pace"
)

// diskBlocks is how many of the tests' blocks a laptop in a town offers room for.
const diskBlocks = 300

// town is a cooperative on a real roster. Member i has the device secretOf("device", i), and keeps host i.
type town struct {
	*cooperative
	view roster.View
	real roster.Source
}

func withTown(t *testing.T, homes int, capacity, quota int64, test func(town)) {
	if testing.Short() && homes > 4 {
		t.Skip("slow under the race detector")
	}
	withCooperative(t, 0, func(c *cooperative) {
		seed := func(name ...any) string {
			sum := sha256.Sum256(fmt.Append(nil, name...))
			return hex.EncodeToString(sum[:])
		}
		plan, dir := provision.Plan{QuotaGB: float64(quota) / 1e9}, c.TempDir()
		for i := range homes {
			name := fmt.Sprint("m", i)
			plan.Members, plan.Homes = append(plan.Members, provision.Member{Name: name}), append(plan.Homes, name)
			plan.Nodes = append(plan.Nodes, provision.Node{Name: name, Member: name, Seed: seed("device", i), Skip: i > 0},
				provision.Node{Name: name + "-laptop", Member: name, Seed: seed("host", i), Home: name, CapacityGB: float64(capacity) / 1e9, Skip: true})
		}
		if err := provision.Write(plan, dir); err != nil {
			c.Fatal(err)
		}
		members, err := ledger.Open(filepath.Join(dir, "m0"))
		if err != nil {
			c.Fatal(err)
		}
		view := members.Current()
		c.roster.Set(view.Hosts()...) // for rankings
		for i := range homes {
			h := c.enrol(i, 0)
			h.Device, _ = view.Device(h.Key)
			h.Capacity, h.roster = h.Capacity+fullBelow, members
		}
		for _, h := range c.hosts {
			h.start()
		}
		time.Sleep(time.Minute)
		test(town{c, view, members})
	})
}

func withSmallTown(t *testing.T, homes int, test func(town)) {
	withTown(t, homes, diskBlocks*store.Footprint(blockSize), 0, test)
}

// volume finds one whose holders include all of with and none of without.
func (c town) volume(with []*host, without ...*host) block.Volume {
	for {
		v := block.Volume(c.random.IntN(512))
		holders := c.ranking(v, 3)
		holds := func(h *host) bool { return slices.Contains(holders, h) }
		if count(with, holds) == len(with) && count(without, holds) == 0 {
			return v
		}
	}
}

// write signs a member's block, and stores it on some hosts as any release has.
func (c town) write(member int, v block.Volume, hosts ...*host) block.Block {
	b, device := c.newBlock(v), secretOf("device", member)
	b.ID.Upload = b.ID.Upload.For(device.Key())
	b = block.Sign(device, b.Ref, 1, b.Data)
	for _, h := range hosts {
		if err := h.store.Put(b, c.hosts[member].Member); err != nil {
			c.Fatal(err)
		}
	}
	return b
}

// fillUp has some members store blocks in turn until every host but those left out is past the point where writes stop.
func (c town) fillUp(members []int, leftOut ...*host) (blocks []block.Block) {
	line := int64(diskBlocks*0.85*float64(len(c.hosts)-1)/float64(len(c.hosts))) + 5
	for {
		hosts := slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return slices.Contains(leftOut, h) })
		slices.SortStableFunc(hosts, func(a, b *host) int { return int(a.store.Usage().Blocks - b.store.Usage().Blocks) })
		if hosts[0].store.Usage().Blocks >= line {
			return blocks
		}
		v := c.volume(hosts[:3])
		blocks = append(blocks, c.write(members[len(blocks)/len(c.hosts)%len(members)], v, hosts[:3]...))
	}
}

// wantFew checks how much of the others' disks the first member's blocks have taken.
func (c town) wantFew(blocks []block.Block, hosts ...*host) {
	c.Helper()
	for _, h := range hosts {
		if taken := count(blocks, h.has); taken > diskBlocks*6/100 {
			c.Errorf("a full host took %d new blocks, of the %d that it has room for", taken, diskBlocks)
		}
	}
}

func (c town) lose(hosts ...*host) {
	for _, h := range hosts {
		h.kill()
	}
	time.Sleep(verdictTime)
}

func (c town) awaitThreeHomes(blocks []block.Block) {
	c.Helper()
	c.await(time.Hour, "three copies", func() bool { return c.allIn(3, blocks) })
}

func TestNewBlocksPassedOffAsRepairLeaveRoomForIt(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(c town, b block.Block){
		"offered": func(c town, b block.Block) {
			_ = c.hosts[0].store.Put(b, c.hosts[0].Member) // until its own disk is full
			c.hosts[0].schedule.soon(b.Volume)
		},
		"pushed": func(c town, b block.Block) {
			for _, h := range c.hosts[1:] {
				_, _ = c.hosts[0].cfg.Blocks.Push(c.Context(), h.Key, b, pace.Repair)
			}
		},
		"planted as spare copies": func(c town, b block.Block) {
			for _, h := range c.hosts[1:] {
				_ = forSpares{h.Service}.Adopt(c.Context(), b)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSmallTown(t, 4, func(c town) {
				honest := c.fillUp([]int{1, 2, 3})
				var junk []block.Block
				for range diskBlocks / 3 {
					junk = append(junk, c.write(0, c.volume(c.hosts[:1])))
					send(c, junk[len(junk)-1])
					if len(junk)%20 == 0 { // a restart gives it nothing more
						c.hosts[1].start()
						time.Sleep(15 * time.Minute)
					}
				}
				c.wantFew(junk, c.hosts[1:]...)
				c.lose(c.hosts[0])
				c.awaitThreeHomes(honest)
			})
		})
	}
}

// Honest repair would carry them on to the full hosts, and as a stand-in the host would then have room again.
func TestNewBlocksDoNotEnterThroughTheOneHostWithRoom(t *testing.T) {
	t.Parallel()
	for _, asHolder := range []bool{true, false} {
		t.Run(fmt.Sprint("as a holder: ", asHolder), func(t *testing.T) {
			withSmallTown(t, 5, func(c town) {
				roomy := c.hosts[1]
				c.fillUp([]int{1, 2, 3, 4}, roomy)
				var junk []block.Block
				for range diskBlocks / 3 {
					v := c.volume(c.hosts[2:])
					if asHolder {
						v = c.volume(c.hosts[:3])
					}
					junk = append(junk, c.write(0, v))
					_, _ = c.hosts[0].cfg.Blocks.Push(c.Context(), roomy.Key, junk[len(junk)-1], pace.Repair)
					roomy.schedule.soon(v)
					time.Sleep(5 * time.Second)
				}
				time.Sleep(10 * time.Minute)
				c.wantFew(junk, c.hosts[2:]...)
			})
		})
	}
}

func TestAKeepersBlocksAreRepairedFromTheirOwnLaptopOnFullDisks(t *testing.T) {
	t.Parallel()
	// only stores blocks that nothing but the first member's laptop will be left with.
	only := func(c town, n int, others ...*host) (blocks []block.Block) {
		for range n {
			hosts := append(c.hosts[:1:1], others...)
			blocks = append(blocks, c.write(0, c.volume(hosts), hosts...))
		}
		return blocks
	}
	t.Run("one home is lost", func(t *testing.T) {
		withSmallTown(t, 4, func(c town) {
			blocks := c.fillUp([]int{0, 1})
			c.lose(c.hosts[1])
			c.awaitThreeHomes(blocks)
			blocks = only(c, 2) // whose second holder was lost before there was a third
			c.hosts[0].start()
			c.awaitThreeHomes(blocks)
		})
	})
	t.Run("one home is lost, with the only other copies of a night's backup", func(t *testing.T) {
		withSmallTown(t, 4, func(c town) {
			c.fillUp([]int{2, 3})
			c.lose(c.hosts[1])
			blocks := only(c, 20)
			c.hosts[0].start()
			c.awaitThreeHomes(blocks)
		})
	})
	t.Run("it is the one to send", func(t *testing.T) {
		withSmallTown(t, 4, func(c town) {
			c.fillUp([]int{1, 2, 3})
			for i := range 20 {
				b := c.write(0, c.volume(c.hosts[:3]), c.hosts[:2]...)
				if _, err := c.hosts[0].cfg.Blocks.Push(c.Context(), c.hosts[2].Key, b, pace.Copy); err != nil {
					c.Fatalf("block %d: %v", i, err)
				}
			}
		})
	})
	t.Run("and the other holder sleeps meanwhile", func(t *testing.T) {
		withSmallTown(t, 6, func(c town) {
			blocks := slices.Concat(only(c, 40, c.hosts[1:3]...), c.fillUp([]int{1, 2, 3}))
			c.hosts[1].kill()
			time.Sleep(testWait * 3 / 4)
			c.hosts[2].sleep()
			time.Sleep(testWait * 3 / 4)
			c.hosts[2].wake()
			c.awaitThreeHomes(blocks)
		})
	})
	t.Run("two homes are lost", func(t *testing.T) {
		withSmallTown(t, 8, func(c town) {
			blocks := only(c, 60, c.hosts[1:3]...)
			c.fillUp([]int{3, 4, 5})
			c.lose(c.hosts[1:3]...)
			c.awaitThreeHomes(blocks)
		})
	})
	t.Run("one is lost, and another's disk is blank", func(t *testing.T) {
		withSmallTown(t, 6, func(c town) {
			blocks := only(c, 60, c.hosts[1:3]...)
			c.fillUp([]int{3, 4, 5})
			c.hosts[1].kill()
			c.hosts[2].wipe()
			c.hosts[2].start()
			c.lose()
			c.awaitThreeHomes(blocks)
		})
	})
}

// Among three homes no room is kept, so a loss among four raises the point where writes stop.
func TestWritesDoNotOvertakeTheRepairOfALostHome(t *testing.T) {
	withSmallTown(t, 4, func(c town) {
		honest, device := c.fillUp([]int{2, 3}), secretOf("device", 1)
		writer := write.New(write.Config{Endpoint: c.net.Add(device.Key(), roster.Gate(c.real)), Roster: c.real, Secret: device})
		put := func() error {
			id := block.UploadKeyOf(device.Key(), secretOf(c.newBlock(0).ID))
			_, err := writer.NewUpload(c.Context(), 1, id, id.ID, 3000).Put(c.Context(), 0, 1, make([]byte, 3000))
			return err
		}
		c.pushTime = 10 * time.Second
		for c.hosts[0].kill(); len(c.sent()) < 3; {
			time.Sleep(5 * time.Second)
		}
		for range diskBlocks / 3 {
			_ = put() // until it is refused
		}
		c.awaitThreeHomes(honest)
		if used := c.hosts[1].store.Usage().Blocks; used > diskBlocks*92/100 {
			c.Errorf("a disk for %d blocks has %d", diskBlocks, used)
		}
	})
}

func TestTwoOldLossesOpenNoReserve(t *testing.T) {
	withSmallTown(t, 6, func(c town) {
		c.lose(c.hosts[4:]...)
		h := c.hosts[1]
		if lost := h.Lost(); len(lost) != 2 {
			c.Fatalf("%d laptops count as lost", len(lost))
		}
		for _, h := range c.hosts {
			h.kill()
		}
		time.Sleep(lossMemory)
		if h.start(); len(h.Gone()) != 2 || len(h.Lost()) != 0 {
			c.Errorf("a month later, %d hosts are gone and %d laptops count as lost", len(h.Gone()), len(h.Lost()))
		}
	})
}

func TestOwnVolumesAndOthersShareOneQuota(t *testing.T) {
	t.Parallel()
	const size, total = 15_000, 32 << 20 // too large an upload for the grace past a quota
	for name, ownFirst := range map[string]bool{"own first": true, "own last": false} {
		t.Run(name, func(t *testing.T) {
			withTown(t, 40, 4<<20, 4<<20, func(c town) {
				device := secretOf("device", 0)
				writer := write.New(write.Config{Endpoint: c.net.Add(device.Key(), roster.Gate(c.real)), Roster: c.real, Secret: device})
				var uploads []block.UploadID
				// fill returns the share of the quota that the member could store.
				fill := func(own bool) float64 {
					begin, before := writer.NewUpload, len(uploads)
					if own {
						begin = writer.NewPrivateUpload
					}
					for refusals := 0; refusals < 10; time.Sleep(200 * time.Millisecond) {
						id := block.UploadKeyOf(device.Key(), secretOf(c.newBlock(0).ID))
						switch _, err := begin(c.Context(), 1, id, id.ID, total).Put(c.Context(), 0, 1, make([]byte, size)); {
						case err == nil:
							uploads = append(uploads, id.ID)
						case errors.Is(err, block.ErrQuota):
							refusals++
							time.Sleep(15 * time.Second)
						default:
							c.Fatal(err)
						}
					}
					return float64(len(uploads)-before) * float64(store.Footprint(size)) / float64(c.view.Quota())
				}
				first, second := fill(ownFirst), fill(!ownFirst)
				if first < 1 || first+second > 1.25 {
					c.Errorf("the member stored %.2f of its quota, and then %.2f more", first, second)
				}
				for _, id := range uploads[:len(uploads)/2] {
					c.unnamed.Store(id, true)
				}
				time.Sleep(time.Minute)
				if live := (first+second)/2 + fill(false); live < 1 || live > 1.25 {
					c.Errorf("after deleting half, it could have %.2f of its quota", live)
				}
			})
		})
	}
}

// The deleted backup awaits collection, and with it the member is past the bound on copies.
func TestAReplacedBackupIsRepaired(t *testing.T) {
	withSmallTown(t, 4, func(c town) {
		backup := func() (blocks []block.Block) {
			for i := range diskBlocks * 39 / 100 {
				hosts := slices.Delete(slices.Clone(c.hosts), i%4, i%4+1)
				blocks = append(blocks, c.write(1, c.volume(hosts), hosts...))
			}
			return blocks
		}
		for _, b := range backup() {
			c.unnamed.Store(b.ID.Upload, true)
		}
		live := backup()
		c.pushTime = time.Second
		c.lose(c.hosts[0])
		c.awaitThreeHomes(live)
		for _, h := range c.hosts[1:] {
			h.stock.mu.Lock()
			if len(h.stock.excess) > 0 {
				c.Errorf("a host refused blocks of %d volumes for their writer's quota", len(h.stock.excess))
			}
			h.stock.mu.Unlock()
		}
	})
}

// collude has one member's laptop pass another's new blocks on to a third, and keep them so as to vouch for them.
func (c town) collude() (junk []block.Block) {
	for range diskBlocks / 3 {
		junk = append(junk, c.write(0, c.volume(c.hosts[1:])))
		_ = c.hosts[1].store.Put(junk[len(junk)-1], c.hosts[0].Member) // until its own disk is full
		_, _ = c.hosts[1].cfg.Blocks.Push(c.Context(), c.hosts[2].Key, junk[len(junk)-1], pace.Repair)
	}
	return junk
}

func TestTwoMembersTogetherLeaveRoomForRepair(t *testing.T) {
	if knownbug.Open(t, "repair-room", `a full host took`) {
		return
	}
	withSmallTown(t, 4, func(c town) {
		c.fillUp([]int{2, 3})
		c.wantFew(c.collude(), c.hosts[2])
	})
}

func TestAMemberWhoTakesTheRoomForRepairIsNamed(t *testing.T) {
	withSmallTown(t, 4, func(c town) {
		c.fillUp([]int{2, 3})
		victim := c.hosts[2].cfg.Blocks
		if taker := victim.ReserveTaker(); !taker.IsZero() {
			c.Errorf("%s is named for a disk that is only full", taker.Short())
		}
		c.collude()
		if taker := victim.ReserveTaker(); taker != c.hosts[0].Member {
			c.Errorf("%s is named", taker.Short())
		}
	})
}
