package repair

// A host that lacks blocks counts as their copy, because it is about to fetch them. An honest one may take days over
// that, so time alone says nothing. But it fetches any one block at once if it is urged to, and that is the test.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// idler is a host that has failed to take a block of a volume, although it claims to have room. It is no copy of
// that volume until it passes the test, or has the whole volume. A mistake costs a needless copy and nothing more.
type idler struct {
	host   identity.Key
	volume block.Volume
}

func (s *Service) idles(host identity.Key, v block.Volume) bool {
	_, idles := s.idlers.Load(idler{host, v})
	return idles
}

// tryIdler tests a host on one of the volumes in which it differs from this one.
func (s *Service) tryIdler(ctx context.Context, host identity.Key, mine []digest, reply compareReply) {
	var differing []block.Volume
	for i, d := range mine {
		if d.Sum == reply.Sums[i] || d.Sum == 0 {
			s.idlers.Delete(idler{host, d.Volume})
		} else {
			differing = append(differing, d.Volume)
		}
	}
	if len(differing) == 0 || reply.Full {
		return
	}
	v := differing[rand.N(len(differing))]
	b, found := s.drawOverdue(ctx, v)
	if !found {
		return
	}
	outcome := s.prove(ctx, host, b)
	if outcome == failed {
		outcome = s.proveUrged(ctx, host, b)
	}
	switch outcome {
	case failed:
		if _, known := s.idlers.Swap(idler{host, v}, true); !known {
			s.cfg.Log.Warn("a host does not take a block that it should have", "host", host.Short(), "volume", v)
			s.schedule.soon(v)
		}
	case proved:
		s.idlers.Delete(idler{host, v})
	case undecided, forked:
	}
}

// drawOverdue picks a live block that has been here for longer than any other holder may sleep.
func (s *Service) drawOverdue(ctx context.Context, v block.Volume) (b block.Block, found bool) {
	held, err := s.stock.list(v)
	held = slices.DeleteFunc(slices.Clone(held), func(info store.Info) bool {
		return time.Since(info.Stored).Abs() < time.Duration(s.cfg.Timers.RepairWait)
	})
	if err != nil || len(held) == 0 {
		return b, false
	}
	info := held[rand.N(len(held))]
	if garbage, _ := s.garbageAmong(ctx, []store.Info{info}, s.cfg.Store.Header); garbage.has(info.ID, info.Generation) {
		return b, false
	}
	b, err = s.read(info.Ref)
	return b, err == nil
}

// proveUrged has a host fetch a block, and then prove that it has it. What the host says of the fetch is not believed.
func (s *Service) proveUrged(ctx context.Context, host identity.Key, b block.Block) trial {
	urging, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	request := urgeRequest{Volume: b.Volume, Entries: []entry{{ID: b.ID, Generation: b.Generation, Size: uint32(b.Size)}}}
	_, _ = ask(urging, s, urgeMethod, rpc.Call{To: host, Class: pace.Index, Punch: true}, request)
	if errors.Is(urging.Err(), context.DeadlineExceeded) {
		s.noteMute(mute{host, urgeMethod.ID}, answerPatience)
	}
	return s.prove(ctx, host, b)
}
