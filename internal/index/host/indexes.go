package host

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/halts"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// maxRunning bounds the indexes on one host, as a few members could vote for any number of successors.
const maxRunning = 32

// Indexes is all the indexes that a host runs: the original, and one more for each successor. Each is an ordinary Server
// with a file of its own. What concerns the whole laptop goes through here, so that it reaches them all.
// It is safe for concurrent use.
type Indexes struct {
	config  Config
	router  *successor.Router
	filer   *filer
	changed chan struct{}

	mu      sync.Mutex
	servers []*Server // the original first; only appended to
}

// Open opens the original index and the successors that the roster has, and registers their handlers.
func Open(config Config) (*Indexes, error) {
	x := &Indexes{changed: make(chan struct{}, 1)}
	config.Returned = func(index roster.Hash, p uint16) bool { return x.filer.returned(index, p) }
	original, err := New(config)
	if err != nil {
		return nil, err
	}
	x.config, x.router, x.servers = config, successor.NewRouter(config.Endpoint, config.Roster), []*Server{original}
	x.filer = newFiler(x)
	config.Roster.Watch(func(roster.View) { wake.Signal(x.changed) })
	x.openSuccessors()
	return x, nil
}

// Original is the index that the cooperative was founded with.
func (x *Indexes) Original() *Server { return x.All()[0] }

// All lists the indexes, the original first.
func (x *Indexes) All() []*Server {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Clip(x.servers)
}

// Find returns nil for a successor that the host does not run.
func (x *Indexes) Find(id roster.Hash) *Server {
	for _, s := range x.All() {
		if s.Index().ID == id {
			return s
		}
	}
	return nil
}

// Index is the successor that the server runs, and zero for the original index.
func (s *Server) Index() roster.Successor { return successor.Of(s.Roster.Current()) }

// Run does the work of all the indexes until ctx ends, and starts each successor that the roster gains.
func (x *Indexes) Run(ctx context.Context) error {
	var running sync.WaitGroup
	running.Go(func() { x.filer.run(ctx) })
	failures := make([]error, maxRunning)
	for started := 0; ; x.openSuccessors() {
		for _, s := range x.All()[started:] {
			failure := &failures[started]
			running.Go(func() { *failure = s.Run(ctx) })
			started++
		}
		select {
		case <-x.changed:
		case <-ctx.Done():
			running.Wait()
			return errors.Join(failures...)
		}
	}
}

// openSuccessors takes those in use first, so that needless ones cannot crowd them out.
func (x *Indexes) openSuccessors() {
	for _, used := range []bool{true, false} {
		for _, s := range x.config.Roster.Current().Successors() {
			if s.Used == used && !s.Dormant && x.Find(s.ID) == nil {
				x.openSuccessor(s)
			}
		}
	}
}

func (x *Indexes) openSuccessor(index roster.Successor) {
	original := x.Original()
	log := original.Log.With("successor", index.ID.Short())
	if len(x.All()) == maxRunning {
		log.Error("this laptop runs as many indexes as it may, and leaves one out")
		return
	}
	config := x.config
	config.Dir = filepath.Join(config.Dir, index.ID.String())
	config.Endpoint = x.router.Endpoint(index.ID)
	config.Roster = successor.Roster(config.Roster, index.ID)
	config.Log = log
	config.Metrics = nil // their names are taken
	config.Founds = func(p uint16) bool { return index.Covers(p) && (x.config.Founds == nil || x.config.Founds(p)) }
	s, err := New(config)
	if err != nil {
		log.Error("a successor of the index cannot be started", "error", err)
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	s.Resemble(original.Host)
	x.servers = append(x.servers, s)
	wake.Signal(x.filer.due)
}

// tell changes a setting of every index. It holds the lock, so that one which is just being opened does not miss it.
func (x *Indexes) tell(set func(*Server)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, s := range x.servers {
		set(s)
	}
}

// together runs do on all the indexes at once, as a closing lid leaves only seconds.
func (x *Indexes) together(do func(*Server) error) error {
	servers := x.All()
	failures := make([]error, len(servers))
	var group sync.WaitGroup
	for i, s := range servers {
		group.Go(func() { failures[i] = do(s) })
	}
	group.Wait()
	return cmp.Or(failures...)
}

func (x *Indexes) sum(count func(*Server) int) (total int) {
	for _, s := range x.All() {
		total += count(s)
	}
	return total
}

// FollowVerdicts says how to find the laptops that are judged gone.
func (x *Indexes) FollowVerdicts(gone func() map[identity.Key]bool) {
	x.tell(func(s *Server) { s.FollowVerdicts(gone) })
}

// Woke tells the host that its laptop has just come out of a sleep.
func (x *Indexes) Woke() { x.tell((*Server).Woke) }

// SetCrowded is Server.SetCrowded for all.
func (x *Indexes) SetCrowded(crowded bool) { x.tell(func(s *Server) { s.SetCrowded(crowded) }) }

// SetSick is Server.SetSick for all.
func (x *Indexes) SetSick(sick bool) { x.tell(func(s *Server) { s.SetSick(sick) }) }

// Handover is Server.Handover for all.
func (x *Indexes) Handover(ctx context.Context) error {
	return x.together(func(s *Server) error { return s.Handover(ctx) })
}

// Retire is Server.Retire for all. It also fails while records of a stuck partition may be only on this laptop.
func (x *Indexes) Retire(ctx context.Context) error {
	return x.together(func(s *Server) error {
		retired, owed := s.Retire(ctx), x.filer.owes(s)
		return cmp.Or(retired, owed)
	})
}

// Depart prepares for a clean stop, while Run goes on.
func (x *Indexes) Depart() {
	_ = x.together(func(s *Server) error { s.Depart(); return nil }) // none fails
}

// Failure says why one of the files does not work. It is nil while all do.
func (x *Indexes) Failure() error {
	for _, s := range x.All() {
		if err := s.Store.Failure(); err != nil {
			return err
		}
	}
	return nil
}

// Fault is Failure, but for a disk that may only be busy.
func (x *Indexes) Fault() error {
	for _, s := range x.All() {
		if err := s.Store.Fault(); err != nil {
			return err
		}
	}
	return nil
}

// Seats lists the seats that this host holds.
func (x *Indexes) Seats() (seats []SeatStatus) {
	for _, s := range x.All() {
		seats = append(seats, s.Seats()...)
	}
	return seats
}

// Stranded counts the partitions that this host knows to rest on removed laptops.
func (x *Indexes) Stranded() int { return x.sum((*Server).Stranded) }

// Reseating counts the partitions that lack a seat after a restart, a loss or a removal, until a change that is due.
func (x *Indexes) Reseating() int { return x.sum((*Server).Reseating) }

// Halts says why partitions cannot go on.
func (x *Indexes) Halts() (all halts.Report) {
	for _, s := range x.All() {
		h := s.Halts()
		all.Awaited, all.Ailing = union(all.Awaited, h.Awaited), union(all.Ailing, h.Ailing)
		all.Hopeless += h.Hopeless
		all.Uncarried += h.Uncarried
		all.Uncompared = all.Uncompared || h.Uncompared
		all.Checking = all.Checking || h.Checking
	}
	return all
}

func union(a, b []identity.Key) []identity.Key {
	both := slices.Concat(a, b)
	slices.SortFunc(both, identity.Key.Compare)
	return slices.Compact(both)
}
