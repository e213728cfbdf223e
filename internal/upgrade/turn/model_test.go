package turn

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

var town = flag.Bool("town", false, "also roll a release out to 600 laptops")

const (
	tick       = 5 * time.Second
	hour       = int(time.Hour / tick)
	trialTicks = int(3 * time.Minute / tick)
)

type phase int

const (
	waiting phase = iota
	asking
	down
	onTrial
	finished
)

type laptop struct {
	key         identity.Key
	phase       phase
	until       int
	rises, beds int // ticks into the day
	awayUntil   int
	reseated    int // it serves from then, as after a reboot
	scene       Scene
	turns       Memory
	unasked     []*laptop
}

// rollout is a cooperative in which every laptop wants to restart. Its seats never move, which is the worst case.
type rollout struct {
	homes, laptops, seats, partitions, volumes int
	sleepers, away, hangs                      float64 // shares of the laptops

	// Each of these takes a rule away.
	asksFirst, trustsRestarted, forgetsVolumes, forgetsTurns bool

	*rand.Rand
	now      int
	all      []*laptop
	byKey    map[identity.Key]*laptop
	serving  map[uint16]roster.PartitionSet
	polls    int
	mostDown int // homes at once
}

func (r *rollout) found(seed uint64) {
	r.Rand = rand.New(rand.NewPCG(seed, 0))
	r.now = r.IntN(24 * hour)
	r.byKey = map[identity.Key]*laptop{}
	homes := map[identity.Key]roster.HomeID{}
	for i := range r.laptops {
		l := &laptop{key: identity.Key{byte(i), byte(i >> 8)}, beds: 24 * hour}
		l.turns = NewMemory(time.Duration(trialTicks) * tick)
		if r.Float64() < r.sleepers {
			l.rises, l.beds = 6*hour+r.IntN(4*hour), 20*hour+r.IntN(4*hour)
		}
		if r.Float64() < r.away {
			l.awayUntil = r.now + r.IntN(48*hour) // after which its copies are made elsewhere
		}
		homes[l.key] = roster.HomeID{byte(i % r.homes)}
		l.scene = Scene{Self: l.key, Homes: homes, Volumes: map[uint16][]identity.Key{}}
		r.all, r.byKey[l.key] = append(r.all, l), l
	}
	draw := func(n int) (keys []identity.Key) {
		for len(keys) < n {
			key := r.all[r.IntN(r.laptops)].key
			if !slices.ContainsFunc(keys, func(k identity.Key) bool { return homes[k] == homes[key] }) {
				keys = append(keys, key)
			}
		}
		return keys
	}
	var partitions []uint16
	for p := range uint16(r.partitions) {
		partitions = append(partitions, p)
		epoch := Epoch{Partition: p, Seats: draw(r.seats)}
		for _, key := range epoch.Seats {
			r.byKey[key].scene.Epochs = append(r.byKey[key].scene.Epochs, epoch)
		}
	}
	r.serving = map[uint16]roster.PartitionSet{0: roster.PartitionsOf(partitions...)}
	for volume := range uint16(r.volumes) {
		holders := draw(3)
		for _, key := range holders {
			r.byKey[key].scene.Volumes[volume] = holders
		}
	}
}

func (r *rollout) awake(l *laptop) bool {
	clock := r.now % (24 * hour)
	return r.now >= l.awayUntil && clock >= l.rises && clock < l.beds
}

// step moves one laptop on. Its questions take a few ticks, so that those of several laptops interleave.
func (r *rollout) step(l *laptop) error {
	if l.phase == finished || r.now < l.until {
		return nil
	}
	if !r.awake(l) {
		if l.phase == asking {
			l.phase = waiting
		}
		return nil
	}
	switch l.phase {
	case waiting:
		r.polls++
		l.phase, l.scene.Answers = asking, map[identity.Key]Answer{}
		l.unasked = slices.DeleteFunc(slices.Clone(r.all), func(other *laptop) bool { return other == l })
		r.Shuffle(len(l.unasked), func(i, j int) { l.unasked[i], l.unasked[j] = l.unasked[j], l.unasked[i] })
	case asking:
		if len(l.unasked) > 0 {
			r.askSome(l)
			return nil
		}
		scene := l.scene
		if !r.forgetsTurns {
			scene.Answers = maps.Clone(scene.Answers)
			l.turns.Amend(scene, time.Duration(r.now)*tick)
		}
		if r.forgetsVolumes {
			scene.Volumes = nil
		}
		if scene.Obstacle() != None {
			l.phase, l.until = waiting, r.now+r.IntN(int(l.scene.LongestRest(time.Duration(trialTicks)*tick)/tick))
			return nil
		}
		l.phase, l.until = down, r.now+2
		if r.Float64() < r.hangs {
			l.until += trialTicks
		}
		l.reseated = l.until + r.IntN(2*trialTicks)
		r.mostDown = max(r.mostDown, r.homesDown())
		return r.harm(l)
	case down:
		l.phase, l.until = onTrial, r.now+trialTicks
	case onTrial:
		l.phase = finished
	}
	return nil
}

