package witness

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

// A scene is load under faults, and then a recovery. The fault model is that of the manual: any number of devices may
// be paused, killed or cut off, but a scene loses or rolls back one disk, or destroys one home, and the next scene
// waits for the recovery. No host restarts while a home is destroyed, since three seats then need all three disks.
type scene struct {
	name string
	play func(*storm)

	prepare func(*storm)  // comes before the load, if set
	lengths time.Duration // how many times Config.Length it lasts, if not once
	expect  record.Expect
	album   bool // the load also changes and lists a large bucket
	races   bool // the load also makes and removes buckets
	swaps   bool // the load also makes conditional writes
	cycles  bool // the same with no rivals, and none of that may fail
}

var scenes = []scene{
	{name: upgrade, play: (*storm).upgrade, lengths: 2},
	{name: "bedtime", play: (*storm).bedtime},
	{name: "storm", play: (*storm).tempest},
	{name: "buckets", play: (*storm).bucketRaces},
	{name: "album", play: (*storm).tempest, album: true},
	{name: "conditions", play: (*storm).tempest, swaps: true},
	{name: "empty-disk", play: (*storm).emptyDisk},
	{name: "old-disk", play: (*storm).oldDisk},
	{name: "full-disk", play: (*storm).fullDisk},
	{name: "sick-disk", play: (*storm).sickDisk},
	{name: "stalled-disk", play: failingDisk(Stall), prepare: (*storm).fitDisk, expect: record.Spared},
	{name: "dead-disk", play: failingDisk(Break), prepare: (*storm).fitDisk, expect: record.Spared},
	{name: "read-only-disk", play: failingDisk(ReadOnly), prepare: (*storm).fitDisk, expect: record.Spared},
	{name: "garbled-disk", play: (*storm).garbledDisk, expect: record.Spared},
	{name: "sound-disk", play: (*storm).soundDisk, prepare: (*storm).fitDisk, expect: record.Spared, cycles: true},
	{name: "stalled-buckets", play: failingDisk(Stall), prepare: (*storm).fitDisk, expect: record.Spared, cycles: true},
	{name: "dead-buckets", play: failingDisk(Break), prepare: (*storm).fitDisk, expect: record.Spared, cycles: true},
	{name: "flaky-disk", play: (*storm).flakyDisk, prepare: (*storm).fitDisk, album: true, races: true},
	{name: "tangle", play: (*storm).tangle, album: true, races: true, lengths: 2},
	{name: "power-cut", play: (*storm).powerCut},
	{name: "attack", play: (*storm).attack},
	{name: "one-home", play: (*storm).oneHome},
	{name: "copies-asleep", play: (*storm).copiesAsleep},
	{name: "spares", play: (*storm).spares},
	{name: "night", play: (*storm).night, lengths: 4},
	{name: "bad-night", play: (*storm).badNight, album: true, races: true, lengths: 4},
	{name: "long-night", play: (*storm).longNight, album: true, races: true, lengths: 8},
	{name: "dark-home", play: (*storm).darkHome},
}

// upgrade is the first scene of a run that starts with an earlier release, and is in no other run.
const upgrade = "upgrade"

// Scenes names the scenes in the order of a whole run.
func Scenes() (names []string) {
	for _, s := range scenes {
		names = append(names, s.name)
	}
	return names
}

const (
	// promptRead is the index's 10 s and the holders' 3 s, and time to say so.
	promptRead = 15 * time.Second
	// promptWrite is the 45 s after which any request that makes no progress is refused, and time to say so.
	promptWrite = 50 * time.Second
)

