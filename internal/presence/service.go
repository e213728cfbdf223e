package presence

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// confirmWait is how long a lost neighbour has to answer by another route: about two routed round trips.
	confirmWait = 500 * time.Millisecond
	// batchWait gathers the notices of lids that close together into one packet.
	batchWait = 25 * time.Millisecond
	// A partition is news of hundreds of hosts. Past batchBurst batches, one goes every batchGap, and is fuller.
	batchGap   = 400 * time.Millisecond
	batchBurst = 4
	// Members' devices are many, and each hears from four hosts. So past deviceBurst batches, a host sends them one in
	// about deviceGap, and a device is still only a second behind.
	deviceGap   = 4 * time.Second
	deviceBurst = 2
	// fanout reaches over 99% of hosts; comparing tables finds the rest.
	fanout = 5
	// compareEvery is the mean time between comparisons with a neighbour.
	compareEvery = 10 * time.Second
	// compareRetry follows a comparison that failed or brought news, as after starting or waking.
	compareRetry = time.Second
	// noticesPerPacket keeps a batch inside one datagram.
	noticesPerPacket = 40
)

// patience ends a call that a neighbour takes and does not answer.
const patience = 15 * time.Second

var (
	spread = rpc.Typed[[]notice, struct{}]{
		Method: rpc.Method{ID: 16, Name: "presence.spread", Access: rpc.Hosts, ReadOnly: true},
	}
	compare = rpc.Typed[digests, difference]{
		Method: rpc.Method{
			ID: 17, Name: "presence.compare", Access: rpc.Members, ReadOnly: true, MaxReply: 1 << 20,
			Patience: patience, AnyProgram: true,
		},
	}
	probe = rpc.Typed[struct{}, struct{}]{
		Method: rpc.Method{
			ID: 18, Name: "presence.probe", Access: rpc.Members, ReadOnly: true, MaxReply: 64, Patience: patience,
			AnyProgram: true,
		},
	}
)

// Neighbours is the part of the mesh that presence uses.
type Neighbours interface {
	Links() []mesh.Link
	OnLinkLost(func(identity.Key))
}

// Config is what a Service is built from.
type Config struct {
	Endpoint   rpc.Endpoint
	Neighbours Neighbours
	Roster     roster.Source
}

// Service is a View. A host's neighbours notice its silence for free, as the mesh watches its links
// anyway, and gossip it; so nobody else needs a heartbeat from it.
type Service struct {
	Config
	self tag
	lost chan identity.Key

	// telling is held from a change of turns until the watchers have been told, so that no later change overtakes it.
	// It is taken before mu, which the watchers need in order to read.
	telling sync.Mutex

	mu                 sync.RWMutex
	turns              table
	hosts              map[tag]identity.Key
	sums               digests // of turns
	toHosts, toDevices outbox
	ahead              map[tag]bool // of the last table that a member's device compared with
	leaving            bool
	watchers           []func(identity.Key, bool)
	summoned           []func(uint16, identity.Key) // s.telling guards it too
}

// New registers the service's handlers.
func New(cfg Config) *Service {
	s := &Service{
		Config: cfg, self: tagOf(cfg.Endpoint.Self()), lost: make(chan identity.Key, 64),
		turns: table{},
	}
	s.toHosts = outbox{batches: rate.NewLimiter(rate.Every(batchGap), batchBurst), send: s.tellHosts}
	ownGap := deviceGap*3/4 + rand.N(deviceGap/2) // so that a device's hosts fall out of step
	s.toDevices = outbox{batches: rate.NewLimiter(rate.Every(ownGap), deviceBurst), send: s.tellDevices}
	cfg.Roster.Watch(s.setHosts)
	s.setHosts(cfg.Roster.Current())
	spread.Handle(cfg.Endpoint, func(_ context.Context, _ identity.Key, notices []notice) (struct{}, error) {
		s.learn(notices)
		return struct{}{}, nil
	})
	compare.Handle(cfg.Endpoint, func(_ context.Context, _ identity.Key, theirs digests) (difference, error) {
		s.mu.RLock()
		defer s.mu.RUnlock()
		return s.turns.difference(s.sums, theirs), nil
	})
	probe.Handle(cfg.Endpoint,
		func(context.Context, identity.Key, struct{}) (struct{}, error) { return struct{}{}, nil })
	cfg.Neighbours.OnLinkLost(func(key identity.Key) {
		select {
		case s.lost <- key:
		default: // so many at once are this node's own trouble
		}
	})
	return s
}

