package write

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// chooseTimeout is how long a writer looks for two homes before it refuses.
	chooseTimeout = 6 * time.Second
	// thirdPatience is how long a volume whose second holder has answered waits for its last.
	thirdPatience = 150 * time.Millisecond
	// For the first choosyTime, a writer passes over hosts with a queue above busyQueue or out of direct
	// reach. For the first thoroughTime, it holds out for three holders.
	choosyTime, busyQueue = 450 * time.Millisecond, 400 * time.Millisecond
	thoroughTime          = 1500 * time.Millisecond
	// choiceReview is how often a search that has no news looks again. A probe stops being waited for
	// after probeOverdue, and one that failed is repeated after probeAgain.
	choiceReview, probeOverdue, probeAgain = 40 * time.Millisecond, 700 * time.Millisecond, 500 * time.Millisecond
	// usualScan is how many volumes are considered, unless none of them has two holders worth asking.
	usualScan = 256
)

// What a host is worth as a holder. Two good hosts outweigh one with any two others.
const (
	worthRefusing = 0
	worthSilent   = 1
	worthDoubtful = 2 // hinted asleep, but not asked
	worthBusy     = 9
	worthGood     = 10 // or not known to be otherwise
)

// probe is a writer's question to a host.
type probe struct {
	asked, answered time.Time
	err             error
	wait            time.Duration
}

func (p *probe) ok() bool { return p != nil && !p.answered.IsZero() && p.err == nil }

// chooser looks for one volume. It always works on the volume that looks best given the answers so
// far, and asks only that volume's holders, so that it usually asks three hosts in all.
type chooser struct {
	writer   *Writer
	view     roster.View
	first    uint16
	stride   uint16
	steered  []uint16 // the first volumes of that order, with those that suit the laptops' habits in front
	backup   *backupTurn
	only     *block.Volume  // as in a lane
	silent   []identity.Key // likewise
	previous *choice
	hasty    bool // settle for the first two holders that agree
	start    time.Time
	probes   map[identity.Key]*probe
}

// choose finds a volume whose holders take an upload of the given size. It considers the member's own
// volumes for a backup, then previous, and then volumes in an order that depends only on the object's affinity
// and on the laptops' habits.
func (c *Writer) choose(ctx context.Context, object *lane, previous *choice, size int64, hasty bool) (*choice, error) {
	over := make(chan struct{})
	defer close(over)
	s := &chooser{
		writer: c, backup: object.backup, only: object.fixed, silent: object.silent,
		previous: previous, hasty: hasty, start: time.Now(), probes: map[identity.Key]*probe{},
		first: binary.BigEndian.Uint16(object.affinity[:]), stride: binary.BigEndian.Uint16(object.affinity[2:]) | 1,
	}
	if s.only == nil {
		s.steer(c.cfg.Roster.Current(), size)
	}
	// A probe outlives the search, to tell later blocks about a third holder that never answered.
	news := make(chan func())
	report := func(apply func()) {
		select {
		case news <- apply:
		case <-over:
		}
	}
	for {
		now := time.Now()
		s.view = c.cfg.Roster.Current()
		volume, holders := s.best(now)
		if ch := s.settle(volume, holders, now); ch != nil {
			return ch, nil
		}
		if err := s.refusal(holders, now); err != nil {
			return nil, err
		}
		for _, host := range holders {
			if p := s.probes[host.Key]; p == nil || s.worth(host.Key, now) == worthSilent && p.err != nil && now.Sub(p.answered) > probeAgain {
				s.probe(ctx, host.Key, size, report)
			}
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case apply := <-news:
			apply()
		case <-time.After(choiceReview + now.Sub(s.start)/16):
		}
	}
}

func (s *chooser) probe(ctx context.Context, host identity.Key, size int64, report func(func())) {
	p := &probe{asked: time.Now()}
	if old := s.probes[host]; old != nil {
		p.asked = old.asked
	}
	s.probes[host] = p
	go func() {
		wait, err := s.writer.ask(ctx, host, size, s.hasty)
		report(func() { p.answered, p.err, p.wait = time.Now(), err, wait })
	}()
}

