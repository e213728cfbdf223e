package index_test

// Every laptop is put back from an image, so only a device can tell.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func showsMarks(call rpc.Call) bool {
	return call.Method == wire.Marks.Method || call.Method == wire.Hail.Method
}

// imageAll returns a function that puts every laptop back to now, and boots it.
func (s scene) imageAll() (restore func()) {
	synctest.Wait()
	var images [][]byte
	for _, h := range s.Hosts {
		images = append(images, h.Disk())
	}
	return func() {
		for i, h := range s.Hosts {
			h.Restore(images[i])
		}
		start(s.Hosts...)
	}
}

// neverServes reads without a pause, and must get no answer. Mostly that ends in an objection. But a device may first show the
// laptops an epoch that they have forgotten, and they then count as empty.
func (s scene) neverServes(key string) {
	s.t.Helper()
	reader := s.Gateway("owner")
	for end := time.Now().Add(5 * time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		got, err := s.get(reader, key)
		if !errors.Is(err, index.ErrNoQuorum) {
			s.t.Fatalf("%s is %q, %v", key, got, err)
		}
		if errors.Is(err, quorum.ErrObjected) {
			return
		}
	}
}

// addManyDevices adds more than the laptops would ask.
func (s scene) addManyDevices() {
	for i := range 300 {
		s.Gateway(fmt.Sprint("member ", i))
	}
}

func TestOldDisksFromAParkedNightUndoNoWriteOfADeviceThatIsOn(t *testing.T) {
	play(t, large, func(s scene) {
		s.park()
		restore := s.imageAll()
		s.wakeAllBut()
		s.Await(5*time.Minute, "the morning", s.Converged)
		s.put("a", "new")
		restore()
		s.neverServes("a")
	})
}

func TestAMorningWithoutRebootsSummonsNoDevice(t *testing.T) {
	play(t, large, func(s scene) {
		s.park()
		var calls atomic.Int32
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if showsMarks(call) {
				calls.Add(1)
			}
			return false
		})
		each(s.Hosts, (*indextest.Host).Wake)
		s.Await(5*time.Minute, "the morning", s.Converged)
		if s.expect(s.gw, "a", "at night"); calls.Load() > 0 {
			s.t.Errorf("%d calls were about marks", calls.Load())
		}
	})
}

func TestAmongManyDevicesOldDisksUndoNoBucketThatIsNewer(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		s.addManyDevices()
		restore := s.imageAll()
		s.put("a", "new")
		restore()
		s.neverServes("a")
	})
}

func TestAmongManyDevicesAPowerCutEndsSoon(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.addManyDevices()
		s.put("a", "1")
		start(s.Hosts...)
		s.t.Log(s.Await(20*time.Second, "service", s.Converged))
		s.put("a", "2")
	})
}

// The owner's device is off, and the guest's has restarted since it wrote.
func TestOldDisksUndoNoWriteOfAGuestWhoseGrantIsNewer(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		s.addManyDevices()
		s.put("a", "old")
		time.Sleep(time.Minute)
		restore, file := s.imageAll(), filepath.Join(s.t.TempDir(), "marks")
		s.grant(s.friend(true))
		guest := s.Gateway("friend")
		s.want(s.putAs(guest, "a", "new"), nil)
		stopped, stop := context.WithCancel(s.t.Context())
		stop()
		guest.KeepMarks(stopped, file)
		s.Net.Remove(guest.Key)
		s.Net.Remove(s.gw.Key)
		s.want(s.Gateway("friend").RecallMarks(file), nil)
		restore()
		s.neverServes("a")
	})
}

// The writer's device is off, and only the guest's knows of the write.
func TestOldDisksUndoNoWriteThatAReadingGuestHasSeen(t *testing.T) {
	for _, how := range []string{"it is on", "among many devices", "its grant is newer", "it has since read older ones", "it starts later"} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
				const older = 100
				s.put("a", "old")
				s.fill("k", older)
				if how == "among many devices" {
					s.addManyDevices()
				}
				if how != "its grant is newer" {
					s.grant(s.friend(false))
				}
				time.Sleep(time.Minute)
				restore, guest := s.imageAll(), s.Gateway("friend")
				s.put("a", "new")
				reads := []index.Name{name("a")}
				switch how {
				case "its grant is newer":
					s.grant(s.friend(false))
					reads = append(reads, index.PolicyName)
				case "it has since read older ones":
					for i := range older {
						reads = append(reads, name(fmt.Sprint("k", i)))
					}
				}
				for _, name := range reads {
					_, err := guest.Get(s.t.Context(), s.Bucket, name)
					s.want(err, nil)
				}
				if s.Net.Remove(s.gw.Key); how != "it starts later" {
					restore()
					s.neverServes("a")
					return
				}
				file := filepath.Join(s.t.TempDir(), "marks")
				stopped, stop := context.WithCancel(s.t.Context())
				stop()
				guest.KeepMarks(stopped, file)
				s.Net.Remove(guest.Key)
				restore()
				time.Sleep(2 * time.Minute)
				s.want(s.Gateway("friend").RecallMarks(file), nil)
				time.Sleep(5 * time.Second)
				s.refuses(s.Gateway("owner"), "a")
			})
		})
	}
}

