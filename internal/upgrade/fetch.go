package upgrade

// A release spreads piece by piece. Each node asks a source that it draws at random, and hands on what it has. So the
// device that brought the release is asked no more often than any laptop.

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// maxWanted is how many pieces a request offers the source to choose from.
	maxWanted = 28
	// askedInVain is how many sources in a row may have nothing to give, before a node rests.
	askedInVain         = 8
	firstRest, lastRest = time.Second / 4, time.Minute
	// longestGap lets a laptop whose line is full of repair still hand on a piece now and then.
	longestGap = 30 * time.Second
)

// A laptop that has been abandoned is not admitted. If the level has passed it, it can return only with a later program.
// So the handler, and not the gate, says who may fetch one.
var pieceMethod = rpc.Typed[pieceRequest, pieceReply]{Method: rpc.Method{
	ID: 246, Name: "upgrade.piece", Access: rpc.Anyone, ReadOnly: true, Lifeline: true, AnyProgram: true,
	MaxRequest: 2 << 10, MaxReply: release.PieceSize + 4<<10,
}}

type pieceRequest struct {
	Release release.Hash   `cbor:"1,keyasint"`
	Wanted  []release.Hash `cbor:"2,keyasint,omitempty"`
}

// pieceReply has one of the pieces that were wanted, or is empty.
type pieceReply struct {
	Piece  release.Hash `cbor:"1,keyasint,omitzero"`
	Packed []byte       `cbor:"2,keyasint,omitempty"`
	Later  bool         `cbor:"3,keyasint,omitempty"` // it has one, but is still sending another
}

type swarm struct {
	endpoint rpc.Endpoint
	shelf    release.Shelf
	mayFetch func(identity.Key) bool
	trouble  atomic.Pointer[error] // in storing the last piece
	lastGood identity.Key          // the last source that had a piece

	mu     sync.Mutex
	freeAt time.Time // when the last piece should have left
}

func newSwarm(endpoint rpc.Endpoint, shelf release.Shelf, mayFetch func(identity.Key) bool) *swarm {
	w := &swarm{endpoint: endpoint, shelf: shelf, mayFetch: mayFetch}
	w.trouble.Store(new(error))
	pieceMethod.Handle(endpoint, w.serve)
	return w
}

// serve sends one piece at a time. Hundreds that shared an uplink would all arrive late, and none be handed on.
func (w *swarm) serve(_ context.Context, from identity.Key, request pieceRequest) (pieceReply, error) {
	if !w.mayFetch(from) {
		return pieceReply{}, rpc.ErrDenied
	}
	lacks := w.shelf.Lacks(request.Release, request.Wanted)
	first := slices.IndexFunc(request.Wanted, func(piece release.Hash) bool { return !slices.Contains(lacks, piece) })
	if first < 0 {
		return pieceReply{}, nil
	}
	if !w.mu.TryLock() {
		return pieceReply{Later: true}, nil
	}
	defer w.mu.Unlock()
	if time.Now().Before(w.freeAt) {
		return pieceReply{Later: true}, nil
	}
	packed, err := w.shelf.Packed(request.Release, request.Wanted[first])
	w.freeAt = time.Now().Add(min(w.endpoint.Backlog(pace.Repair, len(packed)), longestGap))
	return pieceReply{Piece: request.Wanted[first], Packed: packed}, err
}

func (w *swarm) ask(ctx context.Context, source identity.Key, request pieceRequest) (pieceReply, error) {
	return pieceMethod.Call(ctx, w.endpoint, rpc.Call{To: source, Class: pace.Repair}, request)
}

func (w *swarm) reaches(ctx context.Context, source identity.Key) bool {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	_, err := pieceMethod.Call(ctx, w.endpoint, rpc.Call{To: source, Class: pace.Index}, pieceRequest{})
	return err == nil
}

// lacks lists what to fetch next: the manifest, this system's program, and then if need be those of the others.
func (w *swarm) lacks(id release.ID, allSystems bool) []release.Hash {
	m, err := w.shelf.Manifest(id)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, release.ErrWrongHash) {
		return []release.Hash{id.Hash}
	}
	if err != nil {
		return nil // putting the program together will say why
	}
	own := w.shelf.Lacks(id.Hash, m.Programs[release.System])
	if len(own) > 0 || !allSystems {
		return own
	}
	return w.shelf.Lacks(id.Hash, m.Pieces())
}

