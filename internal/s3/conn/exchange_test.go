package conn

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/clock"
)

// held has a request wait in its handler, with its body unread so that net/http does not watch the connection.
// With a pulse, its client counts as one on another machine.
func held(t *testing.T, pulse *clock.Watch) (x *Exchange, client net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	arrived, served := make(chan *Exchange), make(chan error)
	go func() {
		served <- Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			linkOf(r.Context()).socket.pulse = pulse
			_, x := Door{Queue: admit.NewQueue()}.Begin(w, r)
			defer x.End()
			arrived <- x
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
	x, client := held(t, nil)
	must(t, x.Client.StillWaits())
	client.Close()
	for began := time.Now(); !errors.Is(x.Client.StillWaits(), admit.ErrGone); time.Sleep(time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatal("writes go on")
		}
	}
}

func TestARequestLearnsOfAPauseFromItsConnection(t *testing.T) {
	var slept time.Duration
	wall := clock.Wall(func() time.Time { return time.Now().Add(slept) })
	x, _ := held(t, wall.Watch(clock.Breaks{Pause: time.Hour, Sleep: admit.LeastSleep}))
	must(t, x.Client.StillWaits())
	slept = time.Minute
	if err := x.Client.StillWaits(); !errors.Is(err, admit.ErrSlept) {
		t.Errorf("after the pause: %v", err)
	}
}
