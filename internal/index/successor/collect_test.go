package successor_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// generation is short, so that the 30 for which records are kept pass quickly.
const generation = 2 * time.Minute

// outlast is longer than any record is kept that nobody needs.
const outlast = 40 * generation

func long(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it takes seconds")
	}
}

func collecting(homes int) indextest.Options {
	return indextest.Options{Homes: homes, Hints: true, Generation: generation}
}

// upload writes a key with an upload of its own, and returns what a holder of its blocks would know.
func (p place) upload(key string) index.Upload {
	p.t.Helper()
	id := name(fmt.Sprint(key, p.bucket))
	return index.Upload{ID: id, Generation: p.put(key, key, id), Member: p.gw.Member.Key()}
}

// orphan is an upload of the same time and writer, which no record has ever named.
func orphan(like index.Upload) index.Upload {
	like.ID[0]++
	return like
}

// wantGarbage fails unless a holder is told that just the wanted ones among the uploads are garbage.
func (s scene) wantGarbage(why string, among []index.Upload, want ...index.Upload) {
	s.t.Helper()
	got, err := s.holder.Poll(s.t.Context(), s.Bucket.Partition(), among)
	for i, u := range among {
		if slices.Contains(got.Unopposed, u.ID) != slices.Contains(want, u) {
			s.t.Fatalf("%s: upload %d is garbage: %v (%v)", why, i, slices.Contains(got.Unopposed, u.ID), err)
		}
	}
}

// filed counts the kept records of the original bucket on the emptiest seat of an index.
func (s scene) filed(in roster.Successor) int {
	var counts []int
	for _, h := range s.seats(in) {
		count := 0
		_ = h.Indexes.Find(in.ID).Store.View(s.Bucket.Partition(), func(tx *store.Tx) error {
			for range tx.Past(s.Bucket.ID(), record.NameStamp{Stamp: record.Stamp{Counter: 1<<64 - 1}}) {
				count++
			}
			return nil
		})
		counts = append(counts, count)
	}
	return slices.Min(counts)
}

func (s scene) awaitFiled(in roster.Successor, records int) {
	s.t.Helper()
	s.Await(10*time.Minute, fmt.Sprint(records, " records are filed"), func() bool { return s.filed(in) == records })
}

// restore has a member's device go through a restore, which copies nothing.
func (s scene) restore(gw *indextest.Gateway, into roster.Successor) {
	s.Roster.Leave(gw.Key, into.ID)
	s.Roster.Restored(gw.Key, into.ID)
}

func TestAStuckPartitionKeepsItsBlocksUntilTheirMemberLetsGo(t *testing.T) {
	long(t)
	play(t, collecting(7), func(s scene) {
		copied, left := s.in(original).upload("copied"), s.in(original).upload("left")
		s.loseMajority(original)
		next := s.Succeed(s.running()...)
		s.restore(s.gw, next)
		s.in(next).put("copied", "copied", copied.ID)
		fresh := s.in(next).upload("fresh")
		all := []index.Upload{copied, left, orphan(left), fresh, orphan(fresh)}
		s.wantGarbage("at once", all)
		time.Sleep(outlast)
		s.wantGarbage("new blocks do not wait for the stuck partition", all, orphan(fresh))

		s.Roster.LetGo(s.Gateway("another").Member.Key(), next.ID)
		s.wantGarbage("another has let go", all, orphan(fresh))
		s.Roster.LetGo(s.gw.Member.Key(), next.ID)
		time.Sleep(5 * generation)
		s.wantGarbage("the owner has let go", all, left, orphan(fresh)) // nothing says whose orphan(left) is
		s.awaitFiled(next, 0)
	})
}

func TestAGuestWhoLetsGoFreesNothingOfAnAbsentOwners(t *testing.T) {
	long(t)
	play(t, collecting(7), func(s scene) {
		guest := s.Gateway("guest")
		written, owners := s.in(original).upload("a"), orphan(s.in(original).upload("b"))
		written.Member = guest.Member.Key()
		s.loseMajority(original)
		next := s.Succeed(s.running()...)
		s.restore(guest, next)
		s.Roster.LetGo(guest.Member.Key(), next.ID)
		all := []index.Upload{written, orphan(written), owners}
		s.wantGarbage("before the record is filed", all)
		time.Sleep(outlast)
		s.wantGarbage("long after", all)
		s.restore(s.gw, next)
		s.Roster.LetGo(s.gw.Member.Key(), next.ID)
		time.Sleep(5 * generation)
		s.wantGarbage("both have let go", all, written)
	})
}