func TestAReaderKeepsItsProofOfOldDisksWhileItReadsTheirNewWrites(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		const newer = 100
		s.put("a", "old")
		s.grant(s.friend(false))
		time.Sleep(time.Minute)
		restore, guest := s.imageAll(), s.Gateway("friend")
		s.put("a", "new")
		s.expect(guest, "a", "new")
		s.Net.Remove(s.gw.Key)
		s.drop(func(_ identity.Key, call rpc.Call) bool { return showsMarks(call) })
		restore()
		time.Sleep(2 * time.Minute)
		s.gw = s.Gateway("owner")
		s.fill("k", newer)
		for i := range newer {
			_, err := s.getKnowing(guest, fmt.Sprint("k", i))
			s.want(err, nil)
		}
		s.drop(nil)
		time.Sleep(80 * time.Second)
		s.refuses(s.gw, "a")
	})
}

// Its first lost mark is in a bucket of its own, where it needs no proof.
func TestAReaderProvesALossInEachOfAPartitionsBuckets(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		guest, own := s.Gateway("friend"), s
		own.gw, own.Cooperative = guest, new(*s.Cooperative)
		own.Bucket = index.Bucket{Owner: guest.Member.Key()}
		first := func(b index.Bucket) record.Key { return record.Key{Bucket: b.ID()} }
		for salt := uint64(1); own.Bucket.Partition() != s.Bucket.Partition() || first(own.Bucket).Compare(first(s.Bucket)) > 0; salt++ {
			binary.BigEndian.PutUint64(own.Bucket.Salt[:], salt)
		}
		s.put("a", "old")
		s.grant(s.friend(false))
		time.Sleep(time.Minute)
		restore := s.imageAll()
		s.put("a", "new")
		s.expect(guest, "a", "new")
		own.put("b", "new")
		s.Net.Remove(s.gw.Key)
		restore()
		s.neverServes("a")
	})
}

// recordOf returns what a seat stores under a key.
func (s scene) recordOf(key string) (item record.Item) {
	synctest.Wait()
	s.want(s.Seats()[0].Server.Store.View(s.Bucket.Partition(), func(tx *store.Tx) error {
		item = tx.Get(record.Key{Bucket: s.Bucket.ID(), Name: name(key)})
		item.Body = slices.Clone(item.Body)
		return nil
	}), nil)
	return item
}

// show has a guest say that the seats have lost a record, and waits until the epoch lists its objection.
func (s scene) show(guest *indextest.Gateway, item record.Item) {
	mark := wire.Mark{Key: item.Key, Stamp: item.Stamp}
	wire.Marks.Handle(guest.Endpoint, func(context.Context, identity.Key, wire.MarksRequest) ([]wire.Mark, error) {
		return []wire.Mark{mark}, nil
	})
	wire.Grants.Handle(guest.Endpoint, func(context.Context, identity.Key, wire.MarksRequest) ([]record.Item, error) {
		return []record.Item{item}, nil
	})
	s.hail(guest, s.Seats()[0], mark)
	time.Sleep(time.Minute)
	if !s.Seats()[0].Server.Store.Status(s.Bucket.Partition()).Config.Objections.Lists(guest.Key) {
		s.t.Fatal("its objection is not listed")
	}
}

func TestAReaderStopsNoBucketWithARecordThatWasNeverLost(t *testing.T) {
	t.Run("it has signed one with its former permit", func(t *testing.T) {
		play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
			s.grant(s.friend(true))
			guest := s.Gateway("friend")
			s.want(s.putAs(guest, "a", "1"), nil)
			s.grant(s.friend(false))
			time.Sleep(time.Minute)
			signed, err := record.Decode(s.recordOf("a").Body)
			s.want(err, nil)
			signed.Record.Entry.Stamp.Counter++
			forged, err := record.Sign(guest.Member, s.Bucket, signed.Record, signed.Generation, signed.Permit)
			s.want(err, nil)
			s.show(guest, forged)
			s.put("a", "2")
		})
	})
	t.Run("it has kept one that was deleted long ago", func(t *testing.T) {
		long(t)
		play(t, indextest.Options{Homes: 4, Hints: true, Generation: 10 * time.Minute}, func(s scene) {
			s.grant(s.friend(false))
			s.put("a", "1")
			time.Sleep(time.Minute)
			old := s.recordOf("a")
			s.put("a", "")
			s.Await(24*time.Hour, "the tombstone's end", func() bool { return s.recordOf("a").Stamp.IsZero() })
			time.Sleep(time.Hour)
			s.show(s.Gateway("friend"), old)
			s.put("b", "2")
		})
	})
}

