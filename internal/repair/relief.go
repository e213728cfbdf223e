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
	request := relieveRequest{Digests: whole, IndexMoved: hasLooked && (s.cfg.IndexStranded == nil || !s.cfg.IndexStranded())}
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
	r, have, heard := &Relief{}, map[digest][]identity.Key{}, 0
	s.relief.mu.Lock()
	defer s.relief.mu.Unlock()
	for host, word := range s.relief.told {
		if o.removed(host) || time.Since(word.at) > max(s.repairWait(), 2*time.Duration(s.cfg.Timers.Reconcile)) {
			continue
		}
		if word.IndexMoved {
			heard++
		}
		// A host that is awake calls again and again until the index has moved.
		r.Index = r.Index || !word.IndexMoved && time.Since(word.at) < partLife
		for _, d := range word.Digests {
			have[d] = append(have[d], host)
		}
	}
	for _, d := range mine.Digests {
		if o.homes(have[d]) < placement.Copies {
			r.Volumes++
		}
	}
	r.Unheard = !r.Index && 2*heard <= len(o.view.Hosts())
	return r
}

// hasAllOf picks the digests of which this host has every live block.
func (s *Service) hasAllOf(theirs []digest, mine map[block.Volume]summary) []digest {
	return slices.DeleteFunc(slices.Clone(theirs), func(d digest) bool {
		return d.Sum != mine[d.Volume].sum && !s.fetcher.wasSupplied(d)
	})
}