func TestFiledRecordsOutliveEveryLaptopThatHadThem(t *testing.T) {
	long(t)
	play(t, collecting(7), func(s scene) {
		for i := range 20 {
			s.in(original).put(fmt.Sprint(i), "value")
		}
		s.Revoke(s.gw.Key) // whose records seats doubt, when they could become current
		s.loseMajority(original)
		survivors := s.running()
		next := s.Succeed(survivors...)
		s.awaitFiled(next, 20)
		s.Dismiss(slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool { return h.Server != nil })...)
		s.Grow(5)
		for _, h := range survivors {
			time.Sleep(generation)
			s.Dismiss(h)
			h.Kill()
		}
		time.Sleep(outlast)
		s.awaitServing(next)
		s.awaitFiled(next, 20)
		s.gw = s.Gateway("owner")
		place{s, s.gw.For(next.ID), s.Bucket}.expect("1", "")
	})
}

func TestFilingGoesOnAfterRestarts(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 7, Hints: true, Commit: 20 * time.Millisecond}, func(s scene) {
		const records = 2500
		s.in(original).fill(records)
		s.loseMajority(original)
		survivors := s.running()
		next := s.Succeed(survivors...)
		s.Await(time.Minute, "filing begins", func() bool { return s.filed(next) > 0 })
		if s.filed(next) == records {
			s.t.Fatal("filing was over too soon")
		}
		for _, h := range survivors {
			h.Kill()
		}
		for _, h := range survivors {
			h.Start()
		}
		s.awaitFiled(next, records)
	})
}

func TestNothingOfAMembersIsCollectedDuringTheirRestore(t *testing.T) {
	play(t, collecting(5), func(s scene) {
		failed := orphan(s.in(original).upload("a"))
		next := s.Succeed(s.Hosts...)
		time.Sleep(4 * generation)
		all := []index.Upload{failed}
		s.wantGarbage("the successor is needless", all, failed)
		s.Roster.Leave(s.gw.Key, next.ID)
		s.wantGarbage("a restore may be about to name it", all)
		s.Roster.Restored(s.gw.Key, next.ID)
		s.wantGarbage("the restore has ended", all, failed)
		if s.filed(next) > 0 {
			s.t.Fatal("records were filed from a partition that serves")
		}
	})
}

func TestAForgedSuccessorStopsNoCollection(t *testing.T) {
	play(t, collecting(5), func(s scene) {
		named := s.in(original).upload("a")
		s.Roster.AddSuccessor(roster.PartitionsOf(s.Bucket.Partition()), identity.Key{1}, identity.Key{2})
		time.Sleep(4 * generation)
		s.wantGarbage("nobody uses it", []index.Upload{named, orphan(named)}, orphan(named))
	})
}

func TestABlockWaitsForItsOwnSuccessorAndEveryLaterOneInUse(t *testing.T) {
	play(t, collecting(5), func(s scene) {
		partition := roster.PartitionsOf(s.Bucket.Partition())
		s.Roster.AddRival(1, partition, indextest.Keys(s.Hosts[:3])...)
		s.Roster.AddRival(1, partition, indextest.Keys(s.Hosts[2:])...)
		lower, higher := s.Roster.Current().Successors()[0], s.Roster.Current().Successors()[1]
		s.awaitServing(lower)
		s.awaitServing(higher)
		s.restore(s.gw, lower)
		first := s.in(lower).upload("first")
		s.restore(s.gw, higher)
		second, moved := s.in(higher).upload("second"), orphan(first)
		s.in(higher).put("moved", "moved", moved.ID)
		unheard := orphan(second)
		unheard.ID[1]++
		unheard.Generation = roster.Successor{Number: 1, ID: roster.Hash{7}}.FirstGeneration()
		time.Sleep(4 * generation)
		all := []index.Upload{first, second, moved, unheard, orphan(second)}
		s.wantGarbage("all serve", all, orphan(second))

		s.wreck(higher)
		s.wantGarbage("the later one is silent", all)
	})
}

func TestUploadsCountAsNamedInAnyIndexInUse(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		old := s.in(original).upload("old")
		next := s.Succeed(s.Hosts...)
		s.restore(s.gw, next)
		fresh := s.in(next).upload("fresh")
		named := func() map[[16]byte]bool {
			start := time.Now()
			got, err := s.holder.Named(s.t.Context(), s.Bucket.Partition(), [][16]byte{old.ID, fresh.ID, orphan(fresh).ID})
			if err != nil || time.Since(start) > 3*time.Second {
				s.t.Fatalf("after %s: %v", time.Since(start), err)
			}
			return got
		}
		if got := named(); len(got) != 2 || !got[old.ID] || !got[fresh.ID] {
			s.t.Fatalf("while both serve, %v are named", got)
		}
		s.wreck(original)
		if got := named(); !got[fresh.ID] || got[orphan(fresh).ID] {
			s.t.Fatalf("while the original is stuck, %v are named", got)
		}
	})
}

