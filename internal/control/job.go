package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/node"
)

// progressPerSecond bounds the lines that report on a job.
const progressPerSecond = 10

// Job is an action of the running node that may have many steps. It takes none that its plan did not show.
type Job[Request, Plan, Result any] struct {
	Plan    Route[Request, Shown[Plan]]
	confirm Endpoint
}

// Shown is a job's plan.
type Shown[Plan any] struct {
	Plan   Plan   `json:"plan"`
	Digest string `json:"digest"`
}

// Agreed repeats a request, and names the plan that was shown for it.
type Agreed[Request any] struct {
	Request Request `json:"request"`
	Digest  string  `json:"digest"`
}

// Progress is one line of the reply to a confirmation. The last has Ended and the result, even after a failure.
type Progress[Result any] struct {
	Steps   int64  `json:"steps,omitempty"` // taken so far
	Ended   bool   `json:"ended,omitempty"`
	Result  Result `json:"result,omitzero"`
	Failure string `json:"failure,omitempty"`
	Plain   string `json:"plain,omitempty"` // as in plainHeader
}

// work is one pass over a job, to plan it or to carry it out.
type work struct {
	*node.Node
	accessKey string // see Site.accessKey
	steps     *consent.Steps
	progress  func(steps int64) // takes one call at a time; nil while planning
}

// job declares the routes path/plan and path/confirm. The work stops if its caller goes.
func job[Request, Plan, Result any](
	path string, scope Scope,
	plan func(work, context.Context, Request) (Plan, error),
	carryOut func(work, context.Context, Request) (Result, error),
) Job[Request, Plan, Result] {
	show := func(ctx context.Context, n *node.Node, request Request) (shown Shown[Plan], err error) {
		steps := new(consent.Steps)
		shown.Plan, err = plan(work{Node: n, steps: steps}, ctx, request)
		if err == nil {
			shown.Digest = n.Plans.Put(requestTo(path, request), steps)
		}
		return shown, err
	}
	confirm := func(site Site, w http.ResponseWriter, r *http.Request) {
		n := site.Node
		agreed, err := readRequest[Agreed[Request]](r)
		if err != nil {
			refuse(w, err)
			return
		}
		steps, err := n.Plans.Take(requestTo(path, agreed.Request), agreed.Digest)
		if err != nil {
			refuse(w, err)
			return
		}
		report(w, func(progress func(int64)) (Result, error) {
			pass := work{Node: n, accessKey: site.accessKey(), steps: steps, progress: progress}
			result, err := carryOut(pass, r.Context(), agreed.Request)
			return result, blame(n, err)
		})
	}
	return Job[Request, Plan, Result]{
		Plan:    post(path+"/plan", scope, show),
		confirm: streamAt(http.MethodPost, path+"/confirm", scope, confirm),
	}
}

func requestTo(path string, request any) consent.Step {
	text, _ := json.Marshal(request) // it has come as JSON
	return consent.StepOf(path, text)
}

// report writes a job's progress and result, a line of JSON each.
func report[Result any](w http.ResponseWriter, run func(progress func(int64)) (Result, error)) {
	out := json.NewEncoder(w)
	seldom := rate.NewLimiter(progressPerSecond, 1)
	var taken int64
	result, err := run(func(steps int64) {
		taken = steps
		if seldom.Allow() {
			_ = out.Encode(Progress[Result]{Steps: steps}) // if the caller has gone, the request's context ends
			_ = http.NewResponseController(w).Flush()
		}
	})
	if errors.Is(err, consent.ErrChanged) { // which comes before any step
		refuse(w, err)
		return
	}
	last := Progress[Result]{Steps: taken, Ended: true, Result: result}
	if err != nil {
		last.Failure = err.Error()
		last.Plain = meaningOf(err).plain
	}
	_ = out.Encode(last)
}

// Confirm has the node carry a plan out. It returns what was done, even if that is not all. progress may be nil.
func (j Job[Request, Plan, Result]) Confirm(
	ctx context.Context, c *Client, request Request, digest string, progress func(steps int64),
) (result Result, _ error) {
	body, err := json.Marshal(Agreed[Request]{Request: request, Digest: digest})
	if err != nil {
		return result, err
	}
	stream, err := c.Open(ctx, j.confirm.Method, j.confirm.Path, body)
	if err != nil {
		return result, err
	}
	defer stream.Close()
	lines := json.NewDecoder(stream)
	for {
		var line Progress[Result]
		err := lines.Decode(&line)
		switch {
		case err != nil:
			return result, fmt.Errorf("the node's answer broke off: %w", err)
		case line.Failure != "":
			return line.Result, errors.New(line.Failure)
		case line.Ended:
			return line.Result, nil
		case progress != nil:
			progress(line.Steps)
		}
	}
}
