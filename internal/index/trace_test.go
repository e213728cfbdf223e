package index_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
)

// overwrite sets "k" by so many swaps, and then by a plain write if that is asked for.
func (s scene) overwrite(value string, swaps int, plain bool) {
	for range swaps {
		s.want(s.update(s.t.Context(), s.gw, func(string) (string, error) { return value, nil }), nil)
	}
	if plain {
		s.put("k", value)
	}
}

// putAndResume carries a plain write on, which a barrier must have stopped. It runs meanwhile between the two.
func (s scene) putAndResume(gw *indextest.Gateway, r index.Record, generation uint64, meanwhile func()) error {
	_, err := gw.Put(s.t.Context(), s.Bucket, r, generation)
	barred, isBarred := errors.AsType[*index.Barred](err)
	if !isBarred {
		s.t.Fatalf("the plain write got %v", err)
	}
	meanwhile()
	again := func(reserved index.Reservation) (index.Record, uint64, error) {
		r.Entry.Stamp = reserved.Stamp
		return r, generation, nil
	}
	_, err = gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{Resumes: barred, Next: again})
	return err
}

func TestAPlainWriteThatOthersOvertookSucceeds(t *testing.T) {
	for by, c := range map[string]struct {
		member          string
		swaps           int
		plain, untraced bool
		wanted          error
		value           string
	}{
		"a swap and a plain write":      {"owner", 1, true, false, nil, "slow"},
		"more swaps than a trail holds": {"owner", record.MaxTrail + 2, false, false, nil, "slow"},
		"the same, for a guest":         {"friend", record.MaxTrail + 2, false, false, nil, "slow"},
		"unless the search is too long": {"owner", 1, true, true, index.ErrOvertaken, "new"},
	} {
		t.Run(by, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				s.untraced.Store(c.untraced)
				s.grant(s.friend(true))
				s.put("k", "old")
				gw := s.Gateway(c.member)
				slow, generation := s.next(gw, "k", "slow")
				s.overwrite("new", c.swaps, c.plain)
				s.want(s.putAndResume(gw, slow, generation, nothing), c.wanted)
				s.expect(s.gw, "k", c.value)
			})
		})
	}
}

// putOnFirstSeat writes "slow" while a barrier on the other seats stops it. It lifts the barrier, runs meanwhile, and carries the
// write on. That must succeed, unless the seats cannot trace it.
func (s scene) putOnFirstSeat(writer *indextest.Gateway, meanwhile func()) {
	rival := s.seeing("owner", s.Seats()[1:]...)
	slow, generation := s.next(writer, "k", "slow")
	barred, lift, lifted := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		lifted <- s.update(s.t.Context(), rival, func(string) (string, error) {
			close(barred)
			<-lift
			return "", errUnmet
		})
	}()
	<-barred
	var wanted error
	if s.untraced.Load() {
		wanted = index.ErrOvertaken
	}
	s.want(s.putAndResume(writer, slow, generation, func() {
		close(lift)
		s.want(<-lifted, errUnmet)
		meanwhile()
	}), wanted)
}

// putOvertaken has a plain write replace "slow" before the first seat passes that on.
func (s scene) putOvertaken(writer *indextest.Gateway) {
	seats := s.Seats()
	s.putOnFirstSeat(writer, func() {
		s.put("k", "new")
		s.confine(writer, seats[:2]...)
	})
}

func TestAPlainWriteThatWasReadAndReplacedIsNotMadeAgain(t *testing.T) { readAndReplaced(t, false) }

func TestAPlainWriteThatWasReadAndReplacedIsNotMadeAgainIfTheSearchIsTooLong(t *testing.T) {
	readAndReplaced(t, true)
}

func readAndReplaced(t *testing.T, untraced bool) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.untraced.Store(untraced)
		s.put("k", "old")
		seats := s.Seats()
		s.putOnFirstSeat(s.gw, func() {
			s.expect(s.seeing("owner", seats[:2]...), "k", "slow")
			s.put("k", "new")
		})
		s.expect(s.gw, "k", "new")
	})
}

func TestAPlainWriteThatOneSeatHasIsNotAcknowledgedUntilMostKeepIt(t *testing.T) {
	for _, member := range []string{"owner", "friend"} {
		t.Run(member, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				s.grant(s.friend(true))
				s.nextEpoch()
				s.put("k", "old")
				others := s.seeing("owner", s.Seats()[1:]...)
				s.putOvertaken(s.Gateway(member))
				s.gw = others
				s.remembers("k", "new*", "slow", "old")
			})
		})
	}
}

