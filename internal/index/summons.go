package index

// Laptops whose disks may have gone back in time ask the devices for their marks. They cannot ask thousands, nor one that is
// off. So they also send a summons, and each device that uses the partition shows its marks as soon as it hears of that.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// Any host can summon. So beyond hailBurst, a device answers for a partition once in hailGap.
	hailGap, hailBurst = time.Minute, 4
)

// hailWaits spaces the tries while a partition does not serve, which may be all night.
var hailWaits = budget.Backoff{First: 20 * time.Second, Max: time.Minute}

// AnswerSummons shows the seats this device's marks whenever they may have lost writes, until ctx ends. Call it after RecallMarks.
func (c *Client) AnswerSummons(ctx context.Context) {
	f := c.family
	var running sync.WaitGroup
	f.mu.Lock()
	f.hailing = map[uint16]chan identity.Key{}
	f.tasks = func(task func(context.Context)) { running.Go(func() { task(ctx) }) }
	f.mu.Unlock()
	if f.config.Summons != nil {
		f.config.Summons.WatchSummons(f.hail)
	}
	<-ctx.Done()
	f.mu.Lock()
	f.tasks = nil
	f.mu.Unlock()
	running.Wait()
}

// hail has a partition's marks shown to its seats, and first to the summoner unless that is zero. It does not block.
func (f *family) hail(p uint16, summoner identity.Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.tasks == nil {
		return
	}
	due, running := f.hailing[p]
	if !running {
		due = make(chan identity.Key, 1)
		f.hailing[p] = due
		f.tasks(func(ctx context.Context) { f.keepHailing(ctx, p, due) })
	}
	select {
	case <-due: // the later summoner replaces it
	default:
	}
	due <- summoner
}

// keepHailing ends once no summons has come for long enough to renew the burst, or at once if the device has no marks there.
func (f *family) keepHailing(ctx context.Context, p uint16, due chan identity.Key) {
	limit := rate.NewLimiter(rate.Every(hailGap), hailBurst)
	var wait, rest time.Duration
	for pending := false; ctx.Err() == nil; {
		var summoner identity.Key
		select {
		case summoner = <-due:
			if wait = 0; limit.Wait(ctx) != nil {
				return
			}
		case <-time.After(cmp.Or(wait, rest)):
			if !pending && f.endsHailing(p, due) {
				return
			}
		case <-ctx.Done():
			return
		}
		pending, rest = false, 0
		for _, c := range f.users(p) {
			rest = hailGap * hailBurst
			pending = c.showMarks(ctx, p, summoner) != nil || pending
		}
		if wait = hailWaits.Next(wait); !pending {
			wait = 0
		}
	}
}

func (f *family) endsHailing(p uint16, due chan identity.Key) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(due) > 0 {
		return false
	}
	delete(f.hailing, p)
	return true
}

// users lists the clients that have marks in a partition.
func (f *family) users(p uint16) (users []*Client) {
	if f.config.Roster.Current().Level() < level.Fourth {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range f.clients {
		if c.isMarked[p].Load() {
			users = append(users, c)
		}
	}
	return users
}

// showMarks succeeds once a seat that serves has compared them all.
func (c *Client) showMarks(ctx context.Context, p uint16, summoner identity.Key) error {
	if len(c.marksOf(wire.MarksRequest{Partition: p})) == 0 {
		return nil
	}
	if !summoner.IsZero() { // its epoch may be one that this device has left long ago
		call, cancel := context.WithTimeout(ctx, quorum.Patience)
		reply, err := wire.Hail.Call(call, c.endpoint, rpc.Call{To: summoner, Class: pace.Index}, wire.Request[[]wire.Mark]{Partition: p})
		cancel()
		if err == nil && reply.Header.Status != wire.OK { // a round would call every seat in vain while they change
			return quorum.ErrNoQuorum
		}
	}
	round := quorum.Round[[]wire.Mark, struct{}]{Method: wire.Hail, Partition: p, Few: 1}
	result, err := round.Run(ctx, c.directory)
	if err != nil {
		return err
	}
	for round.Body = range slices.Chunk(c.marksOf(wire.MarksRequest{Partition: p, Generation: result.Config.Generation}), wire.MaxMarks) {
		if _, err := round.Run(ctx, c.directory); err != nil {
			return err
		}
	}
	return nil
}

// marksOf selects the marks that the seats must still have.
func (c *Client) marksOf(q wire.MarksRequest) (marks []wire.Mark) {
	view := c.roster.Current()
	for _, m := range c.allMarks() {
		if m.Key.Bucket.Partition() != q.Partition || m.Stamp.Epoch() < q.Epoch || m.Key.Compare(q.After) <= 0 {
			continue
		}
		expired := q.Generation > 0 && m.Passed+markGenerations <= seat.Passed(q.Generation)
		if !expired && !roster.GivenUp(view, m.Owner, successor.Of(view), q.Partition) {
			marks = append(marks, wire.Mark{Key: m.Key, Stamp: m.Stamp})
		}
	}
	slices.SortFunc(marks, func(a, b wire.Mark) int { return cmp.Or(a.Key.Compare(b.Key), b.Stamp.Compare(a.Stamp)) })
	return slices.CompactFunc(marks, func(a, b wire.Mark) bool { return a.Key == b.Key })
}

func (f *family) client(id roster.Hash) *Client {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.clients[id]
}

// tellMarks answers a host that fears old disks.
func (f *family) tellMarks(_ context.Context, _ identity.Key, q wire.MarksRequest) ([]wire.Mark, error) {
	c := f.client(q.Successor)
	if c == nil {
		return nil, nil
	}
	marks := c.marksOf(q)
	return marks[:min(len(marks), wire.MaxMarks)], nil
}
