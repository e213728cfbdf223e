package reconfig

// How a proposer's orders are sent. steps.go has how they are answered.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// freezeTimeout allows for a commit behind another, on the slowest disk that keeps its seats. The promise is made whether or
// not the proposer still waits for it.
const freezeTimeout = 12 * time.Second

// step sends an order to each host at once. It returns when enough says so, or fails if it never does.
// With a nil enough it waits for all who answer. Calls that it does not wait for carry on.
func (pr *attempt) step(ctx context.Context, method wire.Step, to []identity.Key, terms *wire.Order,
	enough func(identity.Key, wire.Answer) bool,
) error {
	old := pr.Config
	order := *cmp.Or(terms, &wire.Order{})
	order.News, order.Boot = wire.News{Partition: old.Partition, Epoch: old.Epoch}, pr.host.Self.Boot
	order.Signed = (method == wire.Freeze || method == wire.Install) && pr.voter.proves(old)
	timeout := local.StepTimeout
	switch method {
	case wire.Probe:
		order.News.Chain = pr.Chain
	case wire.Freeze:
		timeout = freezeTimeout
	case wire.Accept:
		timeout += vetTimeout
	case wire.CopyAhead, wire.Install:
		timeout = local.CopyTimeout
	}
	type result struct {
		from   identity.Key
		answer wire.Answer
		err    error
	}
	to = slices.DeleteFunc(slices.Clone(to), func(key identity.Key) bool { return slices.Contains(pr.excluded, key) })
	results, s := make(chan result, len(to)), pr.Proposer
	for _, key := range to {
		s.host.Tasks.Go(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			answer, err := s.send(ctx, method, key, order)
			if err == nil && key != s.host.Self.Key {
				s.host.Peers.Heard(key, answer.Report)
			}
			results <- result{key, answer, err}
		})
	}
	var failures []string
	for range to {
		var r result
		select {
		case r = <-results:
		case <-ctx.Done():
			return ctx.Err()
		}
		if r.err != nil {
			failures = append(failures, fmt.Sprint(r.from.Short(), ": ", r.err))
			continue
		}
		s.verifier.Hear(old.Partition, r.answer.Chain)
		if s.host.Store.Status(old.Partition).Config.Epoch != old.Epoch {
			return local.ErrSuperseded
		}
		if r.answer.Report.Epoch != old.Epoch {
			continue
		}
		pr.reports[r.from], pr.ownAt[r.from] = r.answer.Report, s.host.Store.Status(old.Partition).Sum
		if method == wire.Probe {
			s.observer.NoteCopy(s.host.Store.Status(old.Partition), r.from, r.answer.Report.Sum)
		}
		s.observer.NoteBlank(old.Partition, r.from, r.answer.Report)
		if enough != nil && enough(r.from, r.answer) {
			return nil
		}
	}
	if enough != nil {
		return fmt.Errorf("%s: %w %q", method.Name, local.ErrNoQuorum, failures)
	}
	return nil
}

// send gives a host an order. A seat nearly always knows its epoch, so it is first sent only the chain's last link.
func (s *Proposer) send(ctx context.Context, method wire.Step, to identity.Key, order wire.Order) (wire.Answer, error) {
	how := rpc.Call{To: to, Class: pace.Index}
	if chain := order.News.Chain; len(chain) > 1 && chain[len(chain)-1].Config.Has(to) {
		brief := order
		brief.News.Chain = chain[len(chain)-1:]
		if answer, err := local.Call(ctx, s.host, method, how, brief); !errors.As(err, new(*rpc.RemoteError)) {
			return answer, err
		}
	}
	return local.Call(ctx, s.host, method, how, order)
}

// AskForChange freezes the epoch at another seat, with the lowest ballot. That has it propose.
func (s *Proposer) AskForChange(ctx context.Context, old seat.Config) {
	ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
	defer cancel()
	for _, key := range old.Keys() {
		if key == s.host.Self.Key || s.host.BeliefOf(key).Absent() {
			continue
		}
		// One is enough, and the others go on taking writes until it proposes.
		if answer, err := s.host.AskToFreeze(ctx, key, old); err == nil && !answer.Report.Blank {
			s.verifier.Hear(old.Partition, answer.Chain)
			return
		}
	}
}
