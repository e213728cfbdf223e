// Package s3 serves an object.Store over the S3 protocol.
//
// Three rules hold for every operation. What is not understood gets 501 and has no effect. A body is
// checked in full before its write commits. A response that cannot be finished breaks the connection, so
// that no client takes a part for the whole.
package s3

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/auth"
	"keyroute.example/keyroute/internal/s3/client"
	"keyroute.example/keyroute/internal/s3/conn"
	"keyroute.example/keyroute/internal/s3/form"
	"keyroute.example/keyroute/internal/s3/refusal"
	"keyroute.example/keyroute/internal/s3/spool"
)

// Region is the region that clients are told to use. Any would do, but boto3 presigns with SigV4 only
// for a region that it does not know to be old.
const Region = "keyroute"

const requestID = "X-Amz-Request-Id"

// errUnanswered keeps net/http from answering 200 for an operation that said nothing.
var errUnanswered = errors.New("the operation ended without an answer")

// refusable is the operations that overload may refuse.
var refusable = map[string]bool{"GetObject": true, "PutObject": true, "CopyObject": true, "UploadPartCopy": true}

// Config configures a handler.
type Config struct {
	Store        object.Stores
	Groups       func(config.S3Key) (object.Stores, error) // for a key that opens a group's buckets; may be nil if none does
	Keys         func(id string) (config.S3Key, error)     // asked on every request, so a removed key stops at once
	Now          func() time.Time                          // the wall clock that signatures are dated by; nil means time.Now
	ShutOut      func() error                              // if it gives an error, every signed request is denied with its text; may be nil
	RefusedLinks *config.RefusedLinks                      // may be nil
	Names        []string                                  // other hosts that a request may be signed for
	Spool        *spool.Dir                                // may be nil
	Attempts     *object.Attempts                          // nil means one in memory
	Queue        *admit.Queue                              // nil means one of its own
	Log          *slog.Logger
	Metrics      prometheus.Registerer
}

type handler struct {
	stores   object.Stores
	groups   func(config.S3Key) (object.Stores, error)
	door     conn.Door
	attempts *object.Attempts
	auth     *auth.Verifier
	shutOut  func() error
	rooms    rooms
	log      *slog.Logger
	requests *prometheus.CounterVec
	seconds  *prometheus.HistogramVec
}

