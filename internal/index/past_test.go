package index_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// shortGeneration keeps the tests that outlast the retention quick.
const shortGeneration = 2 * time.Minute

func (s scene) versions(gw *indextest.Gateway, query index.HistoryQuery) (all []index.Version) {
	s.t.Helper()
	err := gw.History(s.t.Context(), s.Bucket, query, func(page []index.Version) error {
		all = append(all, page...)
		return nil
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return all
}

// remembers fails unless the key has had these values, the newest first. The current one has a star.
func (s scene) remembers(key string, want ...string) {
	s.t.Helper()
	var got []string
	for _, v := range s.versions(s.gw, index.HistoryQuery{First: name(key), Last: new(name(key))}) {
		got = append(got, string(v.Record.Entry.Summary)+map[bool]string{true: "*"}[v.Current])
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("%s has had %q, not %q", key, got, want)
	}
}

// putEdited sends a record to one seat, after edit has changed what the certificate gives it.
func (s scene) putEdited(
	to *indextest.Host, bucket index.Bucket, r index.Record, edit func(*index.Record), earlier ...wire.Attempt,
) wire.Status {
	s.t.Helper()
	cert := s.cert(s.gw, bucket, r.Entry)
	r = cert.Attest(r, time.Now())
	r.By = index.TagOf(s.gw.Key)
	edit(&r)
	item, _ := record.Sign(s.gw.Member, bucket, r, s.Latest().Generation, nil)
	item = s.Endorse(s.gw.Member, item)
	request := wire.Request[wire.PutRequest]{Partition: bucket.Partition(), Body: wire.PutRequest{Bucket: bucket, Body: item.Body, Cert: cert}}
	request.Body.Earlier = earlier
	outline, _ := record.OutlineOf(item.Body)
	asking := request
	asking.Body.Body = codec.Marshal(outline)
	endorsed, err := wire.Endorse.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: to.Key}, asking)
	s.want(err, nil)
	reply, err := wire.Put.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: to.Key}, request)
	s.want(err, nil)
	want := reply.Header.Status
	if want == wire.OverQuota { // each seat minds its own room, whoever has endorsed the record
		want = wire.OK
	}
	if endorsed.Header.Status != want {
		s.t.Errorf("its endorsement has status %d, and its put %d", endorsed.Header.Status, reply.Header.Status)
	}
	return reply.Header.Status
}

func (s scene) letGo() index.Forget {
	s.t.Helper()
	through, err := s.gw.Cut(s.t.Context(), s.Bucket)
	leave := index.SignForget(rostertest.RecoveryOf(s.Bucket.Owner), s.Bucket.ID(), through)
	if err = errors.Join(err, s.gw.DropPast(s.t.Context(), s.Bucket, leave)); err != nil {
		s.t.Fatal(err)
	}
	time.Sleep(30 * time.Second)
	return leave
}

func TestADeletedRecordStaysForThirtyGenerationsOnEverNewSeats(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 8, Hints: true, Generation: shortGeneration}, func(s scene) {
		s.put("a", "1", upload.ID)
		s.age(3) // the time counts from the deletion
		s.put("a", "")
		deleted := s.Latest().Generation
		for _, h := range s.Seats() {
			h.Sleep()
			s.replaced(time.Minute, h)
			h.Restore(nil)
			h.Start()
		}
		named, err := s.Collector().Named(s.t.Context(), s.Bucket.Partition(), [][16]byte{upload.ID})
		kept, keptErr := s.Collector().Kept(s.t.Context(), s.Bucket.Partition(), [][16]byte{upload.ID})
		if len(named) != 0 || !kept[upload.ID] || err != nil || keptErr != nil {
			s.t.Fatalf("named %v, %v; kept %v, %v", named, err, kept, keptErr)
		}
		s.age(deleted + index.Retention - s.Latest().Generation)
		time.Sleep(shortGeneration / 2)
		s.remembers("a", "*", "1")
		s.garbage(false)
		s.age(2)
		s.garbage(false) // an undo may have read it just before it went
		s.age(1)
		s.garbage(true)
		s.remembers("a")
		s.Await(time.Minute, "an empty partition", func() bool { return s.Converged() && s.Latest().Records == 0 })
	})
}

