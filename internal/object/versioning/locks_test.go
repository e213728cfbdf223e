package versioning

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const year = 365 * day

func lockFor(mode object.LockMode, period time.Duration) object.Lock {
	return object.Lock{Mode: mode, Until: time.Now().Add(period).Truncate(time.Millisecond).UTC()}
}

func TestSeatsKeepALockedVersionFromAnAlteredGateway(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		id, th := s.putLocked("a", "backup", lockFor(object.Compliance, day)), s.thief()
		for attack, edit := range map[string]func(*index.Record){
			"delete it":          func(r *index.Record) { r.Entry.Deleted, r.Lock = true, index.Lock{} },
			"unlock it":          func(r *index.Record) { r.Lock = index.Lock{} },
			"shorten the lock":   func(r *index.Record) { r.Lock.Until-- },
			"weaken the lock":    func(r *index.Record) { r.Lock.Mode = index.Governance },
			"release its blocks": func(r *index.Record) { r.Uploads = nil },
			"spoil its key":      func(r *index.Record) { r.Detail = []byte("junk") },
			"spoil its name":     func(r *index.Record) { r.Entry.Summary = []byte("junk") },
		} {
			err := th.rewrite(versionName("a", id), func(r *index.Record) {
				was := r.Lock
				edit(r)
				r.Waiver = index.Waive(th.seats.Member, s.Bucket, r.Entry.Name, was, r.Lock)
			})
			if err == nil {
				s.t.Fatalf("a thief can %s", attack)
			}
			s.want(err, index.ErrLocked)
		}
		s.must(th.rewrite(versionName("a", id), func(r *index.Record) { r.Tags = []byte("junk") }))
		s.holds("a", "backup")
	})
}

func TestAForgedHeadOrPolicyHidesNoLockedVersion(t *testing.T) {
	long(t)
	inStreet(t, 3, locking, func(s street) {
		id, th := s.putLocked("a", "backup", lockFor(object.Compliance, day)), s.thief()
		upload := s.uploadOf("a")
		_, raw, _ := format.SplitVersionName(versionName("a", id))
		gone, empty := format.Gone("a", raw), format.Gone("a", raw)
		empty.Deleted = false
		for _, head := range []format.Head{
			{Current: empty},
			{Current: gone},
			{Current: gone, Changes: []format.Change{{Content: gone, Token: 1}}},
			{Current: empty, Filed: true, Changes: []format.Change{{Content: empty, Token: 2}}},
		} {
			head.Key, head.Serial = "a", raw.Serial()
			s.must(th.write(head.Content()))
			s.holds("a", "backup")
			s.want(s.erase("a", id), object.ErrLocked)
			s.want(s.owner.DeleteBucket(s.t.Context(), bucket), object.ErrNotEmpty)
		}
		s.reads("a", "backup") // the head has been mended

		th.deleteBucket()
		s.age(index.Retention + 1)
		s.forget()
		s.age(3)
		s.collects(upload, false)
		s.must(s.owner.CreateBucket(s.t.Context(), bucket))
		s.holds("a", "backup")
	})
}

// The others would copy whatever that seat took.
func TestASeatThatHasMissedALockRefusesToo(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		ignorant, th := s.Hosts[0].Key, s.thief()
		s.intercept.Store(new(func(from identity.Key, call rpc.Call) error {
			astray := (call.To == ignorant) != (from == th.Device)
			needsIgnorant := call.Method == wire.Endorse.Method && call.To == s.Hosts[2].Key // for a majority to refuse
			if call.Method == wire.Survey.Method || call.Method == wire.Put.Method && astray || needsIgnorant {
				return rpc.ErrBusy
			}
			return nil
		}))
		for key, lock := range map[string]object.Lock{"a": lockFor(object.Compliance, day), "b": {Hold: true}} {
			s.want(th.delete(versionName(key, s.putLocked(key, "backup", lock))), index.ErrLocked)
			s.hide(key)
		}
		s.intercept.Store(nil)
		s.age(1)
		s.holds("a", "-", "backup")
		s.holds("b", "-", "backup")
	})
}

func TestWrongClocksOnlyLengthenALock(t *testing.T) {
	long(t)
	inStreet(t, 5, locking, func(s street) {
		ctx := s.t.Context()
		id, th := s.putLocked("a", "backup", lockFor(object.Compliance, 10*time.Minute)), s.thief()
		s.Seats()[0].SetClock(year)
		s.Seats()[1].SetClock(year)
		fast := s.device("owner", func(c *object.Config) { c.Now = func() time.Time { return time.Now().Add(year) } })
		for _, h := range s.Seats()[3:] { // the thief asks as few right clocks as it can
			s.Net.Cut(th.Device, h.Key)
			s.Net.Cut(fast.Device, h.Key)
		}
		s.want(th.delete(versionName("a", id)), index.ErrLocked)
		s.want(fast.erase(ctx, bucket, "a", true, id), object.ErrLocked)
		time.Sleep(11 * time.Minute)
		s.must(s.erase("a", id))
		s.holds("a")

		s.must(s.owner.SetLocking(ctx, bucket, object.DefaultRetention{Mode: object.Compliance, Days: 1}))
		slow := s.device("owner", func(c *object.Config) { c.Now = func() time.Time { return time.Now().Add(-year) } })
		began := time.Now()
		_, err := slow.Put(ctx, bucket, "b", nil, body("backup"))
		s.must(err)
		if o, err := s.owner.Stat(ctx, bucket, "b"); err != nil || o.Lock.Until.Before(began.Add(day)) {
			s.t.Fatalf("a slow clock gives the lock %+v, %v", o.Lock, err)
		}
	})
}