// Run plays the scenes. Only the first machine gets a report.
func Run(ctx context.Context, cfg Config) (*Report, error) {
	if len(cfg.Scenes) == 0 {
		cfg.Scenes = slices.DeleteFunc(Scenes(), func(name string) bool { return name == upgrade && !cfg.Old })
	}
	if cfg.Old != (cfg.Scenes[0] == upgrade) {
		return nil, fmt.Errorf("a run from an earlier release, and no other, starts with the scene %q", upgrade)
	}
	for _, name := range cfg.Scenes {
		if !slices.Contains(Scenes(), name) {
			return nil, fmt.Errorf("there is no scene %q among %v", name, Scenes())
		}
	}
	r, err := begin(ctx, cfg)
	if err != nil {
		return nil, err
	}
	for i, name := range cfg.Scenes {
		if r.scene = name; slices.Index(cfg.Scenes, name) < i {
			r.scene = fmt.Sprintf("%s-%d", name, i)
		}
		r.play(ctx, scenes[slices.Index(Scenes(), name)])
		if r.recover(ctx); r.failure(ctx) != nil {
			break
		}
	}
	return r.finish(ctx)
}

func (r *run) play(ctx context.Context, sc scene) {
	s := &storm{run: r, ctx: ctx, rng: r.random("faults"), taken: map[int][]record.Fault{}}
	var extra []stream
	if sc.album {
		s.fillAlbum()
		extra = r.load.album()
	}
	if sc.swaps {
		extra = r.load.swaps()
	}
	if sc.prepare != nil {
		sc.prepare(s)
	}
	r.Faults.Shape(true)
	r.meter = readMeter()
	s.from = r.together(ctx)
	s.to = s.from + r.Length*max(1, sc.lengths)
	r.logf("begins")
	s.tasks.Go(func() {
		r.load.offer(ctx, s.from, func(at time.Duration) bool { return at < s.to }, sc.expect, extra...)
	})
	if sc.races {
		s.startRacers(nil)
	}
	if sc.cycles {
		s.cycleBuckets()
	}
	sc.play(s)
	s.tasks.Wait()
}

// Watch offers load while something else happens to the cooperative, and checks it once that has returned.
// With flawless set, no request may fail.
func Watch(ctx context.Context, cfg Config, flawless bool, meanwhile func(context.Context) ([]Device, error)) (*Report, error) {
	r, err := begin(ctx, cfg)
	if err != nil {
		return nil, err
	}
	r.scene, r.meter = "watch", readMeter()
	r.logf("begins")
	var expect record.Expect
	if flawless {
		expect = record.Served
	}
	var added []Device
	happening, done := context.WithCancel(ctx)
	go func() {
		defer done()
		added, err = meanwhile(ctx)
	}()
	if !flawless {
		r.pending.Go(func() { r.raceBuckets(ctx, 0, func() bool { return happening.Err() == nil }, nil) })
	}
	r.load.offer(ctx, r.now(), func(time.Duration) bool { return happening.Err() == nil }, expect)
	<-happening.Done()
	r.pending.Wait()
	if err != nil {
		return nil, err
	}
	for _, d := range added {
		r.hosts, r.Devices = append(r.hosts, len(r.Devices)), append(r.Devices, d)
	}
	r.recover(ctx)
	if len(added) > 0 {
		r.checkSpread(ctx, r.hosts[len(r.hosts)-len(added):])
	}
	return r.finish(ctx)
}

// checkSpread demands that new hosts have at least half their share of the blocks, and of the seats that hold records.
func (r *run) checkSpread(ctx context.Context, newcomers []int) {
	counts := map[string]map[bool]int{"blocks": {}, "seats": {}}
	for _, d := range r.hosts {
		counts["blocks"][slices.Contains(newcomers, d)] += len(r.Devices[d].files())
	}
	for _, views := range r.seats(ctx) {
		for _, v := range views {
			if v.Serving && v.Records > 0 {
				counts["seats"][slices.Contains(newcomers, v.Host)]++
			}
		}
	}
	for what, n := range counts {
		share := fmt.Sprintf("the %d new hosts of %d have %d of %d %s", len(newcomers), len(r.hosts), n[true], n[true]+n[false], what)
		if r.logf("%s", share); 2*n[true]*len(r.hosts) <= (n[true]+n[false])*len(newcomers) {
			r.find(notSpread, share)
		}
	}
}