// One seat has only the first write, and one only the second.
func TestHistoryJoinsWhatSeatsHave(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		seats := s.Seats()
		s.only(seats[0], seats[1])
		s.put("a", "1")
		time.Sleep(time.Second)
		between := time.Now()
		s.only(seats[1], seats[2])
		s.put("a", "2")
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Survey.Method })
		all := s.versions(s.seeing("owner", seats[0], seats[2]), index.HistoryQuery{ChangedAfter: between})
		if len(all) != 2 || !all[0].Current || all[1].Current || all[0].Record.Parent != all[1].Record.Entry.Stamp {
			s.t.Fatalf("%+v", all)
		}
		s.drop(nil)
		s.Await(time.Minute, "one digest", s.Converged)
	})
}

func TestHistoryIsPagedWithinAName(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		for range 12 {
			for _, key := range []string{"a", "b"} {
				r, generation := s.next(s.gw, key, key)
				r.Detail = make([]byte, wire.HistoryPage/5)
				if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation); err != nil {
					s.t.Fatal(err)
				}
			}
		}
		all := s.versions(s.gw, index.HistoryQuery{})
		for i, v := range all {
			if v.Current != (i%12 == 0) || i%12 > 0 && all[i-1].Record.Parent != v.Record.Entry.Stamp {
				s.t.Fatalf("version %d is out of place", i)
			}
		}
		if since := s.versions(s.gw, index.HistoryQuery{ChangedAfter: time.Now()}); len(all) != 24 || len(since) != 0 {
			s.t.Fatalf("%d versions, and %d of names that have changed since now", len(all), len(since))
		}
	})
}

// A standby that kept the loser by its own count would differ from the seats for a month.
func TestAStandbyThatWasAwayComesToTheSeatsDigest(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true, Generation: shortGeneration}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		standby := s.besides(s.Seats())[0]
		standby.Sleep()
		s.put("a", "2")
		s.age(3)
		standby.Wake()
		s.Await(shortGeneration, "the seats' digest", func() bool {
			return standby.Server.Store.Status(s.Bucket.Partition()).Sum.String() == s.Latest().Digest
		})
	})
}

func TestSeatsRefuseARecordThatLiesAboutItsMaking(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Hour)
		for lie, edit := range map[string]func(*index.Record){
			"an earlier time": func(r *index.Record) { r.Taken -= (index.Leeway + time.Second).Milliseconds() },
			"a later time":    func(r *index.Record) { r.Taken += (index.Leeway + time.Second).Milliseconds() },
			"no time":         func(r *index.Record) { r.Taken = 0 },
			"no parent":       func(r *index.Record) { r.Parent = index.Stamp{} },
			"another device":  func(r *index.Record) { r.By[0]++ },
			"an old ticket":   func(*index.Record) { time.Sleep(index.Leeway + time.Second) },
		} {
			r, _ := s.next(s.gw, "a", lie)
			for _, h := range s.Seats() {
				if s.putEdited(h, s.Bucket, r, edit) == wire.OK {
					s.t.Errorf("a seat took a record with %s", lie)
				}
			}
		}
		r, _ := s.next(s.gw, "a", "2")
		if status := s.putEdited(s.Seats()[0], s.Bucket, r, func(*index.Record) {}); status != wire.OK {
			s.t.Fatalf("a true record has status %d", status)
		}
	})
}

