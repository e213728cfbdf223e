// Package api is what people do to found, join and look after a cooperative. It prints nothing and asks nothing.
// A question returns data. An action returns a plan, and once that is confirmed a result. Errors are addressed to
// people.
//
// The node serves all of it to its page. A command runs the same routes in its own process, so they work while the
// node is stopped, and before there is one.
package api

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/phrase"
)

// None is a request or a result that says nothing.
type None = control.None

// Action is something that a member does in two steps. Plan changes nothing, and says what Confirm would do.
type Action[Request, Plan, Result any] struct {
	Plan    control.Route[Request, Planned[Plan]]
	Confirm control.Route[Confirmation[Request], Done[Result]]
}

// Needs is what it takes to confirm a plan.
type Needs string

const (
	// Idle means that there is nothing to do.
	Idle Needs = "nothing"
	// Consent means that the digest is enough.
	Consent Needs = "consent"
	// OwnPhrase is the phrase of this device's member.
	OwnPhrase Needs = "own phrase"
	// AnyPhrase is the phrase of whoever this device is to belong to.
	AnyPhrase Needs = "any phrase"
	// NewPhrase is the phrase that came with the plan. So nobody becomes a member before they have been shown theirs.
	NewPhrase Needs = "new phrase"
)

// Words is a recovery phrase in a request or a reply. It prints as a placeholder, so that no log or error can hold it.
type Words string

// WordsOf spells a phrase.
func WordsOf(p phrase.Phrase) Words { return Words(strings.Join(p.Words(), " ")) }

// Format implements fmt.Formatter, for every verb.
func (Words) Format(f fmt.State, _ rune) { _, _ = fmt.Fprint(f, "(a recovery phrase)") }

// LogValue implements slog.LogValuer.
func (w Words) LogValue() slog.Value { return slog.StringValue(fmt.Sprint(w)) }

// Planned is a plan to show.
type Planned[Plan any] struct {
	Plan   Plan   `json:"plan"`
	Digest string `json:"digest"`
	Needs  Needs  `json:"needs"`
	Phrase Words  `json:"phrase,omitempty"` // only with NewPhrase
}

// Confirmation repeats a request, and names the plan that was shown for it.
type Confirmation[Request any] struct {
	Request Request `json:"request"`
	Digest  string  `json:"digest"`
	Phrase  Words   `json:"phrase,omitempty"`
}

// Done is what an action did.
type Done[Result any] struct {
	Result Result `json:"result"`
	// Stopped says that the node is not running, so the news stays on this device until it starts.
	Stopped bool `json:"stopped,omitempty"`
	// Unheard says that no laptop has confirmed news which has no effect until one has it.
	Unheard bool `json:"unheard,omitempty"`
	// Failure is why the action ended after it had changed the roster. Result then says how far it got.
	Failure string `json:"failure,omitempty"`
}

// ErrChanged refuses a confirmation whose plan is no longer what the action would do.
var ErrChanged error = &control.Error{Status: http.StatusConflict, Message: consent.ErrChanged.Error()}

var errOtherPhrase = errors.New("that is not the recovery phrase that was just shown, so nothing was done")

// planner is a function that changes nothing. A question is one, and so is the first step of an action.
type planner[Request, Reply any] = func(*desk, context.Context, Request) (Reply, error)

// question declares a route that changes nothing, or nothing that is worth asking about first.
func question[Request, Reply any](
	path string, scope control.Scope, answer planner[Request, Reply],
) control.Route[Request, Reply] {
	return control.Declare(path, scope, func(ctx context.Context, site control.Site, q Request) (Reply, error) {
		return answer(&desk{site: site}, ctx, q)
	})
}

// action declares the routes path/plan and path/confirm.
//
// Nothing is remembered between the two. Confirm plans again, and goes on only if that gives the digest of the plan
// that was shown. It then hands the plan, and not the request, to carryOut. So a plan must show all that a member
// would want to know, and hold nothing that changes by itself, such as a time or a count of votes. Its unexported
// fields must follow from the request and from what it shows.
func action[Request, Plan, Result any](
	path string, scope control.Scope,
	plan planner[Request, Plan], carryOut func(*desk, context.Context, Plan) (Result, error),
) Action[Request, Plan, Result] {
	show := func(d *desk, ctx context.Context, request Request) (shown Planned[Plan], err error) {
		shown.Plan, err = plan(d, ctx, request)
		if err != nil {
			return shown, err
		}
		shown.Needs = needsOf(shown.Plan)
		shown.Digest, err = digestOf(path, request, shown.Plan)
		if shown.Needs == NewPhrase {
			p := phrase.New()
			shown.Phrase = WordsOf(p)
			shown.Digest += "." + p.Member().Key().String()
		}
		return shown, err
	}
	confirm := func(d *desk, ctx context.Context, c Confirmation[Request]) (done Done[Result], err error) {
		now, err := plan(d, ctx, c.Request)
		if err != nil {
			return done, fmt.Errorf("%w: %w", ErrChanged, err)
		}
		digest, err := digestOf(path, c.Request, now)
		if err != nil {
			return done, err
		}
		shown, newMember, _ := strings.Cut(c.Digest, ".")
		if shown != digest {
			return done, fmt.Errorf("%w. Try again, to see what would happen now", ErrChanged)
		}
		if needsOf(now) == Idle {
			return done, nil
		}
		if err := d.takePhrase(needsOf(now), c.Phrase, newMember); err != nil {
			return done, err
		}
		result, err := carryOut(d, ctx, now)
		return finish(d, result, err)
	}
	return Action[Request, Plan, Result]{
		Plan:    question(path+"/plan", scope, show),
		Confirm: question(path+"/confirm", scope, confirm),
	}
}

// finish is the reply of an action that has ended. An error always means that the roster is as it was.
func finish[Result any](d *desk, result Result, err error) (Done[Result], error) {
	done := Done[Result]{Result: result, Stopped: d.stopped, Unheard: d.unheard}
	if err != nil && d.published {
		done.Failure = err.Error()
		return done, nil
	}
	return done, err
}

// needsOf is Consent, unless the plan says otherwise.
func needsOf(plan any) Needs {
	if particular, ok := plan.(interface{ needs() Needs }); ok {
		return particular.needs()
	}
	return Consent
}

// digestOf includes the path, as two actions can have the same request and plan.
func digestOf(path string, request, plan any) (string, error) {
	text, err := json.Marshal([]any{path, request, plan})
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:]), err
}

// takePhrase checks the phrase that a plan needs, and keeps it for the rest of this request.
func (d *desk) takePhrase(needs Needs, typed Words, newMember string) (err error) {
	if needs == Consent {
		return nil
	}
	d.phrase, err = phrase.Parse(string(typed))
	if err != nil {
		return err
	}
	if needs == NewPhrase && d.phrase.Member().Key().String() != newMember {
		return errOtherPhrase
	}
	if needs != OwnPhrase {
		return nil
	}
	me, err := d.me()
	if err != nil {
		return err
	}
	member, _ := d.state.Member(me)
	if member.Recovery != d.phrase.Recovery().Key() {
		return fmt.Errorf("that is not the recovery phrase of %s", d.memberName(me))
	}
	return nil
}
