package conn

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/admit"
)

// The handler reads nothing, like a write that waits for the line.
func TestARequestEndsWhenItsClientHangsUpWithItsBodyUnread(t *testing.T) {
	for how, linger := range map[string]int{"close": -1, "reset": 0} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			begun, cause := make(chan struct{}), make(chan error, 1)
			go Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				ctx, x := Door{Queue: admit.NewQueue()}.Begin(w, r)
				defer x.End()
				close(begun)
				<-ctx.Done()
				cause <- context.Cause(ctx)
			}), nil)
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if _, err := io.WriteString(conn, "PUT /b/k HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\nhalf"); err != nil {
				t.Fatal(err)
			}
			<-begun
			select {
			case err := <-cause:
				t.Fatalf("it ended while its client waited: %v", err)
			case <-time.After(hangUpLook * 3 / 2):
			}
			if err := errors.Join(conn.(*net.TCPConn).SetLinger(linger), conn.Close()); err != nil {
				t.Fatal(err)
			}
			if err := <-cause; !errors.Is(err, admit.ErrGone) {
				t.Fatalf("it ended with: %v", err)
			}
		})
	}
}
