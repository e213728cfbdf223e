package serve

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// KeepLease is how long a host believes a gateway's word that it keeps a block.
	KeepLease = 2 * time.Minute
	// Referrals is the most lenders that one offer names.
	Referrals = 3
	// trackedBlocks covers the lease at a host's busiest, and lendersKept a block that fills many uplinks.
	trackedBlocks, lendersKept = 2048, 16
	// A block has a crowd when crowdReaders gateways have asked for it within crowdSpan.
	crowdReaders, crowdSpan = 6, time.Second
	// An object is popular when two gateways ask for parts of it within popularSpan.
	popularSpan = 3 * time.Second
	// Calls from one gateway for one block belong to the same read if they are less than readSpan apart.
	readSpan = 5 * time.Second
	// Two readers of a rare block may come close together by chance. So the gaps of a block with few readers are
	// lengthened, by up to chanceGap in all.
	chanceGap = 10 * time.Second
	// usageMemory is how long the reads of an upload's blocks speak for its other blocks.
	usageMemory = 15 * time.Second
	// lendShare is how much of a lender's line the readers that one host sees may take for one block.
	lendShare = 0.08
)

// tracker remembers who has lately wanted each block, and who keeps it. All of it is hints.
type tracker struct {
	mu      sync.Mutex
	blocks  *simplelru.LRU[block.ID, *interest]
	uploads *simplelru.LRU[block.UploadID, usage]
}

type interest struct {
	readers []visit // the latest distinct ones, oldest first
	lenders []lease // the preferred first
}

type visit struct {
	reader [8]byte // the start of its key
	at     time.Time
}

// usage is how much an upload is read.
type usage struct {
	last   visit
	reads  float64 // of its blocks, fading over usageMemory
	blocks float64 // as far as reads have shown
}

type lease struct {
	Lender
	until time.Time
}

func newTracker() *tracker {
	blocks, _ := simplelru.NewLRU[block.ID, *interest](trackedBlocks, nil) // fails only for a size below one
	uploads, _ := simplelru.NewLRU[block.UploadID, usage](trackedBlocks/8, nil)
	return &tracker{blocks: blocks, uploads: uploads}
}

func (t *tracker) interest(id block.ID) *interest {
	i, ok := t.blocks.Get(id)
	if !ok {
		i = &interest{}
		t.blocks.Add(id, i)
	}
	return i
}

// asked records a reader, and says what it should know of the others. held says that this source
// has the bytes itself. first is false for a read's further calls.
func (t *tracker) asked(
	now time.Time, id block.ID, reader identity.Key, wanted Chunks, held bool,
) (o Offer, first bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i, this := t.interest(id), visit{[8]byte(reader[:]), now}
	first = !slices.ContainsFunc(i.readers, func(v visit) bool {
		return v.reader == this.reader && now.Sub(v.at) < readSpan
	})
	others := slices.DeleteFunc(i.readers, func(v visit) bool {
		return v.reader == this.reader || now.Sub(v.at) > KeepLease
	})
	i.readers = append(slices.Delete(others, 0, max(0, len(others)+1-crowdReaders)), this)
	var gap time.Duration
	if gaps := time.Duration(len(i.readers) - 1); gaps > 0 {
		gap = max(time.Millisecond, (now.Sub(i.readers[0].at)+chanceGap-chanceGap*gaps/(crowdReaders-1))/gaps)
	}
	o.Crowd = len(i.readers) == crowdReaders && now.Sub(i.readers[0].at) < crowdSpan
	o.Lenders, o.Short = i.refer(now, reader, wanted, gap, held)

	// The readers of one block of a large object speak for its other blocks.
	u, known := t.uploads.Get(id.Upload)
	u.reads *= math.Exp(-float64(now.Sub(u.last.at)) / float64(usageMemory))
	u.blocks = max(u.blocks, float64(id.Position())+1)
	if known && u.last.reader != this.reader {
		o.Popular = now.Sub(u.last.at) < popularSpan
		if each := u.blocks / u.reads * float64(usageMemory); u.blocks > 1 && u.reads > 1 &&
			each < float64(cmp.Or(gap, time.Minute)) {
			gap = max(time.Millisecond, time.Duration(each))
		}
	}
	u.last = this
	if first {
		u.reads++
	}
	t.uploads.Add(id.Upload, u)
	o.Gap = block.ToMillis(gap)
	return o, first
}

// refer names some of the preferred lenders, and draws on no more of them than the block keeps busy. The others get
// no readers, so their room goes to blocks that have no lender. A reader that cannot fall back on this source
// may get any of them. short reports that there are too few.
func (i *interest) refer(
	now time.Time, reader identity.Key, wanted Chunks, gap time.Duration, held bool,
) (named []Lender, short bool) {
	short, unlent := true, wanted
	for _, k := range i.lenders {
		if held && !short && unlent == 0 || k.Key == reader || k.Has&wanted == 0 || !now.Before(k.until) {
			continue
		}
		named, unlent = append(named, k.Lender), unlent&^k.Has
		sending := time.Duration(k.Has.Count()) * block.ChunkSize * block.UsualByteTime
		short = gap > 0 && len(named) < lendersKept*3/4 && float64(sending) > lendShare*float64(gap)*float64(len(named))
	}
	rand.Shuffle(len(named), func(a, b int) { named[a], named[b] = named[b], named[a] })
	return named[:min(len(named), Referrals)], short && len(named) > 0
}

func (t *tracker) noticed(now time.Time, from identity.Key, n Notice) {
	if n.Lender.Has != 0 && n.Lender.Key != from {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i := t.interest(n.Block)
	i.lenders = slices.DeleteFunc(i.lenders, func(k lease) bool { return k.Key == n.Lender.Key || now.After(k.until) })
	if n.Lender.Has == 0 {
		return
	}
	// All of a block's hosts must prefer the same lenders, whichever they heard from first.
	lot := func(k lease) uint64 {
		return budget.Mix(binary.BigEndian.Uint64(k.Key[:]) ^ binary.BigEndian.Uint64(n.Block.Upload[:]) ^
			uint64(n.Block.Seq))
	}
	i.lenders = append(i.lenders, lease{n.Lender, now.Add(KeepLease)})
	slices.SortFunc(i.lenders, func(a, b lease) int {
		return cmp.Or(cmp.Compare(a.Cost, b.Cost), cmp.Compare(lot(a), lot(b)))
	})
	i.lenders = i.lenders[:min(len(i.lenders), lendersKept)]
}