func (r *rollout) homesDown() int {
	homes := map[roster.HomeID]bool{}
	for _, l := range r.all {
		if l.phase == down {
			homes[l.scene.Homes[l.key]] = true
		}
	}
	return len(homes)
}

func (r *rollout) askSome(l *laptop) {
	some := min(len(l.unasked), r.laptops/2+r.IntN(r.laptops))
	for _, other := range l.unasked[:some] {
		if !r.awake(other) || other.phase == down {
			continue
		}
		other.turns.Asked(l.key, time.Duration(r.now)*tick)
		answer := Answer{Waiting: other.phase == waiting, Busy: other.phase == onTrial}
		answer.Busy = answer.Busy || other.phase == asking && !r.asksFirst
		if r.now >= other.reseated || r.trustsRestarted {
			answer.Serves = r.serving
		}
		l.scene.Answers[other.key] = answer
	}
	l.unasked = l.unasked[some:]
}

// harm looks at the truth, just after a laptop has gone down. No rule can foresee a lid that has closed since it asked.
func (r *rollout) harm(gone *laptop) error {
	up := func(key identity.Key) bool {
		_, answered := gone.scene.Answers[key]
		return r.byKey[key].phase != down && (answered || r.awake(r.byKey[key]))
	}
	for _, epoch := range gone.scene.Epochs {
		idle := func(key identity.Key) bool { return !up(key) || r.now < r.byKey[key].reseated }
		if serving := slices.DeleteFunc(slices.Clone(epoch.Seats), idle); 2*len(serving) <= len(epoch.Seats) {
			return fmt.Errorf("a partition is left with %d of %d seats", len(serving), len(epoch.Seats))
		}
	}
	for _, holders := range gone.scene.Volumes {
		if !slices.ContainsFunc(holders, up) {
			return fmt.Errorf("a volume is left with no holder at tick %d", r.now)
		}
	}
	return nil
}

// run returns when each laptop had finished, in order.
func (r *rollout) run(seed uint64) (times []time.Duration, _ error) {
	r.found(seed)
	for began := r.now; len(times) < r.laptops; r.now++ {
		if r.now-began > 7*24*hour {
			return nil, fmt.Errorf("only %d laptops have finished in a week", len(times))
		}
		for _, l := range r.all {
			was := l.phase
			if err := r.step(l); err != nil {
				return nil, err
			}
			if l.phase == finished && was != finished {
				times = append(times, time.Duration(r.now-began)*tick)
			}
		}
	}
	return times, nil
}

var small = []rollout{
	{homes: 3, laptops: 3, seats: 3, partitions: 1, volumes: 1, sleepers: 0.6, hangs: 0.5},
	{homes: 5, laptops: 7, seats: 5, partitions: 8, volumes: 40, sleepers: 0.6, away: 0.2, hangs: 0.5},
	{homes: 12, laptops: 20, seats: 7, partitions: 1, volumes: 200, sleepers: 0.6, away: 0.1, hangs: 1},
}

