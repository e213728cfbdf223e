package read

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// groupMemory is how many groups' bearers a gateway remembers.
	groupMemory = 64
	// A bearer's word that it has no row holds for lackMemory, as rows may still be on their way.
	lackMemory = 20 * time.Second
	// shunTime is how long a bearer that sent a false row is the last choice.
	shunTime = 10 * time.Minute
	// usualRowTime stands for how long a bearer takes until that has been measured. A relay adds as much again.
	usualRowTime = 150 * time.Millisecond
	// A volume has fallen behind once it has so many more reads under way than the middle one of its group.
	behindBy = 2
)

// bearers is what a gateway knows of the laptops that may keep one group's rows.
type bearers struct {
	world          *world
	placed, habits roster.Hash // of the roster that the circle is from
	circle         placement.Circle

	mu    sync.Mutex
	hosts map[identity.Key]*bearer
}

type bearer struct {
	// Its latest word. That speaks for other uploads too, as a group's rows mostly share their bearers.
	upload  block.UploadID
	has     bool
	heardAt time.Time

	shunnedAt time.Time
	orders    int           // under way
	rowTime   time.Duration // that it has lately taken
}

func (r *Reader) bearersOf(g placement.Group) *bearers {
	view := r.cfg.Roster.Current()
	known, ok := r.groups.Get(g)
	if ok && known.placed == view.Placement() && known.habits == view.Habits() {
		return known
	}
	known = &bearers{
		world: r.world, placed: view.Placement(), habits: view.Habits(), circle: placement.CircleOf(view, g, nil),
		hosts: map[identity.Key]*bearer{},
	}
	for _, host := range known.circle.Bearers {
		known.hosts[host.Key] = &bearer{rowTime: usualRowTime}
	}
	r.groups.Add(g, known)
	return known
}

// rank sorts the bearers that are awake and not to be skipped. Those that are likely to have a row of an upload come
// with the quickest first. The others are all that have not said so of this very upload.
func (bs *bearers) rank(upload block.UploadID, skip func(identity.Key) bool) (likely, others []identity.Key) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	costs := map[identity.Key]time.Duration{}
	for place, host := range bs.circle.Bearers {
		b, way := bs.hosts[host.Key], bs.world.Way(host.Key)
		if skip(host.Key) || way.Asleep && way.Doubted {
			continue
		}
		sure := b.has && b.upload == upload
		if !sure || way.Doubted { // the doubt may be wrong
			others = append(others, host.Key)
		}
		lacks := !b.has && time.Since(b.heardAt) < lackMemory
		if way.Doubted || !b.has && (lacks || place >= placement.UsualRows) {
			continue
		}
		cost := way.Delay + time.Duration(1+b.orders)*b.rowTime + time.Duration(way.Relays)*usualRowTime
		if time.Since(b.shunnedAt) < shunTime {
			cost += rowPatience
		}
		likely, costs[host.Key] = append(likely, host.Key), cost
	}
	slices.SortStableFunc(likely, func(a, b identity.Key) int { return cmp.Compare(costs[a], costs[b]) })
	return likely, others
}

func (bs *bearers) with(host identity.Key, change func(*bearer)) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	change(bs.hosts[host])
}

func (bs *bearers) note(host identity.Key, upload block.UploadID, has bool) {
	bs.with(host, func(b *bearer) { b.upload, b.has, b.heardAt = upload, has, time.Now() })
}

func (bs *bearers) shun(host identity.Key) {
	bs.with(host, func(b *bearer) { b.shunnedAt = time.Now() })
}

// order counts a pull until it has ended. One that brought nothing can only show that its bearer is slow.
func (bs *bearers) order(host identity.Key) (ended func(took time.Duration, came bool)) {
	var ahead int
	bs.with(host, func(b *bearer) { ahead, b.orders = b.orders, b.orders+1 })
	return func(took time.Duration, came bool) {
		bs.with(host, func(b *bearer) {
			b.orders--
			if each := took / time.Duration(1+ahead); came || each > b.rowTime {
				b.rowTime += (each - b.rowTime) / 3
			}
		})
	}
}

// backlog counts the reads of slices that are under way in each volume.
type backlog struct {
	mu    sync.Mutex
	reads map[block.Volume]int
}

func (l *backlog) add(v block.Volume) (ended func()) {
	change := func(by int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.reads[v] += by; l.reads[v] == 0 {
			delete(l.reads, v)
		}
	}
	change(1)
	return func() { change(-1) }
}

// behind picks out the volumes that hold a long download up. A row in their place costs no further byte.
func (l *backlog) behind(g placement.Group) (behind [block.Slices]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var reads [block.Slices]int
	for i := range reads {
		reads[i] = l.reads[block.Volume(g.Volume(i))]
	}
	// At most a quarter are picked, as rows have fewer lines than slices.
	sorted := slices.Sorted(slices.Values(reads[:]))
	usual := max(sorted[block.Slices/2]+behindBy-1, sorted[block.Slices*3/4-1])
	for i, n := range reads {
		behind[i] = n > usual
	}
	return behind
}
