package holder

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// sampleGap is the least time between two samples.
	sampleGap = time.Second
	// largePatience is how long an upload of over a step waits for a sample. A smaller one does not wait.
	largePatience = 400 * time.Millisecond
)

// sampleSizes is how many hosts of each kind are asked.
var sampleSizes = [quota.Kinds]int{quota.OwnHosts: 24, quota.OtherHosts: 16}

// ask returns the answers of those hosts that give one.
func (s *Server) ask(
	ctx context.Context, view roster.View, hosts []identity.Key, request block.UsageRequest,
) map[identity.Key]block.Usage {
	answers := map[identity.Key]block.Usage{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, host := range hosts {
		asking.Go(func() {
			usage, err := s.askUsage(ctx, view, host, request)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers[host] = usage
			}
		})
	}
	asking.Wait()
	return answers
}

// poll asks the other hosts about a member, unless that was done lately.
func (s *Server) poll(ctx context.Context, view roster.View, member identity.Key, need quota.NeedPoll) *quota.Poll {
	r := s.table.lock(member)
	defer r.Unlock()
	f := &r.poll
	if f.age() > 2*usageLife {
		f.value.Leeway = 0
	}
	if f.age() > usageLife {
		f.refresh(r, func(last quota.Poll) quota.Poll { return s.repoll(view, member, need.Live, last) })
	}
	if f.value.Leeway <= need.Enough {
		f.await(ctx, r, usageTimeout)
	}
	poll := f.value
	return &poll
}

func (s *Server) repoll(view roster.View, member identity.Key, live float64, last quota.Poll) quota.Poll {
	ctx, cancel := context.WithTimeout(context.Background(), usagePatience)
	defer cancel()
	known := s.holdings.of(member)
	var hosts []identity.Key
	for _, host := range view.Hosts() {
		concerned := len(view.Hosts()) <= quota.PolledHosts || known[host.Key] != block.Holding{}
		if concerned && host.Key != s.cfg.Secret.Key() && !s.contacts.Asleep(host.Key) {
			hosts = append(hosts, host.Key)
		}
	}
	l := s.limits(view).For(member)
	var answered float64
	var littered []identity.Key
	answers := s.ask(ctx, view, hosts, block.UsageRequest{Member: member, Live: true})
	for host, usage := range answers {
		s.holdings.set(member, host, usage.Holding())
		answered += l.Believed(block.Holding{Live: usage.Taken - usage.Excess}).Live
		if usage.Littered {
			littered = append(littered, host)
		}
	}
	reported := s.elsewhere(view, member).Live - s.deletedOnSilent(ctx, view, member, answers)
	poll := l.Polled(last, live, answered, reported)
	poll.Littered = littered
	return poll
}

// sampled is the result of a sample.
type sampled struct {
	quota.Estimate
	begun bool
	taken float64 // here, at the last sample that was not over the quota, or the first that was
}

func (s sampled) over() bool { return s.Over || s.OverKept }

// sample estimates a member's total each time that what it has taken here grows by a step, and often once it is over.
func (s *Server) sample(
	ctx context.Context, view roster.View, member identity.Key, taken float64, need quota.NeedSample,
) *quota.Sample {
	step := need.Allowance / quota.SampleSteps
	r := s.table.lock(member)
	defer r.Unlock()
	f := &r.sample
	if !f.value.begun { // a member that was merely forgotten costs no sample
		f.value = sampled{begun: true, taken: taken - math.Mod(taken, step)}
	}
	if f.value.Over || taken+step < f.value.taken { // blocks may have been collected
		f.value.taken = min(f.value.taken, taken)
	}
	due := taken+need.Coming >= f.value.taken+step && f.age() > sampleGap
	if f.value.over() {
		due = f.age() > usageLife
	}
	if due {
		f.refresh(r, func(last sampled) sampled { return s.resample(view, member, taken+min(need.Coming, step), last) })
	}
	if f.value.over() {
		f.await(ctx, r, usagePatience)
	} else if need.Coming >= step {
		f.await(ctx, r, largePatience)
	}
	return &quota.Sample{Over: f.value.Over, Since: max(taken-f.value.taken, 0), OverKept: f.value.OverKept}
}

// resample has the hosts sort the member's bytes by kind only if that matters, as it takes the index.
func (s *Server) resample(view roster.View, member identity.Key, taken float64, last sampled) sampled {
	l := s.limits(view).For(member)
	kinds := l.Allowances(member)
	var hosts []identity.Key
	for kind, allowances := range kinds {
		awake := slices.DeleteFunc(slices.Collect(maps.Keys(allowances)), s.contacts.Asleep)
		slices.SortFunc(awake, func(a, b identity.Key) int {
			return cmp.Compare(maphash.Comparable(s.seed, a), maphash.Comparable(s.seed, b))
		})
		hosts = append(hosts, awake[:min(len(awake), sampleSizes[kind])]...)
	}
	next := last
	estimate := func(live bool) {
		answers := s.ask(context.Background(), view, hosts, block.UsageRequest{Member: member, Live: live})
		next.Estimate = l.Sampled(next.Estimate, kinds, answers)
	}
	if !next.over() {
		estimate(false)
	}
	if next.over() {
		estimate(true)
	}
	if !next.Over || !last.Over {
		next.taken = taken
	}
	return next
}