// A new write's record would be the newest without being on a majority, and so cost the resumed one its attempt.
func TestANewPlainWriteWaitsForOneOfItsNameThatGoesOnAsAnUpdate(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		slow, generation := s.next(s.gw, "k", "slow")
		s.overwrite("swapped", 1, false)
		_, err := s.gw.Put(s.t.Context(), s.Bucket, slow, generation)
		barred, _ := errors.AsType[*index.Barred](err)
		var later sync.WaitGroup
		again := func(reserved index.Reservation) (index.Record, uint64, error) {
			s.put("other", "is not held up")
			later.Go(func() { s.put("k", "new") })
			time.Sleep(time.Second)
			s.expect(s.Gateway("owner"), "k", "swapped")
			slow.Entry.Stamp = reserved.Stamp
			return slow, generation, nil
		}
		_, err = s.gw.Update(s.t.Context(), s.Bucket, name("k"), index.Edit{Resumes: barred, Next: again})
		s.want(err, nil)
		later.Wait()
		s.expect(s.gw, "k", "new")
	})
}

// The swap's record reaches one seat, and its gateway hears nothing until others have written.
func TestASwapThatOthersOvertookGetsATrueAnswer(t *testing.T) {
	for by, c := range map[string]struct {
		read   bool // by somebody, so that it has taken effect
		swaps  int
		plain  bool
		wanted error
	}{
		"swaps that follow it":             {true, record.MaxTrail + 2, false, nil},
		"swaps that pass over it":          {false, record.MaxTrail + 2, false, errUnmet},
		"one that does, and a plain write": {false, 1, true, errUnmet},
	} {
		t.Run(by, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				s.put("k", "old")
				seats, answer := s.Seats(), make(chan error, 1)
				slow := s.gw
				s.gw = s.seeing("owner", seats[1:]...)
				s.expect(s.gw, "k", "old")
				release := s.holdPuts(slow, seats[0])
				go func() { answer <- s.swap(slow, "old", "mine", nothing) }()
				time.Sleep(time.Second)
				if c.read {
					s.expect(s.seeing("owner", seats[:2]...), "k", "mine")
				}
				s.Net.SetDelay(delay / 2) // so that they end before its patience does
				s.overwrite("new", c.swaps, c.plain)
				release()
				s.want(<-answer, c.wanted)
				s.expect(s.gw, "k", "new")
			})
		})
	}
}

// It may have been sent before, as any Complete may. Its own record reaches one seat, and others pass over it.
func TestAGuestsWriteThatIsOvertakenDuringARetryIsMade(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.grant(s.friend(true))
		s.put("k", "old")
		seats, guest, answer := s.Seats(), s.Gateway("friend"), make(chan error, 1)
		s.gw = s.seeing("owner", seats[1:]...)
		s.expect(s.gw, "k", "old")
		edit := index.Edit{ID: 7, Retried: true, Unconditional: true}
		edit.Next = func(reserved index.Reservation) (r index.Record, _ uint64, _ error) {
			r.Entry = index.Entry{Name: name("k"), Stamp: reserved.Stamp, Summary: []byte("guest's")}
			return r, reserved.Generation, nil
		}
		release := s.holdPuts(guest, seats[0])
		go func() {
			_, err := guest.Update(s.t.Context(), s.Bucket, name("k"), edit)
			answer <- err
		}()
		time.Sleep(time.Second)
		s.overwrite("new", 1, true)
		release()
		s.want(<-answer, nil)
		s.expect(s.gw, "k", "guest's")
	})
}

func TestAGuestsRetryLearnsWhatBecameOfItsFirstAttempt(t *testing.T) {
	const first, other = 7, 8
	for after, c := range map[string]struct {
		id            index.WriteID
		unconditional bool
		swaps         int
		plain         bool
		wanted        error
		value         string
	}{
		"more swaps than a trail holds":    {first, false, record.MaxTrail + 2, false, nil, "later"},
		"a swap and a plain write":         {first, false, 1, true, nil, "later"},
		"a plain write":                    {first, false, 0, true, index.ErrInDoubt, "later"},
		"a plain write, with no condition": {first, true, 0, true, nil, "later"},
		"no first attempt":                 {other, false, record.MaxTrail + 2, true, nil, "retried"},
	} {
		t.Run(after, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3}, func(s scene) {
				s.grant(s.friend(true))
				guest := s.Gateway("friend")
				edit := index.Edit{ID: first, Next: func(reserved index.Reservation) (r index.Record, _ uint64, _ error) {
					r.Entry = index.Entry{Name: name("k"), Stamp: reserved.Stamp, Summary: []byte("retried")}
					return r, reserved.Generation, nil
				}}
				_, err := guest.Update(s.t.Context(), s.Bucket, name("k"), edit)
				s.want(err, nil)
				s.overwrite("later", c.swaps, c.plain)
				edit.ID, edit.Retried, edit.Unconditional = c.id, true, c.unconditional
				_, err = guest.Update(s.t.Context(), s.Bucket, name("k"), edit)
				s.want(err, c.wanted)
				s.expect(s.gw, "k", c.value)
			})
		})
	}
}
