package repair

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/blake3"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// retrials is how many challenges a host that has failed must pass in a row to be believed again.
	retrials = 16
	// An honest host is busy now and then, so one challenge is put up to challengeTries times, challengePause apart.
	challengeTries, challengePause = 4, time.Second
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
	case isSilence(ctx, err):
		return undecided
	case err == nil && rivals(b.Header, theirs):
		return forked
	}
	return failed
}

// provePatiently asks for the same block again while the host is silent, which is no help to one that lacks it.
func (s *Service) provePatiently(ctx context.Context, host identity.Key, b block.Block) trial {
	for try := 1; ; try++ {
		outcome := s.prove(ctx, host, b)
		if outcome != undecided || try == challengeTries || s.cfg.Presence.Asleep(host) || !wake.After(ctx, challengePause) {
			return outcome
		}
	}
}

// isSilence reports whether a call has ended without the host's answer.
func isSilence(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, rpc.ErrBusy)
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
	// A host that hands off a volume asks this for every block, and goes on only once it has the answer.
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

// audit tests what a host has answered to a routine comparison. Of the volumes that it claims to have whole, one is
// tested, and any in which it has a debt. Of the others, each is.
func (s *Service) audit(ctx context.Context, o outlook, host identity.Key, mine []digest, reply compareReply) {
	sampled := false
	for _, i := range mathrand.Perm(len(mine)) {
		d, h := mine[i], holding{Host: host, Volume: mine[i].Volume}
		agrees := d.Sum == reply.Sums[i]
		if agrees && sampled && s.debtOf(h) == (debt{}) {
			continue
		}
		sampled = sampled || agrees && d.Sum != 0
		held, err := s.stock.list(d.Volume)
		var now summary
		for _, info := range held {
			now = now.with(info)
		}
		if err != nil || agrees && now.sum != d.Sum {
			continue
		}
		var found finding
		if !agrees {
			held, found = s.auditList(ctx, o, h, held, reply.Full || s.mayLack(o, d.Volume, host, reply))
		}
		if !s.challenge(ctx, o, h, held, d, agrees) {
			found.unproven = true
		}
		if ctx.Err() == nil {
			s.noteAudit(h, found)
		}
	}
}

// auditList asks a host which of this one's blocks it has, and returns those that it claims. A host that is full, or
// waits for an absent holder, owes none of the rest.
func (s *Service) auditList(ctx context.Context, o outlook, h holding, held []store.Info, excused bool) (claimed []store.Info, _ finding) {
	if len(held) == 0 {
		return nil, finding{}
	}
	l, answered := s.askLists(ctx, []identity.Key{h.Host}, h.Volume, held, false)[h.Host]
	if !answered {
		return nil, finding{unproven: true}
	}
	var lacked []store.Info
	for _, info := range held {
		if _, listed := l.entries[info.ID]; listed || !l.differ.Has(info.ID) {
			claimed = append(claimed, info)
		} else if !excused && s.isOwed(info) {
			lacked = append(lacked, info)
		}
	}
	if len(lacked) == 0 {
		return claimed, finding{}
	}
	// Blocks follow a change of habit over weeks, and meanwhile stay where they were.
	displaced := slices.DeleteFunc(o.displaced(h.Volume), func(host identity.Key) bool { return o.gone[host] || host == h.Host })
	former := s.askLists(ctx, displaced, h.Volume, held, false)
	garbage, _ := s.collector.GarbageAmong(ctx, lacked[:min(len(lacked), planBlocks)], s.cfg.Store.Header)
	lacked = slices.DeleteFunc(lacked, func(info store.Info) bool {
		return garbage.Has(info.ID, info.Generation) || len(former) < len(displaced) || len(having(former, info)) > 0
	})
	return claimed, finding{lacks: len(lacked)}
}

// isOwed reports whether a block is older than any sleep short of a verdict. A host that sleeps each night lacks newer
// ones whenever it wakes, and that is when it is audited. A block from the future counts as old.
func (s *Service) isOwed(info store.Info) bool {
	age := time.Since(info.Stored)
	return age < 0 || age >= s.repairWait()
}

// challenge has a host prove a random one of the blocks that it claims, or many if it is in doubt. It reports whether the
// host has done so.
//
// An honest host that finds its copy bad stops claiming it. So one that agrees on a whole volume, fails, goes on agreeing
// and fails again is a liar at once.
func (s *Service) challenge(ctx context.Context, o outlook, h holding, claimed []store.Info, d digest, agrees bool) (passed bool) {
	if len(claimed) == 0 {
		return true
	}
	trials := 1
	if s.liars.has(h.Host) || s.debtOf(h).Unproven != (span{}) {
		trials = retrials
	}
	for range trials {
		b, err := s.read(claimed[mathrand.N(len(claimed))].Ref)
		if err != nil { // the fault is this host's
			return true
		}
		switch s.provePatiently(ctx, h.Host, b) {
		case proved, forked:
			continue
		case failed:
			if agrees && s.failsAgain(ctx, o, h.Host, d, b) {
				s.setLiar(h.Host, true)
			}
		case undecided:
		}
		return false
	}
	if agrees {
		s.setLiar(h.Host, false)
	}
	return true
}

func (s *Service) failsAgain(ctx context.Context, o outlook, host identity.Key, d digest, b block.Block) bool {
	again := s.askCompare(ctx, o, host, []digest{d}, passedOver{})
	return len(again.Sums) == 1 && again.Sums[0] == d.Sum && s.prove(ctx, host, b) == failed
}

func (s *Service) setLiar(host identity.Key, lies bool) {
	if !s.liars.set(host, lies) {
		return
	}
	if lies {
		s.cfg.Log.Warn("a host claims blocks that it does not have", "host", host.Short())
	}
	s.compareShared(host)
}
