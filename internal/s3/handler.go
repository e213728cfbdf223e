// Package s3 serves an object.Store over the S3 protocol.
//
// Three rules hold for every operation. What is not understood gets 501 and has no effect. A body is
// checked in full before its write commits. A response that cannot be finished breaks the connection, so
// that no client takes a part for the whole.
package s3

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/flow"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/auth"
	"keyroute.example/keyroute/internal/s3/refusal"
	"keyroute.example/keyroute/internal/s3/retries"
	"keyroute.example/keyroute/internal/s3/spool"
)

const (
	// maxRequests bounds the requests in progress. The busiest clients keep a few dozen open.
	maxRequests = 256
	maxUnsigned = 8
	// queueWait is how long one more request waits for a place before it is told to slow down.
	queueWait = 5 * time.Second
	// clientIdle is how long a client may neither send nor take a byte while it holds a place.
	clientIdle = 2 * time.Minute
	// drainWait bounds the reading of a refused body. Many clients read no answer until they have sent it
	// all, and would report a broken pipe in place of the cause.
	drainWait = 3 * time.Second
)

const requestID = "X-Amz-Request-Id"

// errUnanswered keeps net/http from answering 200 for an operation that said nothing.
var errUnanswered = errors.New("the operation ended without an answer")

// refusable is the operations that overload may refuse.
var refusable = map[string]bool{"GetObject": true, "PutObject": true, "CopyObject": true, "UploadPartCopy": true}

// Config configures a handler.
type Config struct {
	Store        object.Store
	Keys         func(id string) (config.S3Key, error) // asked on every request, so a removed key stops at once
	Now          func() time.Time                      // the wall clock that signatures are dated by; nil means time.Now
	ShutOut      func() error                          // if it gives an error, every signed request is denied with its text; may be nil
	RefusedLinks *config.RefusedLinks                  // may be nil
	Spool        *spool.Dir                            // may be nil
	Log          *slog.Logger
	Metrics      prometheus.Registerer
}

type handler struct {
	store     object.Store
	auth      *auth.Verifier
	shutOut   func() error
	log       *slog.Logger
	line      *flow.Line
	spool     *spool.Dir
	places    chan struct{}
	reserve   chan struct{} // so that a program which fills the places does not shut out the others
	strangers chan struct{}
	requests  *prometheus.CounterVec
	retries   *retries.Programs
	seconds   *prometheus.HistogramVec
}

// New returns the S3 handler. Mount it directly: http.ServeMux cleans paths, and keys are opaque.
func New(c Config) http.Handler {
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.ShutOut == nil {
		c.ShutOut = func() error { return nil }
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	metrics := promauto.With(c.Metrics)
	return &handler{
		store:     c.Store,
		auth:      &auth.Verifier{Keys: c.Keys, Now: c.Now, Lifted: contentHeaders, Region: Region, Unsigned: v2Unsigned, Refused: c.RefusedLinks},
		shutOut:   c.ShutOut,
		log:       c.Log,
		retries:   retries.NewPrograms(),
		line:      flow.NewLine(),
		spool:     c.Spool,
		places:    make(chan struct{}, maxRequests),
		reserve:   make(chan struct{}, retries.Modest),
		strangers: make(chan struct{}, maxUnsigned),
		requests: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "keyroute_s3_requests_total", Help: "S3 requests, by operation and result.",
		}, []string{"op", "code"}),
		seconds: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name: "keyroute_s3_request_seconds", Help: "Time from an S3 request's head to the end of its answer.",
			Buckets: prometheus.ExponentialBuckets(0.025, 2, 12),
		}, []string{"op"}),
	}
}