func TestEveryLaptopRestartsAndNothingStops(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		for _, r := range small {
			if _, err := r.run(seed); err != nil {
				t.Errorf("%d homes, seed %d: %v", r.homes, seed, err)
			}
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for name, drop := range map[string]func(*rollout){
		"busy before asking":        func(r *rollout) { r.asksFirst = true },
		"only seats that serve":     func(r *rollout) { r.trustsRestarted = true },
		"another holder of a block": func(r *rollout) { r.forgetsVolumes = true },
	} {
		harmed := false
		for seed := uint64(0); seed < 20 && !harmed; seed++ {
			for _, r := range small {
				drop(&r)
				_, err := r.run(seed)
				harmed = harmed || err != nil
			}
		}
		if !harmed {
			t.Errorf("nothing goes wrong without the rule %q", name)
		}
	}
}

func TestAReleaseThatHangsTakesOneHomeAtATime(t *testing.T) {
	t.Parallel()
	for _, forgets := range []bool{false, true} {
		r := rollout{homes: 20, laptops: 20, seats: 19, partitions: 1, volumes: 20, hangs: 1, forgetsTurns: forgets}
		_, err := r.run(0)
		if err != nil || (r.mostDown > 1) != forgets {
			t.Errorf("forgetting turns is %v, and %d homes hang at once: %v", forgets, r.mostDown, err)
		}
	}
}

// street is the scene of the first of five laptops, each in its own home.
func street(answers ...Answer) Scene {
	s := Scene{Homes: map[identity.Key]roster.HomeID{{}: {}}, Answers: map[identity.Key]Answer{}}
	for i, answer := range answers {
		key := identity.Key{byte(i + 1)}
		s.Homes[key], s.Answers[key] = roster.HomeID{byte(i + 1)}, answer
	}
	return s
}

func TestALaptopThatIsAlwaysBusyCountsAsAsleep(t *testing.T) {
	turns := NewMemory(3 * time.Minute)
	for i, want := range []Obstacle{Crowded, Crowded, None, None} {
		s := street(Answer{Busy: true}, Answer{}, Answer{}, Answer{})
		turns.Amend(s, time.Duration(i)*5*time.Minute)
		if got := s.Obstacle(); got != want {
			t.Errorf("round %d: got %q, want %q", i, got, want)
		}
		s.Volumes = map[uint16][]identity.Key{7: {{}, {1}}}
		if s.Obstacle() == None {
			t.Errorf("round %d counts on its copies", i)
		}
	}
}

func TestLaptopsLearnFromFailedTrials(t *testing.T) {
	failed := Answer{Failed: true}
	for i, test := range []struct {
		Scene
		unasked bool
		want    Obstacle
	}{
		{street(failed, failed, failed, Answer{}), true, Failing},
		{street(failed, failed, failed, Answer{Passed: true, System: "other"}), true, Failing},
		{street(failed, failed, failed, Answer{}), false, None},
		{street(failed, failed, failed, Answer{Passed: true}), true, None},
		{street(failed, failed, Answer{Failed: true, System: "other"}, Answer{}), true, None},
	} {
		test.Unasked = test.unasked
		if got := test.Obstacle(); got != test.want {
			t.Errorf("scene %d: got %q, want %q", i, got, test.want)
		}
	}
}

func TestTheTown(t *testing.T) {
	if !*town {
		t.Skip("needs -town")
	}
	for _, away := range []float64{0, 0.1, 0.3} {
		for seed := range uint64(3) {
			r := rollout{homes: 220, laptops: 600, seats: 19, partitions: 1024, volumes: 16384, sleepers: 0.67}
			r.away = away
			times, err := r.run(seed)
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%.0f%% away: half in %v, all in %v, %d rounds of questions",
				100*away, times[300], times[599], r.polls)
		}
	}
}

func TestObstacles(t *testing.T) {
	a, b, c, d := identity.Key{1}, identity.Key{2}, identity.Key{3}, identity.Key{4}
	homes := map[identity.Key]roster.HomeID{a: {1}, b: {2}, c: {3}, d: {4}}
	serves := Answer{Serves: map[uint16]roster.PartitionSet{0: roster.PartitionsOf(0)}}
	type answers = map[identity.Key]Answer
	both := answers{b: serves, c: serves}
	held := map[uint16][]identity.Key{7: {a, b, c}}
	for i, test := range []struct {
		Scene
		want Obstacle
	}{
		{Scene{Answers: answers{b: {}, c: {}}}, None},
		{Scene{Answers: answers{b: {}}}, FewHomes},
		{Scene{Answers: answers{b: {}, c: {}, d: {Busy: true}}}, Crowded},
		{Scene{Answers: answers{b: {Sick: true}, d: {}}, Volumes: held}, LastCopy},
		{Scene{Answers: answers{b: {Lacks: []uint16{7}}, d: {}}, Volumes: held}, LastCopy},
		{Scene{Answers: answers{b: {Lacks: []uint16{8}}, d: {}}, Volumes: held}, None},
		{Scene{Answers: both, Epochs: []Epoch{{Seats: []identity.Key{a, b}}}}, Needed},
		{Scene{Answers: both, Epochs: []Epoch{{Seats: []identity.Key{a, b, c}}}}, None},
		{Scene{Answers: both, Epochs: []Epoch{{Index: 1, Seats: []identity.Key{a, b, c}}}}, Needed},
	} {
		test.Self, test.Homes = a, homes
		if got := test.Obstacle(); got != test.want {
			t.Errorf("scene %d: got %q, want %q", i, got, test.want)
		}
	}
}
