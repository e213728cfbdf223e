package s3

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object"
)

// The aws cli exits with 0 if its last try ends with a closed connection.
func TestAStopRefusesTheRequestsThatWait(t *testing.T) {
	silent := stubStore{noRules: noRules{deafStore{}}, size: 1, write: func(ctx context.Context, _ io.Writer) error {
		<-ctx.Done()
		return ctx.Err()
	}}
	for name, c := range map[string]struct {
		store        object.Stores
		method, body string
		headers      []string
	}{
		"a read":                 {store: silent, method: "GET"},
		"a write":                {store: silent, method: "PUT", body: "x"},
		"a write that is held":   {store: silent, method: "PUT", body: "x", headers: []string{"Expect", "100-continue", "User-Agent", "aws-sdk-ruby3/3"}},
		"a write that has leave": {store: silent, method: "PUT", body: "x", headers: []string{"Expect", "100-continue"}},
		"a write that has begun": {store: takingStore{seconds: 600}, method: "PUT", body: strings.Repeat("x", 4<<20)},
	} {
		t.Run(name, func(t *testing.T) {
			withPipes(t, c.store, func(p *pipes) {
				conn := p.ask(c.method, "/box/a", c.body, c.headers...)
				if c.headers == nil && c.body != "" {
					go io.WriteString(conn, c.body)
				}
				time.AfterFunc(30500*time.Millisecond, p.stop) // between two looks of takingStore
				status, body, err := wholeAnswer(conn)
				must(p, err)
				equal(p, "status", status, 503)
				equal(p, "it names the cause", strings.Contains(body, "stopping"), true)
			})
		})
	}
}

func TestAStopRefusesAClientThatIsStillSendingSlowly(t *testing.T) {
	withPipes(t, takingStore{}, func(p *pipes) {
		conn := p.ask("PUT", "/box/a", strings.Repeat("x", 1<<20))
		go func() {
			for _, err := io.WriteString(conn, "x"); err == nil; _, err = io.WriteString(conn, "x") {
				time.Sleep(70 * time.Millisecond)
			}
		}()
		time.AfterFunc(5*time.Second, p.stop)
		status, _, err := wholeAnswer(conn)
		must(p, err)
		equal(p, "status", status, 503)
	})
}
