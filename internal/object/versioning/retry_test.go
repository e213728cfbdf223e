package versioning

import (
	"errors"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/object"
)

// elsewhere is an attempt at a gateway that has seen no other.
func elsewhere(name string, number int) *object.Attempt {
	return object.NewAttempts("").Named(name, number)
}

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
		s.must(create(object.Caller{Attempt: elsewhere("once", 1)}))
		_, err = s.owner.Put(ctx, bucket, "a", nil, body("plain"))
		s.must(err)
		s.want(create(object.Caller{Attempt: elsewhere("once", 2)}), object.ErrConflict)
		s.want(create(object.Caller{Attempt: elsewhere("another", 1)}), errExists)
	})
}

func TestAGuestsRetryMakesNoSecondVersion(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		ctx, guest := s.t.Context(), s.device("friend", nil)
		offer, err := s.owner.Share(ctx, bucket, guest.seats.Member.Key(), true)
		s.must(err)
		shared, err := guest.Accept(ctx, offer)
		s.must(err)
		put := func(attempt *object.Attempt, content string) error {
			_, err := guest.As(object.Caller{Attempt: attempt}).Put(ctx, shared, "a", nil, body(content))
			return err
		}
		here := object.NewAttempts("")
		here.Named("refused", 1).End(object.OutcomeRefused, false)
		s.must(put(here.Named("once", 1), "mine"))
		for range 20 { // more than a record's trail holds
			s.must(put(nil, "later"))
		}
		s.must(put(here.Named("once", 2), "mine"))
		s.must(put(elsewhere("once", 2), "mine"))
		s.must(put(here.Named("refused", 2), "its first attempt sent nothing"))
		s.must(put(elsewhere("lost", 2), "its first attempt never arrived"))
		retried := []string{"its first attempt never arrived", "its first attempt sent nothing"}
		s.holds("a", slices.Concat(retried, slices.Repeat([]string{"later"}, 20), []string{"mine"})...)
	})
}

func TestARetryNamesItsVersionHoweverManyHaveFollowed(t *testing.T) {
	long(t)
	inStreet(t, 3, versioned, func(s street) {
		put := func(number int) string {
			retrying := s.owner.As(object.Caller{Attempt: elsewhere("once", number)})
			stored, err := retrying.Put(s.t.Context(), bucket, "a", nil, body("mine"))
			s.must(err)
			return stored.VersionID
		}
		first := put(1)
		for range 40 {
			s.put("a", "later")
		}
		if again := put(2); again != first {
			s.t.Fatalf("the request made %q, and its retry names %q", first, again)
		}
	})
}
