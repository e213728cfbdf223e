package s3

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object"
)

// deletesInTurn takes one delete at a time, as the edits of one key's versions do.
type deletesInTurn struct {
	slowStore
	turn chan struct{}
}

func (s deletesInTurn) For(object.Caller) object.Store {
	s.turn = make(chan struct{}, 1)
	return s
}

func (s deletesInTurn) Remove(ctx context.Context, _, _ string) (object.Summary, error) {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	return object.Summary{}, s.wait(ctx)
}

func TestDeletesThatFailOneAfterAnotherAreNoProgress(t *testing.T) {
	batch := "<Delete>" + strings.Repeat("<Object><Key>a</Key></Object>", batchWidth) + "</Delete>"
	withPipes(t, deletesInTurn{slowStore: slowStore{takes: 10 * time.Second, err: object.ErrUnavailable}}, func(p *pipes) {
		began, conn := time.Now(), p.ask("POST", "/box?delete", batch)
		_, _ = io.WriteString(conn, batch)
		status, _, err := wholeAnswer(conn)
		must(p, err)
		equal(p, "status", status, 503)
		if took := time.Since(began); took > time.Minute {
			p.Errorf("it was refused after %v", took)
		}
	})
}
