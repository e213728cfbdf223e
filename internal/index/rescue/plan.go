package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/fence"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// MaxCases is the most partitions in one plan, which keeps it small enough to send as text.
const MaxCases = 400

// applyAttempts allows for a host that was in the middle of catching up.
const applyAttempts = 3

// ErrChanged means that a plan no longer fits what the hosts report.
var ErrChanged = errors.New("the hosts no longer report what this plan was made from, perhaps because a laptop is back; make a new plan")

// ErrUnheard means that no host would agree to a rescue.
var ErrUnheard = errors.New("a rescue needs most homes, and most of their laptops, to answer; wake more laptops, or take those that are gone for good off the roster with `keyroute device revoke`")

// Plan is what members sign, one after another.
type Plan struct {
	_     struct{} `cbor:",toarray"`
	Links []seat.Link
}

// NewPlan covers up to MaxCases of the cases, the fullest first.
func NewPlan(cases []Case) Plan {
	var plan Plan
	slices.SortStableFunc(cases, func(a, b Case) int { return cmp.Compare(b.Records, a.Records) })
	if heard := slices.DeleteFunc(slices.Clone(cases), func(c Case) bool { return c.Unheard }); len(heard) > 0 {
		cases = heard
	}
	for _, c := range cases[:min(len(cases), MaxCases)] {
		plan.Links = append(plan.Links, seat.Link{Config: c.Next})
	}
	return plan
}

// Match returns the plan's cases in a fresh survey, so that nobody signs on another's word.
func (p Plan) Match(survey []Case) ([]Case, error) {
	var cases []Case
	for _, link := range p.Links {
		want := link.Config
		i := slices.IndexFunc(survey, func(c Case) bool {
			// Laptops that have left since the plan was made had no rescue that its survey missed, unless the roster has one.
			follows := c.Next.Epoch >= want.Epoch && (c.Next.Epoch-want.Epoch)%seat.RecoveryLeap == 0 && want.Outranks(c.Noted)
			return c.Next.Partition == want.Partition && follows && c.Next.Generation == want.Generation &&
				len(c.Next.Seats) == len(want.Seats) && want.Age == 0 &&
				!slices.ContainsFunc(c.Next.Seats, func(s seat.Seat) bool { return !slices.Contains(want.Seats, s) })
		})
		if i < 0 || !link.Recovery() {
			return nil, ErrChanged
		}
		if survey[i].Unheard {
			return nil, ErrUnheard
		}
		cases = append(cases, survey[i])
	}
	if len(cases) == 0 {
		return nil, errors.New("the plan is empty")
	}
	return cases, nil
}

// Sign adds a member's consent, once.
func (p Plan) Sign(view roster.View, member identity.Secret) {
	for i := range p.Links {
		link := &p.Links[i]
		others := slices.DeleteFunc(link.Votes, func(v seat.Vote) bool { return v.Key == member.Key() })
		link.Votes = append(others, link.Sign(view.Cooperative(), member))
	}
}

// Signers counts the present members who have signed all of the plan.
func (p Plan) Signers(view roster.View) int {
	signed := map[identity.Key]int{}
	for i, link := range p.Links {
		for _, vote := range link.Votes {
			if signed[vote.Key] == i && view.IsMember(vote.Key) && link.Signed(view.Cooperative(), vote) {
				signed[vote.Key]++
			}
		}
	}
	maps.DeleteFunc(signed, func(_ identity.Key, n int) bool { return n < len(p.Links) })
	return len(signed)
}

