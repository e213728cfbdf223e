package control

import (
	"context"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object/usage"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/internal/status/notice"
)

// UsageQuery says whether large buckets are read whole, or estimated.
type UsageQuery struct {
	Exact bool `json:"exact,omitempty"`
}

// NeedsQuery says whether the member's buckets are looked at now, even if that has been done today.
type NeedsQuery struct {
	Afresh bool `json:"afresh,omitempty"`
}

// Trial is how a trial notice went through one outlet.
type Trial struct {
	Outlet  string `json:"outlet"`
	Failure string `json:"failure,omitempty"`
}

var (
	// Needs lists what waits for this device's member.
	Needs = post("/v1/needs", Files, func(ctx context.Context, n *node.Node, q NeedsQuery) (status.Needs, error) {
		if q.Afresh {
			return n.Status.Needs(ctx, status.Afresh), ctx.Err()
		}
		return n.Status.Needs(ctx, status.Daily), ctx.Err()
	})
	// TryNotices shows a trial notice through each outlet. The node does it, as a service may have no desktop.
	TryNotices = post("/v1/notices/try", Everything, tryNotices)
	// Usage says what takes the member's space, and how much the cooperative has.
	Usage = post("/v1/usage", Files, measureUsage)
)

func measureUsage(ctx context.Context, n *node.Node, q UsageQuery) (status.Usage, error) {
	effort := usage.Sample
	if q.Exact {
		effort = usage.Exact
	}
	u, err := n.Status.Usage(ctx, effort)
	if u.Yours != nil {
		sayPlainly(u.Yours.Buckets)
	}
	return u, err
}

// sayPlainly gives the buckets that could not be measured the words that a refusal would have.
func sayPlainly(buckets []usage.Bucket) {
	for i, b := range buckets {
		buckets[i].Plain = meaningOf(b.Cause).plain
	}
}

func tryNotices(ctx context.Context, n *node.Node, _ None) ([]Trial, error) {
	settings, err := config.Load(n.Dir)
	if err != nil {
		return nil, err
	}
	need := status.Need{Kind: "test", Title: "Notices work"}
	need.Answer = status.Answer{Level: status.Notice, Text: "This is how Keyroute tells you when something needs you."}
	trials := []Trial{}
	for _, outlet := range notice.Outlets(settings) {
		trial := Trial{Outlet: outlet.Name}
		if err := outlet.Show(ctx, need); err != nil {
			trial.Failure = err.Error()
		}
		trials = append(trials, trial)
	}
	return trials, nil
}
