package reconfig

// How a proposer's orders are sent. steps.go has how they are answered.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// freezeTimeout allows for a commit behind another, on the slowest disk that keeps its seats. The promise is made whether or
// not the proposer still waits for it.
const freezeTimeout = 12 * time.Second

// round is one order to some hosts.
type round struct {
	step  wire.Step
	to    []identity.Key
	terms wire.Order
	wait  policy.Wait // from its start
	// heard, if set, sees each answer, and says how much longer the round should go on.
	heard func(from identity.Key, a wire.Answer) policy.Wait
}

// shortfall is what a round has not heard.
type shortfall struct {
	failed []string // each host with its error
	cut    bool     // the round did not wait for all
}

func (s shortfall) err() error { return fmt.Errorf("%w %q", seat.ErrNoQuorum, s.failed) }

// result is one host's answer to an order.
type result struct {
	from   identity.Key
	answer wire.Answer
	err    error
}

// run sends an order to each host at once, and notes their reports. Calls that it does not wait for carry on. It fails only if
// ctx or the epoch has ended.
func (pr *attempt) run(ctx context.Context, r round) (short shortfall, _ error) {
	to := slices.DeleteFunc(slices.Clone(r.to), func(key identity.Key) bool { return slices.Contains(pr.excluded, key) })
	results := pr.dispatch(r.step, to, r.terms)
	began, wait := time.Now(), r.wait
	for range to {
		if short.cut = wait <= time.Since(began); short.cut {
			return short, nil
		}
		select {
		case one := <-results:
			if one.err != nil {
				short.failed = append(short.failed, fmt.Sprint(one.from.Short(), ": ", one.err))
				continue
			}
			counts, err := pr.note(r.step, one)
			if err != nil {
				return short, err
			}
			if counts && r.heard != nil {
				elapsed := time.Since(began)
				wait = elapsed + min(r.heard(one.from, one.answer), wait-elapsed)
			}
		case <-time.After(wait - time.Since(began)):
			short.cut = true
			return short, nil
		case <-ctx.Done():
			return short, ctx.Err()
		}
	}
	return short, nil
}

// dispatch makes the calls of a round.
func (pr *attempt) dispatch(step wire.Step, to []identity.Key, order wire.Order) <-chan result {
	old, s := pr.Config, pr.Proposer
	order.News, order.Boot = wire.News{Partition: old.Partition, Epoch: old.Epoch}, s.host.Self.Boot
	order.Signed = (step == wire.Freeze || step == wire.Install) && s.voter.proves(old)
	timeout := local.StepTimeout
	switch step {
	case wire.Probe:
		order.News.Chain = pr.Chain
	case wire.Freeze:
		timeout = freezeTimeout
	case wire.Accept:
		timeout += vetTimeout
	case wire.CopyAhead, wire.Install:
		timeout = local.CopyTimeout
	}
	results := make(chan result, len(to))
	for _, key := range to {
		s.host.Tasks.Go(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			answer, err := s.send(ctx, step, key, order)
			if err == nil && key != s.host.Self.Key {
				s.host.Peers.Heard(key, answer.Report)
			}
			results <- result{key, answer, err}
		})
	}
	return results
}

// note keeps a host's report, and says whether it is of the epoch.
func (pr *attempt) note(step wire.Step, r result) (counts bool, _ error) {
	old, report := pr.Config, r.answer.Report
	pr.verifier.Hear(old.Partition, r.answer.Chain)
	st := pr.host.Store.Status(old.Partition)
	if st.Config.Epoch != old.Epoch {
		return false, local.ErrSuperseded
	}
	if report.Epoch != old.Epoch {
		return false, nil
	}
	pr.reports[r.from], pr.ownAt[r.from] = report, st.Sum
	if step == wire.Probe {
		pr.observer.NoteCopy(st, r.from, report.Sum)
	}
	pr.observer.NoteBlank(old.Partition, r.from, report)
	return true, nil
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