// Apply gives a fully signed plan to the hosts that it names, which check it, gather the records and fill the
// seats by themselves. It then tells the other hosts, and waits for the new seats to serve.
func (p Plan) Apply(ctx context.Context, endpoint rpc.Endpoint, source roster.Source) error {
	view := source.Current()
	if n := p.Signers(view); n < view.Threshold() {
		return fmt.Errorf("%d of the %d members needed have signed", n, view.Threshold())
	}
	survey, err := Survey(ctx, endpoint, source)
	if err != nil {
		return err
	}
	cases, err := p.Match(survey)
	if err != nil {
		return err
	}
	tell := func(link seat.Link, key identity.Key) error {
		news := wire.News{Partition: link.Config.Partition, Epoch: link.Config.Epoch - 1, Chain: seat.Chain{link}}
		held, err := wire.Exchange.Call(ctx, endpoint, rpc.Call{To: key, Class: pace.Index}, news)
		if err == nil && len(held) == 0 {
			err = errors.New("it refuses the plan, as it does not find the partition stuck or cannot reach most of its homes")
		}
		if err != nil {
			return fmt.Errorf("host %s, partition %d: %w", key.Short(), news.Partition, err)
		}
		return nil
	}
	var group errgroup.Group
	group.SetLimit(parallelCalls)
	for i, link := range p.Links {
		group.Go(func() error {
			var seats, others errgroup.Group
			for _, key := range link.Config.Keys() {
				seats.Go(func() (err error) {
					for attempt := range applyAttempts {
						if err = tell(link, key); err == nil || !wake.After(ctx, time.Duration(attempt)*time.Second) {
							break
						}
					}
					return err
				})
			}
			if err := seats.Wait(); err != nil {
				return err
			}
			for _, key := range cases[i].Others {
				others.Go(func() error { return tell(link, key) })
			}
			_ = others.Wait() // the seats tell them too, in time
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if slices.ContainsFunc(cases, func(c Case) bool { return len(c.Leases) > 0 }) {
		return nil // too long to wait for
	}
	// The wait of a plan without records can overlap with that of the next.
	if len(cases) == len(survey) || slices.ContainsFunc(cases, func(c Case) bool { return c.Records > 0 }) {
		p.awaitService(ctx, endpoint)
	}
	return nil
}

// awaitService returns once the named hosts that answer have waited out the seats that were given up. They need no
// help with that, so it may also give up.
func (p Plan) awaitService(ctx context.Context, endpoint rpc.Endpoint) {
	ctx, cancel := context.WithTimeout(ctx, fence.Wait+time.Minute)
	defer cancel()
	named := map[identity.Key][]seat.Config{}
	for _, link := range p.Links {
		for _, key := range link.Config.Keys() {
			named[key] = append(named[key], link.Config)
		}
	}
	var group sync.WaitGroup
	for key, rescues := range named {
		group.Go(func() {
			for wake.After(ctx, time.Second) {
				roll, err := wire.Muster.Call(ctx, endpoint, rpc.Call{To: key, Class: pace.Index}, wire.MusterRequest{})
				if err != nil || !slices.ContainsFunc(rescues, func(c seat.Config) bool { return !roll.Sure.Has(c.Partition) }) {
					return
				}
			}
		})
	}
	group.Wait()
}

// Describe says what a rescue of the cases may lose. name labels a host.
func Describe(cases []Case, name func(identity.Key) string) string {
	var b strings.Builder
	missing := map[string]bool{}
	var current, older, none []string
	var records uint64
	for _, c := range cases {
		for _, key := range c.Missing {
			missing[name(key)] = true
		}
		records += c.Records
		switch number := fmt.Sprint(c.Next.Partition); {
		case c.Current:
			current = append(current, number)
		case c.Records > 0:
			older = append(older, number)
		default:
			none = append(none, number)
		}
	}
	fmt.Fprintf(&b, "%d of the index's %d partitions cannot serve. Their buckets refuse all requests.\n", len(cases), record.Partitions)
	fmt.Fprintf(&b, "They are waiting for these laptops, which are silent, or whose disks are lost, full or failing:\n  %s\n\n",
		strings.Join(slices.Sorted(maps.Keys(missing)), ", "))
	fmt.Fprintf(&b, "If those only sleep, wake them, and if their disks are full, free some space: nothing is lost that way.\nA rescue keeps about %d records, and may lose this for good:\n", records)
	for _, group := range []struct {
		partitions []string
		loss       string
	}{
		{current, "writes and deletions that only the missing laptops had, usually those of the last minute before they went"},
		{older, "all writes and deletions since the one copy that is left was last in use, which may be long ago"},
		{none, "EVERYTHING, as no copy is left"},
	} {
		if len(group.partitions) > 0 {
			fmt.Fprintf(&b, "  - %s.\n    Partitions: %s\n", group.loss, strings.Join(group.partitions, " "))
		}
	}
	fmt.Fprintf(&b, "A lost deletion or revocation is undone. Laptops that return within %d days bring their records back.\n", seat.SalvageGenerations)
	b.WriteString("Until then, deleted objects in a rescued partition do not give their space back.\n")
	return b.String() + DescribeWait(cases, name)
}

// DescribeWait says how long a rescue of the cases must wait for leases, if it must. name labels a host.
func DescribeWait(cases []Case, name func(identity.Key) string) string {
	holders, longest := map[string]bool{}, time.Duration(0)
	for _, c := range cases {
		for _, lease := range c.Leases {
			holders[name(lease.Holder)], longest = true, max(longest, lease.Left)
		}
	}
	if longest == 0 {
		return ""
	}
	return fmt.Sprintf("The rescued buckets will answer only after about %s, counted while the other laptops are awake.\n"+
		"These laptops never slept, so they hold a lease by which they may still be serving:\n  %s\nThe wait ends sooner if they come back.\n",
		(longest + fence.Wait).Round(time.Minute), strings.Join(slices.Sorted(maps.Keys(holders)), ", "))
}
