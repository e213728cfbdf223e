package undo_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
)

func TestNoOtherWritesHideAMassChange(t *testing.T) {
	const twoDays = 48 * time.Hour
	overwrite := func(s street, accessKey, prefix string, objects int) {
		for i := range objects {
			s.put(s.owner.As(object.Caller{AccessKey: accessKey}), fmt.Sprint(prefix, i), "junk")
		}
	}
	for how, c := range map[string]struct {
		earlierBy    string // overwrites everything first
		pause        time.Duration
		junk, rounds int
	}{
		"many overwrites of each object": {rounds: 18},
		"another key's larger change":    {earlierBy: "OTHER", rounds: 1},
		"its own larger change":          {earlierBy: "KEY", pause: twoDays, rounds: 1},
		"junk that it adds first":        {pause: twoDays, junk: 40, rounds: 1},
	} {
		t.Run(how, func(t *testing.T) {
			inStreet(t, func(s street) {
				s.fill(16)
				if c.earlierBy != "" {
					overwrite(s, c.earlierBy, "", 16)
				}
				for _, h := range s.Hosts {
					h.SetClock(c.pause)
				}
				s.owner = s.device("owner", func(config *object.Config) {
					config.Now = func() time.Time { return time.Now().Add(c.pause) }
				})
				before := s.moment().Add(c.pause)
				overwrite(s, "KEY", "junk", c.junk)
				for i := range 12 * c.rounds {
					s.put(s.owner.As(object.Caller{AccessKey: "KEY"}), fmt.Sprint(i/c.rounds), "encrypted")
				}
				isAttack := func(c undo.MassChange) bool {
					return c.Author.AccessKey == "KEY" && c.Overwritten == 12 && c.Began.After(before)
				}
				if found := s.watch(); !slices.ContainsFunc(found, isAttack) {
					s.t.Fatalf("it reports only %+v", found)
				}
			})
		})
	}
}
