package s3

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/s3/refusal"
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

// The client is on another machine, and gives up while the path to the gateway is cut, so its connection seems open.
func TestARequestWhoseClientWasCutOffReplacesNoLaterWrite(t *testing.T) {
	if knownbug.Open(t, "cut-off-client", `the object is "stale"`) {
		return
	}
	cutOff, other := twoDesks(t)
	cutOff.beforeReserve = sync.OnceFunc(func() { other.expect(200, "PUT", "/box/k", "later") })
	cutOff.do("PUT", "/box/k", "stale")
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

// held has a request wait in its handler, with its body unread so that net/http does not watch the connection.
func held(t *testing.T) (request context.Context, client net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	arrived, served := make(chan context.Context), make(chan error)
	go func() {
		served <- Serve(t.Context(), listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			arrived <- r.Context()
			<-t.Context().Done()
		}), nil)
	}()
	client, err = net.Dial("tcp", listener.Addr().String())
	must(t, err)
	t.Cleanup(func() { client.Close(); <-served })
	fmt.Fprint(client, "PUT / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n")
	return <-arrived, client
}

func TestAClientThatHungUpIsNoticedBeforeNetHTTPHasHadItsTurn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked")
	}
	a, _ := twoDesks(t)
	request, client := held(t)
	ctx := whileAwaited(request, time.Now)
	must(t, a.gateway.Delete(ctx, "box", "k"))
	client.Close()
	for began := time.Now(); !errors.Is(a.gateway.Delete(ctx, "box", "k"), refusal.ClientGone); time.Sleep(time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatal("writes go on")
		}
	}
}

// The request may have lain unread in the kernel since before the pause.
func TestARequestFromAnotherMachineIsRefusedJustAfterAPause(t *testing.T) {
	a, _ := twoDesks(t)
	request, _ := held(t)
	line := request.Value(http.LocalAddrContextKey).(*line)
	var slept time.Duration
	wall := func() time.Time { return time.Now().Add(slept) }
	line.pulse = clock.Wall(wall).Watch(clock.Breaks{Pause: time.Hour, Sleep: leastSleep})
	slept = time.Minute
	equal(t, "after the pause", a.gateway.Delete(whileAwaited(request, time.Now), "box", "k"), error(errSlept))
	time.Sleep(backlogWait + time.Second/10)
	must(t, a.gateway.Delete(whileAwaited(request, time.Now), "box", "k"))
}