func noRoom(err error) bool { return errors.Is(err, block.ErrFull) || errors.Is(err, block.ErrQuota) }

func refused(err error) bool { return noRoom(err) || errors.Is(err, block.ErrRetiring) }

func (s *chooser) worth(host identity.Key, now time.Time) int {
	switch p := s.probes[host]; {
	case p == nil && s.writer.contacts.Doubted(host):
		return worthDoubtful
	case p == nil:
		return worthGood
	case refused(p.err):
		return worthRefusing
	case p.err != nil, p.answered.IsZero() && (now.Sub(p.asked) > probeOverdue || s.writer.contacts.Asleep(host)):
		return worthSilent
	case p.wait > busyQueue && now.Sub(s.start) < choosyTime:
		return worthBusy
	}
	return worthGood
}

// best is the first of the volumes whose holders are worth most.
func (s *chooser) best(now time.Time) (volume block.Volume, holders []roster.Device) {
	if s.only != nil {
		return s.fixed(*s.only, now)
	}
	if volume, holders = s.own(now); holders != nil {
		return volume, holders
	}
	if volume, holders = s.nightly(now); holders != nil {
		return volume, holders
	}
	ranks, top := layout.Of(s.view), -1
	perfect := worthGood * min(placement.Copies, ranks.Homes())
	for i := -1; i < layout.Volumes && top < perfect; i++ {
		if i >= usualScan && top >= block.Quorum*worthBusy {
			break
		}
		if i == usualScan && len(s.view.Hosts())*4 < usualScan && !s.twoHomesMayDo(now) {
			break
		}
		v := s.nth(i)
		if i < 0 {
			if s.previous == nil {
				continue
			}
			v = s.previous.volume
		}
		candidates, sum := placement.Holders(s.view, uint16(v), nil), 0
		for _, host := range candidates {
			sum += s.worth(host.Key, now)
		}
		if now.Sub(s.start) < choosyTime && !s.anyDirect(candidates) {
			sum--
		}
		if sum > top {
			volume, holders, top = v, candidates, sum
		}
	}
	if top < block.Quorum*worthBusy-1 && s.twoHomesMayDo(now) {
		if v, takers := s.standIns(now); takers != nil {
			return v, takers
		}
	}
	return volume, holders
}

func (s *chooser) steer(view roster.View, size int64) {
	volumes := make([]uint16, placement.Choices(view))
	for i := range volumes {
		volumes[i] = uint16(s.nth(i))
	}
	placement.Steer(view, volumes, size >= 0 && size <= block.MaxSize)
	s.steered = volumes
}

func (s *chooser) nth(i int) block.Volume {
	if i >= 0 && i < len(s.steered) {
		return block.Volume(s.steered[i])
	}
	return block.Volume((s.first + uint16(i)*s.stride) % layout.Volumes)
}

// twoHomesMayDo reports whether two homes have a host that is not known to refuse or to be away.
func (s *chooser) twoHomesMayDo(now time.Time) bool {
	var first roster.HomeID
	for _, host := range s.view.Hosts() {
		if host.Weight > 0 && s.worth(host.Key, now) >= worthBusy {
			if first = cmp.Or(first, host.Home); host.Home != first {
				return true
			}
		}
	}
	return false
}

func (s *chooser) standing(now time.Time) func(identity.Key) placement.Standing {
	return func(host identity.Key) placement.Standing {
		switch worth := s.worth(host, now); {
		case worth >= worthBusy:
			return placement.Usable
		case worth == worthRefusing || noRoom(s.writer.contacts.Refusal(host)):
			return placement.Full
		}
		return placement.Away
	}
}

