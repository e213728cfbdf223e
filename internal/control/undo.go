package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/mesh/identity"
)

// progressPerSecond bounds the lines that report on an undo.
const progressPerSecond = 10

// UndoStep is one line of the reply to POST /v1/undo. The last has Done, even after a failure.
type UndoStep struct {
	Writes  int64      `json:"writes"`
	Done    *undo.Plan `json:"done,omitempty"`
	Failure string     `json:"failure,omitempty"`
}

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
	History = post("/v1/history", Files, withObjects(history))
	// PlanUndo says what Client.Undo would do now.
	PlanUndo = post("/v1/undo/plan", Files, withObjects(planUndo))
	// An undo is only more writes, and can itself be undone.
	undoRoute = stream(http.MethodPost, "/v1/undo", Files, applyUndo)

	// PlanForgetting says what ForgetPast would drop.
	PlanForgetting = post("/v1/history/forget/plan", Everything, withObjects(planForgetting))
	// ForgetPast ends the undo period early, for just what the member has signed.
	ForgetPast = post("/v1/history/forget", Everything, withObjects(forget))
)

func bucketsWithPast(ctx context.Context, _ *node.Node, g *object.Gateway, _ None) ([]string, error) {
	return g.BucketsWithPast(ctx)
}

func planUndo(ctx context.Context, n *node.Node, g *object.Gateway, q undo.Request) (undo.Plan, error) {
	return undo.Undoer{Objects: g, Seek: n.Status.Seeker(ctx)}.Plan(ctx, q)
}

func history(ctx context.Context, n *node.Node, g *object.Gateway, scope undo.Scope) (undo.History, error) {
	h, err := undo.Read(ctx, g, scope)
	who := n.Status.Authors()
	for i, w := range h.Writes {
		h.Writes[i].By = who(w.Author)
	}
	for i, b := range h.Bursts {
		h.Bursts[i].By = who(b.Author)
	}
	return h, err
}

func planForgetting(ctx context.Context, n *node.Node, g *object.Gateway, q ForgetQuery) (ForgetPlan, error) {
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

// applyUndo stops if its caller goes.
func applyUndo(n *node.Node, w http.ResponseWriter, r *http.Request) {
	q, err := readRequest[undo.Request](r)
	if err != nil {
		refuse(w, err)
		return
	}
	g, err := objects(n)
	if err != nil {
		refuse(w, err)
		return
	}
	out, seldom := json.NewEncoder(w), rate.NewLimiter(progressPerSecond, 1)
	done, err := undo.Undoer{Objects: g, Seek: n.Status.Seeker(r.Context())}.Apply(r.Context(), q, func(writes int64) {
		if seldom.Allow() {
			_ = out.Encode(UndoStep{Writes: writes}) // if the caller has gone, the request's context ends
			_ = http.NewResponseController(w).Flush()
		}
	})
	last := UndoStep{Writes: done.Writes(), Done: &done}
	if err != nil {
		last.Failure = err.Error()
	}
	_ = out.Encode(last)
}

// Undo has the node make an undo. It returns what was done, even if that is not all.
func (c *Client) Undo(ctx context.Context, q undo.Request, progress func(writes int64)) (undo.Plan, error) {
	body, err := json.Marshal(q)
	if err != nil {
		return undo.Plan{}, err
	}
	stream, err := c.Open(ctx, undoRoute.Method, undoRoute.Path, body)
	if err != nil {
		return undo.Plan{}, err
	}
	defer stream.Close()
	for steps := json.NewDecoder(stream); ; {
		var step UndoStep
		if err := steps.Decode(&step); err != nil {
			return undo.Plan{}, fmt.Errorf("the node's answer broke off: %w", err)
		}
		progress(step.Writes)
		if step.Failure != "" {
			return *step.Done, errors.New(step.Failure)
		} else if step.Done != nil {
			return *step.Done, nil
		}
	}
}