func begin(ctx context.Context, cfg Config) (*run, error) {
	r, err := newRun(cfg)
	if err != nil {
		return nil, err
	}
	r.scene = "preload"
	r.load.preload(ctx)
	r.together(ctx)
	r.logf("stored %d objects", len(r.written))
	return r, r.failure(ctx)
}

func (s *storm) tempest() { s.rage(1.5, pauses, kills, cuts) }

// tangle is a storm in which hosts also stop politely and so hand their seats over, and a busy seat's disk goes back in time.
func (s *storm) tangle() {
	s.oldDisk()
	s.rage(3, stops)
}

// upgrade restarts every device with the program under test, in a random order. Old and new do not talk, so many
// requests are refused meanwhile.
func (s *storm) upgrade() {
	for i, d := range s.rng.Perm(len(s.Devices)) {
		at := s.part(0.15 + 0.7*float64(i)/float64(len(s.Devices)))
		s.take([]int{d}, 1, at, at+time.Second)
		s.tasks.Go(func() {
			s.until(s.ctx, at)
			s.apply(Upgrade, []int{d})
			s.mu.Lock()
			s.upgraded[d] = true
			s.mu.Unlock()
			s.apply(Start, []int{d})
			s.awaitListening(s.ctx, []int{d})
			s.note(upgrade, []int{d}, at)
		})
	}
	s.rage(4, pauses, kills)
}

// bedtime closes 30% of the lids one by one, while some homes change address.
func (s *storm) bedtime() {
	sleepers := s.take(s.hosts, len(s.hosts)*3/10, s.from, s.to)
	for i, d := range sleepers {
		s.during("sleep", Sleep, Wake, []int{d}, s.part(0.7*float64(i)/float64(len(sleepers))), s.to)
	}
	moved := s.take(s.gateways, 1+len(s.gateways)/20, s.part(0.5), s.part(0.5))
	s.tasks.Go(func() {
		s.until(s.ctx, s.part(0.5))
		s.apply(NewNAT, moved)
		s.note(string(NewNAT), nil, s.now())
	})
	s.rage(4, pauses)
}

func (s *storm) emptyDisk() {
	at := s.part(0.3 + 0.3*s.rng.Float64())
	to := at + s.between(0, 3)
	s.during("empty-disk", Wipe, Start, s.take(s.busiest(), 1, at, to), at, to)
	s.rage(2.5, pauses, kills, cuts)
}

// oldDisk brings a host back with the disk that it had at the start. Half the time everyone else restarts with it.
func (s *storm) oldDisk() {
	at := s.part(0.5 + 0.2*s.rng.Float64())
	to := at + s.between(0, 3)
	victim := s.take(s.busiest(), 1, at, to)
	s.apply(Snapshot, victim)
	s.during("old-disk", RollBack, Start, victim, at, to)
	if s.rng.IntN(2) == 0 {
		s.during("kill", Kill, Start, s.take(s.hosts, len(s.hosts), at, to), at, to)
	}
	s.rage(2.5, pauses, kills, cuts)
}

// fullDisk fills a third of the disks. Their hosts are also killed, and must start on them.
func (s *storm) fullDisk() {
	full := slices.DeleteFunc(slices.Clone(s.hosts), func(d int) bool { return !s.Devices[d].CanFill || s.dark[d] })
	s.during(record.FullDisk, Fill, Free, full, s.part(0.1), s.to)
	s.rage(3, pauses, kills)
}

// powerCut kills every device in one instant, twice: the second time while they are recovering from the first.
func (s *storm) powerCut() {
	at := s.part(0.25)
	for _, down := range []time.Duration{s.between(0, 2), s.between(0, 2)} {
		all := slices.DeleteFunc(slices.Concat(s.hosts, s.gateways), func(d int) bool { return s.dark[d] })
		s.until(s.ctx, at)
		from := s.now()
		s.apply(Kill, all)
		pause(s.ctx, down)
		s.apply(Start, all)
		s.awaitListening(s.ctx, all)
		s.note("power-cut", all, from)
		at = s.together(s.ctx) + s.between(1, 6)
	}
}