// request is one S3 call and its answer.
type request struct {
	*http.Request
	w     *answer
	conn  *http.ResponseController
	store object.Store
	spool *spool.Dir
	place *flow.Request

	op          string
	bucket, key string
	query       map[string]string
	signer      auth.Signer

	// cancel ends the request with a refusal, as overdue does.
	cancel  context.CancelCauseFunc
	overdue *overdue
	// awaitInvitation waits until the gateway's line has room for the body.
	awaitInvitation func() error
	// awaitTurns waits until the line has taken up the blocks that were read so far.
	awaitTurns func() error
	// flowing is called when the bytes of a read have begun to come.
	flowing func()
	// body is nil until an operation asks for it.
	body *clientBody
	// stopping is set once the request is to get errStopping.
	stopping atomic.Bool
	// answering is set once the status line is beyond recall.
	answering bool
}

func (h *handler) ServeHTTP(w http.ResponseWriter, hr *http.Request) {
	start := time.Now()
	ctx, cancel := whileConnected(hr)
	defer cancel(nil)
	r := &request{Request: hr, conn: http.NewResponseController(w), store: h.store, spool: h.spool, op: "Unknown", cancel: cancel, flowing: func() {}}
	defer atStop(hr, func() { r.stopping.Store(true); cancel(errStopping) })()
	w.Header().Set(requestID, strconv.FormatUint(rand.Uint64(), 16))
	r.w = newAnswer(w, hr, func() { cancel(refusal.ClientGone) })
	defer r.w.end()
	r.overdue = newOverdue(func() { cancel(refusal.Overdue) })
	defer r.overdue.pause()
	ctx, place := h.line.Join(ctx, r.overdue.moved)
	defer place.Leave()
	place.Expect(bodyLength(hr))
	r.place = place
	r.awaitInvitation = func() error { return place.AwaitInvitation(ctx) }
	r.awaitTurns = func() error { return place.AwaitTurns(ctx) }
	if hr.ContentLength != 0 { // net/http itself reads a body that the operation does not, and sets no deadline
		_ = r.conn.SetReadDeadline(start.Add(clientIdle))
	}

	if auth.IsLocal(hr.RemoteAddr) { // its files are dated by the clock that Now corrects
		ctx = object.WithSlowClock(ctx, time.Until(h.auth.Now()))
	}
	err := h.serve(whileAwaited(ctx, h.auth.Now), r)
	r.body.stop()
	if err == nil && !r.w.given() {
		err = errUnanswered
	}
	code := "OK"
	if err != nil {
		failure := refusal.Of(ctx, err)
		code = failure.Code
		h.logFailure(r, failure)
		if failure.Status >= http.StatusServiceUnavailable && code != refusal.SlowDown.Code {
			place.Failed()
		}
		if !r.answering {
			r.refuseAndDrain(failure)
			err = nil
		}
	}
	h.requests.WithLabelValues(r.op, code).Inc()
	h.seconds.WithLabelValues(r.op).Observe(time.Since(start).Seconds())
	if err != nil && !errors.As(err, new(reportedError)) {
		r.w.breakOff()
		panic(http.ErrAbortHandler) // how net/http is told to break the connection
	}
}

