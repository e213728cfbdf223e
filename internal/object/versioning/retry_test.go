package versioning

import (
	"errors"
	"testing"

	"keyroute.example/keyroute/internal/object"
)

func TestAGuestsRetryIsNotRefusedForItsOwnWrite(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		ctx, guest := s.t.Context(), s.device("friend", nil)
		offer, err := s.owner.Share(ctx, bucket, guest.seats.Member.Key(), true)
		s.must(err)
		shared, err := guest.Accept(ctx, offer)
		s.must(err)
		errExists := errors.New("the object exists")
		absent := func(current *object.Object) error {
			if current != nil {
				return errExists
			}
			return nil
		}
		create := func(caller object.Caller) error {
			_, err := guest.As(caller).If(absent).Put(ctx, shared, "a", nil, body("mine"))
			return err
		}
		s.must(create(object.Caller{Invocation: "once"}))
		_, err = s.owner.Put(ctx, bucket, "a", nil, body("plain"))
		s.must(err)
		s.want(create(object.Caller{Invocation: "once", Resent: true}), object.ErrConflict)
		s.want(create(object.Caller{Invocation: "another"}), errExists)
	})
}
