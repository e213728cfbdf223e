package quorum

// A bare majority of a wide epoch answers reads and can change the seats, but is one short of a write quorum. The seats
// may not have noticed that the others are gone, so a write that finds them so tells them.

import (
	"time"

	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/pace"
)

// told is how many seats hear of it. The first may be a liar.
const told = 2

// reportBareMajority tells the first seats that have answered, as the change falls to those. They reply with the next epoch.
func (r *run[Q, A]) reportBareMajority(now time.Time) {
	answers := r.answers().Answers
	if r.extra == 0 || len(answers) < r.current.Majority() || len(answers) >= r.need() {
		return
	}
	if r.bare.IsZero() {
		r.bare = now
	}
	if now.Sub(r.bare) < r.late {
		return
	}
	r.mu.Lock()
	due := now.Sub(r.current.reportedBare) >= lastRetry
	if due {
		r.current.reportedBare = now
	}
	r.mu.Unlock()
	if !due {
		return
	}
	r.note("bare majority")
	news := wire.News{Partition: r.Partition, Epoch: r.current.Epoch}
	for _, a := range answers[:told] {
		go func() {
			later, _ := wire.BareMajority.Call(r.lingering, r.endpoint, rpc.Call{To: a.Seat, Class: pace.Index}, news) // it is sent again
			r.learn(r.Partition, a.Seat, later)
		}()
	}
}