func (s *storm) attack() {
	s.rage(5, pauses)
	accepted, err := s.Faults.Attack(s.ctx, s.to-s.from)
	s.fail(err)
	for _, what := range accepted {
		s.find(spoofed, what)
	}
	s.note("attack", nil, s.from)
}

// largestHome returns the hosts of the home that has the most.
func (s *storm) largestHome() (largest []int) {
	homes := map[string][]int{}
	for _, d := range s.hosts {
		if home := s.Devices[d].Home; !s.dark[d] {
			if homes[home] = append(homes[home], d); len(homes[home]) > len(largest) {
				largest = homes[home]
			}
		}
	}
	return largest
}

// oneHome leaves only the home with the most laptops awake. Every kind of write must be refused.
func (s *storm) oneHome() {
	awake := s.largestHome()
	rest := slices.DeleteFunc(slices.Clone(s.hosts), func(d int) bool { return slices.Contains(awake, d) })
	s.until(s.ctx, s.part(0.3))
	from := s.now()
	s.apply(Sleep, rest)
	for range 2 { // before the gateways know, and after
		s.together(s.ctx)
		each(s.local, len(s.local), func(_, g int) {
			l := s.load
			ops := slices.Concat(l.upload(l.hot(g%l.hotKeys()), 1000), one(record.Delete, key("own", g, "file", 0)), []record.Op{
				l.put(l.hot(g%l.hotKeys()), 1000), l.put(key("own", g, "refused", int(l.contents.Add(1))), 0),
				{Kind: record.Copy, Source: l.photo(0), Key: key("album", 0, "refused", int(l.contents.Add(1)))},
			})
			each(ops, len(ops), func(_ int, op record.Op) {
				op.Expect, op.Within = record.Refused, promptWrite
				s.send(s.ctx, g, op)
			})
		})
	}
	s.together(s.ctx)
	s.apply(Wake, rest)
	s.note("one-home", rest, from)
}

// store writes a key until that is acknowledged, and returns the files of its blocks.
func (s *storm) store(g int, key string, size int64) []string {
	s.insist(s.ctx, s.now()+serviceWithin, noService, func() record.Op { return s.send(s.ctx, g, s.load.put(key, size)) })
	files, _ := s.locate(s.ctx, g, key)
	return files
}

// holders returns the hosts, on any machine, whose disks have any of these files.
func (s *storm) holders(files ...string) []int {
	own := slices.DeleteFunc(slices.Clone(s.hosts), func(d int) bool { return !slices.ContainsFunc(files, s.Devices[d].holds) })
	return slices.Concat(gather(s.ctx, s.run, own)...)
}

// copiesAsleep overwrites a key, and closes the lids over every copy of the new version, spare ones too.
func (s *storm) copiesAsleep() {
	name := key("album", 0, s.scene, 0)
	var files []string
	if s.machine() == 0 {
		s.store(s.local[0], name, 900_000)
		files = s.store(s.local[0], name, 900_000)
	}
	if files = gather(s.ctx, s.run, files)[0]; len(files) != 1 {
		s.find(noService, fmt.Sprintf("%s is in the blocks %v", name, files))
		return
	}
	if homes := s.homesOf(s.holders(files[0])); homes < 2 {
		s.find(fewCopies, fmt.Sprintf("%s was acknowledged with copies in %d homes", name, homes))
	}
	pause(s.ctx, 3*time.Second)
	from := s.now()
	var asleep []int
	for holders := s.holders(files[0], spare(files[0])); len(holders) > len(asleep); holders = s.holders(files[0], spare(files[0])) {
		asleep = holders
		s.apply(Sleep, asleep)
		pause(s.ctx, time.Second) // a copy may have been on its way
	}
	s.dropCaches(s.ctx)
	for range 3 {
		s.together(s.ctx)
		each(s.local[:min(6, len(s.local))], 6, func(i, g int) {
			op := record.Op{Kind: record.Get, Key: name, Expect: record.Refused, Within: promptRead}
			if i%2 == 1 {
				op.Kind, op.Offset, op.Length = record.Range, 500_000, 1000
			}
			s.send(s.ctx, g, op)
		})
	}
	s.together(s.ctx)
	s.apply(Wake, asleep)
	s.note("copies-asleep", asleep, from)
}

