package object_test

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/seal"
)

// reader is a guest who may only read.
func (s street) reader(owner *object.Gateway) (*object.Gateway, *meddler, string) {
	g, m := s.gateway("newcomer")
	offer, err := owner.Share(s.t.Context(), bucket, s.Member("newcomer").Key(), false)
	want(s.t, err, nil)
	name, err := g.Accept(s.t.Context(), offer)
	want(s.t, err, nil)
	return g, m, name
}

// dieInDeletion cuts a deletion off before or after its verdict. early runs just before it marks the policy.
func (s street) dieInDeletion(decided bool, early func()) {
	deleter, d := s.gateway("owner")
	ctx, die := context.WithCancel(s.t.Context())
	defer die()
	d.onPut = func(*index.Record) { d.onPut = nil; early() }
	d.onDecide = func(done bool) {
		if done == decided {
			die()
		}
	}
	if deleter.DeleteBucket(ctx, bucket) == nil {
		s.t.Fatal("the deletion went on")
	}
}

// closing returns the mark that a deletion has left on the bucket's policy, without deciding it.
func (s street) closing() (index.Bucket, index.Closing) {
	member := seal.NewMember(s.Member("owner"))
	id := index.Bucket{Owner: member.Key(), Salt: member.Salt(bucket)}
	var closing *index.Closing
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	_, _ = s.Gateway("owner").GetHinted(ctx, id, index.PolicyName, func(r index.Record) { closing = r.Closing })
	if closing == nil {
		s.t.Fatal("the policy is not closing")
	}
	return id, *closing
}

func (s street) cutOffAfterVerdict() (index.Bucket, index.Closing) {
	s.dieInDeletion(true, func() {})
	return s.closing()
}

func TestAReaderEndsADeletionThatWasCutOffBeforeItsVerdict(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		reader, _, shared := s.reader(owner)
		s.dieInDeletion(false, func() { s.put(owner, bucket, "k") })
		s.lists(reader, shared, "k")
		want(s.t, put(s.t, reader, shared, "other", nil), object.ErrDenied)
		s.lists(owner, bucket, "k")
	})
}

func TestAReaderLearnsOfADeletionThatWasCutOffAfterItsVerdict(t *testing.T) {
	for _, name := range []string{"alone", "with a rival that was cut off too", "in a later epoch"} {
		t.Run(name, func(t *testing.T) {
			inStreet(t, func(s street, owner *object.Gateway) {
				reader, _, shared := s.reader(owner)
				id, closing := s.cutOffAfterVerdict()
				switch name {
				case "in a later epoch":
					s.Hosts[0].Start()
					time.Sleep(time.Minute)
				case "with a rival that was cut off too":
					_, err := s.Gateway("owner").Reserve(s.t.Context(), id, closing.OutcomeName())
					want(s.t, err, nil)
				}
				s.has(reader, shared, "k", object.ErrNoBucket)
			})
		})
	}
}

func TestAReaderCannotOverturnADeletion(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		_, m, _ := s.reader(owner)
		id, closing := s.cutOffAfterVerdict()
		for _, c := range []index.Closing{closing, {ID: closing.ID + 2}} {
			_, err := m.Reserve(s.t.Context(), id, c.OutcomeName())
			want(s.t, err, index.ErrDenied)
		}
	})
}

func TestAReaderCannotProposeADeletion(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		_, m, _ := s.reader(owner)
		s.dieInDeletion(false, func() {})
		id, closing := s.closing()
		_, err := m.Decide(s.t.Context(), id, closing, true, 1)
		want(s.t, err, index.ErrDenied)
		s.lists(owner, bucket)
	})
}
