package s3

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
)

// shedding refuses every read that is not a retry.
var shedding = storeFor(func(c object.Caller) object.Store {
	return stubStore{size: 1, write: func(_ context.Context, w io.Writer) error {
		if time.Sleep(100 * time.Millisecond); !c.Retry {
			return object.ErrOverloaded
		}
		_, err := w.Write([]byte{0})
		return err
	}}
})

// program tries three times. With an allowance it pays for retries as an AWS SDK does.
type program struct {
	*testing.T
	handler     http.Handler
	agent, from string
	allowance   *atomic.Int32
}

func (p program) get(key string) (served bool) {
	for attempt := 1; attempt <= 3; attempt++ {
		r := httptest.NewRequest("GET", "http://localhost/box/"+key, nil)
		r.Header.Set("User-Agent", p.agent)
		r.RemoteAddr = cmp.Or(p.from, fmt.Sprint("127.0.0.1:", 1000+attempt))
		if p.allowance != nil {
			r.Header.Set("Amz-Sdk-Request", fmt.Sprintf("attempt=%d; max=3", attempt))
		}
		sign(p, r, fullKey, time.Now())
		served = record(p.handler, r).Code == 200
		switch {
		case p.allowance == nil:
		case served && attempt > 1:
			p.allowance.Add(1)
		case !served && attempt < 3 && p.allowance.Add(-1) < 0:
			p.allowance.Add(1)
			return false
		}
		if served {
			return true
		}
		time.Sleep(500 * time.Millisecond)
	}
	return false
}

// restore returns how many files it lost.
func (p program) restore() int32 {
	var lost atomic.Int32
	var workers sync.WaitGroup
	for worker := range admit.Modest {
		workers.Go(func() {
			for file := range 4 {
				if !p.get(fmt.Sprint(worker, "/", file)) {
					lost.Add(1)
				}
			}
		})
	}
	workers.Wait()
	return lost.Load()
}

func TestARestoreStaysWithinItsAllowanceOfRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cli := program{T: t, handler: New(Config{Store: shedding, Keys: testKeys}), agent: "aws-cli", allowance: new(atomic.Int32)}
		cli.allowance.Store(100)
		equal(t, "files lost", cli.restore(), 0)
	})
}

func TestARestoreLosesNothingBesideAProgramThatKeepsAddingRequests(t *testing.T) {
	restoreBesideACrowd(t, program{agent: "gallery"})
}

func TestARestoreLosesNothingBesideTheSameProgramOnAnotherMachine(t *testing.T) {
	restoreBesideACrowd(t, program{agent: "backup", from: "198.51.100.7:1"})
}

func TestARestoreLosesNothingBesideTheSameProgramOnItsOwnMachine(t *testing.T) {
	if !knownbug.Open(t, "crowded-gateway", `files lost: got`) {
		restoreBesideACrowd(t, program{agent: "backup"})
	}
}

func restoreBesideACrowd(t *testing.T, other program) {
	synctest.Test(t, func(t *testing.T) {
		handler := New(Config{Store: shedding, Keys: testKeys})
		other.T, other.handler = t, handler
		ctx, stop := context.WithCancel(t.Context())
		var crowd sync.WaitGroup
		crowd.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				crowd.Go(func() { other.get(fmt.Sprint("other", i)) })
				time.Sleep(50 * time.Millisecond)
			}
		})
		time.Sleep(20 * time.Second)
		equal(t, "files lost", program{T: t, handler: handler, agent: "backup"}.restore(), 0)
		stop()
		crowd.Wait()
	})
}

func TestAProgramThatFillsThePlacesShutsOutNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := New(Config{Store: slowStore{takes: 30 * time.Second}, Keys: testKeys})
		var all sync.WaitGroup
		for range admit.Places {
			all.Go(func() { record(handler, signedPut(t, "x", "User-Agent", "gallery")) })
		}
		synctest.Wait()
		for range admit.Modest {
			all.Go(func() { equal(t, "status", record(handler, signedPut(t, "x", "User-Agent", "backup")).Code, 200) })
		}
		all.Wait()
	})
}
