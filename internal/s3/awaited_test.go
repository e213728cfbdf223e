package s3

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/conn"
	"keyroute.example/keyroute/internal/s3/s3test"
)

// The client is on another machine, and gives up while the gateway's lid is closed. The clock for elapsed time stands
// still meanwhile, so the request does not become overdue.
func TestARequestThatSpansASleepReplacesNoLaterWrite(t *testing.T) {
	for _, slept := range []time.Duration{5 * time.Second, 8 * time.Hour} {
		for _, request := range []string{"PUT", "reserved PUT", "DELETE", "batch", "copy", "Complete"} {
			t.Run(fmt.Sprint(request, " ", slept), func(t *testing.T) {
				sleeper, other := twoDesks(t)
				other.expect(200, "PUT", "/box/source", "stale")
				url, completion := other.startUpload("/box/k", "stale")
				night := sync.OnceFunc(func() {
					other.expect(200, "PUT", "/box/k", "later")
					sleeper.ahead.Store(int64(slept))
				})
				switch sleeper.beforeReserve = night; request {
				case "reserved PUT":
					sleeper.beforeReserve, sleeper.afterReserve = func() {}, night
					fallthrough
				case "PUT":
					sleeper.expect(503, "PUT", "/box/k", "stale")
				case "DELETE":
					sleeper.expect(503, "DELETE", "/box/k", "")
				case "batch":
					sleeper.expect(503, "POST", "/box?delete", "<Delete><Object><Key>k</Key></Object></Delete>")
				case "copy":
					sleeper.expect(503, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/source")
				case "Complete":
					sleeper.expect(503, "POST", url, completion)
				}
				equal(t, "content", other.expect(200, "GET", "/box/k", "").Body.String(), "later")
				sleeper.expect(200, "PUT", "/box/k", "sent again")
			})
		}
	}
}

// The client is cut off from a proxy or a tunnel, which so keeps its own connection to the gateway open.
func TestARequestWhoseClientWasCutOffFromAProxyReplacesNoLaterWrite(t *testing.T) {
	behind, other := twoDesks(t)
	behind.beforeReserve = sync.OnceFunc(func() {
		other.expect(200, "PUT", "/box/k", "later")
		time.Sleep(lateBy)
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go conn.Serve(t.Context(), listener, behind.handler, nil)
	proxy := s3test.Client{T: t, URL: "http://" + listener.Addr().String(), Key: fullKey, HTTP: new(http.Client)}
	proxy.Do("PUT", "/box/k", "stale", "X-Forwarded-For", "192.0.2.1")
	if got := other.expect(200, "GET", "/box/k", "").Body.String(); got != "later" {
		t.Errorf("the object is %q", got)
	}
}

func TestADeleteBucketThatSpansASleepLeavesTheBucket(t *testing.T) {
	sleeper, other := twoDesks(t)
	sleeper.beforeReserve = func() { sleeper.ahead.Store(int64(time.Hour)) }
	sleeper.expect(503, "DELETE", "/box", "")
	other.expect(200, "HEAD", "/box", "")
}

// The request may have lain unread in the kernel since before the pause.
func TestARequestFromAnotherMachineIsRefusedJustAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := twoDesks(t)
		var slept time.Duration
		pulse := clock.Wall(func() time.Time { return time.Now().Add(slept) }).Watch(clock.Breaks{Pause: time.Hour, Sleep: admit.LeastSleep})
		remove := func() error {
			return a.gateway.For(object.Caller{Client: &admit.Client{Asked: clock.Now(), Pulse: pulse}}).Delete(t.Context(), "box", "k")
		}
		slept = time.Minute
		equal(t, "after the pause", remove(), admit.ErrSlept)
		time.Sleep(2100 * time.Millisecond)
		must(t, remove())
		time.Sleep(time.Hour) // for the gateway's tidying
	})
}
