package versioning

import (
	"context"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// slowWriter runs meanwhile once a write has its stamp.
type slowWriter struct {
	index.Index
	meanwhile func()
}

func (w slowWriter) Put(ctx context.Context, in index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	w.meanwhile()
	return w.Index.Put(ctx, in, r, generation)
}

func (w slowWriter) Update(ctx context.Context, in index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	next := edit.Next
	edit.Next = func(reserved index.Reservation) (index.Record, uint64, error) {
		w.meanwhile()
		return next(reserved)
	}
	return w.Index.Update(ctx, in, name, edit)
}

// slowDevice stalls in its first write, while meanwhile runs.
func (s street) slowDevice(meanwhile func()) device {
	return s.device("owner", func(c *object.Config) { c.Index = slowWriter{c.Index, sync.OnceFunc(meanwhile)} })
}

// failOnOneSeat leaves a write's record on one seat, which nobody can reach until the returned function is called.
func (s street) failOnOneSeat(key, value string) (reconnect func()) {
	lone, writer := s.Seats()[0].Key, s.device("owner", nil)
	s.intercept.Store(new(func(_ identity.Key, call rpc.Call) error {
		if call.Method == wire.Survey.Method || call.Method == wire.Put.Method && call.To != lone {
			return rpc.ErrBusy
		}
		return nil
	}))
	ctx, cancel := context.WithTimeout(s.t.Context(), 30*delay)
	defer cancel()
	if _, err := writer.Put(ctx, bucket, key, nil, body(value)); err == nil {
		s.t.Fatal("one seat acknowledged a write")
	}
	s.intercept.Store(new(func(from identity.Key, call rpc.Call) error {
		if call.Method == wire.Survey.Method || call.To == lone && call.Method.Access == rpc.Members || from == writer.seats.Key {
			return rpc.ErrBusy
		}
		return nil
	}))
	return func() {
		s.intercept.Store(nil)
		time.Sleep(time.Minute)
	}
}

func TestAWriteThatIsUnderWayAsVersioningBeginsReplacesNoVersion(t *testing.T) {
	for _, value := range []string{"late", "-"} {
		t.Run(value, func(t *testing.T) {
			inStreet(t, 3, plain, func(s street) {
				ctx := s.t.Context()
				s.put("k", "old")
				slow := s.slowDevice(func() {
					s.must(s.owner.SetVersioning(ctx, bucket, object.Enabled))
					s.holds("k", "old")
				})
				if value == "-" {
					s.must(slow.Delete(ctx, bucket, "k"))
				} else {
					_, err := slow.Put(ctx, bucket, "k", nil, body(value))
					s.must(err)
				}
				s.holds("k", value, "old")
			})
		})
	}
}

func TestAWriteThatIsUnderWayAsASuspensionEndsReplacesNoVersion(t *testing.T) {
	inStreet(t, 3, object.Versioning{Status: object.Suspended}, func(s street) {
		ctx, slow := s.t.Context(), s.device("owner", nil)
		s.put("k", "old")
		sent, arrives, answer := make(chan struct{}), make(chan struct{}), make(chan error)
		noteSent := sync.OnceFunc(func() { close(sent) })
		s.intercept.Store(new(func(from identity.Key, call rpc.Call) error {
			if from == slow.Device && call.Method == wire.Put.Method {
				noteSent()
				<-arrives
			}
			return nil
		}))
		go func() {
			_, err := slow.Put(ctx, bucket, "k", nil, body("late"))
			answer <- err
		}()
		<-sent
		s.must(s.owner.SetVersioning(ctx, bucket, object.Enabled))
		s.must(s.owner.SetLocking(ctx, bucket, object.DefaultRetention{Mode: object.Governance, Days: 1}))
		s.holds("k", "old")
		close(arrives)
		s.must(<-answer)
		s.want(s.erase("k", s.holds("k", "late", "old")[0]), object.ErrLocked)
	})
}

func TestAVersionWhoseStampIsFromBeforeVersioningExists(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		ctx := s.t.Context()
		var slow device
		slow = s.slowDevice(func() {
			s.put("k", "plain")
			s.must(s.owner.SetVersioning(ctx, bucket, object.Enabled))
			_, err := slow.Versioning(ctx, bucket)
			s.must(err)
		})
		stored, err := slow.If(func(*object.Object) error { return nil }).Put(ctx, bucket, "k", nil, body("version"))
		s.must(err)
		if ids := s.holds("k", "version", "plain"); ids[0] != stored.VersionID {
			s.t.Fatalf("the PUT named the version %q, and there are %q", stored.VersionID, ids)
		}
	})
}

func TestAFailedWriteDoesNotReplaceTheNullVersionLater(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		ctx := s.t.Context()
		s.put("k", "old")
		reconnect := s.failOnOneSeat("k", "failed")
		s.must(s.owner.SetVersioning(ctx, bucket, object.Enabled))
		null, err := s.owner.StatVersion(ctx, bucket, "k", object.NullVersion)
		s.must(err)
		seen, err := contents(ctx, null)
		s.must(err)
		reconnect()
		s.holds("k", seen)
	})
}

// unfencing stops before it has the epoch ended.
type unfencing struct {
	index.Index
	failure error
}

func (u unfencing) Fence(context.Context, index.Bucket, uint64) error { return u.failure }

func TestAGuestFinishesAChangeOfVersioningThatWasCutOff(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		ctx, shared := s.t.Context(), s.nameFor("friend")
		s.put("k", "old")
		dying := s.device("owner", func(c *object.Config) { c.Index = unfencing{c.Index, index.ErrNoQuorum} })
		s.want(dying.SetVersioning(ctx, bucket, object.Enabled), object.ErrUnavailable)
		_, err := s.device("friend", nil).Put(ctx, shared, "k", nil, body("guest's"))
		s.must(err)
		s.holds("k", "guest's", "old")
	})
}

func TestVersioningCanBeChangedAnyNumberOfTimes(t *testing.T) {
	long(t)
	inStreet(t, 3, plain, func(s street) {
		for range 50 {
			s.must(s.owner.SetVersioning(s.t.Context(), bucket, object.Enabled))
			s.must(s.owner.SetVersioning(s.t.Context(), bucket, object.Suspended))
		}
	})
}
