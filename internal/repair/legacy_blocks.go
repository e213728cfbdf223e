package repair

// Releases up to 0.4 signed a block with its device's key alone, so whoever gets that device can sign other bytes under
// the same name. Only the hosts that have kept the block know which came first. So a host takes such a block only on
// their word. One altered laptop can then put false bytes on no other, while an honest one has the true ones.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var (
	errDisputed = fmt.Errorf("%w: as many homes have other bytes under it", block.ErrConflict)
	errUnheard  = errors.New("a block of an earlier release is shown by only one home, while a laptop that may have it is away")
)

// maxAwaited bounds the blocks for which a host remembers whom it has yet to hear. To forget one only makes it wait longer.
const maxAwaited = 1 << 16

// version is some bytes under a block's name.
type version struct {
	ref  block.Ref
	hash [32]byte
}

// testimony is what other hosts have under a block's name.
type testimony struct {
	mu             sync.Mutex
	same, rival    []identity.Key
	silent, called []identity.Key
}

// Corroborate implements holder.Outlook. Two homes are enough unless as many dispute it. One is enough if none does, and
// every laptop that holds or has held its volume has answered. A removed laptop may be the altered one, so its word outweighs nobody's.
func (s *Service) Corroborate(ctx context.Context, source identity.Key, h block.Header) error {
	o := s.outlook()
	t := &testimony{called: []identity.Key{s.self, source}}
	if !o.removed(source) {
		t.same = []identity.Key{source}
	}
	holders := slices.Concat(o.ranking(h.Volume, placement.Copies), o.displaced(h.Volume))
	s.hear(ctx, o, h, holders, t)
	if o.homes(t.same) < block.Quorum || len(t.rival) > 0 { // the volume may have moved, and its true copies not yet
		var former []identity.Key
		for _, host := range placement.Former(o.view, uint16(h.Volume)) {
			former = append(former, host.Key)
		}
		s.hear(ctx, o, h, former, t)
	}
	same, rival, offer := o.homes(t.same), o.homes(t.rival), version{h.Ref, h.Hash}
	switch {
	case rival > 0 && same <= rival:
		s.cfg.Log.Warn("laptops have different bytes under one block's name", "block", h.Ref, "one", source.Short(), "another", t.rival[0].Short())
		s.unheard.Remove(offer) // or the dispute would end as soon as the other laptop slept
		return errDisputed
	case same < block.Quorum && s.awaitsWord(offer, t):
		return errUnheard
	}
	return nil
}

// awaitsWord reports whether a laptop that may have a block has yet to answer for it. All of them may never be awake at
// once, so one that has answered an earlier call, and had no other bytes, is not waited for again.
func (s *Service) awaitsWord(offer version, t *testimony) bool {
	unheard := t.silent
	if before, wasAsked := s.unheard.Get(offer); wasAsked {
		unheard = slices.DeleteFunc(unheard, func(host identity.Key) bool { return !slices.Contains(before, host) })
	}
	s.unheard.Add(offer, unheard)
	return len(unheard) > 0
}

// hear asks those of some hosts that have not been asked for the header that they have under a block's name.
func (s *Service) hear(ctx context.Context, o outlook, h block.Header, hosts []identity.Key, t *testimony) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host identity.Key) bool {
		return slices.Contains(t.called, host) || o.gone[host] || o.removed(host)
	})
	t.called = append(t.called, hosts...)
	each(hosts, compareCalls, func(host identity.Key) {
		theirs, err := block.Header{}, rpc.ErrUnreachable
		if !s.cfg.Presence.Asleep(host) {
			theirs, err = ask(ctx, s, headerMethod, rpc.Call{To: host, Class: pace.Copy}, h.Ref)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		switch {
		case isSilence(ctx, err):
			t.silent = append(t.silent, host)
		case err != nil: // it has none
		case theirs.SameBytes(h):
			t.same = append(t.same, host)
		case rivals(h, theirs):
			t.rival = append(t.rival, host)
		}
	})
}

// noteContested finds the blocks of a retiring host that no other takes because they are disputed, so that `retire` can
// say what it waits for. That costs calls for each, so it begins once few are left.
func (s *Service) noteContested(ctx context.Context, unplaced []store.Info, lists map[identity.Key]listing) {
	const few = 64
	if len(unplaced) > few {
		return
	}
	for _, info := range unplaced {
		h, err := s.cfg.Store.Header(info.Ref)
		if err != nil || h.Final() {
			continue
		}
		t := &testimony{}
		if s.hear(ctx, s.outlook(), h, having(lists, info), t); len(t.rival) > 0 {
			s.handingOff.mu.Lock()
			s.handingOff.forked[h.Ref] = false
			s.handingOff.mu.Unlock()
		}
	}
}
