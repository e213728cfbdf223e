//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
)

// Ann's device restarts, and never touches the bucket again. Only the guest can have told it of the writes.
func TestAnIdleOwnerSortsWhatAGuestWrites(t *testing.T) {
	v := found(t)
	ann, bob := v.people[0], v.people[1]
	want := map[string][]byte{"first": nil}
	ann.store("album", "first", nil)
	shared := lastWord(bob.run("bucket", "accept", ann.run("bucket", "share", "album", "bob", "--write")))
	v.keepPorts()
	ann.crash()
	ann.start()
	for i := range 200 {
		key := fmt.Sprint("photo ", i)
		want[key] = nil
		coop.Must(t, bob.put(shared, key, nil))
	}
	coop.Eventually(t, time.Minute, func() error {
		bob.holdsExactly(shared, want)
		packs, err := filepath.Glob(filepath.Join(v.laptops[0].dir, "index", "listings", "*", "*", "*"))
		if len(packs) == 0 {
			return errors.Join(err, errors.New("the bucket has no snapshot"))
		}
		return nil
	})
	bob.holdsExactly(shared, want)
}
