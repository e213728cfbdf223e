package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/roster"
)

// lagging is a roster that stays as it was until some time.
type lagging struct {
	roster.Source
	was   roster.View
	until time.Time
}

func (l lagging) Current() roster.View {
	if time.Now().Before(l.until) {
		return l.was
	}
	return l.Source.Current()
}

func TestADeviceThatMissedARevocationReservesNothingUntilItHasHeard(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.grant(index.Grant{Member: index.Everyone, Write: true}, index.Grant{Member: s.Member("reader").Key()})
		for revoker, waits := range map[string]bool{"owner": true, "friend": true, "reader": true, "bystander": false} {
			device := s.Gateway("friend")
			stale := lagging{s.Roster, s.Roster.Current(), time.Now().Add(3 * time.Second)}
			s.Roster.BeginEra(s.Member(revoker).Key())
			woken := index.NewClient(index.Config{Endpoint: device.Endpoint, Roster: stale, Member: &device.Member})
			if _, err := woken.Reserve(s.t.Context(), s.Bucket, name("a")); err != nil || time.Now().Before(stale.until) == waits {
				s.t.Errorf("after a revocation by the %s it ended %v before the news, with %v", revoker, time.Until(stale.until), err)
			}
		}
	})
}
