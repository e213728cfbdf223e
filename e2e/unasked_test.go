//go:build unix

package e2e

import (
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
)

// The commands of these tests have no terminal, as over `ssh HOST COMMAND` or with the phrase piped in.
func TestGuestsGetNoNewKeysUnasked(t *testing.T) {
	v := town(t, 4, 3, time.Hour)
	owner := v.people[0]
	owner.store("diary", "before", []byte("before"))
	owner.run("bucket", "share", "diary", "m3")
	owner.prints("there is no terminal", "device", "rekey", "--phrase-file", owner.phrase)
	if owner.put("diary", "after", nil) == nil {
		t.Error("the bucket has keys that its guest was given")
	}
	owner.prints("may read diary", "device", "rekey", "--yes", "--phrase-file", owner.phrase)
	coop.Eventually(t, time.Minute, func() error { return owner.put("diary", "after", nil) })
}
