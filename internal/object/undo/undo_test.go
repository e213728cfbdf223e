package undo_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
)

type objects = map[string]string

// The model is a map, of which a copy is kept after each step. Undos are steps too, so they are undone in their turn.
func TestAnUndoGivesWhatTheBucketHeldThen(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inStreet(t, func(s street) {
				random, keys := rand.New(rand.NewPCG(seed, 0)), []string{"a", "ab", "dir/a", "dir/b"}
				backdating := s.device("owner", func(c *object.Config) {
					c.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
				})
				now, times, states := objects{}, []time.Time{s.moment()}, []objects{{}}
				note := func() { times, states = append(times, s.moment()), append(states, maps.Clone(now)) }
				for step := range 60 {
					key, value := keys[random.IntN(len(keys))], fmt.Sprint("value ", step)
					writer := []*object.Gateway{s.owner, backdating}[random.IntN(2)]
					switch kind := random.IntN(12); {
					case kind < 4:
						s.put(writer, key, value)
						now[key] = value
					case kind < 6:
						s.put(writer, key, "")
						delete(now, key)
					case kind == 6:
						s.failThen(key, func() {
							note()
							s.put(writer, key, value)
						})
						now[key] = value
					case kind == 7:
						s.Hosts[random.IntN(len(s.Hosts))].Start()
						time.Sleep(time.Minute)
					case kind == 8:
						for key := range now {
							s.put(writer, key, "")
						}
						s.must(writer.DeleteBucket(s.t.Context(), bucket))
						clear(now)
						note()
						back := random.IntN(len(times))
						if !s.undo(undo.Scope{}, times[back]).MakesBucket {
							s.t.Fatal("the plan leaves the bucket out")
						}
						now = maps.Clone(states[back])
					default:
						scope := []undo.Scope{{}, {Key: "a"}, {Key: "dir/", Prefix: true}}[random.IntN(3)]
						back := random.IntN(len(times))
						s.undo(scope, times[back])
						for _, key := range keys {
							if scope.Key == "" || key == scope.Key || scope.Prefix && strings.HasPrefix(key, scope.Key) {
								now[key] = states[back][key]
							}
						}
						maps.DeleteFunc(now, func(_, value string) bool { return value == "" })
						if again := s.undo(scope, times[back]); again.Writes() != 0 {
							s.t.Fatalf("a second run makes %d writes", again.Writes())
						}
					}
					s.holds(now)
					note()
				}
			})
		})
	}
}

// failThen leaves a write on one seat, and runs do without that seat.
func (s street) failThen(key string, do func()) {
	s.t.Helper()
	// No seat can copy meanwhile, so the change of seats that begins a generation could not end.
	if time.Until(time.Now().Round(generation)).Abs() < time.Minute {
		time.Sleep(2 * time.Minute)
	}
	lone := s.Hosts[0].Key
	s.lost.Store(new(func(call rpc.Call) bool {
		return call.Method == wire.Survey.Method || call.Method == wire.Put.Method && call.To != lone
	}))
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	if write(ctx, s.owner, bucket, key, "failed") == nil {
		s.t.Fatal("one seat acknowledged a write")
	}
	s.lost.Store(new(func(call rpc.Call) bool {
		return call.Method == wire.Survey.Method || call.To == lone && (call.Method == wire.Reserve.Method || call.Method == wire.Put.Method)
	}))
	do()
	s.lost.Store(nil)
	time.Sleep(time.Minute)
}

func TestHistoryTellsWhatEachWriteDid(t *testing.T) {
	inStreet(t, func(s street) {
		s.put(s.owner.As(object.Caller{AccessKey: "KEY"}), "k", "1")
		before := s.moment()
		s.failThen("k", func() { s.put(s.owner, "k", "22") })
		s.put(s.owner, "k", "")
		s.undo(undo.Scope{}, before)
		h, err := undo.Read(s.t.Context(), s.owner, undo.Scope{Bucket: bucket, Key: "k"})
		s.must(err)
		var got []string
		for _, w := range h.Writes {
			got = append(got, fmt.Sprint(w.Kind, " ", w.Size, " ", w.DaysLeft, " ", w.Author.AccessKey))
		}
		want := []string{"undone 1 0 ", "deleted 0 30 ", "overwritten 2 30 ", "passed over 6 30 ", "added 1 30 KEY"}
		if !slices.Equal(got, want) || !h.Writes[0].Current || h.KeptVersions != 3 {
			s.t.Fatalf("%q, with %d kept", got, h.KeptVersions)
		}
	})
}

