package repair

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/blake3"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// retrials is how many challenges a host that has failed must pass in a row to be believed again.
	retrials = 16
	// maxLiars bounds the list in a comparison.
	maxLiars = 64
)

// liars is the hosts that have failed this host's challenges. Their copies do not count.
type liars struct {
	mu    sync.Mutex
	hosts map[identity.Key]bool
}

func (l *liars) has(host identity.Key) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.hosts[host]
}

func (l *liars) list() []identity.Key {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.SortedFunc(maps.Keys(l.hosts), identity.Key.Compare)
}

// set reports whether that was news.
func (l *liars) set(host identity.Key, lies bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hosts[host] == lies || lies && len(l.hosts) == maxLiars {
		return false
	}
	if l.hosts == nil {
		l.hosts = map[identity.Key]bool{}
	}
	if delete(l.hosts, host); lies {
		l.hosts[host] = true
	}
	return true
}

type trial uint8

const (
	undecided trial = iota
	proved
	failed
	forked // the host shows that the block's writer signed other bytes under the same name
)

func proofOf(nonce [32]byte, data []byte) proof {
	h, _ := blake3.NewKeyed(nonce[:]) // fails only for a key of another length
	h.Write(data)
	return proof(h.Sum(nil))
}

// prove asks a host for a hash that takes every byte of a block.
func (s *Service) prove(ctx context.Context, host identity.Key, b block.Block) trial {
	request := proveRequest{Ref: b.Ref}
	rand.Read(request.Nonce[:])
	how := rpc.Call{To: host, Class: pace.Copy}
	answer, err := ask(ctx, s, proveMethod, how, request)
	if err == nil && answer == proofOf(request.Nonce, b.Data) {
		return proved
	}
	var theirs block.Header
	if err == nil && answer != (proof{}) {
		theirs, err = ask(ctx, s, headerMethod, how, b.Ref)
	}
	switch {
	case ctx.Err() != nil || errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, rpc.ErrBusy):
		return undecided
	case err == nil && rivals(b.Header, theirs):
		return forked
	}
	return failed
}

// rivals reports whether those who made a block have truly signed other bytes under its name.
func rivals(ours, theirs block.Header) bool {
	sameName := theirs.Ref == ours.Ref && theirs.Writer == ours.Writer
	return sameName && theirs.Hash != ours.Hash && theirs.Signed() && theirs.OwnsName()
}

func (s *Service) serveHeader(_ context.Context, _ identity.Key, ref block.Ref) (block.Header, error) {
	if ref.Volume >= layout.Volumes {
		return block.Header{}, errNoVolume
	}
	return s.cfg.Store.Header(ref)
}

func (s *Service) serveProve(ctx context.Context, _ identity.Key, request proveRequest) (proof, error) {
	if request.Ref.Volume >= layout.Volumes {
		return proof{}, errNoVolume
	}
	// A host that hands on a volume asks this for every block, and goes on only once it has the answer.
	var p proof
	err := s.replicator.Disk.Use(ctx, queue.Placing, func() error {
		b, err := s.read(request.Ref)
		if err == nil {
			p = proofOf(request.Nonce, b.Data)
		}
		return nil
	})
	return p, err
}

// challenge tests a host's claim to have the same blocks as this one. An honest host that finds its copy
// bad stops claiming it, so a liar is one that fails, goes on claiming, and fails again.
func (s *Service) challenge(ctx context.Context, o outlook, host identity.Key, mine []digest, theirs []uint64) {
	var claimed []digest
	for i, d := range mine {
		if d.Sum == theirs[i] && d.Sum != 0 {
			claimed = append(claimed, d)
		}
	}
	if len(claimed) == 0 {
		return
	}
	d := claimed[mathrand.N(len(claimed))]
	held, err := s.stock.list(d.Volume)
	var now summary
	for _, info := range held {
		now = now.with(info)
	}
	if err != nil || now.sum != d.Sum {
		return
	}
	trials, lies := 1, false
	if s.liars.has(host) {
		trials = retrials
	}
	for i := 0; i < trials && !lies; i++ {
		b, err := s.read(held[mathrand.N(len(held))].Ref)
		if err != nil {
			return
		}
		switch s.prove(ctx, host, b) {
		case undecided, forked:
			return
		case failed:
			again := s.askCompare(ctx, o, host, []digest{d})
			if lies = len(again.Sums) == 1 && again.Sums[0] == d.Sum && s.prove(ctx, host, b) == failed; !lies {
				return
			}
		case proved:
		}
	}
	if !s.liars.set(host, lies) {
		return
	}
	if lies {
		s.cfg.Log.Warn("a host claims blocks that it does not have", "host", host.Short())
	}
	s.compareShared(host)
}
