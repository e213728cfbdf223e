package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
)

func TestARetryIsPlainlyRefusedOnlyIfNoAttemptTookEffect(t *testing.T) {
	long(t)
	const first, other = 7, 8
	for after, c := range map[string]struct {
		member   string
		id       index.WriteID
		swaps    int
		plain    bool
		wait     time.Duration
		wanted   error
		unproven bool
	}{
		"a guest's write and a plain one":    {"friend", first, 0, true, 0, index.ErrInDoubt, true},
		"a guest's write and 17 swaps":       {"friend", first, 17, false, 0, index.ErrInDoubt, true},
		"writes that are all in the trail":   {"friend", other, 3, false, 0, errUnmet, false},
		"an owner's write, long ago":         {"owner", first, 20, false, 21 * time.Minute, nil, false},
		"another's write, long ago":          {"owner", other, 20, false, 21 * time.Minute, errUnmet, false},
		"an owner's write and many old ones": {"owner", first, 90, false, 21 * time.Minute, nil, false},
	} {
		t.Run(after, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				s.untraced.Store(true)
				s.grant(s.friend(true))
				gw := s.Gateway(c.member)
				create := func(reserved index.Reservation) (r index.Record, _ uint64, _ error) {
					r.Entry = index.Entry{Name: name("k"), Stamp: reserved.Stamp, Summary: []byte("1")}
					return r, reserved.Generation, nil
				}
				_, err := gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{ID: first, Next: create})
				s.want(err, nil)
				for range c.swaps {
					s.want(s.swap(s.gw, "1", "1", nothing), nil)
				}
				if c.plain {
					s.put("k", "2")
				}
				time.Sleep(c.wait)
				refuse := func(index.Reservation) (index.Record, uint64, error) { return index.Record{}, 0, errUnmet }
				result, err := gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{ID: c.id, Retried: true, Next: refuse})
				s.want(err, c.wanted)
				if (result.Outcome == index.Unknown) != c.unproven {
					s.t.Errorf("the outcome is %v", result.Outcome)
				}
				if c.unproven { // nor is it written again if its condition holds
					again := index.Edit{ID: c.id, Retried: true, Next: create}
					_, err = gw.Update(s.t.Context(), s.Bucket, name("k"), again)
					s.want(err, index.ErrInDoubt)
				}
			})
		})
	}
}

func TestARetryIsNotWrittenAgainOnceItsFirstAttemptHasBeenForgotten(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		write := func(reserved index.Reservation) (r index.Record, _ uint64, _ error) {
			r.Entry = index.Entry{Name: name("k"), Stamp: reserved.Stamp, Summary: []byte("retried")}
			return r, reserved.Generation, nil
		}
		_, err := s.gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{ID: 7, Next: write})
		s.want(err, nil)
		s.put("k", "later")
		s.letGo()
		_, err = s.gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{ID: 7, Retried: true, Next: write})
		s.want(err, index.ErrInDoubt)
		s.expect(s.gw, "k", "later")
	})
}
