package store

import (
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/mesh/identity"
)

func TestASnapshotThatFellFarBehindGoesInSmallCommits(t *testing.T) {
	const behind = 3 * dropBatch
	var bucket record.Bucket
	id, secret := bucket.ID(), identity.Generate()
	signed := func(tx *Tx, number uint64) snapshot.Snapshot {
		return snapshot.Sign(secret, id, snapshot.Root{Number: number, Sum: tx.Sum()})
	}
	marks := func(tx *Tx) int { changes, _ := tx.Changes(id, behind); return len(changes) }
	for name, step := range map[string]func(*Tx) (done bool){
		"dropped":          func(tx *Tx) bool { return tx.DropSnapshot(id) },
		"replaced":         func(tx *Tx) bool { return tx.SetSnapshot(bucket, signed(tx, 2), nil) },
		"with its records": func(tx *Tx) bool { tx.DropSome(); return tx.Sum().Count < behind },
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, Config{Dir: t.TempDir()})
			defer s.Close()
			s.Update(1, func(tx *Tx) error {
				tx.SetSnapshot(bucket, signed(tx, 1), nil)
				for i := range behind {
					it := item(0, record.Name{byte(i >> 8), byte(i)}, 1)
					it.Key.Bucket = id
					tx.Merge(it)
				}
				return nil
			})
			for want := behind - dropBatch; want >= 0; want -= dropBatch {
				err := s.Update(1, func(tx *Tx) error {
					done := step(tx)
					if left := marks(tx); left != want || done != (want == 0) || tx.Dropping(id) == done {
						t.Errorf("%d marks are left, not %d; done is %t", left, want, done)
					}
					if number := tx.Snapshot(id).Number; number == 1 || (number == 2) != (done && name == "replaced") {
						t.Errorf("it has snapshot %d with %d marks to go", number, want)
					}
					return nil
				})
				if err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