func TestASlowWriteIsDatedAnew(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		r, generation := s.next(s.gw, "a", "1")
		time.Sleep(time.Hour)
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation); err != nil {
			s.t.Fatal(err)
		}
		if age := time.Since(time.UnixMilli(s.versions(s.gw, index.HistoryQuery{})[0].Record.Taken)); age > 5*time.Second {
			s.t.Fatalf("it is dated %s ago", age)
		}
	})
}

func TestWrongClocksOnSeatsStopNoWrite(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, ahead := range [][]time.Duration{{year, 0, 0}, {-year, 0, 0}, {year, -year, time.Hour}} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				seats := s.Seats()
				for i, h := range seats {
					h.SetClock(ahead[i])
				}
				for without := range seats {
					s.gw = s.seeing("owner", slices.Delete(slices.Clone(seats), without, without+1)...)
					s.within(aWrite+delay, "a write", func() { s.put("a", fmt.Sprint(without)) })
					taken := time.UnixMilli(s.versions(s.gw, index.HistoryQuery{})[0].Record.Taken)
					if ahead[1] == 0 && time.Since(taken).Abs() > 5*time.Second {
						s.t.Fatalf("one wrong clock has dated a write %v", taken)
					}
					s.Await(time.Minute, "one digest", s.Converged)
				}
			})
		})
	}
}

func TestOnlyTheOwnerReadsThePast(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.grant(s.friend(true))
		friend := s.Gateway("friend")
		err := friend.History(s.t.Context(), s.Bucket, index.HistoryQuery{}, func([]index.Version) error { return nil })
		if _, cut := friend.Cut(s.t.Context(), s.Bucket); !errors.Is(err, index.ErrDenied) || !errors.Is(cut, index.ErrDenied) {
			s.t.Fatal(err, cut)
		}
	})
}

func TestOnlyThePhraseShortensThePast(t *testing.T) {
	play(t, indextest.Options{Homes: 6, Generation: shortGeneration}, func(s scene) {
		post := func(leave index.Forget) {
			reserved, err := s.gw.Reserve(s.t.Context(), s.Bucket, record.ForgetName)
			if err == nil {
				_, err = s.gw.Put(s.t.Context(), s.Bucket, leave.Record(reserved.Stamp), reserved.Generation)
			}
			if err != nil {
				s.t.Fatal(err)
			}
			s.age(1)
			time.Sleep(shortGeneration / 2)
		}
		s.put("a", "1", upload.ID)
		s.put("a", "2")
		through, _ := s.gw.Cut(s.t.Context(), s.Bucket)
		recovery := rostertest.RecoveryOf(s.Bucket.Owner)
		post(index.SignForget(s.gw.Member, s.Bucket.ID(), through))
		post(index.SignForget(recovery, index.BucketID{1}, through))
		post(index.SignForget(recovery, s.Bucket.ID(), index.Since{Generation: 1000}))
		s.remembers("a", "2*", "1")

		leave := s.letGo()
		s.remembers("a", "2*")
		s.put("a", "3")
		post(leave)
		s.remembers("a", "3*", "2")
		s.age(1)
		s.garbage(true)
	})
}

// A stolen device can write a policy that says that the bucket was deleted, whatever it holds.
func TestRaisingTheFloorDestroysNothing(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3, Generation: shortGeneration}, func(s scene) {
		s.put("a", "1", upload.ID)
		s.age(index.Retention + 1)
		reserved, _ := s.gw.Reserve(s.t.Context(), s.Bucket, index.PolicyName)
		floor, _ := index.NextFloor(0, reserved.Stamp)
		policy := index.Record{Entry: index.Entry{Stamp: reserved.Stamp, Deleted: true}, Floor: floor}
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, policy, reserved.Generation); err != nil {
			s.t.Fatal(err)
		}
		s.age(index.Retention)
		s.remembers("a", "1")
		s.garbage(false)
		s.age(4)
		s.garbage(true)
	})
}