// Asleep implements View.
func (s *Service) Asleep(host identity.Key) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return notice{Turn: s.turns[tagOf(host)]}.asleep()
}

// Watch implements View.
func (s *Service) Watch(watch func(identity.Key, bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watchers = append(s.watchers, watch)
}

// Run checks on lost neighbours and compares tables until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var work sync.WaitGroup
	defer work.Wait()
	due := time.NewTimer(compareRetry)
	defer due.Stop()
	var linked []identity.Key
	for {
		select {
		case <-ctx.Done():
			return nil
		case key := <-s.lost:
			work.Go(func() {
				if !s.confirm(ctx, key) {
					due.Reset(compareRetry) // this may be the node that was away
				}
			})
		case <-due.C:
			// The mesh reports no loss while this node may be at fault, so every host that has left its links is
			// checked.
			were := linked
			linked, _, _ = s.neighbours()
			for _, key := range were {
				if !slices.Contains(linked, key) {
					work.Go(func() { s.followUp(ctx, key) })
				}
			}
			work.Go(func() {
				if s.compareOnce(ctx) {
					due.Reset(compareEvery/2 + rand.N(compareEvery))
				} else {
					due.Reset(compareRetry)
				}
			})
		}
	}
}

// Leave announces that this host is about to sleep. Until it is back, it contradicts no such notice.
func (s *Service) Leave() {
	s.mu.Lock()
	s.leaving = true
	turn := s.turns[s.self] | 1
	s.mu.Unlock()
	s.learn([]notice{{Host: s.self, Turn: turn}})
}

// Return undoes Leave.
func (s *Service) Return() {
	s.mu.Lock()
	s.leaving = false
	turn := s.turns[s.self]
	s.mu.Unlock()
	s.learn([]notice{{Host: s.self, Turn: turn}})
}

// followUp checks on a former neighbour. Most are awake and may be hard to reach, so it allows a call its full time.
func (s *Service) followUp(ctx context.Context, key identity.Key) {
	if _, watching := s.watches(key); watching && !s.answers(ctx, key) {
		s.confirm(ctx, key)
	}
}

// watches reports whether both this node and the other are hosts, and the other is thought awake. It gives that one's
// turn.
func (s *Service) watches(key identity.Key) (turn uint64, watching bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	turn = s.turns[tagOf(key)]
	return turn, s.isHost(key) && s.isHost(s.Endpoint.Self()) && !(notice{Turn: turn}).asleep()
}

func (s *Service) answers(ctx context.Context, key identity.Key) bool {
	_, err := probe.Call(ctx, s.Endpoint, rpc.Call{To: key, Class: pace.Control}, struct{}{})
	return err == nil
}