// fetchOne asks the first few sources for any of the wanted pieces. hope says that one of them has some.
func (w *swarm) fetchOne(
	ctx context.Context, id release.ID, wanted []release.Hash, sources []identity.Key,
) (got, hope bool) {
	shuffle(wanted)
	request := pieceRequest{Release: id.Hash, Wanted: wanted[:min(len(wanted), maxWanted)]}
	sources = sources[:min(len(sources), askedInVain)]
	if w.lastGood != (identity.Key{}) { // if few have the release, the draw seldom finds one
		sources = append(slices.Clip(sources), w.lastGood)
	}
	for _, source := range sources {
		reply, err := w.ask(ctx, source, request)
		if reply.Later {
			hope, w.lastGood = true, source
		}
		if err != nil || !slices.Contains(request.Wanted, reply.Piece) {
			continue
		}
		err = w.shelf.Put(id.Hash, reply.Piece, reply.Packed)
		if errors.Is(err, release.ErrWrongHash) {
			continue
		}
		w.trouble.Store(&err)
		w.lastGood = source
		return err == nil, err == nil
	}
	return false, hope
}

// fetch goes on until it has all, or no source gives more. It returns how long to rest, given the last rest.
func (w *swarm) fetch(
	ctx context.Context, id release.ID, allSystems bool, sources func() []identity.Key, rest time.Duration,
) time.Duration {
	for ctx.Err() == nil {
		wanted := w.lacks(id, allSystems)
		if len(wanted) == 0 {
			break
		}
		got, hope := w.fetchOne(ctx, id, wanted, sources())
		if hope {
			rest = 0
		}
		if !got {
			return min(max(2*rest, firstRest), lastRest)
		}
	}
	return 10 * lastRest // a piece may rot
}

func (w *swarm) progress() string {
	if err := *w.trouble.Load(); err != nil {
		return "This device cannot store it: " + err.Error() + "."
	}
	return "This device is fetching it. That needs a laptop that has it, or the device of the member who proposed it."
}

// keepFetching fetches nothing that the owner has not consented to. A laptop takes every system's program, for others.
func (s *Service) keepFetching(ctx context.Context) {
	changed := s.watchRoster()
	var last Standing
	var rest time.Duration
	for ctx.Err() == nil {
		st := s.Standing()
		if st.Chosen != last.Chosen || st.consented != last.consented {
			rest = 0
		}
		last = st
		if !st.OnTrial {
			s.shelf.Prune(s.earliestNeeded(st.Running))
		}
		if st.consented && !st.Running.After(st.Chosen.Version) {
			rest = s.pieces.fetch(ctx, st.Chosen, st.Laptop && !s.Metered, s.sources, rest)
		} else {
			rest = time.Hour
		}
		s.rest(ctx, rest, st, changed)
	}
}

// earliestNeeded is the version of the program that would run if this one were taken back, or else this one's.
func (s *Service) earliestNeeded(running release.Version) release.Version {
	if way := s.shelf.Fallback(); way.From.Version == running && way.To != (release.ID{}) {
		return way.To.Version
	}
	return running
}

func (s *Service) mayFetch(device identity.Key) bool {
	d, _ := s.Roster.State().Enrolled(device)
	return d.Admitted || d.Abandoned
}

// sources lists, in random order, the laptops that seem awake and the devices that voted.
func (s *Service) sources() []identity.Key {
	state := s.Roster.State()
	sources := state.ChosenRelease().Devices
	for _, host := range state.Hosts() {
		// A laptop that is too old for the cooperative hears no more of who sleeps.
		if !s.Asleep(host.Key) || state.Level() > level.Supported {
			sources = append(sources, host.Key)
		}
	}
	shuffle(sources)
	return slices.DeleteFunc(sources, func(key identity.Key) bool { return key == s.Endpoint.Self() })
}

func shuffle[T any](list []T) {
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}
