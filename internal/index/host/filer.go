package host

// The last copies of a stuck partition may lie on one or two laptops, and their owners may be away for months. So hosts
// file all that they have of it in each later index. There it is replicated, and keeps its blocks from collection.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// filingRounds is how often in a generation a host looks whether the partitions that have successors serve.
	filingRounds = 8
	// firstFiling lets a successor found its partitions. After a failure the wait doubles.
	firstFiling = 5 * time.Second
	// filingsAtOnce is how many partitions are looked at together. One that is stuck takes ten seconds to show it.
	filingsAtOnce = 16
)

// part is one partition of one index.
type part struct {
	index     roster.Hash
	partition uint16
}

// finding is what a host last found of a part that has a successor.
type finding struct {
	served int                        // at how many looks in a row
	filed  map[roster.Hash]record.Sum // the digest of this host's records, when it had filed them all in each later index
}

// filer does nothing while there is no successor.
type filer struct {
	*Indexes
	due chan struct{}

	mu          sync.Mutex
	findings    map[part]finding
	directories map[roster.Hash]*quorum.Directory
}

func newFiler(x *Indexes) *filer {
	f := &filer{
		Indexes: x, due: make(chan struct{}, 1),
		findings: map[part]finding{}, directories: map[roster.Hash]*quorum.Directory{},
	}
	wire.Filed.Handle(x.config.Endpoint, func(_ context.Context, _ identity.Key, q wire.FiledRequest) (bool, error) {
		from := x.Find(q.From)
		if from == nil {
			return false, nil
		}
		// A host whose file does not work counts as silent, or it would hold up the collection on all others.
		return f.filed(from, q.Partition%record.Partitions, q.Into), from.Store.Failure()
	})
	return f
}

// holdings is the digest of all that the host has of a partition, what it has set aside included.
func (s *Server) holdings(p uint16) (sum record.Sum) {
	for _, number := range copies.Shelves(p) {
		sum = sum.Add(s.Store.Status(number).Sum)
	}
	return sum
}

// filed reports whether a later index has all that the host holds of a partition.
func (f *filer) filed(from *Server, p uint16, into roster.Hash) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return from.holdings(p) == f.findings[part{from.Index().ID, p}].filed[into]
}

// returned reports whether a partition that has a successor has served at two looks in a row. The records that were
// filed from it can then go, as it looks after its own again. Should it stop once more, they are filed anew.
func (f *filer) returned(index roster.Hash, p uint16) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.findings[part{index, p}].served >= 2
}

// owes fails if a partition that has a successor neither serves, nor has been filed from this host.
func (f *filer) owes(from *Server) error {
	view := from.Roster.Current()
	for _, number := range from.Store.Stocked() {
		p := number % record.Partitions
		f.mu.Lock()
		found := f.findings[part{from.Index().ID, p}]
		filed := slices.Contains(slices.Collect(maps.Values(found.filed)), from.holdings(p))
		f.mu.Unlock()
		if successor.Succeeded(view, p) && found.served == 0 && !filed {
			return fmt.Errorf("this laptop has yet to pass on what it has of partition %d of the index, which is stuck", p)
		}
	}
	return nil
}

func (f *filer) run(ctx context.Context) {
	original := f.Original()
	var wait time.Duration
	var next <-chan time.Time // nil until there is a successor
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.due:
			wait = firstFiling
		case <-next:
			original.Paused(ctx)
			round := max(original.Generation()/filingRounds, firstFiling)
			wait = min(2*wait, round)
			if f.lookAtAll(ctx) == nil {
				wait = round
			}
		}
		next = time.After(local.Jitter(wait))
	}
}

// lookAtAll fails if something remains to be filed.
func (f *filer) lookAtAll(ctx context.Context) error {
	if f.Original().Removed() { // nobody takes its calls, but owners can still read from it
		return nil
	}
	servers := slices.Clone(f.All())
	slices.SortFunc(servers, func(a, b *Server) int { return a.Index().Compare(b.Index()) })
	var looks errgroup.Group
	looks.SetLimit(filingsAtOnce)
	for p := range uint16(record.Partitions) {
		chain := slices.DeleteFunc(slices.Clone(servers), func(s *Server) bool { return !s.Index().Covers(p) })
		if len(chain) > 1 && slices.ContainsFunc(chain, func(s *Server) bool { return s.holdings(p).Count > 0 }) {
			looks.Go(func() error { return f.look(ctx, p, chain) })
		}
	}
	return looks.Wait()
}