func (h *handler) serve(ctx context.Context, r *request) (err error) {
	if r.ContentLength == 0 && expectsContinue(r.Request) {
		// net/http skips this for an empty body, and botocore then misreads the connection's next answer.
		r.w.WriteHeader(http.StatusContinue)
	}
	if err = r.parseTarget(); err != nil {
		return err
	}
	if r.Method == http.MethodOptions {
		r.op = "Preflight"
		return h.unsigned(ctx, r.preflight)
	}
	if r.Header.Get("Origin") != "" { // before the signature, so that a page can read why its link was refused
		_ = h.unsigned(ctx, func(ctx context.Context) error { return r.allowOrigin(ctx, r.Method, nil) }) // the browser enforces a refusal
	}
	signed := auth.Request{Request: r.Request, Query: r.query}
	if _, virtual := r.virtualHost(); virtual {
		signed.HostBucket = r.bucket
	}
	if r.signer, err = h.auth.Verify(&signed); err != nil {
		return err
	}
	op, err := route(r)
	if err != nil {
		return err
	}
	r.op = op.name
	if err = h.shutOut(); err != nil {
		return refusal.AccessDenied.Because("%v", err)
	}
	if err = r.permit(r.bucket, op.writes()); err != nil {
		return err
	}
	gate := h.retries.Of(r.signer.Key.ID, r.Request)
	if !refusable[op.name] {
		return h.run(ctx, r, op, gate)
	}
	name := retries.Name{Op: r.op, Bucket: r.bucket, Key: r.key, Range: r.Header.Get("Range"), Part: r.query["partNumber"]}
	return gate.Admit(ctx, name, op.name != "PutObject", func(ctx context.Context, flowing func()) error {
		if r.flowing = flowing; object.IsRetry(ctx) {
			r.overdue.moved() // it has been held, and only now begins
		}
		err := h.run(ctx, r, op, gate)
		if err != nil && (r.answering || r.body != nil && r.body.begun.Load()) {
			return retries.Begun{Err: err}
		}
		return err
	})
}

func (h *handler) run(ctx context.Context, r *request, op *operation, gate *retries.Gate) error {
	modest, leave := gate.Enter()
	defer leave()
	places, err := h.enter(ctx, modest)
	if err != nil {
		return err
	}
	defer func() { <-places }()
	return op.run(r, ctx)
}

// unsigned does work that any page in the member's browser can ask for. It has a few places of its own,
// so that such a page cannot crowd out the member's programs.
func (h *handler) unsigned(ctx context.Context, work func(context.Context) error) error {
	select {
	case h.strangers <- struct{}{}:
		defer func() { <-h.strangers }()
		return work(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// enter takes a place, and returns where from. Only a modest program may use the reserve.
func (h *handler) enter(ctx context.Context, modest bool) (chan struct{}, error) {
	select {
	case h.places <- struct{}{}:
		return h.places, nil
	default:
	}
	var reserve chan struct{}
	if modest {
		reserve = h.reserve
	}
	select {
	case h.places <- struct{}{}:
		return h.places, nil
	case reserve <- struct{}{}:
		return reserve, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(queueWait):
		return nil, refusal.SlowDown.Because("this gateway already has %d requests in progress", maxRequests)
	}
}

// permit checks the limits of the key that signed the request.
func (r *request) permit(bucket string, write bool) error {
	switch key := r.signer.Key; {
	case write && key.ReadOnly:
		return refusal.AccessDenied.Because("this access key is read-only")
	case key.Bucket != "" && bucket != "" && bucket != key.Bucket:
		return refusal.AccessDenied.Because("this access key is limited to another bucket")
	}
	return nil
}

func expectsContinue(r *http.Request) bool {
	return strings.EqualFold(r.Header.Get("Expect"), "100-continue")
}

// refuseAndDrain answers with an error, and reads what is left of the body.
func (r *request) refuseAndDrain(e *refusal.Error) {
	drain := func() {
		_ = r.conn.SetReadDeadline(time.Now().Add(drainWait))
		_, _ = io.Copy(io.Discard, r.Body)
	}
	switch {
	case r.ContentLength == 0, r.body != nil && r.body.ended.Load():
		r.refuse(e)
	case expectsContinue(r.Request) && (r.body == nil || !r.body.begun.Load()):
		// Reading first would invite the body. It may be coming all the same: clients wait a second for leave.
		r.refuse(e)
		_ = r.conn.Flush()
		drain()
	default:
		drain()
		r.refuse(e)
	}
}

// logFailure records the gateway's own failures. Names are the member's secret, so no error's text has one.
func (h *handler) logFailure(r *request, e *refusal.Error) {
	if e.Status >= http.StatusInternalServerError && e.Status != http.StatusNotImplemented {
		h.log.Warn("S3 request failed", "op", r.op, "code", e.Code, "cause", e.Message)
	}
}