// New returns the S3 handler. Serve it directly, with conn.Serve: http.ServeMux cleans paths, and keys are opaque.
func New(c Config) http.Handler {
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.ShutOut == nil {
		c.ShutOut = func() error { return nil }
	}
	if c.Queue == nil {
		c.Queue = admit.NewQueue()
	}
	if c.Attempts == nil {
		c.Attempts = object.NewAttempts("")
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	metrics := promauto.With(c.Metrics)
	return &handler{
		stores:   c.Store,
		groups:   c.Groups,
		attempts: c.Attempts,
		door:     conn.Door{Queue: c.Queue, Spool: c.Spool, Wall: c.Now},
		auth: &auth.Verifier{
			Keys: c.Keys, Now: c.Now, Names: c.Names, Lifted: contentHeaders,
			Region: Region, Signed: v2Signed(), Unsigned: v2Unsigned, Omitted: v2Omitted, Refused: c.RefusedLinks,
		},
		shutOut: c.ShutOut,
		log:     c.Log,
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
	x      *conn.Exchange
	w      *conn.Answer
	stores object.Stores // the member's, or those of the group that its key is for
	store  object.Store  // working for this request
	entry  *admit.Entry  // set once the signature has been checked
	now    func() time.Time

	op          string
	bucket, key string
	query       map[string]string
	signer      auth.Signer
	form        *form.Form // nil unless a browser has posted one
	attempt     *object.Attempt
	origin      *object.Origin
	keyHolds    func() error           // fails once the key that signed it has been removed
	awaitRoom   func(size int64) error // for a large document, until the request ends

	// answering is set once the status line is beyond recall.
	answering bool
	// sentInTime is set if the client still waited as a long answer began. It may read that and leave before the request ends.
	sentInTime bool
}

func (h *handler) ServeHTTP(w http.ResponseWriter, hr *http.Request) {
	start := time.Now()
	w.Header().Set(requestID, strconv.FormatUint(rand.Uint64(), 16))
	ctx, x := h.door.Begin(w, hr)
	defer x.End()
	r := &request{Request: hr, x: x, w: x.Answer, stores: h.stores, now: h.auth.Now, op: "Unknown"}

	err := h.serve(ctx, r)
	x.StopBody()
	if err == nil && !r.w.Given() {
		err = errUnanswered
	}
	code, cause := "OK", err
	var failure *refusal.Error
	if err != nil {
		failure = r.failureOf(ctx, err)
		code = failure.Code
		h.logFailure(r, failure)
		if failure.Status >= http.StatusServiceUnavailable && code != refusal.SlowDown.Code {
			x.Place.Failed()
		}
		if !r.answering {
			r.refuse(failure)
			err = nil
		}
	}
	r.endAttempt(cause, failure)
	h.requests.WithLabelValues(r.op, code).Inc()
	h.seconds.WithLabelValues(r.op).Observe(time.Since(start).Seconds())
	if err != nil && !errors.As(err, new(reportedError)) {
		x.BreakOff()
	}
}

func (h *handler) serve(ctx context.Context, r *request) (err error) {
	if err = r.parseTarget(); err != nil {
		return err
	}
	if r.Method == http.MethodOptions {
		r.op = "Preflight"
		return h.unsigned(ctx, r, r.preflight)
	}
	origin := r.Header.Get("Origin") // a form's fields are about to replace the headers
	op, err := h.accept(r)
	var noStores error
	if err == nil {
		r.x.LetIn()
		noStores = h.chooseStores(r)
	}
	if origin != "" { // whatever the signature, so that a page can read why its link was refused
		allow := func(ctx context.Context) error { return r.allowOrigin(ctx, origin, r.Method, nil) }
		_ = h.unsigned(ctx, r, allow) // the browser enforces a refusal
	}
	if err != nil {
		return err
	}
	r.op = op.name
	r.attempt = h.beginAttempt(r, op)
	if noStores != nil { // only now, so that the repeat of a write is not told that it had no effect
		return noStores
	}
	if err = h.shutOut(); err != nil {
		return refusal.AccessDenied.Because("%v", err)
	}
	if err = r.permit(r.bucket, op.writes()); err != nil {
		return err
	}
	r.keyHolds = func() error { return h.auth.StillHolds(r.signer.Key) }
	r.x.Client.Confirm = r.confirm
	r.origin = originOf(r)
	if op.writes() && r.mustNotHaveWaited() && r.x.AfterBreak() {
		return admit.ErrSlept
	}
	if r.mayBeOvertaken() {
		h.storeFor(r, false).Arrive(ctx, r.bucket, r.key)
	}
	r.awaitRoom = func(size int64) error { return h.rooms.await(ctx, r.signer.Key.ID, size) }
	r.entry = r.x.Place.Claim(r.claim())
	for again := true; again; {
		again, err = h.try(ctx, r, op)
	}
	outwaitSignature(ctx, err)
	return err
}

// confirm is asked after each reservation of a stamp. So no stamp that is used outranks a write which was made after
// the client gave up, or after its key was removed.
func (r *request) confirm(ctx context.Context) error {
	if err := r.x.Confirm(ctx); err != nil {
		return err
	}
	if r.attempt.IsOutdated() { // the later one may have been refused, with the word that no attempt will take effect
		return errOutdated
	}
	return r.keyHolds()
}

// accept checks who has signed a request, and finds its operation.
func (h *handler) accept(r *request) (_ *operation, err error) {
	if r.isForm() {
		return h.acceptForm(r)
	}
	signed := auth.Request{Request: r.Request, Query: r.query}
	if _, virtual := r.virtualHost(); virtual {
		signed.HostBucket = r.bucket
	}
	r.signer, err = h.auth.Verify(&signed)
	if err != nil {
		return nil, err
	}
	return route(r)
}

func (r *request) claim() admit.Claim {
	c := admit.Claim{Program: client.Program(r.signer.Key.ID, r.Request), Reads: r.op != "PutObject"}
	if refusable[r.op] {
		c.Name = &admit.Name{
			Op: r.op, Bucket: r.bucket, Key: r.key, Range: r.Header.Get("Range"), Part: r.query["partNumber"],
		}
	}
	return c
}

// try runs an operation once the queue lets it in, and reports whether the queue wants it tried again.
func (h *handler) try(ctx context.Context, r *request, op *operation) (again bool, err error) {
	defer func() { // net/http survives a panic, so the place must not be lost to one
		again = r.entry.Exit(ctx, admit.Outcome{
			Failed:     err != nil,
			Overloaded: errors.Is(err, object.ErrOverloaded) || errors.Is(err, admit.ErrHeld),
			Begun:      r.answering || r.x.BodyBegun(),
		})
	}()
	retry, err := r.entry.Enter(ctx)
	if err != nil {
		return false, err
	}
	r.store = h.storeFor(r, retry)
	if err := r.imposeConditions(op); err != nil {
		return false, err
	}
	return false, op.run(r, ctx)
}

// chooseStores gives a request the buckets of the group that its key is for, if any.
func (h *handler) chooseStores(r *request) error {
	if r.signer.Key.Group.IsZero() {
		return nil
	}
	stores, err := h.groups(r.signer.Key)
	if err == nil {
		r.stores = stores
	}
	return err
}

func (h *handler) storeFor(r *request, retry bool) object.Store {
	return r.stores.For(object.Caller{
		Place: r.x.Place, Client: r.x.Client, Retry: retry, AccessKey: r.signer.Key.ID, Attempt: r.attempt, Origin: r.origin,
	})
}

// unsigned does work that any page in the member's browser can ask for.
func (h *handler) unsigned(ctx context.Context, r *request, work func(context.Context) error) error {
	exit, err := h.door.Queue.EnterUnsigned(ctx)
	if err != nil {
		return err
	}
	defer exit()
	r.store = h.storeFor(r, false)
	return work(ctx)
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

// logFailure records the gateway's own failures. Names are the member's secret, so no error's text has one.
func (h *handler) logFailure(r *request, e *refusal.Error) {
	if e.Status >= http.StatusInternalServerError && e.Status != http.StatusNotImplemented {
		h.log.Warn("S3 request failed", "op", r.op, "code", e.Code, "cause", e.Message)
	}
}
