package versioning

// With an altered seat, a thief can hide a locked version, and no more.

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// hider sets a lock on the version of "a", and has the thief's tombstone replace it all the same.
type hider func(th thief, name string, lock func(device) error)

func (th thief) tombstone(name string) (index.Record, uint64) {
	reserved, err := th.seats.Reserve(th.t.Context(), th.Bucket, format.Hash(th.keys.NameKey(), name))
	th.must(err)
	gone := format.Content{Summary: format.Summary{Name: name}, Deleted: true}
	r, err := format.Seal(th.keys, seal.KeyID{}, reserved.Stamp, gone)
	th.must(err)
	r.Taken, r.By = reserved.Taken.UnixMilli(), index.TagOf(th.Device)
	return r, reserved.Generation
}

// atEveryAttempt overtakes each write of the lock, so that its client is refused.
func atEveryAttempt(th thief, name string, lock func(device) error) {
	th.want(lock(th.street.device("owner", func(c *object.Config) {
		c.Index = beforePut{c.Index, func(index.Record) { th.must(th.delete(name)) }}
	})), object.ErrUnavailable)
}

// racedOnce returns a device before whose first plain write something happens.
func (s street) racedOnce(race func()) device {
	race = sync.OnceFunc(race)
	return s.device("owner", func(c *object.Config) { c.Index = beforePut{c.Index, func(index.Record) { race() }} })
}

func withAnEarlyCert(th thief, name string, lock func(device) error) {
	th.must(lock(th.racedOnce(func() { th.must(th.delete(name)) })))
}

// withACertKeptBack sends the tombstone only after the lock's answer, and one seat has missed the lock.
func withACertKeptBack(meanwhile func(thief)) hider {
	return func(th thief, name string, lock func(device) error) {
		behind := th.Seats()[0].Key
		th.intercept.Store(new(func(from identity.Key, call rpc.Call) error {
			if call.Method == wire.Survey.Method || call.To == behind && call.Method == wire.Put.Method && from != th.Device {
				return rpc.ErrBusy
			}
			return nil
		}))
		var (
			tombstone  index.Record
			generation uint64
		)
		th.must(lock(th.racedOnce(func() {
			tombstone, generation = th.tombstone(name)
			meanwhile(th)
		})))
		_, _ = th.seats.Put(th.t.Context(), th.Bucket, tombstone, generation) // one seat is enough
		time.Sleep(time.Second)
		th.intercept.Store(nil)
	}
}

// withAlteredSeats has so many seats store a tombstone that the others would refuse.
func withAlteredSeats(seats int) hider {
	return func(th thief, name string, lock func(device) error) {
		th.must(lock(th.owner))
		r, generation := th.tombstone(name)
		item, err := record.Sign(th.seats.Member, th.Bucket, r, generation, nil)
		th.must(err)
		for _, h := range th.Seats()[:seats] {
			th.must(h.Server.Store.Update(th.Bucket.Partition(), func(tx *store.Tx) error {
				tx.Merge(item)
				return nil
			}))
		}
	}
}

// withATrueCert has an altered seat store a tombstone that has a true certificate, and endorse it twice.
func withATrueCert(th thief, name string, lock func(device) error) {
	th.must(lock(th.owner))
	r, generation := th.tombstone(name)
	var sent atomic.Pointer[record.Outline]
	th.intercept.Store(new(func(_ identity.Key, call rpc.Call) error {
		var q wire.Request[wire.PutRequest]
		var outline record.Outline
		if call.Method == wire.Endorse.Method && codec.Unmarshal(call.Body, &q) == nil && codec.Unmarshal(q.Body.Body, &outline) == nil {
			sent.Store(&outline)
		}
		return nil
	}))
	_, err := th.seats.Put(th.t.Context(), th.Bucket, r, generation)
	th.want(err, index.ErrLocked)
	th.intercept.Store(nil)
	attested, err := sent.Load().Decode()
	th.must(err)
	r.Provenance = attested.Record.Provenance
	item, err := record.Sign(th.seats.Member, th.Bucket, r, generation, nil)
	th.must(err)
	liar := th.Seats()[0]
	terms := record.Terms{Epoch: th.Latest().Epoch, Bucket: th.Bucket.ID(), Outline: *sent.Load()}
	own := record.Endorsement{Epoch: terms.Epoch}
	for i := range own.By {
		own.By[i], own.Signatures[i] = record.TagOf(liar.Key), terms.Sign(liar.Secret)
	}
	item, err = record.Endorsed(nil, th.seats.Member, item, own)
	th.must(err)
	th.must(liar.Server.Store.Update(th.Bucket.Partition(), func(tx *store.Tx) error {
		tx.Merge(item)
		return nil
	}))
}

