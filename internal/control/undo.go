package control

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// ForgetQuery is the request of PlanForgetting.
type ForgetQuery struct {
	Bucket   string `json:"bucket"`
	KeepDays uint64 `json:"keep_days"`
}

// ForgetPlan is its reply. The phrase never reaches the node: the caller signs, with the secret of the key Recovery.
type ForgetPlan struct {
	undo.Forgetting
	Recovery identity.Key `json:"recovery"`
}

// Forget is the request of ForgetPast.
type Forget struct {
	Bucket string       `json:"bucket"`
	Leave  index.Forget `json:"leave"`
}

var (
	// BucketsWithPast lists the member's buckets, deleted ones too.
	BucketsWithPast = post("/v1/history/buckets", Files, withObjects(bucketsWithPast))
	// History lists the changes to a bucket, a folder or an object.
	History = postAt("/v1/history", Files, history)
	// Losses lists the objects there that were deleted or replaced.
	Losses = postAt("/v1/history/losses", Files, losses)
	// Undo puts objects back as they were. It is only more writes, and can itself be undone.
	Undo = job("/v1/undo", Files, work.planUndo, work.undo)

	// PlanForgetting says what ForgetPast would drop.
	PlanForgetting = post("/v1/history/forget/plan", Everything, withObjects(planForgetting))
	// ForgetPast ends the undo period early, for just what the member has signed.
	ForgetPast = post("/v1/history/forget", Everything, withObjects(forget))
)

func bucketsWithPast(ctx context.Context, _ *node.Node, g *object.Gateway, _ None) ([]string, error) {
	return g.BucketsWithPast(ctx)
}

func (w work) undoer(ctx context.Context) (undo.Undoer, error) {
	g, err := objects(w.Node)
	if err != nil {
		return undo.Undoer{}, err
	}
	return undo.Undoer{Objects: g, Seek: w.Status.Seeker(ctx), Steps: w.steps}, nil
}

func (w work) planUndo(ctx context.Context, q undo.Request) (undo.Plan, error) {
	u, err := w.undoer(ctx)
	if err != nil {
		return undo.Plan{}, err
	}
	return u.Plan(ctx, q)
}

func (w work) undo(ctx context.Context, q undo.Request) (undo.Plan, error) {
	u, err := w.undoer(ctx)
	if err != nil {
		return undo.Plan{}, err
	}
	return u.Apply(ctx, q, w.progress)
}

func history(ctx context.Context, site Site, scope undo.Scope) (undo.History, error) {
	g, err := objects(site.Node)
	if err != nil {
		return undo.History{}, err
	}
	h, err := undo.Read(ctx, g, scope)
	who := site.authors()
	for i, w := range h.Writes {
		h.Writes[i].By = who(w.Author)
	}
	for i, b := range h.Bursts {
		h.Bursts[i].By = who(b.Author)
	}
	return h, err
}

func losses(ctx context.Context, site Site, scope undo.Scope) (undo.Losses, error) {
	g, err := objects(site.Node)
	if err != nil {
		return undo.Losses{}, err
	}
	found, err := undo.FindLosses(ctx, g, scope)
	who := site.authors()
	for i, loss := range found.Latest {
		found.Latest[i].By = who(loss.Author)
	}
	return found, err
}

func planForgetting(ctx context.Context, n *node.Node, g *object.Gateway, q ForgetQuery) (ForgetPlan, error) {
	if n.Roster.Current().Recovery(g.Member.Key()) == statement.NoRecovery {
		return ForgetPlan{}, errors.New("most of a group's managers must agree to that: see `keyroute group managers --let-me-forget`")
	}
	f, err := undo.PlanForgetting(ctx, g, q.Bucket, q.KeepDays)
	return ForgetPlan{Forgetting: f, Recovery: n.Roster.Current().Recovery(g.Member.Key())}, err
}

func forget(ctx context.Context, _ *node.Node, g *object.Gateway, q Forget) (bool, error) {
	past, err := g.Past(ctx, q.Bucket)
	if err != nil {
		return false, err
	}
	return true, past.Drop(ctx, q.Leave)
}
