package clock

import (
	"context"
	"os"
	"time"

	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
)

// step bounds the time that a crash loses, and what a pause of any length counts for.
const step = 10 * time.Minute

// Timer is a series of long waits, measured in the time that the node has run, however often it restarts.
// One goroutine owns it. Without its file, a wait starts from zero.
type Timer struct {
	path  string
	saved progress // what the file has, if there is one
}

type progress struct {
	_      struct{} `cbor:",toarray"`
	Turn   uint64
	Waited time.Duration
}

// OpenTimer reads how far the last wait had come.
func OpenTimer(path string) *Timer {
	t := &Timer{path: path}
	_, _ = statefile.Load(path, &t.saved) // or the wait starts again
	return t
}

// Wait waits for length, less what an interrupted wait for the same turn had waited. It reports whether ctx is still
// live.
func (t *Timer) Wait(ctx context.Context, turn uint64, length time.Duration) bool {
	var waited time.Duration
	if t.saved.Turn == turn {
		waited = max(t.saved.Waited, 0)
	}
	for waited < length {
		began := Now()
		next := min(step, length-waited)
		live := wake.After(ctx, next)
		waited += min(began.Awake(), next)
		if live && waited >= length {
			break
		}
		t.saved = progress{Turn: turn, Waited: waited}
		_ = statefile.Save(t.path, t.saved) // the wait is then longer after a restart
		if !live {
			return false
		}
	}
	if t.saved != (progress{}) {
		t.saved = progress{}
		_ = os.Remove(t.path)
	}
	return ctx.Err() == nil
}
