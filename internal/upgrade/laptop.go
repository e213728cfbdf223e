package upgrade

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/upgrade/turn"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	askWait, sleeperWait = 4 * time.Second, time.Second
	askedAtOnce          = 64
	// answersLast is for how long a round of questions may be acted on. A lid that has closed meanwhile ends it.
	answersLast  = 30 * time.Second
	handoverWait = 20 * time.Second
)

var askMethod = rpc.Typed[struct{}, turn.Answer]{Method: rpc.Method{
	ID: 247, Name: "upgrade.ask", ReadOnly: true, MaxRequest: 64, MaxReply: 64 << 10,
}}

// Laptop is what the others rely on a node for.
type Laptop interface {
	// Answer fills in Sick, Serves and Lacks.
	Answer() turn.Answer
	// Epochs and Volumes are those of a turn.Scene. The second reads the disk.
	Epochs() []turn.Epoch
	Volumes() map[uint16][]identity.Key
	// Gone has the laptops on which there is a verdict.
	Gone() map[identity.Key]bool
	// ReadBack fails if another laptop gives wrong answers for the newest blocks that both hold, in some volumes.
	ReadBack(ctx context.Context, other identity.Key, volumes []uint16) error
	// Fault is nil while the disk works.
	Fault() error
	// Handover passes duties on, as before a sleep. Resume undoes it.
	Handover(context.Context) error
	Resume()
}

func (s *Service) answer(_ context.Context, from identity.Key, _ struct{}) (turn.Answer, error) {
	s.mu.Lock()
	s.turns.Asked(from, s.opened.Awake())
	s.mu.Unlock()
	laptop := s.Laptop()
	if laptop == nil {
		return turn.Answer{}, rpc.ErrBusy
	}
	answer := laptop.Answer()
	answer.Busy = s.busy.Load() || s.onTrial.Load()
	st := s.LastStanding()
	answer.Waiting = st.Agreed
	answer.Failed = st.Failure != ""
	answer.Passed = st.Running == st.Chosen.Version && !answer.Busy
	answer.System = release.System
	return answer, nil
}

// takeTurn leaves the laptop busy, with its duties handed over, unless there is an obstacle.
func (s *Service) takeTurn(ctx context.Context, laptop Laptop, st Standing) (turn.Scene, turn.Obstacle) {
	scene := turn.Scene{Self: s.Endpoint.Self(), Volumes: laptop.Volumes(), System: release.System}
	scene.Unasked = !st.asked && st.tries == 0
	look := func(thorough bool) turn.Obstacle {
		if st.anyway {
			return turn.None
		}
		s.askAround(ctx, &scene, thorough)
		scene.Epochs = laptop.Epochs()
		return cmp.Or(scene.Obstacle(), scene.AmongWaves(s.waves(laptop, st.Chosen.Version)))
	}
	s.busy.Store(true) // before any question: see package turn
	obstacle := look(false)
	if obstacle == turn.None && !st.anyway {
		obstacle = s.examine(ctx, laptop, scene, st.Chosen.Version)
	}
	if obstacle == turn.None {
		handing, cancel := context.WithTimeout(ctx, handoverWait)
		defer cancel()
		_ = laptop.Handover(handing) // the second look judges the seats that are still here
		obstacle = look(true)
		if obstacle != turn.None {
			laptop.Resume()
		}
	}
	s.busy.Store(obstacle == turn.None)
	return scene, obstacle
}

// askAround may leave out the laptops that seem asleep, since nothing is expected of one that has not answered. But one
// that has just restarted seems asleep too. So a thorough round asks them all, to keep to a few homes at a time.
func (s *Service) askAround(ctx context.Context, scene *turn.Scene, thorough bool) {
	var (
		mu     sync.Mutex
		asking errgroup.Group
	)
	asking.SetLimit(askedAtOnce)
	began := clock.Now()
	scene.Homes, scene.Answers = map[identity.Key]roster.HomeID{}, map[identity.Key]turn.Answer{}
	for _, host := range s.Roster.State().Hosts() {
		scene.Homes[host.Key] = host.Home
		asleep := s.Asleep(host.Key)
		if host.Key == scene.Self || asleep && !thorough {
			continue
		}
		wait := askWait
		if asleep {
			wait = sleeperWait
		}
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, wait)
			defer cancel()
			answer, err := askMethod.Call(ctx, s.Endpoint, rpc.Call{To: host.Key, Class: pace.Index}, struct{}{})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				scene.Answers[host.Key] = answer
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turns.Amend(*scene, s.opened.Awake())
	if began.Elapsed() > answersLast {
		clear(scene.Answers)
	}
}
