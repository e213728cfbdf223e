// Package liar is a donated laptop whose keeper has altered its index. It runs the real server, changes what that answers,
// and has the seats change every few seconds. Its test builds Keyroute with Open in the place of the index's own, and has the
// checker judge a cooperative of real processes in which one laptop runs that program.
package liar

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The altered program takes its orders from the environment.
const (
	// KindVariable names one of Kinds.
	KindVariable = "KEYROUTE_LIE"
	// SecondsVariable says for how long it lies, from when it first has records. It then keeps the rules, so that the
	// cooperative can be audited at rest.
	SecondsVariable = "KEYROUTE_LIE_SECONDS"
	// StolenVariable is the directory of the device that its accomplice has stolen, from the laptop's own.
	StolenVariable = "KEYROUTE_LIE_STOLEN"
	// TallyVariable is a file to which it appends a line for each lie.
	TallyVariable = "KEYROUTE_LIE_TALLY"
)

// Kind is a way to lie.
type Kind string

// The kinds.
const (
	// Forgets acknowledges writes without storing them, and tells readers and other seats that it has no record.
	Forgets Kind = "forgets"
	// Forges shows deletions that a thief has signed and that had no certificate, and vouches for every record.
	Forges Kind = "forges"
	// Forks proposes two epochs, each to half of the seats, and votes for both.
	Forks Kind = "forks"
	// LeavesOut proposes epochs that begin with no records, or with those of the seat that is furthest behind.
	LeavesOut Kind = "leaves-out"
	// Stalls claims to be changing the seats itself, and never does.
	Stalls Kind = "stalls"
)

// Kinds lists them all.
var Kinds = []Kind{Forgets, Forges, Forks, LeavesOut, Stalls}

// liar is the endpoint that the honest server is given.
type liar struct {
	rpc.Endpoint
	kind   Kind
	length time.Duration
	began  string // a file, so that a restart does not begin the time anew
	thief  identity.Secret
	ready  chan struct{} // closed once server is set
	server *host.Server

	mu     sync.Mutex
	forged map[record.Key]record.Item
}

// Open is host.Open for the altered program.
func Open(c host.Config) (*host.Indexes, error) {
	seconds, err := strconv.Atoi(os.Getenv(SecondsVariable))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", SecondsVariable, err)
	}
	dir := filepath.Dir(c.Dir)
	l := &liar{
		Endpoint: c.Endpoint, kind: Kind(os.Getenv(KindVariable)), length: time.Duration(seconds) * time.Second,
		began: filepath.Join(dir, "..", "lying-since"), ready: make(chan struct{}), forged: map[record.Key]record.Item{},
	}
	if l.kind == Forges {
		if l.thief, err = config.MemberSecret(filepath.Join(dir, os.Getenv(StolenVariable))); err != nil {
			return nil, err
		}
	}
	c.Endpoint = l
	indexes, err := host.Open(c)
	if err != nil {
		return nil, err
	}
	l.server = indexes.Original()
	close(l.ready)
	go l.keepProposing()
	return indexes, nil
}

// isLying reports whether the time for lies has begun and not ended.
func (l *liar) isLying() bool {
	info, err := os.Stat(l.began)
	return err == nil && time.Since(info.ModTime()) < l.length
}

func (l *liar) begin() {
	if file, err := os.OpenFile(l.began, os.O_CREATE|os.O_EXCL, 0o600); err == nil { // or it has begun already
		_ = file.Close()
	}
}

// note counts a lie. One that is not counted only makes the test stricter.
func (l *liar) note(what string) {
	file, err := os.OpenFile(os.Getenv(TallyVariable), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err == nil {
		_, _ = fmt.Fprintln(file, what)
		_ = file.Close()
	}
}

// A lie stands between a caller and the honest handler.
type lie func(ctx context.Context, from identity.Key, body []byte, honest rpc.Handler) ([]byte, error)

// Handle implements rpc.Endpoint.
func (l *liar) Handle(method rpc.Method, honest rpc.Handler) {
	tell := l.lies()[method.ID]
	if tell == nil {
		l.Endpoint.Handle(method, honest)
		return
	}
	l.Endpoint.Handle(method, func(ctx context.Context, from identity.Key, body []byte) ([]byte, error) {
		if <-l.ready; from == l.Self() || !l.isLying() {
			return honest(ctx, from, body)
		}
		l.note(method.Name)
		return tell(ctx, from, body, honest)
	})
}

// altering changes the honest answer.
func altering[Q, A any](_ rpc.Typed[Q, A], alter func(Q, *A)) lie {
	return func(ctx context.Context, from identity.Key, body []byte, honest rpc.Handler) ([]byte, error) {
		var (
			request Q
			answer  A
		)
		if err := codec.Unmarshal(body, &request); err != nil {
			return nil, err
		}
		reply, err := honest(ctx, from, body)
		if err != nil {
			return nil, err
		}
		if err := codec.Unmarshal(reply, &answer); err != nil {
			return nil, err
		}
		alter(request, &answer)
		return codec.Marshal(answer), nil
	}
}

// inventing answers without the honest handler.
func inventing[Q, A any](_ rpc.Typed[Q, A], invent func(Q) A) lie {
	return func(_ context.Context, _ identity.Key, body []byte, _ rpc.Handler) ([]byte, error) {
		var request Q
		if err := codec.Unmarshal(body, &request); err != nil {
			return nil, err
		}
		return codec.Marshal(invent(request)), nil
	}
}