func TestAHiddenLockKeepsItsVersionUntilItEnds(t *testing.T) {
	long(t)
	for how, c := range map[string]struct {
		hide  hider
		idle  int  // generations
		again bool // the thief writes another tombstone, which fast clocks date after the lock
	}{"early ticket": {atEveryAttempt, 1, false}, "two altered seats": {withAlteredSeats(2), index.Retention + 3, true}} {
		t.Run(how, func(t *testing.T) {
			inStreet(t, 3, locking, func(s street) {
				ctx, th := s.t.Context(), s.thief()
				id := s.put("a", "backup")
				upload, lock := s.uploadOf("a"), lockFor(object.Compliance, time.Duration(c.idle+7)*generation)
				var before time.Time
				c.hide(th, versionName("a", id), func(d device) error {
					err := d.SetRetention(ctx, bucket, "a", id, lock.Mode, lock.Until, false)
					before = moment()
					return err
				})
				s.must(th.delete(format.KindObject + "a"))
				s.age(c.idle)
				_, err := s.device("owner", nil).StatVersion(ctx, bucket, "a", id)
				s.want(err, object.ErrNoVersion)

				s.setClocks(year)
				if c.again {
					s.must(th.delete(versionName("a", id)))
				}
				s.forget()
				s.setClocks(0)
				s.age(3)
				s.collects(upload, false)
				s.undo("", before)
				if ids := s.holds("a", "backup"); ids[0] != id {
					s.t.Fatalf("it is back as %s", ids[0])
				}
				s.want(s.erase("a", id), object.ErrLocked)

				s.age(6)
				s.must(s.erase("a", id))
				s.forget()
				s.age(3)
				s.collects(upload, true)
			})
		})
	}
}

func TestAThiefCannotHideALockedVersion(t *testing.T) {
	for how, hide := range map[string]hider{
		"early ticket":                   withAnEarlyCert,
		"ticket kept back":               withACertKeptBack(func(thief) {}),
		"ticket kept back, head deleted": withACertKeptBack(func(th thief) { th.must(th.delete(format.KindObject + "a")) }),
		"altered seat":                   withAlteredSeats(1),
		"altered seat with a ticket":     withATrueCert,
	} {
		t.Run(how, func(t *testing.T) {
			inStreet(t, 3, locking, func(s street) {
				ctx, th := s.t.Context(), s.thief()
				id, lock := s.put("a", "backup"), lockFor(object.Compliance, day)
				hide(th, versionName("a", id), func(d device) error {
					return d.SetRetention(ctx, bucket, "a", id, lock.Mode, lock.Until, false)
				})
				s.must(th.delete(format.KindObject + "a"))
				s.age(1)
				_, err := s.device("owner", nil).StatVersion(ctx, bucket, "a", id)
				s.must(err)
			})
		})
	}
}

// Each gateway files the others' versions too, and so outbids their locked records.
func TestRacingPutsWithLocksAllSucceed(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		const devices, each = 6, 8
		var writers sync.WaitGroup
		for range devices {
			d := s.device("owner", nil)
			writers.Go(func() {
				for range each {
					locked := object.WithLock(nil, lockFor(object.Compliance, day))
					if _, err := d.Put(s.t.Context(), bucket, "a", locked, body("backup")); err != nil {
						s.t.Error(err)
					}
				}
			})
		}
		began := time.Now()
		writers.Wait()
		s.t.Log("they took", time.Since(began))
		s.holds("a", slices.Repeat([]string{"backup"}, devices*each)...)
	})
}

func TestRacingHoldsAndTagsOfOneVersionAllSucceed(t *testing.T) {
	inStreet(t, 5, locking, func(s street) {
		ctx, id := s.t.Context(), s.putLocked("a", "backup", lockFor(object.Compliance, day))
		var clients sync.WaitGroup
		repeat := func(change func(i int) error) {
			clients.Go(func() {
				for i := range 20 {
					if err := change(i); err != nil {
						s.t.Error(err)
					}
				}
			})
		}
		began := time.Now()
		for range 3 {
			d := s.device("owner", nil)
			repeat(func(i int) error { return d.SetHold(ctx, bucket, "a", id, i%2 == 0) })
			repeat(func(i int) error {
				_, err := d.SetTags(ctx, bucket, "a", id, fmt.Sprint("a=", i))
				return err
			})
		}
		clients.Wait()
		s.t.Log("they took", time.Since(began))
	})
}

// Another gateway files the change meanwhile, and then one of its own.
func TestTagsOfALockedVersionAreWrittenOnce(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		ctx, th := s.t.Context(), s.thief()
		id := s.putLocked("a", "backup", lockFor(object.Compliance, day))
		d := s.racedOnce(func() { s.must(s.owner.SetHold(ctx, bucket, "a", id, true)) })
		_, err := d.SetTags(ctx, bucket, "a", id, "a=1")
		s.must(err)
		held, err := th.seats.Get(ctx, s.Bucket, format.Hash(th.keys.NameKey(), versionName("a", id)))
		if err != nil || held.Record.Exact || !held.Record.Lock.Hold {
			s.t.Fatalf("the record was written again, or has lost its hold: %+v, %v", held.Record.Lock, err)
		}
	})
}
