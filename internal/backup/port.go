package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// fewRefusals is how often an impatient call may fail to get one thing. restic itself tries far more often.
	fewRefusals = 4
	// A restore passes over a pack that it has failed to get so often. restic would try for a quarter of an hour.
	packTries = 2
	// stallLimit is how long a backup may neither read a file nor ask the gateway anything, while the device is awake.
	stallLimit = time.Hour
)

var (
	errNoRoom  = errors.New("there is no room for it. `keyroute status` says what is full")
	errAsleep  = fmt.Errorf("%w: the laptops that hold this backup do not answer", object.ErrUnavailable)
	errStalled = errors.New("it has stood still for an hour. A disk or a network share may hang")
)

// port serves one run of restic. It watches the answers, as restic repeats a request for many minutes and says nothing.
type port struct {
	call
	s3        http.Handler
	inventory *inventory
	locks     ownLocks
	giveUp    func(error)

	mu       sync.Mutex
	failures map[string]int  // by request
	lost     map[string]bool // the requests for packs of which no laptop has a copy
	serving  int
	stirred  bool
}

func (p *port) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !strings.Contains(r.URL.Path, "/locks/") { // restic renews its lock even while it hangs
		p.stir(1)
		defer p.stir(-1)
	} else if r.Method == http.MethodPut {
		p.locks.note(r.URL.Path)
	}
	if p.passesOver(r) {
		// restic takes this for final, names the files that need the pack, and goes on to the next.
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		return
	}
	answer := &watched{ResponseWriter: w, port: p, status: http.StatusOK}
	// The handler may panic, to break an answer off. If restic has hung up instead, that says nothing of the laptops.
	defer func() {
		if !answer.hungUp && r.Context().Err() == nil {
			p.count(r, answer.hasFailed(r), answer.isLost)
		}
	}()
	p.s3.ServeHTTP(answer, r)
	if answer.status < http.StatusMultipleChoices {
		p.inventory.follow(r, w.Header())
		if r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/locks/") {
			p.locks.forget(r.URL.Path)
		}
	}
}

func requestOf(r *http.Request) string { return r.Method + r.URL.String() + r.Header.Get("Range") }

func (p *port) restoresPack(r *http.Request) bool {
	return len(p.args) > 0 && p.args[0] == "restore" && r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/data/")
}

// passesOver lets a restore fetch what is awake first. It comes back for the rest.
func (p *port) passesOver(r *http.Request) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.restoresPack(r) && p.failures[requestOf(r)] >= packTries
}

func (p *port) count(r *http.Request, failed, isLost bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	request := requestOf(r)
	if p.lost == nil {
		p.lost = map[string]bool{}
	}
	if delete(p.lost, request); isLost && p.restoresPack(r) {
		p.lost[request] = true
	}
	if !failed {
		delete(p.failures, request)
		return
	}
	p.failures[request]++
	if p.impatient && p.failures[request] == fewRefusals {
		p.giveUp(errAsleep)
	}
}

// isOwed reports whether the last try of some request has failed, and a later one may not.
func (p *port) isOwed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.failures) > len(p.lost)
}

// stir notes progress, and how many more requests are being served.
func (p *port) stir(more int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serving += more
	p.stirred = true
}

// endIfStalled runs until ctx ends. A request that is being served counts as progress: the gateway ends a stuck one.
func (p *port) endIfStalled(ctx context.Context) {
	for last := p.progress(); wake.After(ctx, stallLimit); {
		now := p.progress()
		p.mu.Lock()
		if now == last && !p.stirred && p.serving == 0 {
			p.giveUp(errStalled)
		}
		last, p.stirred = now, false
		p.mu.Unlock()
	}
}

// watched sees an answer's status.
type watched struct {
	http.ResponseWriter
	port    *port
	status  int
	written int64
	hungUp  bool
	isLost  bool // the holders answer, and lack a block
}

func (w *watched) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *watched) WriteHeader(status int) {
	w.status = status
	if status == http.StatusInsufficientStorage { // no retry would find any room
		w.port.giveUp(errNoRoom)
	}
	if status == http.StatusServiceUnavailable && w.port.refused != nil {
		w.port.refused()
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *watched) Write(data []byte) (int, error) {
	w.isLost = w.isLost || w.status == http.StatusServiceUnavailable && bytes.Contains(data, []byte(block.ErrMissing.Error()))
	n, err := w.ResponseWriter.Write(data)
	w.written += int64(n)
	w.hungUp = w.hungUp || err != nil
	return n, err
}

func (w *watched) hasFailed(r *http.Request) bool {
	length, _ := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64) // zero if it has none
	return w.status >= http.StatusInternalServerError || r.Method == http.MethodGet && w.written < length
}