// A write that was lost looks just like one that has failed, and which an altered guest has fetched from a single seat.
func TestAnOwnerEndsAReadersProvenObjectionByShuttingItOut(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		s.put("a", "old")
		s.grant(s.friend(false))
		time.Sleep(time.Minute)
		restore := s.imageAll()
		s.put("a", "new")
		time.Sleep(time.Second)
		lost := s.recordOf("a")
		s.Net.Remove(s.gw.Key)
		restore()
		time.Sleep(2 * time.Minute)
		s.gw = s.Gateway("owner")
		s.show(s.Gateway("stranger"), lost)
		s.expect(s.gw, "a", "old")
		s.show(s.Gateway("friend"), lost)
		s.refuses(s.gw, "a")
		s.grant()
		s.expect(s.gw, "a", "old")
		start(s.Hosts...) // which has the guest asked again
		time.Sleep(2 * time.Minute)
		s.put("a", "2")
	})
}

// The lost write's name comes last, and the device has since read many that the images have.
func TestOldDisksUndoNoWriteAmongManyMarks(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		const many = 2*wire.MaxMarks + 1
		keys := []string{}
		for i := range many {
			keys = append(keys, fmt.Sprint("k", i))
		}
		last := slices.MaxFunc(keys, func(a, b string) int { return record.Key{Name: name(a)}.Compare(record.Key{Name: name(b)}) })
		s.fill("k", many)
		time.Sleep(time.Minute)
		restore := s.imageAll()
		s.put(last, "new")
		for _, key := range keys {
			_, err := s.getKnowing(s.gw, key)
			s.want(err, nil)
		}
		restore()
		s.neverServes(last)
	})
}

// Nothing can keep the seats from going on while the device is off. Once it is back it stops them, though it reads nothing.
func TestADeviceThatWasOffObjectsToOldDisksOnceItIsBack(t *testing.T) {
	for _, how := range []string{"it was cut off", "it starts"} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				s.put("a", "old")
				time.Sleep(time.Minute)
				restore, file := s.imageAll(), filepath.Join(s.t.TempDir(), "marks")
				s.put("a", "new")
				stopped, stop := context.WithCancel(s.t.Context())
				stop()
				s.gw.KeepMarks(stopped, file)
				s.drop(func(from identity.Key, call rpc.Call) bool { return from == s.gw.Key || call.To == s.gw.Key })
				restore()
				time.Sleep(2 * time.Minute)
				s.expect(s.Gateway("owner"), "a", "old")
				if how == "it starts" {
					s.want(s.Gateway("owner").RecallMarks(file), nil) // before it has heard of the summons
					time.Sleep(5 * time.Second)
				} else {
					s.drop(nil)
					time.Sleep(80 * time.Second)
				}
				s.refuses(s.Gateway("owner"), "a")
			})
		})
	}
}

func TestASeatThatIsOnlyBehindEndsNoEpochForAMark(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats, epoch := s.Seats(), s.Latest().Epoch
		s.only(seats[:2]...)
		s.put("a", "1")
		lookup, err := s.gw.Get(s.t.Context(), s.Bucket, name("a"))
		s.want(err, nil)
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Check.Method })
		s.hail(s.gw, seats[2], wire.Mark{Key: record.Key{Bucket: s.Bucket.ID(), Name: name("a")}, Stamp: lookup.Record.Entry.Stamp})
		if time.Sleep(time.Minute); s.Latest().Epoch != epoch {
			s.t.Error("the epoch has ended")
		}
	})
}

func (s scene) hail(from *indextest.Gateway, to *indextest.Host, marks ...wire.Mark) {
	request := wire.Request[[]wire.Mark]{Partition: s.Bucket.Partition(), Epoch: s.Latest().Epoch, Body: marks}
	_, err := wire.Hail.Call(s.t.Context(), from.Endpoint, rpc.Call{To: to.Key}, request)
	s.want(err, nil)
}

func TestAGuestsFalseMarkLocksNoOwnerOut(t *testing.T) {
	for _, writes := range []bool{false, true} {
		t.Run(fmt.Sprint("it may write: ", writes), func(t *testing.T) {
			play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
				s.put("a", "1")
				s.grant(s.friend(writes))
				guest, lie := s.Gateway("friend"), wire.Mark{Key: record.Key{Bucket: s.Bucket.ID(), Name: index.PolicyName}, Stamp: record.Top}
				wire.Marks.Handle(guest.Endpoint, func(context.Context, identity.Key, wire.MarksRequest) ([]wire.Mark, error) {
					return []wire.Mark{lie}, nil
				})
				_, err := guest.Get(s.t.Context(), s.Bucket, index.PolicyName) // so that it has a true policy to show
				s.want(err, nil)
				s.hail(guest, s.Seats()[0], lie)
				if time.Sleep(time.Minute); writes {
					s.refuses(s.gw, "a")
					s.grant()
				}
				s.put("a", "2")
			})
		})
	}
}
