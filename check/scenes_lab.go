//go:build linux

package main

// Scenes behind NAT, on slow and lossy lines. Each loses at most one disk or one home, and then all is checked.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// An extra adds to the usual load.
type extra func(*Load)

func withRaces(l *Load) { l.repeat(4, 0.1, func() { l.raceDeletion(false) }) }

func withCycles(l *Load) { l.repeat(4, 0.1, l.cycleBucket) }

func withContests(l *Load) {
	l.repeat(6, 0.3, l.contest)
	l.repeat(2, 0.3, l.repeatLate)
}

func withRepeats(l *Load) {
	l.stockSubjects()
	l.repeats(0.3)
}

// withAlbum changes and lists a thousand keys.
func withAlbum(l *Load) {
	parallel(upTo(1000), 24, func(i int) { l.owner().put(album, bigKey(2*i), 24) })
	l.repeat(6, 0.2, func() {
		g, key := l.owner(), bigKey(2*rand.IntN(1000))
		switch x := rand.IntN(15); {
		case x < 6:
			g.put(album, key, 24)
		case x < 9:
			g.delete(album, key)
		case x < 14:
			g.list(album, "", "", key, 1+rand.IntN(100), 1)
		default:
			g.list(album, pick("big/", key[:7]), "", "", 1000, 1)
		}
	})
}

// inLab makes a scene of faults under the usual load. Afterwards the cooperative must mend itself.
func inLab(faults func(*Load), extras ...extra) func(*Coop) {
	return func(c *Coop) {
		l := &Load{Coop: c}
		for _, add := range extras {
			add(l)
		}
		c.inLab("shape")
		l.usual(0.4)
		faults(l)
		c.mend(l)
		c.outlastHistory()
	}
}

// mend demands recovery, and reads everything back. A lost home is not replaced for two days, and so may leave a new
// block in one home.
func (c *Coop) mend(l *Load) {
	c.recoverUnaided(l)
	c.inLab("unshape")
	c.surveyRaces()
	if len(c.where(func(n *Node) bool { return n.Home != "" })) > len(c.hosts()) {
		c.readBack(1)
	} else {
		c.readBack(2)
	}
}

func labStorm(l *Load) {
	defer l.tempest(1.5)()
	sleep(span())
}

// labUpgrade takes every device from an earlier release to this one, in a random order and in a storm.
func labUpgrade(l *Load) {
	defer l.tempest(4)()
	sleep(span() / 3)
	l.upgradeAll(slices.Concat(l.hosts(), l.gateways()), 1.4*span())
	sleep(span() / 3)
}

func (c *Coop) upgradeAll(nodes []*Node, seconds float64) {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	began := c.now()
	for i, n := range nodes {
		sleep(began + seconds*float64(i)/float64(len(nodes)) - c.now())
		c.claim(n)
		c.fault("upgrade", n.Name)
		c.stop(syscall.SIGKILL, n)
		n.program = os.Getenv("KEYROUTE")
		c.start(n)
		release(n)
	}
	program = os.Getenv("KEYROUTE")
}

// bedtime closes 30% of the lids one by one, while some homes change address.
func bedtime(l *Load) {
	hosts := l.hosts()
	l.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	sleepers := hosts[:len(hosts)*3/10]
	l.claim(sleepers...)
	end := l.pauses(4)
	for i, h := range sleepers {
		l.closeLids(h)
		sleep(0.7 * span() / float64(len(sleepers)))
		if i == len(sleepers)/2 {
			moved := []*Node{l.owner().Node, pick(hosts[len(sleepers):]...)}
			l.inLab("nat_reset", moved...)
			l.fault("a home changes its address", fmt.Sprint(namesOf(moved)))
		}
	}
	sleep(0.3 * span())
	end()
	l.thaw(sleepers...)
	release(sleepers...)
}

// labBuckets races buckets, whose gateways are frozen and killed in mid-request.
func labBuckets(l *Load) {
	l.repeat(4, 0.1, func() { l.raceDeletion(true) })
	defer l.tempest(4)()
	sleep(span())
}

// blackouts kills every device in one instant, and again while they recover from that.
func blackouts(l *Load) {
	sleep(span() / 4)
	for range 2 {
		l.blackout(slices.Concat(l.hosts(), l.gateways()), between(0, 2))
		l.up(l.gateways()...)
		sleep(between(1, 6))
	}
	sleep(span() / 2)
}

