// Package attempt remembers a client's attempts at a request, so that a retry neither writes a second time nor is
// refused for the sake of its own write.
//
// Only the index knows whether an earlier attempt took effect. This package says whether to ask it, and how far back.
// What it has not seen or has forgotten counts as possible, so that costs a longer search or a 409.
package attempt

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/index"
)

const (
	maxInvocations = 8192
	maxUnanswered  = 8192
)

// Log holds the attempts that have come to one gateway.
type Log struct {
	mu          sync.Mutex
	invocations *lru.Cache[string, *invocation]
	unanswered  unanswered
}

// NewLog keeps in dir what must outlast a crash. If dir is empty, nothing does.
func NewLog(dir string) *Log {
	invocations, _ := lru.New[string, *invocation](maxInvocations) // fails only for a size below one
	return &Log{invocations: invocations, unanswered: loadUnanswered(dir)}
}

// invocation is all the attempts at a request that its client has named.
type invocation struct {
	seen   int  // the highest number of an attempt
	missed bool // an attempt has gone elsewhere, or to an earlier run
	open   int  // how many attempts have begun here, and have not ended as refused
	writes map[string]*Write
}

// Attempt is one request. The nil Attempt is one that nobody repeats.
type Attempt struct {
	log        *Log
	name       string
	number     int           // zero if its client gives none
	repeats    bool          // it has taken over the note of a write that may have been sent
	ended      chan struct{} // nil if its client has named it
	invocation *invocation   // nil if its client has not named it
	client     *admit.Client // only if it has not
	notes      []*note
}

// Named begins an attempt at a request that has the same name each time. Its number counts from 1, and is 0 if the
// client gives none.
func (l *Log) Named(name string, number int) *Attempt {
	l.mu.Lock()
	defer l.mu.Unlock()
	name = digest(name)
	known, found := l.invocations.Get(name)
	if !found {
		known = new(invocation)
		l.invocations.Add(name, known)
	}
	if number < 1 || number > known.seen+1 {
		known.missed = true
	}
	known.seen = max(known.seen, number)
	known.open++
	return &Attempt{log: l, name: name, number: number, invocation: known}
}

// Unnamed begins a request that only its description tells from others. End must follow.
func (l *Log) Unnamed(description string, client *admit.Client) *Attempt {
	return &Attempt{log: l, name: digest(description), client: client, ended: make(chan struct{})}
}

// Write returns the request's write that has a description. It is the same for each attempt.
func (a *Attempt) Write(description string) (*Write, error) {
	if a == nil {
		return nil, nil
	}
	name := digest(a.name + description)
	if a.invocation == nil {
		return a.noted(name)
	}
	a.log.mu.Lock()
	defer a.log.mu.Unlock()
	known := a.invocation
	if known.writes == nil {
		known.writes = map[string]*Write{}
	}
	if known.writes[name] == nil {
		known.writes[name] = &Write{Name: name}
	}
	if known.missed {
		known.writes[name].MayFollow(index.Stamp{})
	}
	return known.writes[name], nil
}

// MayHaveEffect reports whether another attempt at the request may have taken effect. For a request without a name, only
// Write can find that out.
func (a *Attempt) MayHaveEffect() bool {
	if a == nil {
		return false
	}
	a.log.mu.Lock()
	defer a.log.mu.Unlock()
	if a.invocation == nil {
		return a.repeats
	}
	return a.invocation.missed || a.invocation.open > 1
}

// MayRepeat is MayHaveEffect for a request whose write has not been described yet.
func (a *Attempt) MayRepeat() bool {
	if a == nil || a.invocation != nil {
		return a.MayHaveEffect()
	}
	a.log.mu.Lock()
	defer a.log.mu.Unlock()
	return a.repeats || slices.ContainsFunc(a.log.unanswered.notes, (*note).isAbandoned)
}

// IsOutdated reports whether a later attempt has come. Its client has then given this one up, whatever a relay has done
// with its connection.
func (a *Attempt) IsOutdated() bool {
	if !a.IsNamed() {
		return false
	}
	a.log.mu.Lock()
	defer a.log.mu.Unlock()
	return 0 < a.number && a.number < a.invocation.seen
}

// IsNamed reports whether the client has named the request. If not, what seems a retry may be a new request.
func (a *Attempt) IsNamed() bool { return a != nil && a.invocation != nil }

// End takes the attempt's own outcome, and whether the client has been told what became of the request.
func (a *Attempt) End(outcome index.Outcome, answered bool) {
	if a == nil {
		return
	}
	a.log.mu.Lock()
	defer a.log.mu.Unlock()
	known := a.invocation
	if known == nil {
		a.log.unanswered.release(a, answered)
		close(a.ended)
		return
	}
	if outcome == index.Refused {
		known.open--
	}
	if answered && known.open > 0 { // a batch has a thousand writes, and is seldom sent again
		known.writes, known.missed = nil, true
	}
}

// Write is one write, in whichever attempts it is sent. The nil Write is one that nobody repeats.
type Write struct {
	// Name is that of no other write.
	Name string
	// Presumed says that only their likeness makes the attempts one request.
	Presumed bool

	mu    sync.Mutex
	sent  bool
	after index.Stamp
}

// MayFollow notes that the write may have been sent, to replace the record with this stamp or a later one.
func (w *Write) MayFollow(stamp index.Stamp) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.sent || stamp.Compare(w.after) < 0 {
		w.sent, w.after = true, stamp
	}
}

// Sent reports whether the write may have been sent. It can have taken effect only above the stamp.
func (w *Write) Sent() (after index.Stamp, sent bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.after, w.sent
}

// WasSent is Sent without the stamp.
func (w *Write) WasSent() bool {
	if w == nil {
		return false
	}
	_, sent := w.Sent()
	return sent
}
