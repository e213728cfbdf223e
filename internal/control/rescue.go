package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/gateway"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/identity"
)

// A rescue votes, or changes what all of a member's devices read, so only the owner may take its steps.
var (
	// AdviseRescue says what is stuck, and which steps help.
	AdviseRescue = get("/v1/rescue", Everything, adviseRescue)
	// PlanSuccessor finds the successor that this member would vote for.
	PlanSuccessor = get("/v1/rescue/successor", Everything, planSuccessor)
	// BackSuccessor votes for just the successor that it is given.
	BackSuccessor = post("/v1/rescue/successor", Everything, backSuccessor)
	// ReadFound shows what single laptops have as read-only buckets.
	ReadFound = post("/v1/rescue/read", Everything, withRescue((*rescue.Service).Read))
	// ForgetFound removes those from this device.
	ForgetFound = post("/v1/rescue/forget", Everything, withRescue(forgetFound))
	// RecoveryDoubt says whether this device waits to be sure that it has missed no restore.
	RecoveryDoubt = post("/v1/rescue/doubt", Everything, recoveryDoubt)
	// EndRecoveryDoubt is the member's word that it has missed none.
	EndRecoveryDoubt = post("/v1/rescue/doubt/end", Everything, endRecoveryDoubt)
	// Restore brings the member's buckets back in a successor.
	Restore = job("/v1/rescue/restore", Everything, rescuing(planRestore), restoreAndSync)
	// RestoreAs stores a bucket's found objects under a new name.
	RestoreAs = job("/v1/rescue/as", Everything, rescuing(planRestoreAs), rescuing(restoreAs))
	// TreatLacking copies or ignores the found objects that the member's buckets lack. Its plan lists them.
	TreatLacking = job("/v1/rescue/lacking", Everything, rescuing(findLacking), rescuing(treatLacking))
)

// withRescue is for a route that takes a member's keys.
func withRescue[Request, Reply any](
	act func(*rescue.Service, context.Context, Request) (Reply, error),
) nodeAnswer[Request, Reply] {
	return withPart(func(g *gateway.Gateway) *rescue.Service { return g.Rescue }, act)
}

func adviseRescue(ctx context.Context, n *node.Node, _ None) (status.Advice, error) {
	overview, err := surveyForRescue(ctx, n)
	if err != nil {
		return status.Advice{}, err
	}
	return n.Status.Advise(ctx, overview)
}

func forgetFound(s *rescue.Service, _ context.Context, _ None) (None, error) {
	return None{}, s.Forget()
}

func recoveryDoubt(_ context.Context, n *node.Node, _ None) (rescue.Doubt, error) {
	if n.Gateway == nil {
		return rescue.Doubt{}, errNoGateway
	}
	return n.Doubt(), nil
}

func endRecoveryDoubt(_ context.Context, n *node.Node, _ None) (None, error) {
	if n.Gateway == nil {
		return None{}, errNoGateway
	}
	n.Proceed()
	return None{}, nil
}

// rescuing is withRescue for a job.
func rescuing[Request, Reply any](
	act func(*rescue.Service, context.Context, Request, *consent.Steps) (Reply, error),
) func(work, context.Context, Request) (Reply, error) {
	return func(w work, ctx context.Context, request Request) (reply Reply, err error) {
		if w.Gateway == nil {
			return reply, errNoGateway
		}
		return act(w.Gateway.Rescue, ctx, request, w.steps)
	}
}

func planRestore(
	s *rescue.Service, ctx context.Context, q rescue.RestoreRequest, steps *consent.Steps,
) (rescue.Plan, error) {
	q.Steps = steps
	return s.PlanRestore(ctx, q)
}

func restore(
	s *rescue.Service, ctx context.Context, q rescue.RestoreRequest, steps *consent.Steps,
) (rescue.Outcome, error) {
	q.Steps = steps
	return s.Restore(ctx, q)
}

// restoreAndSync puts the device's choices into the new catalog at once. After a restart that came first, it would find
// none there, and wait for its owner's word.
func restoreAndSync(w work, ctx context.Context, q rescue.RestoreRequest) (rescue.Outcome, error) {
	outcome, err := rescuing(restore)(w, ctx, q)
	if w.Gateway != nil {
		_ = w.SyncChoices(ctx) // the node goes on trying
	}
	return outcome, err
}

func planRestoreAs(
	s *rescue.Service, ctx context.Context, q rescue.AsRequest, steps *consent.Steps,
) (rescue.AsResult, error) {
	if !s3.IsBucketName(q.As) {
		return rescue.AsResult{}, fmt.Errorf("%q cannot be a bucket's name: use 3 to 63 lower-case letters, "+
			"digits and hyphens", q.As)
	}
	q.Steps = steps
	q.Apply = false
	return s.RestoreAs(ctx, q)
}

func restoreAs(
	s *rescue.Service, ctx context.Context, q rescue.AsRequest, steps *consent.Steps,
) (rescue.AsResult, error) {
	q.Steps = steps
	q.Apply = true
	return s.RestoreAs(ctx, q)
}