func TestTheTimeOfABurstTakesItBack(t *testing.T) {
	inStreet(t, func(s street) {
		saved := s.fill(20)
		s.moment()
		for key := range saved {
			s.put(s.owner, key, "")
			time.Sleep(20 * time.Second)
		}
		h, err := undo.Read(s.t.Context(), s.owner, undo.Scope{Bucket: bucket})
		s.must(err)
		if len(h.Bursts) != 2 || h.Bursts[0].Kind != undo.Deleted || h.Bursts[0].Objects != 20 {
			s.t.Fatalf("%+v", h.Bursts)
		}
		done := s.undo(undo.Scope{}, h.Bursts[0].First)
		s.holds(saved)
		s.undo(undo.Scope{}, done.Began)
		s.holds(objects{})
	})
}

func (s street) fill(n int) objects {
	saved := objects{}
	for i := range n {
		saved[fmt.Sprint(i)] = fmt.Sprint("value ", i)
		s.put(s.owner, fmt.Sprint(i), saved[fmt.Sprint(i)])
	}
	return saved
}

func TestAnInterruptedUndoIsFinishedByTheNext(t *testing.T) {
	inStreet(t, func(s street) {
		saved := s.fill(100)
		s.must(s.owner.Configure(s.t.Context(), bucket, "cors", "rules"))
		before := s.moment()
		for key := range saved {
			s.put(s.owner, key, "")
		}
		s.must(s.owner.DeleteBucket(s.t.Context(), bucket))
		s.blocks.Fail(nil, errors.New("an undo moves no bytes"))
		ctx, cancel := context.WithCancel(s.t.Context())
		defer cancel()
		first, err := s.undoer().Apply(ctx, undo.Request{Scope: undo.Scope{Bucket: bucket}, To: before}, func(int64) { cancel() })
		if rest := s.undo(undo.Scope{}, before); err == nil || rest.Writes() == 0 || first.Writes()+rest.Writes() > 101 {
			s.t.Fatalf("%d writes, %v; and then %d", first.Writes(), err, rest.Writes())
		}
		s.blocks.Fail(nil, nil)
		s.holds(saved)
		buckets, err := s.owner.Buckets(s.t.Context())
		if rules, _ := s.owner.Setting(s.t.Context(), bucket, "cors"); err != nil || len(buckets) != 1 || rules != "rules" {
			s.t.Fatalf("%v, %v; with the setting %q", buckets, err, rules)
		}
	})
}

func TestASettingOfABucketsEarlierLifeStaysEnded(t *testing.T) {
	inStreet(t, func(s street) {
		s.must(s.owner.Configure(s.t.Context(), bucket, "cors", "rules"))
		s.must(s.owner.DeleteBucket(s.t.Context(), bucket))
		s.must(s.owner.CreateBucket(s.t.Context(), bucket))
		if done := s.undo(undo.Scope{}, s.moment()); done.Writes() != 0 {
			s.t.Fatalf("%+v", done)
		}
	})
}

func TestAVersionWithMissingBlocksIsSkipped(t *testing.T) {
	inStreet(t, func(s street) {
		s.put(s.owner, "twice", "1")
		for _, key := range []string{"twice", "once"} {
			s.put(s.owner, key, "lost")
			o, _ := s.owner.Stat(s.t.Context(), bucket, key)
			s.blocks.Tamper(func(_ map[index.Bucket]map[index.Name]index.Record, blocks map[block.ID][]byte) {
				delete(blocks, o.Locations()[0].Block)
			})
		}
		before := s.moment()
		s.put(s.owner, "twice", "3")
		s.put(s.owner, "once", "3")
		if done := s.undo(undo.Scope{}, before); done.Earlier.Objects != 1 || done.Objects[undo.Missing].First[0] != "once" {
			s.t.Fatalf("%+v", done)
		}
		s.holds(objects{"twice": "1", "once": "3"})
	})
}