// attack has the lab play a key flood, hostile roots, forged sources and a hostile host.
func attack(l *Load) {
	defer l.pauses(5)()
	l.fault("attack", "")
	for kind, details := range l.inLab("attack").Found {
		for _, detail := range details {
			l.fail("P48 P49 attackers get away with nothing", kind+": "+detail)
		}
	}
}

func (c *Coop) largestHome() (largest []*Node) {
	for i := range c.homes {
		if home := c.home(i); len(home) > len(largest) && home[0].local() {
			largest = home
		}
	}
	return largest
}

// oneHome leaves only the largest home awake. Every kind of write must be refused.
func oneHome(l *Load) {
	sleep(span() / 3)
	awake := l.largestHome()
	rest := only(l.hosts(), func(h *Node) bool { return !slices.Contains(awake, h) })
	l.closeLids(rest...)
	defer l.thaw(rest...)
	writes := []func(*Client) *Op{
		func(g *Client) *Op { return g.put(album, hotKey(0), 1000) },
		func(g *Client) *Op { return g.put(buckets[1], freshKey(), 0) },
		func(g *Client) *Op { return g.delete(buckets[2], hotKey(1)) },
		func(g *Client) *Op { return g.copy(album, oldKey(0), album, freshKey()) },
		func(g *Client) *Op { return g.swap("COMPLETE", buckets[3], hotKey(2), 0, 0) },
	}
	for range 2 { // before the gateways know, and after
		atOnce(len(l.owners)*len(writes), func(i int) {
			o := writes[i%len(writes)](l.owners[i/len(writes)])
			l.demandRefusal("P5 with one home in reach, writes are refused", 50, o)
		})
	}
}

// stored writes a key until that is acknowledged, and names its blocks.
func (c *Coop) stored(g *Client, key string, size int) []string {
	c.demandAnswer("P35 service returns unaided within 120 s", c.now()+120, func() *Op { return g.put(album, key, size) })
	ids, _ := g.blocks(album, key)
	return ids
}

func (c *Coop) having(id string, folders ...string) []*Node {
	return only(c.hosts(), func(h *Node) bool {
		return slices.ContainsFunc(folders, func(folder string) bool { return h.has(folder, id, time.Now()) })
	})
}

func (c *Coop) dropCaches() {
	for _, g := range c.gateways() {
		_, _ = g.api("POST", "/v1/cache/drop")
	}
}

// readEverywhere has up to six gateways read an object, every other one in part.
func (c *Coop) readEverywhere(key string, judge func(read func() *Op)) {
	atOnce(min(6, len(c.owners)), func(i int) {
		judge(func() *Op { return c.owners[i].read([]string{"GET", "RANGE"}[i%2], album, key, 10_000, 20_000, nil) })
	})
}

// copiesAsleep overwrites a key, and closes the lids over every copy of the new version, spare ones too.
func copiesAsleep(l *Load) {
	key := freshKey()
	l.stored(l.owners[0], key, 900_000)
	ids := l.stored(l.owners[0], key, 900_000)
	if len(ids) != 1 {
		must(fmt.Errorf("the object is in the blocks %v", ids))
	}
	if in := holders(l.hosts(), ids[0], time.Now()); len(in) < 2 {
		l.fail("P1 an acknowledged write is in two homes", fmt.Sprint(ids[0], " is in ", in))
	}
	sleep(3)
	var asleep []*Node
	for len(l.having(ids[0], "blocks", "spares")) > len(asleep) {
		asleep = l.having(ids[0], "blocks", "spares")
		l.closeLids(asleep...)
		sleep(1.1) // a copy may have been on its way
	}
	defer l.thaw(asleep...)
	l.dropCaches()
	for range 3 {
		l.readEverywhere(key, func(read func() *Op) {
			l.demandRefusal("P25 sleeping copies give 503 within 15 s", 15, read())
		})
	}
}

// spares closes the lids over a photo's required copies, one by one so that seats can move. It must then be read from a
// spare copy. Once it is overwritten, that copy must not be shown again.
func spares(l *Load) {
	const promise = "P43 a spare copy serves while the others sleep"
	photos := map[string]string{}
	for range 37 {
		key := freshKey()
		for _, id := range l.stored(l.owner(), key, 140_000) {
			photos[key] = id
		}
	}
	var key string
	if !within(120, func() bool {
		for key = range photos {
			homes := holders(l.hosts(), photos[key], time.Now())
			elsewhere := func(h *Node) bool { return !slices.Contains(homes, h.Home) }
			if slices.ContainsFunc(l.having(photos[key], "spares"), elsewhere) {
				return true
			}
		}
		return false
	}) {
		l.fail(promise, "no photo has a spare copy")
		return
	}
	asleep := l.having(photos[key], "blocks")
	defer l.thaw(asleep...)
	for _, h := range asleep {
		l.closeLids(h)
		sleep(5)
	}
	for round := range 2 {
		if round == 1 {
			l.stored(l.owners[0], key, 140_000)
		}
		l.dropCaches()
		deadline := l.now() + 15
		l.readEverywhere(key, func(read func() *Op) { l.demandAnswer(promise, deadline, read) })
	}
}