func findLacking(
	s *rescue.Service, ctx context.Context, q rescue.LackRequest, steps *consent.Steps,
) ([]rescue.Lack, error) {
	q.Treatment = rescue.Show
	return treatLacking(s, ctx, q, steps)
}

func treatLacking(
	s *rescue.Service, ctx context.Context, q rescue.LackRequest, steps *consent.Steps,
) ([]rescue.Lack, error) {
	q.Steps = steps
	return s.Lacking(ctx, q)
}

// surveyForRescue refuses while laptops only seem to be gone: they speak another protocol, or this device is offline.
func surveyForRescue(ctx context.Context, n *node.Node) (stuck.Overview, error) {
	overview, err := n.Survey(ctx)
	if err != nil || len(overview.DeadEnds()) == 0 {
		return overview, err
	}
	hosts := overview.View.Hosts()
	protocols := n.Status.OtherProtocols(ctx, hosts)
	for _, host := range hosts {
		if protocols[host.Key] != 0 {
			return overview, fmt.Errorf("laptop %s runs another version of Keyroute. Upgrade instead of rescuing: "+
				"`keyroute status` names the laptops", host.Key.Short())
		}
	}
	if len(overview.Answering) == 0 {
		return overview, errors.New("no laptop answers. `keyroute doctor` checks this device's connection")
	}
	return overview, nil
}

// SuccessorPlan is what a member's vote for a successor would be.
type SuccessorPlan struct {
	Successor  roster.Successor `json:"successor"`  // the body of the POST that casts it
	Partitions int              `json:"partitions"` // zero if no successor is needed
	Missing    []identity.Key   `json:"missing"`    // the laptops that those wait for
	Outdated   bool             `json:"outdated"`   // members have voted for another, and must vote again
	Votes      Votes            `json:"votes"`
}

// Votes is how a successor stands.
type Votes struct {
	Voters  []identity.Key `json:"voters"`
	Needed  int            `json:"needed"`
	InForce bool           `json:"in_force"`
}

func planSuccessor(ctx context.Context, n *node.Node, _ None) (plan SuccessorPlan, _ error) {
	overview, err := surveyForRescue(ctx, n)
	if err != nil || len(overview.DeadEnds()) == 0 {
		return plan, err
	}
	var partitions []uint16
	for _, c := range overview.DeadEnds() {
		partitions = append(partitions, c.Partition)
	}
	state := n.Roster.State()
	plan.Successor = chooseSuccessor(state, roster.PartitionsOf(partitions...), overview.Answering)
	for _, c := range overview.DeadEnds() {
		if plan.Successor.Covers(c.Partition) {
			plan.Partitions++
			plan.Missing = union(plan.Missing, c.Missing)
		}
	}
	plan.Votes = votesFor(state, plan.Successor.ID)
	plan.Outdated = slices.ContainsFunc(state.Proposals(), func(p ledger.Proposal) bool {
		return !p.InForce && p.Number == plan.Successor.Number && len(p.Voters) > len(plan.Votes.Voters)
	})
	_, err = state.Back(n.Secret, plan.Successor)
	return plan, err
}

func union(keys, more []identity.Key) []identity.Key {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(keys, more)), identity.Key.Compare))
}

// chooseSuccessor prefers a proposal that has votes, as members vote hours apart and never see quite the same laptops.
// A few of its partitions may serve again: their buckets are restored whole, and must only be shared again. But one
// whose founders have gone could not start.
func chooseSuccessor(state *ledger.State, stuck roster.PartitionSet, answering []identity.Key) roster.Successor {
	chosen, votes := state.ProposeSuccessor(stuck, answering), 0
	number := chosen.Number
	serves := func(p uint16) bool { return !stuck.Has(p) }
	for _, p := range state.Proposals() {
		absent := slices.DeleteFunc(slices.Clone(p.Founders), func(founder roster.Founder) bool {
			return slices.Contains(answering, founder.Key)
		})
		all := slices.Collect(p.Partitions.All())
		stillStuck := slices.DeleteFunc(slices.Clone(all), serves)
		fits := p.Number == number && 10*len(stillStuck) >= 9*len(all)
		if fits && !p.InForce && 2*len(absent) < len(p.Founders) && len(p.Voters) > votes {
			chosen, votes = p.Successor, len(p.Voters)
		}
	}
	return chosen
}

func votesFor(state *ledger.State, id roster.Hash) Votes {
	votes := Votes{Needed: state.Threshold()}
	for _, p := range state.Proposals() {
		if p.ID == id {
			votes.Voters, votes.InForce = p.Voters, p.InForce
		}
	}
	return votes
}

func backSuccessor(ctx context.Context, n *node.Node, successor roster.Successor) (Votes, error) {
	vote, err := n.Roster.State().Back(n.Secret, successor)
	if err == nil {
		err = n.Roster.Add(vote)
	}
	n.RosterHasSpread(ctx) // so that the next member finds this proposal; if not, it spreads later
	return votesFor(n.Roster.State(), successor.ID), err
}