func TestAVersionThatMayBeOnASleeperIsPutBackAndNamed(t *testing.T) {
	inStreet(t, func(s street) {
		s.put(s.owner, "key", "draft")
		s.put(s.owner, "key", "final")
		q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: s.moment()}
		s.put(s.owner, "key", "bad")
		u, _ := s.shown(q)
		u.Seek = func(_ context.Context, sought []object.Object) ([]object.Presence, error) {
			return slices.Repeat([]object.Presence{object.Astray}, len(sought)), nil
		}
		done, err := u.Apply(s.t.Context(), q, func(int64) {})
		s.must(err)
		if done.Unseen.Objects != 1 || done.Unseen.First[0] != "key" || done.Lost() > 0 {
			s.t.Errorf("%+v", done)
		}
		s.holds(objects{"key": "final"})
	})
}

func TestAnObjectWhoseEarlierVersionIsGoneIsLeftAlone(t *testing.T) {
	for how, end := range map[string]func(s street){
		"expired": func(s street) { s.age(index.Retention + 2) },
		"forgotten": func(s street) {
			plan, err := undo.PlanForgetting(s.t.Context(), s.owner, bucket, 0)
			s.must(err)
			past, err := s.owner.Past(s.t.Context(), bucket)
			s.must(err)
			s.must(past.Drop(s.t.Context(), index.SignForget(rostertest.RecoveryOf(s.Bucket.Owner), plan.ID, plan.Through)))
			time.Sleep(time.Minute)
		},
	} {
		t.Run(how, func(t *testing.T) {
			inStreet(t, func(s street) {
				s.put(s.owner, "old", "1")
				before := s.moment()
				s.put(s.owner, "old", "2")
				s.put(s.owner, "new", "2")
				end(s)
				if done := s.undo(undo.Scope{}, before); done.Lost() != 1 {
					s.t.Fatalf("%+v", done)
				}
				s.holds(objects{"old": "2"})
			})
		})
	}
}

func TestForgettingSparesTheLatestDays(t *testing.T) {
	inStreet(t, func(s street) {
		for _, value := range []string{"1", "22", "333"} {
			s.age(3)
			s.put(s.owner, "k", value)
		}
		s.age(1)
		for days, bytes := range map[uint64]int64{0: 3, 2: 1, 5: 0, 1000: 0} {
			if plan, err := undo.PlanForgetting(s.t.Context(), s.owner, bucket, days); err != nil || plan.Bytes != bytes {
				s.t.Errorf("but for %d days: %+v, %v", days, plan, err)
			}
		}
	})
}

func TestWhatAnAlteredGatewayWritesIsUndone(t *testing.T) {
	for trick, edit := range map[string]func(*index.Record){
		"not to be kept":   func(r *index.Record) { r.Fleeting = true },
		"with no blocks":   func(r *index.Record) { r.Uploads = nil },
		"unreadable":       func(r *index.Record) { r.Detail = nil },
		"nameless":         func(r *index.Record) { r.Entry.Summary = []byte("junk") },
		"a false deletion": func(r *index.Record) { r.Entry.Deleted = true },
	} {
		t.Run(trick, func(t *testing.T) {
			inStreet(t, func(s street) {
				saved := s.fill(3)
				before, thief := s.moment(), s.thief(edit)
				for _, key := range []string{"0", "1", "1", "junk"} {
					s.put(thief, key, "encrypted")
				}
				if _, err := s.owner.Stat(s.t.Context(), bucket, "0"); err == nil {
					s.t.Fatal("the swap goes unnoticed")
				}
				s.undo(undo.Scope{}, before)
				s.holds(saved)
				if again := s.undo(undo.Scope{}, before); again.Writes() != 0 {
					s.t.Fatalf("%+v", again)
				}
			})
		})
	}
}

// Only such writes have room that a thief cannot use up. The bucket's entry in the member's list needs that too.
func TestEachWriteOfAnUndoSaysThatItIsOne(t *testing.T) {
	inStreet(t, func(s street) {
		saved := s.fill(1)
		before := s.moment()
		s.put(s.owner, "0", "")
		s.must(s.owner.DeleteBucket(s.t.Context(), bucket))
		s.owner = s.thief(func(r *index.Record) {
			if !r.Undoes && !r.Entry.Name.Guarded() {
				s.t.Error("an ordinary write")
			}
		})
		s.undo(undo.Scope{}, before)
		s.holds(saved)
	})
}

func TestABucketThatIsDeletedWithItsObjectsComesBack(t *testing.T) {
	inStreet(t, func(s street) {
		saved := s.fill(12)
		before := s.moment()
		blind := s.device("owner", func(c *object.Config) { c.Index = blindfolded{c.Index} })
		s.must(blind.DeleteBucket(s.t.Context(), bucket))
		s.holds(objects{})
		if found := s.watch(); len(found) != 1 || found[0].Percent != 100 || !found[0].BucketDeleted {
			s.t.Fatalf("%+v", found)
		}
		s.undo(undo.Scope{}, before)
		s.holds(saved)
	})
}

