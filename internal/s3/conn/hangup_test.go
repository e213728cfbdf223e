package conn

import (
	"io"
	"net"
	"net/http"
	"testing"

	"keyroute.example/keyroute/internal/admit"
)

func TestAnAnswerThatIsCutShortDoesNotLookWholeOverHTTP10(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, x := Door{Queue: admit.NewQueue()}.Begin(w, r)
		defer x.End()
		_, _ = x.Answer.Write([]byte("half"))
		x.HangUp()
	}), nil)
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	if answer, err := io.ReadAll(conn); err == nil {
		t.Fatalf("the connection ended plainly after %q", answer)
	}
}
