package status

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/usage"
	"keyroute.example/keyroute/mesh/identity"
)

type weeksLeft int

func (weeksLeft) Name(identity.Key) string          { return "Ann" }
func (w weeksLeft) GuestWeeksLeft(identity.Key) int { return int(w) }

func TestAGuestIsToldWhatBecameOfAnOwner(t *testing.T) {
	for name, c := range map[string]struct {
		bucket object.Bucket
		weeks  weeksLeft
		level  Level
		says   string
	}{
		"all is well": {bucket: object.Bucket{Rights: bucket.MayWrite}, weeks: 13},
		"unshared":    {bucket: object.Bucket{Rights: bucket.NoRights}, weeks: 13},
		"left":        {object.Bucket{Rights: bucket.MayRead, OwnerGone: true}, 13, Notice, "about 13 weeks"},
		"soon closed": {object.Bucket{Rights: bucket.MayRead, OwnerGone: true}, 4, Trouble, "about 4 weeks"},
		"closed":      {object.Bucket{Rights: bucket.NoRights, OwnerGone: true}, 0, Notice, "has ended"},
		"absent":      {object.Bucket{Rights: bucket.MayWrite, Frozen: bucket.ErrGuestMovedOn}, 13, Notice, "runs Keyroute"},
		"unconfirmed": {object.Bucket{Rights: bucket.MayWrite, Frozen: bucket.ErrUnconfirmed}, 13, Notice, "device rekey"},
	} {
		c.bucket.Name, c.bucket.Shared, c.bucket.Owner = "choir", true, identity.Key{1}
		needs := judgeOwners([]object.Bucket{{Name: "own"}, c.bucket}, c.weeks)
		var got Need
		if len(needs.List) > 0 {
			got = needs.List[0]
		}
		if got.Level != c.level || !strings.Contains(got.Text, c.says) || len(needs.Unknown) > 0 {
			t.Errorf("%s: %+v", name, needs)
		}
	}
}

func TestALookThatFailsEndsAnAllClearButNoNeed(t *testing.T) {
	measure := func(context.Context, usage.Effort) (usage.Member, error) { return usage.Member{}, nil }
	s := &Service{cfg: Config{Now: time.Now, Measure: measure}}
	s.note(FullQuota, "", Answer{Level: Good})
	s.note(LargeChange, "Many", Answer{Level: Notice})
	for _, fails := range []bool{false, true} {
		if fails {
			s.noteUnknown(FullQuota)
			s.noteUnknown(LargeChange)
		}
		var needs Needs
		s.addDataNeeds(&needs)
		for _, kind := range []Kind{FullQuota, LargeChange} {
			if slices.Contains(needs.Unknown, kind) != fails || len(needs.List) != 1 {
				t.Errorf("the look has failed: %v, and %s is among %+v", fails, kind, needs)
			}
		}
	}
}