// look files what the host has of each index of a partition that does not serve, in all the later ones that do.
func (f *filer) look(ctx context.Context, p uint16, chain []*Server) (failure error) {
	serves := make([]bool, len(chain))
	for i, s := range chain {
		serves[i] = f.serves(ctx, s, p)
	}
	for i, from := range chain[:len(chain)-1] {
		at := part{from.Index().ID, p}
		f.note(at, serves[i])
		if serves[i] {
			continue
		}
		for j := i + 1; j < len(chain); j++ {
			into, held := chain[j].Index().ID, from.holdings(p)
			switch {
			case f.filed(from, p, into):
			case !serves[j] && j < len(chain)-1: // it is stuck too, and may well stay so
			case !serves[j]:
				failure = quorum.ErrNoQuorum
			default:
				err := f.file(ctx, from, p, f.directory(chain[j]))
				f.noteFiled(at, into, held, err == nil)
				failure = errors.Join(failure, err)
			}
		}
	}
	return failure
}

// serves reports whether a majority of a partition's seats answer, and could take a write.
func (f *filer) serves(ctx context.Context, s *Server, p uint16) bool {
	result, err := quorum.Round[[][16]byte, [][16]byte]{Method: wire.Named, Partition: p}.Run(ctx, f.directory(s))
	return err == nil && !s.Ranking.Stranded(result.Config)
}

func (f *filer) directory(s *Server) *quorum.Directory {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := s.Index().ID
	if f.directories[id] == nil {
		f.directories[id] = quorum.NewDirectory(successor.Endpoint(f.config.Endpoint, id), s.Roster, s.Presence, nil)
	}
	return f.directories[id]
}

func (f *filer) note(at part, serves bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	was := f.findings[at]
	if serves {
		f.findings[at] = finding{served: was.served + 1} // what was filed may now be dropped
	} else {
		f.findings[at] = finding{filed: was.filed}
	}
}

func (f *filer) noteFiled(at part, into roster.Hash, held record.Sum, done bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.findings[at].filed == nil {
		f.findings[at] = finding{filed: map[roster.Hash]record.Sum{}}
	}
	if done {
		f.findings[at].filed[into] = held
	}
}

// file gives a majority of a successor's seats all that the host has of a partition.
func (f *filer) file(ctx context.Context, from *Server, p uint16, into *quorum.Directory) error {
	for _, number := range copies.Shelves(p) {
		for next := new(record.Key); next != nil; {
			var page []record.Item
			err := from.Store.View(number, func(tx *store.Tx) error {
				page, next = copies.Page(tx, *next)
				return nil
			})
			if err == nil {
				err = filePage(ctx, page, p, into)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// filePage sends the names first, since several hosts have mostly the same records.
func filePage(ctx context.Context, page []record.Item, p uint16, into *quorum.Directory) error {
	if len(page) == 0 {
		return nil
	}
	round := quorum.Round[wire.FileRequest, []record.Name]{Method: wire.File, Partition: p}
	for i, item := range page {
		page[i] = record.Keep(item, record.Since{})
		round.Body.Names = append(round.Body.Names, page[i].Key.Name)
	}
	result, err := round.Run(ctx, into)
	if err != nil {
		return err
	}
	lacking := map[record.Name]bool{}
	for _, answer := range result.Answers {
		for _, name := range answer.Body {
			lacking[name] = true
		}
	}
	round.Body, round.Everyone, round.Write = wire.FileRequest{}, true, true
	for _, item := range page {
		if lacking[item.Key.Name] {
			round.Body.Bodies = append(round.Body.Bodies, item.Body)
		}
	}
	if len(round.Body.Bodies) > 0 {
		_, err = round.Run(ctx, into)
	}
	return err
}
