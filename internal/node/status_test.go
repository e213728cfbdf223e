package node

import (
	"os"
	"testing"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/store"
)

func TestAShortFileIsNoCopy(t *testing.T) {
	s, err := store.Open(store.Config{Dir: t.TempDir(), Capacity: 1 << 20})
	fixture.Must(t, err)
	defer s.Close()
	b := fixture.TestBlock(0, 9000)
	if fixture.Must(t, s.Put(b, fixture.Alice.Key())); !whole(s, b.Ref) {
		t.Fatal("a good copy does not count")
	}
	if fixture.Must(t, os.Truncate(s.Path(b.Ref), 5000)); whole(s, b.Ref) {
		t.Error("half a copy counts")
	}
}
