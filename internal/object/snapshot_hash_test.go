package object_test

import (
	"testing"

	"keyroute.example/keyroute/internal/level"
)

func TestASnapshotFromBelowTheFourthLevelGainsItsHashWithoutAScan(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 3, func(a *album) {
		a.Roster.SetLevel(level.Checks)
		a.fill(a.owner, bucket, 200)
		a.settle()
		if s := a.standing().Snapshot; s.Signed == nil || s.Sum.Hashed() {
			a.t.Fatalf("below the level, the snapshot has the digest %+v", s.Sum)
		}
		a.Roster.SetLevel(level.Fourth)
		a.mu.Lock()
		clear(a.copiers)
		a.mu.Unlock()
		a.fill(a.owner, bucket, 1)
		a.settle()
		if s := a.standing().Snapshot; s.Sum.Count < 200 || !s.Sum.Hashed() {
			a.t.Errorf("above the level, the snapshot has the digest %+v", s.Sum)
		}
		a.right(a.owner, bucket)
		a.nobodyCopied()
	})
}
