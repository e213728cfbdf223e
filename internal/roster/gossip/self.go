package gossip

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// doubtAsks is how many homes a device asks when one says that it is shut out.
	doubtAsks = 9
	// A device tells one laptop its run every copyInterval, and tries copyCandidates to find one that is awake.
	copyInterval, copyCandidates = 15 * time.Second, 6
	// copyMemory is how long a copy is reported after it was last seen.
	copyMemory = 4 * copyInterval
)

// What is wrong with this device. The texts are for its user.
var (
	ErrRevoked = errors.New("this device has been revoked, which is for ever. To use this machine again, set it up " +
		"in a new directory: with `keyroute recover` as a device of your own, or with `keyroute donate` as a laptop")
	ErrRemoved = errors.New("this device's member has left or been expelled, or its home is no longer admitted. " +
		"The data is kept for a year, and returns if other members readmit them with `keyroute vouch NAME`")
	ErrUnadopted = errors.New("this laptop was added while its home was being handed over. It takes part once the " +
		"new keeper has taken it in: their `keyroute device list` says how. Leave it running")
	ErrCopied = errors.New("a copy of this node's directory is running elsewhere, and the two slow each other down. " +
		"Stop the copy and delete it, and give that machine its own identity with `keyroute recover` or " +
		"`keyroute donate`. If the copy is not yours, run `keyroute device revoke`")
)

// refusals are the reasons for turning a stranger away that are worth telling it.
var refusals = []error{nil, ledger.ErrInviteUsed, ledger.ErrManyDevices, ledger.ErrRationed}

// self is what the others say about this device.
type self struct {
	doubt   chan struct{}
	removed atomic.Bool
	refusal atomic.Int32
	tally   atomic.Pointer[tally]
	copied  atomic.Pointer[time.Time]
}

// ShutOut says why the others refuse this device, or is nil if they do not. It is cheap.
func (g *Service) ShutOut() error {
	s := g.Store.State()
	d, _ := s.Enrolled(g.Endpoint.Self())
	switch _, unadopted := s.Adopter(d.Key); {
	case d.Revoked:
		return ErrRevoked
	case unadopted:
		return ErrUnadopted
	case shutOut(s, d.Key), g.self.removed.Load():
		return ErrRemoved
	}
	return nil
}

// Refusal says why a device that waits to be admitted never will be, if a neighbour has said.
func (g *Service) Refusal() error {
	if g.Store.State().Known() {
		return nil
	}
	return refusals[g.self.refusal.Load()]
}

// Copied is ErrCopied while another process speaks with this device's key.
func (g *Service) Copied() error {
	if at := g.self.copied.Load(); at != nil && time.Since(*at) < copyMemory {
		return ErrCopied
	}
	return nil
}

// hear takes in what a reply says about this device. A revocation proves itself. An expulsion does not, without
// the roster that the device no longer gets, so it is believed only from several homes.
func (g *Service) hear(peer identity.Key, theirs summary) {
	s := g.Store.State()
	if theirs.Refusal > 0 && theirs.Refusal < len(refusals) {
		g.self.refusal.Store(int32(theirs.Refusal))
	}
	if theirs.Tally != nil {
		g.self.tally.Store(theirs.Tally)
	}
	if _, admitted := s.Device(peer); !admitted {
		return
	}
	var proof statement.Statement
	if len(theirs.Statements) == 1 && codec.UnmarshalShort(theirs.Statements[0], &proof) == nil &&
		proof.Revoke != nil && proof.Device() == g.Endpoint.Self() && !s.Has(proof.ID()) &&
		g.Store.Merge(theirs.Statements) == nil {
		if err := g.ShutOut(); err != nil {
			g.Log.Error(err.Error())
		}
	}
	if theirs.ShutOut != g.self.removed.Load() && !shutOut(g.Store.State(), g.Endpoint.Self()) {
		wake.Signal(g.self.doubt)
	}
}

// checkDoubts asks several homes whenever one contradicts what this device believes of itself.
func (g *Service) checkDoubts(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.self.doubt:
		}
		var (
			asking  sync.WaitGroup
			in, out atomic.Int32
			hosts   = g.someHosts(doubtAsks)
		)
		for _, host := range hosts {
			asking.Go(func() {
				if theirs, _ := g.compare(ctx, host, 0); theirs.ShutOut {
					out.Add(1)
				} else if theirs.Digest != (roster.Hash{}) {
					in.Add(1)
				}
			})
		}
		asking.Wait()
		enough := max(1, min(g.Store.State().Threshold(), len(hosts)-1))
		removed := out.Load() > in.Load() && (int(out.Load()) >= enough || g.self.removed.Load())
		if !g.self.removed.Swap(removed) && removed {
			g.Log.Error(g.ShutOut().Error())
		}
		wake.After(ctx, quietPeriod)
	}
}

// answerKnock lets a stranger in if its introduction admits it. It returns an index into refusals.
func (g *Service) answerKnock(s *ledger.State, from identity.Key, introduction [][]byte) int {
	var parts [2]statement.Statement
	if len(introduction) == 0 || len(introduction) > len(parts) {
		return 0
	}
	for i, encoded := range introduction {
		if codec.UnmarshalShort(encoded, &parts[i]) != nil {
			return 0
		}
	}
	if claim := parts[0].Claim; claim == nil || !s.IsMember(claim.Offer.Member) && parts[1].Motion == nil ||
		!g.knocks.Allow() {
		return 0
	}
	if s.IsMember(parts[0].Claim.Offer.Member) {
		introduction = introduction[:1]
	}
	err := s.Vet(from, parts[0].Claim, parts[1].Motion)
	if err == nil {
		err = g.Store.Merge(introduction)
	}
	return max(0, slices.Index(refusals, err))
}

// lookForCopies tells a number that is drawn at each start to the laptop that this device's key picks. A copy of the
// directory picks the same laptop.
func (g *Service) lookForCopies(ctx context.Context) {
	var (
		run        = rand.Uint64() | 1
		placement  roster.Hash
		candidates []identity.Key
	)
	for wait := copyInterval / 5; wake.After(ctx, wait+rand.N(wait/5)); wait = min(2*wait, copyInterval) {
		if s := g.Store.State(); s.Placement() != placement {
			placement, candidates = s.Placement(), roster.Rendezvous(s.Hosts(), g.Endpoint.Self(), copyCandidates)
		}
		for _, host := range candidates {
			if g.Endpoint.Health().Of(host).Asleep {
				continue
			}
			theirs, answered := g.compare(ctx, host, run)
			if theirs.Copied {
				if g.Copied() == nil {
					g.Log.Error(ErrCopied.Error())
				}
				g.self.copied.Store(new(time.Now()))
			}
			if answered {
				break
			}
		}
	}
}

// runs is the last two runs that each device has told this laptop. A node that restarts never returns to an
// earlier run, so a device that does is two processes.
type runs struct {
	mu      sync.Mutex
	devices map[identity.Key]deviceRuns
}

type deviceRuns struct {
	last, before uint64
	copied       time.Time
}

// note reports whether the device has lately been seen twice over. A run of zero says nothing.
func (r *runs) note(device identity.Key, run uint64) bool {
	if run == 0 {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.devices[device]
	if run == d.before {
		d.copied = time.Now()
	}
	if run != d.last {
		d.last, d.before = run, d.last
	}
	if r.devices == nil {
		r.devices = map[identity.Key]deviceRuns{}
	}
	r.devices[device] = d
	return time.Since(d.copied) < 2*copyInterval
}
