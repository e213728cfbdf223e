package repair

// A removed laptop can call nobody, so it cannot find out whether it is still needed. The hosts that look through its
// blocks tell it which volumes they have whole, and whether any of the index still rests on such laptops.

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var relieveMethod = rpc.Typed[relieveRequest, struct{}]{Method: rpc.Method{
	ID: 134, Name: "repair.relieve", Level: level.Fourth, MaxRequest: 256 << 10, MaxReply: 16, Patience: answerPatience,
}}

type relieveRequest struct {
	// Digests are the removed laptop's own, of volumes whose every live block the caller has.
	Digests []digest `cbor:"1,keyasint,omitempty"`
	// IndexMoved means that the caller has looked, and knows of no partition that needs a removed laptop.
	IndexMoved bool `cbor:"2,keyasint,omitempty"`
	// IndexStays means that it knows of one. With neither, it has yet to look.
	IndexStays bool `cbor:"3,keyasint,omitempty"`
}

// Index is this host's part of the index.
type Index interface {
	// NeedsRemoved reports whether a partition may need a removed laptop. It knows only of those that have been asked.
	NeedsRemoved() bool
	// AskRemoved asks one, and reports whether it has answered.
	AskRemoved(ctx context.Context, laptop identity.Key) bool
	// IsSpokenFor reports whether, of each partition that may need this removed laptop, a host has spoken that would know.
	IsSpokenFor(hasSpoken func(identity.Key) bool) bool
}

// relief is what a removed laptop has been told, by each host. A restart forgets it, and the hosts say it again.
type relief struct {
	mu   sync.Mutex
	told map[identity.Key]told
}

type told struct {
	relieveRequest
	at time.Time
}

// Relief is how far a removed laptop is from being needed no more.
type Relief struct {
	// Volumes are not yet known to be whole in three other homes.
	Volumes int `json:"volumes"`
	// Unheard means that too few hosts have called to tell, or that it cannot show all its blocks.
	Unheard bool `json:"unheard"`
	// Index means that some partition may still need it.
	Index bool `json:"index"`
}

// relieve reports whether the laptop has been told all that it waits for from this host.
func (s *Service) relieve(ctx context.Context, laptop identity.Key, whole []digest, hasLooked bool) (done bool) {
	stays := s.cfg.Index != nil && s.cfg.Index.NeedsRemoved()
	if hasLooked && !stays && s.cfg.Index != nil {
		hasLooked = s.cfg.Index.AskRemoved(ctx, laptop)
		stays = s.cfg.Index.NeedsRemoved()
	}
	request := relieveRequest{Digests: whole, IndexMoved: hasLooked && !stays, IndexStays: stays}
	_, err := ask(ctx, s, relieveMethod, rpc.Call{To: laptop, Class: pace.Copy}, request)
	return err != nil || request.IndexMoved
}

func (s *Service) serveRelieve(_ context.Context, from identity.Key, request relieveRequest) (struct{}, error) {
	if len(request.Digests) > layout.Volumes {
		return struct{}{}, rpc.ErrTooLarge
	}
	s.relief.mu.Lock()
	defer s.relief.mu.Unlock()
	if !s.outlook().removed(s.self) {
		s.relief.told = nil
		return struct{}{}, errAdmitted
	}
	if s.relief.told == nil {
		s.relief.told = map[identity.Key]told{}
	}
	held := s.stock.volumes()
	request.Digests = slices.DeleteFunc(request.Digests, func(d digest) bool {
		_, found := slices.BinarySearch(held, d.Volume)
		return !found
	})
	s.relief.told[from] = told{request, time.Now()}
	return struct{}{}, nil
}

// Relief is nil unless this laptop has been removed. A host's word counts for as long as its silence would.
func (s *Service) Relief() *Relief {
	o := s.outlook()
	if !o.removed(s.self) {
		return nil
	}
	mine := s.lastHoldings.shown.Load()
	if mine == nil || mine.Sight != whole || s.Unseen() != nil {
		return &Relief{Unheard: true}
	}
	r, have, heard := &Relief{}, map[digest][]identity.Key{}, map[identity.Key]bool{}
	s.relief.mu.Lock()
	defer s.relief.mu.Unlock()
	for host, word := range s.relief.told {
		if o.removed(host) || time.Since(word.at) > max(s.repairWait(), 2*time.Duration(s.cfg.Timers.Reconcile)) {
			continue
		}
		if word.IndexMoved {
			heard[host] = true
		}
		// Few hosts know of any one partition, so the others cannot outvote one that has since gone to sleep.
		// A host that has yet to look is waited for only while it calls.
		r.Index = r.Index || word.IndexStays || !word.IndexMoved && time.Since(word.at) < partLife
		for _, d := range word.Digests {
			have[d] = append(have[d], host)
		}
	}
	for _, d := range mine.Digests {
		if o.homes(have[d]) < placement.Copies {
			r.Volumes++
		}
	}
	if !r.Index {
		hasSpoken := func(host identity.Key) bool { return heard[host] }
		r.Unheard = 2*len(heard) <= len(o.view.Hosts()) || s.cfg.Index != nil && !s.cfg.Index.IsSpokenFor(hasSpoken)
	}
	return r
}

// hasAllOf picks those of a removed laptop's digests of which this host has every live block.
func (s *Service) hasAllOf(laptop identity.Key, theirs []digest, mine map[block.Volume]summary) []digest {
	return slices.DeleteFunc(slices.Clone(theirs), func(d digest) bool {
		return d.Sum != mine[d.Volume].sum && !s.fetcher.hasSalvaged(laptop, d, mine[d.Volume].blocks)
	})
}

// salvagedFrom is a plan's finding that this host has every live block of a removed laptop's volume. Plans for new
// blocks do not ask that laptop, so the finding outlasts them. It lapses if this host comes to have fewer blocks.
type salvagedFrom struct {
	laptop identity.Key
	sum    uint64 // the laptop's
	blocks int    // that this host had
}

// noteSalvaged takes a plan's lists, and which of their sums are supplied. It needs f.mu.
func (f *fetcher) noteSalvaged(o outlook, v block.Volume, lists map[identity.Key]listing, supplied []uint64, blocks int) {
	found := slices.DeleteFunc(f.salvaged[v], func(old salvagedFrom) bool {
		_, listed := lists[old.laptop]
		return listed || !o.removed(old.laptop)
	})
	for laptop, l := range lists {
		if o.removed(laptop) && slices.Contains(supplied, l.sum) {
			found = append(found, salvagedFrom{laptop, l.sum, blocks})
		}
	}
	if f.salvaged[v] = found; len(found) == 0 {
		delete(f.salvaged, v)
	}
}

func (f *fetcher) hasSalvaged(laptop identity.Key, d digest, blocks int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.salvaged[d.Volume], func(found salvagedFrom) bool {
		return found.laptop == laptop && found.sum == d.Sum && found.blocks <= blocks
	})
}
