package witness

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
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

// soundDisk has no fault. Its waits are those to compare a failing disk's with.
func (s *storm) soundDisk() { s.until(s.ctx, s.to) }

// failingDisk fails one running host's disk, with no other fault. No request may fail. While the disk stays so, the
// blocks that it had and the blocks written meanwhile must come to be in three other homes, unless they are garbage.
func failingDisk(how Action) func(*storm) {
	return func(s *storm) {
		s.until(s.ctx, s.part(0.15))
		var had []string
		for _, d := range s.victim {
			if s.Devices[d].Dir != "" {
				had = s.Devices[d].files()
			}
		}
		had = slices.Concat(gather(s.ctx, s.run, had)...)
		from := s.now()
		s.apply(how, s.victim)
		s.until(s.ctx, s.to)
		s.tasks.Wait()
		s.pending.Wait()
		s.demandThree(s.owed(had), s.to+copiesWithin, from)
		if s.machine() == 0 {
			s.checkReported()
		}
		s.together(s.ctx) // or the victim's machine would mend the disk while the first is still asking about it
		if how == Stall {
			s.apply(Unstall, s.victim)
		} else {
			s.apply(Refit, s.victim)
			s.apply(Start, s.victim)
		}
		s.note(string(how), s.victim, from)
	}
}

// demandThree waits for blocks to be in three homes without the victims, whose fault began at a time.
func (s *storm) demandThree(files []string, deadline, from time.Duration) {
	owed := len(files)
	for ; ; pause(s.ctx, 2*time.Second) {
		if files = s.short(files); len(files) == 0 || s.together(s.ctx) > deadline || s.ctx.Err() != nil {
			break
		}
	}
	s.logf("%d of %d blocks lack a third copy, %.1f s after the fault of %v", len(files), owed, (s.now() - from).Seconds(), s.names(s.victim))
	for _, file := range files[:min(len(files), shown)] {
		if holders := s.holders(file); s.machine() == 0 {
			s.find(fewCopies, fmt.Sprintf("%s is only on %v, and %v do not count", file, s.names(holders), s.names(s.victim)))
		}
	}
}

// owed returns the blocks of current versions that are among those given, or whose key was written in this scene.
func (s *storm) owed(had []string) []string {
	deadline := s.together(s.ctx) + serviceWithin
	keys := slices.Sorted(maps.Keys(s.written))
	blocks := make([][]string, len(keys))
	slices.Sort(had)
	each(keys, min(64, 8*len(s.local)), func(i int, key string) {
		var err error
		for blocks[i], err = s.locate(s.ctx, s.local[i%len(s.local)], key); err != nil; blocks[i], err = s.locate(s.ctx, s.local[0], key) {
			if s.now() > deadline || !pause(s.ctx, time.Second) {
				s.find(noService, err.Error())
				return
			}
		}
		blocks[i] = slices.DeleteFunc(blocks[i], func(file string) bool {
			_, was := slices.BinarySearch(had, file)
			return !was && !s.written[key]
		})
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(gather(s.ctx, s.run, slices.Concat(blocks...))...))))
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
	_, err := s.Devices[s.local[0]].Control(s.ctx, http.MethodGet, "/v1/status?data=none", &status) // the sample of objects may take 40 s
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

// short returns those of the blocks that are in fewer than three homes, without the victim's copy.
func (s *storm) short(files []string) []string {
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
		return s.homesOf(hosts) >= 3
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
