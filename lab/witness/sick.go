package witness

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

// sickDisk has one busy host's disk first spoil all its blocks, and then go away, while the host keeps running.
func (s *storm) sickDisk() {
	victim := s.take(s.busiest(), 1, s.from, s.to)
	s.during("rotting-disk", Rot, Mend, victim, s.part(0.05), s.part(0.3))
	s.during("unplugged-disk", Unplug, Replug, victim, s.part(0.35), s.to)
	s.rage(4, pauses)
}

// fitDisk moves a seat of the fullest partition to a disk that can fail, and lets it take its seats again.
func (s *storm) fitDisk() {
	s.victim = s.take(s.busiest(), 1, 0, 0)
	s.apply(FitDisk, s.victim)
	s.awaitSeats(s.ctx, s.together(s.ctx)+seatsWithin)
}

// failingDisk fails one running host's disk, with no other fault. No request may fail, and its blocks must come to
// be in three other homes while it stays so.
func failingDisk(how Action) func(*storm) {
	return func(s *storm) {
		s.until(s.ctx, s.part(0.15))
		var files []string
		for _, d := range s.victim {
			if s.Devices[d].Dir != "" {
				files = s.Devices[d].files()
			}
		}
		files = slices.Concat(gather(s.ctx, s.run, files)...)
		files = s.among(files, func(homes int) bool { return homes >= 2 })
		from := s.now()
		s.apply(how, s.victim)
		s.until(s.ctx, s.to)
		// A block that is in no other home has been collected.
		for deadline := s.to + copiesWithin; len(files) > 0 && s.together(s.ctx) < deadline && pause(s.ctx, 2*time.Second); {
			files = s.among(files, func(homes int) bool { return homes == 1 || homes == 2 })
		}
		s.logf("%d of the blocks of %v lack a third copy after %.1f s", len(files), s.names(s.victim), (s.now() - from).Seconds())
		for _, file := range files[:min(len(files), 4)] {
			if holders := s.holders(file); s.machine() == 0 {
				s.find(fewCopies, fmt.Sprintf("%s of %v was not copied to a third home. It is on %v, and %s", file, s.names(s.victim), s.names(holders), s.describe(file)))
			}
		}
		if s.machine() == 0 {
			s.checkReported()
		}
		s.pending.Wait()
		if how == Stall {
			s.apply(Unstall, s.victim)
		} else {
			s.apply(Refit, s.victim)
			s.apply(Start, s.victim)
		}
		s.note(string(how), s.victim, from)
	}
}

// describe says which of this machine's keys has a block in its current version.
func (s *storm) describe(file string) string {
	s.mu.Lock()
	keys := slices.Sorted(maps.Keys(s.written))
	s.mu.Unlock()
	var said atomic.Value
	said.Store("no key that this machine wrote has it")
	each(keys, 64, func(i int, key string) {
		if files, _ := s.locate(s.ctx, s.local[i%len(s.local)], key); slices.Contains(files, file) {
			said.Store("is part of " + key)
		}
	})
	return said.Load().(string)
}

// checkReported demands that a member's keyroute status names the victim's disk as not working.
func (s *storm) checkReported() {
	var status struct {
		Homes []struct {
			Laptops []struct {
				Name  string
				Fault string `json:"disk_fault"`
			}
		}
	}
	_, err := s.Devices[s.local[0]].Control(s.ctx, http.MethodGet, "/v1/status", &status)
	for _, home := range status.Homes {
		for _, laptop := range home.Laptops {
			if laptop.Fault != "" && slices.Contains(s.names(s.victim), laptop.Name) {
				return
			}
		}
	}
	s.find(notReported, fmt.Sprintf("the status names no fault of %v (error: %v)", s.names(s.victim), err))
}

// flakyDisk has a busy seat's disk hang and come back several times in a storm, and then fail for good.
func (s *storm) flakyDisk() {
	s.taken[s.victim[0]] = []record.Fault{{Start: s.from, End: s.to}}
	s.rage(3, pauses, kills, cuts)
	for at := s.part(0.05); at < s.part(0.6); {
		to := at + s.between(0.5, 12)
		s.until(s.ctx, at)
		s.apply(Stall, s.victim)
		s.until(s.ctx, to)
		s.apply(Unstall, s.victim)
		at = to + s.between(0.5, 4)
	}
	s.apply(Break, s.victim)
	s.until(s.ctx, s.to)
	s.apply(Refit, s.victim)
	s.apply(Start, s.victim)
	s.note("flaky-disk", s.victim, s.from)
}

// among returns the blocks for which keep accepts the number of homes that have them, without the victim's copy.
func (s *storm) among(files []string, keep func(homes int) bool) []string {
	inventory, own := s.inventory(), map[string][]int{}
	for _, file := range files {
		own[file] = slices.DeleteFunc(inventory[file], func(d int) bool { return slices.Contains(s.victim, d) })
	}
	held := gather(s.ctx, s.run, own)
	return slices.DeleteFunc(files, func(file string) bool {
		var hosts []int
		for _, part := range held {
			hosts = append(hosts, part[file]...)
		}
		return !keep(s.homesOf(hosts))
	})
}

// garbledDisk flips bits in the index and the roster of a seat of the fullest partition, while it runs and again while
// it is stopped. It must start, and no request may fail.
func (s *storm) garbledDisk() {
	victim := s.take(s.busiest(), 1, s.from, s.to)
	s.until(s.ctx, s.part(0.1))
	s.apply(Garble, victim)
	s.until(s.ctx, s.part(0.6))
	for _, a := range []Action{Kill, Garble, Start} {
		s.apply(a, victim)
	}
	s.note(string(Garble), victim, s.part(0.1))
}