func TestForgettingFreesNoLockedVersionThatWasOutranked(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		ctx, th := s.t.Context(), s.thief()
		s.putLocked("a", "backup", lockFor(object.Governance, day))
		upload := s.uploadOf("a")
		// The thief's tombstone is reserved after the lock, and arrives before it.
		raced := s.device("owner", func(c *object.Config) {
			c.Index = beforePut{c.Index, func(r index.Record) {
				s.must(th.rewrite(versionName("a", s.holdsID("a")), func(held *index.Record) {
					held.Waiver = index.Waive(th.seats.Member, s.Bucket, r.Entry.Name, held.Lock, index.Lock{})
					held.Entry.Deleted, held.Lock, held.Uploads = true, index.Lock{}, nil
				}))
			}}
		})
		s.want(raced.SetRetention(ctx, bucket, "a", "", object.Compliance, time.Now().Add(day), true), object.ErrUnavailable)
		s.must(th.delete(format.KindObject + "a"))
		s.forget()
		s.age(3)
		s.collects(upload, false)
	})
}

func (s street) holdsID(key string) string {
	o, err := s.owner.Stat(s.t.Context(), bucket, key)
	s.must(err)
	return o.VersionID
}

type beforePut struct {
	index.Index
	do func(index.Record)
}

func (b beforePut) Put(ctx context.Context, in index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	b.do(r)
	return b.Index.Put(ctx, in, r, generation)
}

func TestAComplianceLockLastsAYearAtMostUntilTheMemberAllowsMore(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		ctx, long := s.t.Context(), lockFor(object.Compliance, 2*year)
		id := s.putLocked("a", "backup", lockFor(object.Compliance, year+day))
		s.putLocked("b", "the owner can end this", lockFor(object.Governance, 100*year))
		_, err := s.owner.Put(ctx, bucket, "a", object.WithLock(nil, long), body("junk"))
		s.want(err, object.ErrLockTooLong)
		s.want(s.owner.SetRetention(ctx, bucket, "a", id, long.Mode, long.Until, false), object.ErrLockTooLong)
		err = s.owner.SetLocking(ctx, bucket, object.DefaultRetention{Mode: long.Mode, Years: 2})
		s.want(err, object.ErrLockTooLong)
		lengthen := func(r *index.Record) { r.Lock.Until = long.Until.UnixMilli() }
		s.want(s.thief().rewrite(versionName("a", id), lengthen), index.ErrLockTooLong)
		s.holds("a", "backup")

		s.Roster.SetLockYears(2)
		s.must(s.owner.SetRetention(ctx, bucket, "a", id, long.Mode, long.Until, false))
	})
}

func TestOnlyTheOwnerOverridesALock(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		ctx, guest := s.t.Context(), s.device("friend", nil)
		lock := lockFor(object.Governance, day)
		lock.Hold = true
		id := s.putLocked("a", "deed", lock)
		_, err := s.owner.Share(ctx, bucket, guest.seats.Member.Key(), true)
		s.must(err)
		s.must(s.owner.Unshare(ctx, bucket, guest.seats.Member.Key())) // which draws a new key
		offer, err := s.owner.Share(ctx, bucket, guest.seats.Member.Key(), true)
		s.must(err)
		shared, err := guest.Accept(ctx, offer)
		s.must(err)
		s.must(guest.SetRetention(ctx, shared, "a", id, lock.Mode, lock.Until.Add(day), false))
		s.want(guest.SetRetention(ctx, shared, "a", id, lock.Mode, lock.Until, true), object.ErrLocked)
		s.want(guest.SetHold(ctx, shared, "a", id, false), object.ErrLocked)
		s.must(s.owner.SetHold(ctx, bucket, "a", id, false))
		s.want(guest.erase(ctx, shared, "a", true, id), object.ErrLocked)

		altered := thief{s, guest, s.thief().keys}
		var released index.Record
		s.must(altered.rewrite(versionName("a", id), func(r *index.Record) { released = *r }))
		s.must(s.owner.SetHold(ctx, bucket, "a", id, true))
		replay := func(r *index.Record) { r.Protection = released.Protection }
		s.want(altered.rewrite(versionName("a", id), replay), index.ErrLocked)

		s.want(s.owner.erase(ctx, bucket, "a", true, id), object.ErrLocked)
		s.must(s.owner.SetHold(ctx, bucket, "a", id, false))
		s.must(s.owner.erase(ctx, bucket, "a", true, id))
		s.holds("a")
	})
}

func TestARetryIsAnsweredOnlyOnceItsLockIsInForce(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		asked := object.WithLock(nil, lockFor(object.Compliance, day))
		client := s.owner.As(object.Caller{Attempt: elsewhere("once", 1)})
		s.stopFiling()
		_, err := client.Put(s.t.Context(), bucket, "a", asked, body("backup"))
		s.want(err, object.ErrUnavailable)
		s.intercept.Store(nil)
		stored, err := client.Put(s.t.Context(), bucket, "a", asked, body("backup"))
		s.must(err)
		s.want(s.thief().delete(versionName("a", stored.VersionID)), index.ErrLocked)
	})
}

func TestAHeadThatIsForgedAtOnceKeepsNoLockFromBeingFiled(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		th := s.thief()
		s.stopFiling()
		time.AfterFunc(5*delay, func() {
			_ = th.delete(format.KindObject + "a") // reads shows whether it has
			s.intercept.Store(nil)
		})
		s.putLocked("a", "backup", lockFor(object.Compliance, day))
		s.reads("a", "")
		s.holds("a", "backup")
	})
}