// confirm announces a lost neighbour's sleep if it stays silent while another neighbour answers, so that
// a node that was itself asleep or cut off accuses nobody. It returns false if this node may be at fault.
func (s *Service) confirm(ctx context.Context, key identity.Key) bool {
	turn, watching := s.watches(key)
	if !watching {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	hosts, _, _ := s.neighbours()
	hosts = slices.DeleteFunc(hosts, func(h identity.Key) bool { return h == key })
	connected := make(chan bool, 1)
	go func() { connected <- len(hosts) > 0 && s.answers(ctx, hosts[0]) }()
	if s.answers(ctx, key) || !<-connected {
		return false
	}
	s.learn([]notice{{Host: tagOf(key), Turn: turn + 1}})
	return true
}

// compareOnce pulls those parts of a neighbour's table that differ, and reports whether this node was up to date.
// A member's device counts as that if it lacked only a little, as it mostly does while lids close.
func (s *Service) compareOnce(ctx context.Context) bool {
	hosts, sleepers, _ := s.neighbours()
	if len(sleepers) > 0 && rand.N(2) == 0 {
		hosts = sleepers // a link to a sleeper may be the first across a partition that has healed
	}
	if len(hosts) == 0 {
		return false
	}
	s.mu.RLock()
	sums, host := s.sums, s.isHost(s.Endpoint.Self())
	s.mu.RUnlock()
	theirs, err := compare.Call(ctx, s.Endpoint, rpc.Call{To: hosts[0], Class: pace.Control}, sums)
	if err != nil {
		return false
	}
	ahead := s.fallBack(theirs)
	news := s.learn(theirs.Notices)
	behind := news && (host || bits.OnesCount16(theirs.Parts) > parts/2)
	return !ahead && !behind
}

// fallBack forgets the turns in which a member's device is ahead of the hosts, and reports whether there were any.
//
// Hosts that all restart together, as after a power cut, count from zero again. They take no notices from a device, so
// it would ignore theirs for as many nights as they had run before. One host may only be behind, so it takes two
// tables.
func (s *Service) fallBack(d difference) bool {
	theirs := table{}
	for _, n := range d.Notices {
		theirs.merge(n)
	}
	var forgotten []tag
	s.telling.Lock()
	defer s.telling.Unlock()
	s.mu.Lock()
	before := s.ahead
	s.ahead = map[tag]bool{}
	if d.Parts == 0 || s.isHost(s.Endpoint.Self()) {
		s.mu.Unlock()
		return false
	}
	for host, turn := range s.turns {
		if turn <= theirs[host] || !d.covers(host) {
			continue
		}
		s.ahead[host] = true
		if before[host] {
			delete(s.turns, host)
			forgotten = append(forgotten, host)
		}
	}
	if len(forgotten) > 0 {
		s.sums = s.turns.digests()
	}
	ahead, watchers, hosts := len(s.ahead) > 0, s.watchers, s.hosts
	s.mu.Unlock()
	for _, host := range slices.DeleteFunc(forgotten, tag.isSummons) {
		for _, watch := range watchers {
			watch(hosts[host], false)
		}
	}
	return ahead
}

// learn merges notices, passes on the news, and reports whether there was any. What a comparison brought
// goes on too: after a partition, that is how each side's hosts soon hear that the other gave them up.
func (s *Service) learn(notices []notice) bool {
	type change struct {
		host   identity.Key
		asleep bool
	}
	var (
		changes []change
		news    []notice
	)
	s.telling.Lock()
	defer s.telling.Unlock()
	s.mu.Lock()
	for _, n := range notices {
		host, known := s.hosts[n.Host]
		refuted := n.Host == s.self && n.asleep() && !s.leaving
		if refuted {
			n.Turn++
		}
		if !known && !n.Host.isSummons() || !s.turns.merge(n) {
			continue
		}
		if news = append(news, n); known {
			changes = append(changes, change{host, n.asleep()})
		}
		if s.isHost(s.Endpoint.Self()) {
			s.queue(&s.toHosts, n)
			s.queue(&s.toDevices, n)
		}
	}
	if len(news) > 0 {
		s.sums = s.turns.digests()
	}
	watchers := s.watchers
	s.mu.Unlock()
	for _, c := range changes {
		for _, watch := range watchers {
			watch(c.host, c.asleep)
		}
	}
	s.tellSummons(news, s.summoned...)
	return len(news) > 0
}

// neighbours lists the admitted neighbours: hosts that seem awake and asleep, in random order, and gateways.
func (s *Service) neighbours() (hosts, sleepers, gateways []identity.Key) {
	view := s.Roster.Current()
	for _, link := range s.Neighbours.Links() {
		switch device, admitted := view.Device(link.Key); {
		case !admitted:
		case !device.IsHost():
			gateways = append(gateways, link.Key)
		case s.Asleep(link.Key):
			sleepers = append(sleepers, link.Key)
		default:
			hosts = append(hosts, link.Key)
		}
	}
	if len(hosts) == 0 { // the hints themselves must be stale
		hosts, sleepers = sleepers, nil
	}
	for _, keys := range [][]identity.Key{hosts, sleepers} {
		rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	}
	return hosts, sleepers, gateways
}

func (s *Service) isHost(key identity.Key) bool { return s.hosts[tagOf(key)] == key }

func (s *Service) setHosts(view roster.View) {
	hosts := map[tag]identity.Key{}
	for _, host := range view.Hosts() {
		hosts[tagOf(host.Key)] = host.Key
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hosts = hosts
	for host := range s.turns {
		if _, ok := hosts[host]; !ok && !host.isSummons() {
			delete(s.turns, host)
		}
	}
	s.sums = s.turns.digests()
}