// loseGuestsWrite has a guest restore, after their write has reached only seats that are then lost. The owner is away.
func (s scene) loseGuestsWrite() (written index.Upload, next roster.Successor) {
	guest, seats := s.Gateway("guest"), s.seats(original)
	for _, h := range s.Hosts {
		if !slices.Contains(seats[:4], h) {
			for _, inside := range append(indextest.Keys(seats[:4]), s.gw.Key) {
				s.Net.Cut(inside, h.Key)
				s.Net.Cut(h.Key, inside)
			}
		}
	}
	written = s.in(original).upload("a")
	written.Member = guest.Member.Key()
	for _, h := range seats[:4] {
		h.Kill()
	}
	next = s.Succeed(s.running()...)
	s.restore(guest, next)
	return written, next
}

func TestAGuestsUploadsWaitForTheOwnersThatTheGuestNames(t *testing.T) {
	play(t, collecting(8), func(s scene) {
		written, next := s.loseGuestsWrite()
		all, owner := []index.Upload{written}, s.gw.Member.Key()
		elsewhere := roster.Visit{Owner: identity.Key{1}, Partition: s.Bucket.Partition() ^ 1}
		s.Roster.LetGo(written.Member, next.ID, elsewhere, roster.Visit{Owner: owner, Partition: s.Bucket.Partition()})
		time.Sleep(4 * generation)
		s.wantGarbage("the owner holds on", all)
		s.restore(s.gw, next)
		s.Roster.LetGo(owner, next.ID)
		time.Sleep(4 * generation)
		s.wantGarbage("both have let go, but it may be of a third member's bucket", all)
	})
}

// No record of the guest's list names the bucket.
func TestAGuestWhoLetsGoFreesNothingThatOnlyLostLaptopsName(t *testing.T) {
	play(t, collecting(8), func(s scene) {
		written, next := s.loseGuestsWrite()
		s.Roster.LetGo(written.Member, next.ID)
		time.Sleep(4 * generation)
		s.wantGarbage("the lost laptops have its record", []index.Upload{written})
	})
}

func TestAPartitionThatReturnsCollectsAgainButNotWhatWasRestored(t *testing.T) {
	long(t)
	play(t, collecting(7), func(s scene) {
		old := s.in(original)
		copied, deleted, stays := old.upload("copied"), old.upload("deleted"), old.upload("stays")
		lost := s.loseMajority(original)
		next := s.Succeed(s.running()...)
		s.awaitFiled(next, 3)
		s.restore(s.gw, next)
		s.in(next).put("copied", "copied", copied.ID)
		for _, h := range lost {
			h.Start()
		}
		s.awaitServing(original)
		old.put("copied", "") // as a guest might
		old.put("deleted", "")
		time.Sleep(outlast)
		all := []index.Upload{copied, deleted, stays}
		s.wantGarbage("both serve", all, deleted)
		s.awaitFiled(next, 0)

		s.Roster.LetGo(s.gw.Member.Key(), next.ID)
		time.Sleep(6 * generation)
		s.wantGarbage("the owner has let go", all, deleted, stays)
	})
}

func TestRecordsAreFiledAnewWhenAPartitionStopsAgain(t *testing.T) {
	long(t)
	play(t, collecting(7), func(s scene) {
		s.in(original).put("a", "1")
		lost := s.loseMajority(original)
		next := s.Succeed(s.running()...)
		s.awaitFiled(next, 1)
		for _, h := range lost {
			h.Start()
		}
		time.Sleep(outlast)
		s.awaitFiled(next, 0)
		s.wreck(original)
		s.awaitFiled(next, 1)
	})
}

func TestLettingGoFreesWhatOnlyRestartedStandbysName(t *testing.T) {
	long(t)
	options := collecting(9)
	options.Level = level.Checks // which has five seats, and so four standbys
	play(t, options, func(s scene) {
		left := []index.Upload{s.in(original).upload("left")}
		time.Sleep(5 * generation)
		for _, h := range s.seats(original) {
			h.Kill()
		}
		s.Roster.SetLevel(level.Fourth)
		next := s.Succeed(s.running()...)
		s.restore(s.gw, next)
		s.awaitFiled(next, 1)
		s.Roster.LetGo(s.gw.Member.Key(), next.ID)
		for _, h := range s.running() {
			h.Start()
		}
		time.Sleep(10 * generation)
		s.wantGarbage("the owner has let go", left, left...)
	})
}