// The second record has the first one's name and stamp, and names none of its blocks.
func TestAnotherBodyUnderAStampDisplacesNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1", upload.ID)
		twin := index.Record{Entry: s.versions(s.gw, index.HistoryQuery{})[0].Record.Entry}
		s.put("a", "2")
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, twin, 1); err != nil {
			s.t.Fatal(err)
		}
		s.remembers("a", "2*", "1", "1")
		if kept, _ := s.Collector().Kept(s.t.Context(), s.Bucket.Partition(), [][16]byte{upload.ID}); !kept[upload.ID] {
			s.t.Fatal("the first one's blocks are not kept")
		}
	})
}

func TestAThiefWhoFillsThePastStopsNoRemedy(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.Roster.SetQuota(1) // leaves the least, 16 MiB
		s.put("a", "1")
		s.put("b", "1")
		write := func(gw *indextest.Gateway, key, value string, size int, undoes bool) error {
			r, generation := s.next(gw, key, value)
			r.Detail, r.Undoes = make([]byte, size), undoes
			_, err := gw.Put(s.t.Context(), s.Bucket, r, generation)
			return err
		}
		thief := s.Gateway("owner")
		for _, junk := range []struct {
			value  string
			undoes bool
		}{{"junk", false}, {"", false}, {"junk", true}} {
			var err error
			for n := 0; err == nil && n < 40; n++ {
				err = write(thief, "junk", junk.value, 1<<20, junk.undoes)
			}
			if !errors.Is(err, index.ErrPastFull) || !errors.Is(err, index.ErrQuota) {
				s.t.Fatalf("%+v ends with %v", junk, err)
			}
		}
		s.put("a", "")
		s.remembers("a", "*", "1")
		if err := write(s.gw, "a", "1", 1<<20, true); err != nil {
			s.t.Fatalf("an undo: %v", err)
		}
		s.put("lock", "1")
		s.put("lock", "")
		if err := write(s.gw, "new", "1", 1<<20, false); !errors.Is(err, index.ErrPastFull) {
			s.t.Fatalf("a new object: %v", err)
		}
		_ = s.Seats()[0].Server.Store.View(0, func(tx *store.Tx) error {
			if kept := tx.Usage(store.History(s.Bucket.Owner)); kept > 66<<20 {
				s.t.Errorf("%d MiB are kept", kept>>20)
			}
			return nil
		})
		s.letGo()
		if err := write(s.gw, "new", "1", 1<<20, false); err != nil {
			s.t.Fatalf("once the past is forgotten: %v", err)
		}
	})
}

// A thief has sent an overwrite to the liar alone. The hosts that the liar proposes have that, and not what it replaced.
// From level 4, no seat would vote for that start.
func TestALyingProposerCannotLeaveTheLoserOut(t *testing.T) {
	play(t, indextest.Options{Homes: 14, Level: level.Checks}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		r, generation := s.next(s.gw, "a", "encrypted")
		overwrite, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
		l := s.corrupt()
		for _, h := range l.spares {
			_ = h.Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error { tx.Follow(overwrite); return nil })
		}
		chain, _ := l.decide(l.recruit(l.spares))
		l.announce(chain)
		s.drop(nil)
		s.remembers("a", "encrypted*", "1")
	})
}

// A slow reader has found a failed write on one seat, which then leaves. The others have taken a later write meanwhile.
func TestAWriteThatWasReadStaysInTheHistory(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("k", "old")
		seats := s.Seats()
		reader := s.seeing("owner", seats[:2]...)
		s.expect(reader, "k", "old")
		s.abandon(seats[0], "k", "read")
		later, generation := s.next(s.gw, "k", "later")
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return call.Method == wire.Survey.Method || from == s.gw.Key && call.To == seats[0].Key
		})
		go func() { _, _ = s.gw.Put(s.t.Context(), s.Bucket, later, generation) }()
		time.Sleep(delay) // so it is stored between the read and its write-back
		s.expect(reader, "k", "read")
		seats[0].Kill()
		s.remembers("k", "later*", "read", "old")
	})
}
