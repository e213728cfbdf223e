package host

// A host has two bounds: what it offers, and what its disk really has free. Under each, spare copies give way first,
// then blocks are refused, then new records. What is left lets the index take deletions and changes of seats.

import (
	"context"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// headroomShare is the part of a host's capacity that blocks leave for the index to grow into. A seat
	// cannot refuse to catch up, so the host gives up its seats once half of that is gone.
	headroomShare = 100
	// leastHeadroom leaves room for the node's other files, even on a tiny disk.
	leastHeadroom = 4 << 20
	// spaceGap is how often a host counts its blocks. No home line brings half of the headroom so soon.
	spaceGap = 10 * time.Second
	// measureGap is how often the disk and the index file are measured.
	measureGap = time.Second
	// unknownFree stands for the free space of a disk that does not tell it. Only the offer then bounds the host.
	unknownFree = math.MaxInt64 / 4
)

// usable is what the blocks and the index file may take together before blocks are refused.
func usable(host roster.Device) int64 { return host.Capacity - host.Capacity/headroomShare }

// indexReserve is the least that the index file holds ready, for when other programs fill the disk.
func indexReserve(host roster.Device) int64 { return min(host.Capacity/headroomShare/2, leastHeadroom) }

// disks is one measurement of a host's room, in bytes.
type disks struct {
	offer                 int64
	index, blocks, spares int64 // what each takes
	free                  int64 // on the disk of the index and the spare copies
	apart                 bool  // the blocks are on another disk
	freeApart             int64 // on that one
}

// allowance is what a host may still write.
type allowance struct {
	blocks  int64
	spares  int64 // negative if they must give way
	crowded bool  // the index must take no new records
}

// headroom is for a disk on which the host could have so many bytes.
func (d disks) headroom(bytes int64) int64 {
	return max(min(d.offer, bytes)/headroomShare, leastHeadroom)
}

func (d disks) allowance() allowance {
	// The index keeps room to double. Deleting every object adds a record for each, and mending writes a second file.
	// Spare copies count as free, since they are deleted as soon as their room is needed.
	left := d.free + d.spares - d.index
	headroom := d.headroom(d.free + d.spares + d.blocks)
	blocks := left - headroom
	if d.apart {
		headroom = d.headroom(d.free + d.spares)
		blocks = d.freeApart - d.headroom(d.freeApart+d.blocks)
	}
	pastOffer := d.blocks+d.index > d.offer-d.offer/headroomShare/2
	return allowance{
		blocks:  max(blocks, 0),
		spares:  left - d.spares - 2*headroom,
		crowded: left < headroom/2 || d.offer > 0 && pastOffer,
	}
}

// gauge measures the disks in the background. Its figures are read under a lock that every call needs, and a
// disk can hang.
type gauge struct {
	dir   string
	offer func() int64 // zero if the host is not admitted
	index atomic.Int64 // the size of its files
}

func newGauge(dir string, offer func() int64) *gauge {
	g := &gauge{dir: dir, offer: offer}
	g.measureIndex()
	return g
}

// measureIndex adds up the original's files and those of its successors, which lie in directories beside it.
func (g *gauge) measureIndex() {
	dir := os.DirFS(filepath.Join(g.dir, "index"))
	successors, _ := fs.Glob(dir, "*/"+store.FileName) // the pattern is sound
	var size int64
	for _, name := range append(successors, store.FileName) {
		one, err := store.Size(filepath.Join(g.dir, "index", filepath.Dir(name)))
		if err != nil {
			return
		}
		size += one
	}
	g.index.Store(size)
}

func freeSpace(dir string) int64 {
	free, err := safefile.FreeSpace(dir)
	if err != nil {
		return unknownFree
	}
	return min(free, unknownFree)
}

// watchSpace tells the stores and the index how much they may still write.
func (h *Host) watchSpace(ctx context.Context) {
	blocksDir := filepath.Join(h.gauge.dir, "blocks")
	var counted time.Time
	for {
		if time.Since(counted) >= spaceGap {
			h.Store.Usage() // which brings the count up to date with deletions, and is dear
			counted = time.Now()
		}
		h.gauge.measureIndex()
		allowed := disks{
			offer:     h.gauge.offer(),
			index:     h.gauge.index.Load(),
			blocks:    h.Store.Counted(),
			spares:    h.Spares.Usage().Bytes,
			free:      freeSpace(h.gauge.dir),
			apart:     !safefile.SameDisk(h.gauge.dir, blocksDir),
			freeApart: freeSpace(blocksDir),
		}.allowance()
		if ctx.Err() != nil {
			return
		}
		h.Store.SetFree(allowed.blocks)
		h.Spares.SetFree(allowed.spares)
		h.Index.SetCrowded(allowed.crowded)
		if !wake.After(ctx, measureGap) {
			return
		}
	}
}