// darkHome destroys the largest home the moment that a write with a block there has been acknowledged.
func darkHome(l *Load) {
	home, g := l.largestHome(), l.owners[0]
	l.claim(append(slices.Clone(home), g.Node)...)
	defer release(g.Node)
	defer l.pauses(4)()
	began := l.now()
	sleep(0.3 * span())
	there := func(id string) bool { return len(holders(home, id, time.Now())) > 0 }
	for hit := false; !hit && l.now() < began+0.8*span(); {
		hit = slices.ContainsFunc(l.stored(g, freshKey(), 50_000), there)
	}
	l.destroy(home...)
	sleep(began + span() - l.now())
}

// labNight closes nine lids in ten, one by one and at a pace, and opens them in another order. A third of the sleepers
// restart as they wake.
type labNight struct {
	spans float64 // its length
	// pace gives the share of the evening that has passed when a share of the sleepers have gone.
	pace func(asleep float64) float64
	// In a bad night there are cuts, a busy seat's disk is emptied or goes back to the evening, and at midnight every
	// device that is awake loses power.
	bad      bool
	mustPark bool // or the scene has shown nothing
}

func steadily(asleep float64) float64 { return asleep }

// slowingDown has two thirds of the sleepers go in the first third of the evening.
func slowingDown(asleep float64) float64 { return max(asleep/2, 2*asleep-1) }

func (n labNight) play(l *Load) {
	const lastLid, midnight, firstRiser = 0.55, 0.6, 0.65
	began := l.now()
	until := func(share float64) { sleep(began + share*n.spans*span() - l.now()) }
	stocked := l.partitions(l.hosts(), func(s seat) bool { return s.Records > 0 })
	hosts := l.hosts()
	night := &Load{Coop: l.Coop}
	if n.bad {
		victim := pick(l.albumSeats(3)...)
		hosts = only(hosts, func(h *Node) bool { return h != victim })
		l.claim(victim)
		l.backUp(victim)
		night.workers.Go(func() {
			until(lastLid * rand.Float64())
			l.restore(victim, pick("old disk", "empty disk"))
			until(firstRiser)
			l.start(victim)
			release(victim)
		})
		night.repeat(1, 30, func() {
			side := append(only(l.hosts(), func(*Node) bool { return rand.IntN(4) == 0 }), l.owner().Node)
			mend := l.cut(side, pick("both ways", "mute"))
			night.rest(between(2, 12))
			mend()
		})
	}
	l.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	sleepers, awake := hosts[:len(hosts)*9/10], hosts[len(hosts)*9/10:]
	for i, h := range sleepers {
		night.workers.Go(func() {
			until(lastLid * n.pace(float64(i)/float64(len(sleepers))))
			l.claim(h)
			l.closeLids(h)
			until(between(firstRiser, firstRiser+0.25))
			if rand.IntN(3) == 0 {
				l.blackout([]*Node{h}, 0)
			}
			l.thaw(h)
			release(h)
		})
	}
	end := l.pauses(7)
	until(midnight)
	l.claim(awake...)
	parked := l.partitions(awake, func(s seat) bool { return s.Parked && slices.Contains(stocked, s.Partition) })
	l.say("%d of %d partitions with records are seen parked", len(parked), len(stocked))
	if n.mustPark && len(parked) == 0 && l.homes >= 10 {
		l.fail("P35 partitions park for the night", "none with records was seen parked")
	}
	if n.bad {
		until(firstRiser - 0.02)
		gateways := idle(l.gateways())
		l.blackout(slices.Concat(awake, gateways), 0)
		release(gateways...)
	}
	release(awake...)
	until(1)
	end()
	night.end()
}

// partitions lists those of which one of the hosts has such a seat.
func (c *Coop) partitions(hosts []*Node, such func(seat) bool) (list []int) {
	for _, h := range hosts {
		for _, s := range only(h.seats(), such) {
			list = append(list, s.Partition)
		}
	}
	slices.Sort(list)
	return slices.Compact(list)
}