// blindfolded finds every bucket empty.
type blindfolded struct{ index.Index }

func (blindfolded) Contents(context.Context, index.Bucket, index.Record, *index.Cursor, *admit.Request, func(index.Lookup) error) (uint64, error) {
	return 0, nil
}

func TestAGuestsWorkIsUndoneByTheOwnerAlone(t *testing.T) {
	inStreet(t, func(s street) {
		saved := s.fill(12)
		friend := s.device("friend", nil)
		offer, err := s.owner.Share(s.t.Context(), bucket, friend.Member.Key(), true)
		s.must(err)
		shared, err := friend.Accept(s.t.Context(), offer)
		s.must(err)
		before := s.moment()
		for key := range saved {
			s.must(write(s.t.Context(), friend, shared, key, "encrypted"))
		}
		if _, err := undo.Read(s.t.Context(), friend, undo.Scope{Bucket: shared}); !errors.Is(err, object.ErrDenied) {
			s.t.Fatal(err)
		}
		if found := s.watch(); len(found) != 1 || found[0].Author.Member != friend.Member.Key() || found[0].Overwritten != 12 {
			s.t.Fatalf("%+v", found)
		}
		s.must(s.owner.Unshare(s.t.Context(), bucket, friend.Member.Key()))
		s.undo(undo.Scope{}, before)
		s.holds(saved)
	})
}

func (s street) watch() []undo.MassChange {
	s.t.Helper()
	found, err := undo.Watch(s.t.Context(), s.owner)
	s.must(err)
	return found
}

func TestOnlyAMassChangeIsReportedAndOnlyUntilItIsUndone(t *testing.T) {
	inStreet(t, func(s street) {
		saved := s.fill(60)
		for i := range 40 {
			s.put(s.owner, fmt.Sprint("lock", i), "lock")
			s.put(s.owner, fmt.Sprint("lock", i), "")
			s.put(s.owner, fmt.Sprint(i%10), saved[fmt.Sprint(i%10)])
		}
		if found := s.watch(); len(found) != 0 {
			s.t.Fatalf("everyday work is reported: %+v", found)
		}
		before := s.moment()
		for i := range 30 {
			s.put(s.owner.As(object.Caller{AccessKey: "KEY"}), fmt.Sprint(i), "")
		}
		found := s.watch()
		if len(found) != 1 || found[0].Percent != 50 || found[0].Author.AccessKey != "KEY" || found[0].Began.Before(before) {
			s.t.Fatalf("%+v", found)
		}
		s.undo(undo.Scope{}, before)
		if found := s.watch(); len(found) != 0 {
			s.t.Fatalf("it is still reported: %+v", found)
		}
	})
}

func TestBadRequestsChangeNothing(t *testing.T) {
	inStreet(t, func(s street) {
		_, err := s.undoer().Plan(s.t.Context(), undo.Request{Scope: undo.Scope{Bucket: bucket}, To: time.Now().Add(time.Hour)})
		if !errors.Is(err, undo.ErrFuture) {
			s.t.Fatal(err)
		}
		if _, err := s.undoer().Plan(s.t.Context(), undo.Request{Scope: undo.Scope{Bucket: bucket}}); !errors.Is(err, undo.ErrNoTime) {
			s.t.Fatal(err)
		}
	})
}

func TestAHistoryLeavesOutOnlyOldAdditions(t *testing.T) {
	inStreet(t, func(s street) {
		s.fill(20)
		s.put(s.owner, "0", "")
		const later = 31 * 24 * time.Hour
		for _, host := range s.Hosts {
			host.SetClock(later)
		}
		owner := s.device("owner", func(c *object.Config) { c.Now = func() time.Time { return time.Now().Add(later) } })
		s.put(owner, "new", "value")
		h, err := undo.Read(s.t.Context(), owner, undo.Scope{Bucket: bucket})
		s.must(err)
		if len(h.Bursts) != 2 || h.Bursts[0].Kind != undo.Added || h.Bursts[0].Objects != 1 || h.Bursts[1].Kind != undo.Deleted || h.KeptVersions != 1 {
			s.t.Fatalf("%+v", h)
		}
	})
}
