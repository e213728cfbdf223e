package repair

import (
	"context"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// keepForked reports whether three hosts have a block's name, but its writer gave some of them other bytes. No host can tell
// which are the true ones, so this copy stays.
//
// A final block can have been forked only by the program that uploaded it, which could as well have uploaded nonsense. So it
// holds up no retirement. An earlier one can be forked later, with its writer's key and a host's help. A revoked device must
// not have that power, so these very bytes must then first be in three other homes.
func (s *Service) keepForked(ctx context.Context, ref block.Ref, holders []identity.Key) bool {
	b, err := s.read(ref)
	if err != nil {
		return false
	}
	forks := 0
	for _, host := range holders {
		switch s.prove(ctx, host, b) {
		case forked:
			forks++
		case proved:
		case undecided, failed:
			return false
		}
	}
	if forks > 0 && s.retiring() {
		_, admitted := s.cfg.Roster.Current().Device(b.Writer)
		dispensable := b.Final() || admitted || s.spreadVersion(ctx, b)
		s.handingOff.mu.Lock()
		defer s.handingOff.mu.Unlock()
		s.handingOff.forked[ref] = dispensable
	}
	return forks > 0
}

// spreadVersion goes down a block's succession, past the hosts that have another version, and reports whether three
// other homes then have this one.
func (s *Service) spreadVersion(ctx context.Context, b block.Block) bool {
	o := s.outlook()
	var have []identity.Key
	for _, host := range o.succession(b.Volume) {
		if host == s.self || o.inHomeOf(host, have) || s.cfg.Presence.Asleep(host) {
			continue
		}
		found := s.prove(ctx, host, b)
		if found == failed && s.pushVersion(ctx, host, b) {
			found = s.prove(ctx, host, b)
		}
		if found == proved && s.confirms(ctx, host, b) {
			if have = append(have, host); len(have) == placement.Copies {
				return true
			}
		}
	}
	return false
}

func (s *Service) pushVersion(ctx context.Context, to identity.Key, b block.Block) bool {
	ctx, cancel := context.WithTimeout(ctx, queue.OrderPatience)
	defer cancel()
	_, err := s.cfg.Blocks.Push(ctx, to, b, pace.Repair)
	return err == nil
}

// confirms reports whether a host signs that its copy is durable.
func (s *Service) confirms(ctx context.Context, host identity.Key, b block.Block) bool {
	ctx, cancel := context.WithTimeout(ctx, receiptLife)
	defer cancel()
	_, err := s.cfg.Blocks.Confirm(ctx, host, b.Header)
	return err == nil
}