// spares closes the lids over a photo's required copies, one by one so that seats can move. It must then be read from a
// spare copy. Once it is overwritten, that copy must not be shown again.
func (s *storm) spares() {
	name, file := s.sparedPhoto()
	if name == "" {
		s.find(noSpare, "no photo has a spare copy")
		return
	}
	from, asleep := s.now(), s.holders(file)
	for _, d := range asleep {
		s.apply(Sleep, []int{d})
		pause(s.ctx, 5*time.Second)
	}
	read := func() {
		s.dropCaches(s.ctx)
		deadline := s.together(s.ctx) + promptRead
		each(s.local[:min(6, len(s.local))], 6, func(i, g int) {
			op := record.Op{Kind: record.Get, Key: name}
			if i%2 == 1 {
				op.Kind, op.Offset, op.Length = record.Range, 10_000, 20_000
			}
			s.insist(s.ctx, deadline, noSpare, func() record.Op { return s.send(s.ctx, g, op) })
		})
		s.together(s.ctx)
	}
	if read(); s.machine() == 0 {
		s.store(s.local[0], name, 140_000)
	}
	read()
	s.until(s.ctx, s.to)
	s.apply(Wake, asleep)
	s.note("holders-asleep", asleep, from)
}

// sparedPhoto waits for one of the first photos to have a spare copy, and returns its key and its block.
func (s *storm) sparedPhoto() (name, file string) {
	for n, deadline := 0, s.from+copiesWithin; s.together(s.ctx) < deadline && pause(s.ctx, 100*time.Millisecond); n++ {
		name = s.load.photo(n % photosEach)
		files, _ := s.locate(s.ctx, s.local[0], name)
		if files = gather(s.ctx, s.run, files)[0]; len(files) == 1 && s.homesOf(s.holders(files[0], spare(files[0]))) > s.homesOf(s.holders(files[0])) {
			return name, files[0]
		}
	}
	return "", ""
}

func (r *run) homesOf(hosts []int) int {
	homes := map[string]bool{}
	for _, d := range hosts {
		homes[r.Devices[d].Home] = true
	}
	return len(homes)
}

// darkHome destroys the largest home the moment that a write with a block there has been acknowledged.
func (s *storm) darkHome() {
	home := s.largestHome()
	s.take(home, len(home), s.from, s.to)
	spared := s.take(s.gateways, (len(s.gateways)+3)/4, s.from, s.to)
	s.rage(4, pauses)
	s.until(s.ctx, s.part(0.3))
	if s.Devices[home[0]].Dir != "" {
		g := s.local[max(0, slices.IndexFunc(s.local, func(g int) bool { return slices.Contains(spared, g) }))]
		for n, hit := 0, false; !hit && s.now() < s.part(0.8) && s.ctx.Err() == nil; n++ {
			for _, file := range s.store(g, key("own", g, s.scene, n), 50_000) {
				hit = hit || slices.ContainsFunc(home, func(d int) bool { return s.Devices[d].holds(file) })
			}
		}
		s.apply(Wipe, home)
		s.note("dark-home", home, s.now())
	}
	s.tasks.Wait()
	for _, d := range home {
		s.dark[d] = true
	}
}

// busiest returns the hosts with a seat in the partition that has the most records, where a lost disk matters most.
func (s *storm) busiest() []int {
	var fullest seat
	all := s.seats(s.ctx)
	for _, p := range slices.Sorted(maps.Keys(all)) {
		for _, view := range all[p] {
			if view.Records > fullest.Records {
				fullest = view
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(s.hosts), func(d int) bool { return !slices.Contains(fullest.Seats, s.Devices[d].Key) })
}
