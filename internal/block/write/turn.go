package write

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

// busyPatience is how long a block waits for holders that are full of other members' calls. Their queues hold
// under five minutes of the slowest line.
const busyPatience = 10 * time.Minute

var busyBackoff = budget.Backoff{First: 500 * time.Millisecond, Max: 8 * time.Second}

// errHoldersBusy is a failure that says nothing against a volume.
var errHoldersBusy = errors.New("a holder is past its limits on calls")

// sending is one block's turn on the gateway's line.
type sending struct {
	*admit.Turn
	size int
	sent atomic.Int64 // in all attempts
}

// attempt returns what follows the progress of one. Bytes beyond a copy for each holder are no progress: the block is being sent in vain.
func (s *sending) attempt() func(sent, received int) {
	s.Resend()
	before := 0
	return func(sent, _ int) {
		if sent > before && s.sent.Add(int64(sent-before))-int64(sent-before) < int64(layout.Copies*s.size) {
			s.Moved()
		}
		before = max(before, sent)
	}
}

// storePatiently is store, but waits for holders that are busy.
func (u *upload) storePatiently(ctx context.Context, ch *choice, b block.Block, s *sending) error {
	for tries, began := 1, time.Now(); ; tries++ {
		if err := u.store(ctx, ch, b, s); !errors.Is(err, errHoldersBusy) {
			return err
		} else if time.Since(began) > busyPatience {
			return block.ErrBusy
		}
		u.writer.count("holders_busy")
		if s.Moved(); !wake.After(ctx, time.Duration((0.5+rand.Float64())*float64(busyBackoff.After(tries)))) {
			return ctx.Err()
		}
	}
}