// nightly is for a night in which volumes have one steady holder each. That one takes the block, and two hosts stand in
// until the morning. A longer search would find only the few volumes that have more holders awake, and overfill them.
func (s *chooser) nightly(now time.Time) (block.Volume, []roster.Device) {
	if !placement.FollowsHabits(s.view) || placement.Daytime(s.view, s.writer.contacts.Doubted) {
		return 0, nil
	}
	volumes := s.steered
	if s.previous != nil {
		volumes = slices.Concat([]uint16{uint16(s.previous.volume)}, volumes)
	}
	for _, v := range volumes {
		takers := placement.Takers(s.view, v, placement.Reach, s.standing(now))
		if takers != nil && takers[0].Steady && slices.Contains(placement.Holders(s.view, v, nil), takers[0]) {
			return block.Volume(v), takers
		}
	}
	return 0, nil
}

// standIns is for when the laptops that are awake are so small that no volume has two of them as holders.
func (s *chooser) standIns(now time.Time) (block.Volume, []roster.Device) {
	standing := s.standing(now)
	for i := range layout.Volumes {
		if takers := placement.Takers(s.view, uint16(s.nth(i)), placement.Reach, standing); takers != nil {
			return s.nth(i), takers
		}
	}
	return 0, nil
}

func (s *chooser) anyDirect(hosts []roster.Device) bool {
	for _, host := range hosts {
		if s.writer.contacts.Direct(host.Key) {
			return true
		}
	}
	return false
}

// settle returns the best volume once enough of its holders have agreed.
func (s *chooser) settle(volume block.Volume, holders []roster.Device, now time.Time) *choice {
	ch := &choice{volume: volume, placement: s.view.Placement(), holders: holders, made: now, full: true}
	var agreed []statedQueue
	var lastAnswer time.Time
	for i, host := range holders {
		if p := s.probes[host.Key]; p.ok() {
			agreed, lastAnswer, ch.sent[i] = append(agreed, statedQueue{host.Key, p.wait}), latest(lastAnswer, p.answered), p.wait
		} else {
			ch.sent[i] = time.Hour // unproven, so never the first to be sent a block
			ch.full = ch.full && s.worth(host.Key, now) == worthGood
		}
	}
	if len(agreed) < block.Quorum {
		return nil
	}
	ch.limit = limiting(agreed)
	for _, host := range holders {
		p := s.probes[host.Key]
		unasked := p == nil && s.worth(host.Key, now) == worthGood && now.Sub(s.start) < thoroughTime
		expected := p != nil && p.answered.IsZero() && s.worth(host.Key, now) == worthGood && now.Sub(latest(lastAnswer, p.asked)) < thirdPatience
		if unasked || expected && !s.hasty {
			return nil
		}
	}
	return ch
}

// refusal says why no volume can be had, once that is certain or time is up.
func (s *chooser) refusal(best []roster.Device, now time.Time) error {
	possible := 0
	for _, host := range best {
		possible += boolInt(s.worth(host.Key, now) != worthRefusing)
	}
	if possible >= block.Quorum && now.Sub(s.start) < chooseTimeout {
		return nil
	}
	var full, quota, uncollected, kept, silent int
	for _, p := range s.probes {
		full, quota = full+boolInt(errors.Is(p.err, block.ErrFull)), quota+boolInt(errors.Is(p.err, block.ErrQuota))
		uncollected += boolInt(errors.Is(p.err, block.ErrUncollected))
		kept += boolInt(errors.Is(p.err, block.ErrKept))
		silent += boolInt(!p.ok() && !refused(p.err))
	}
	switch {
	case 2*kept >= quota && kept > 0 && quota >= silent: // even beside full disks, where whoever keeps most is refused first
		return block.ErrKept
	case 2*uncollected > quota && quota >= max(full, silent):
		return block.ErrUncollected
	case quota > 0 && quota >= max(full, silent):
		return block.ErrQuota
	case full > 0 && full >= silent:
		return block.ErrFull
	}
	s.writer.count("no_volume")
	return block.ErrNoVolume
}
