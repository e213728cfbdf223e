//go:build unix

package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/kept"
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
	owner.sees("until you have confirmed the guests", "status")
	owner.refuses("until you have confirmed the guests", "doctor")
	owner.prints("may read diary", "device", "rekey", "--yes", "--phrase-file", owner.phrase)
	owner.stopsSeeing(time.Minute, "confirmed the guests", "status")
	coop.Eventually(t, time.Minute, func() error { return owner.put("diary", "after", nil) })
}

// The device is set up from the phrase, and stolen before its node has ever run.
func TestARecoveredDeviceHoldsNoLaterEraAndCanBeRevoked(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	owner, stolen := v.people[0], v.machine("stolen")
	owner.store("diary", "before", nil) // the laptops are in touch
	stolen.setUp("recover", "--phrase-file", owner.phrase, "--s3", "127.0.0.1:0", v.laptops[0].run("ticket"))
	held, err := os.ReadFile(kept.In(stolen.dir).Path(era.FileName))
	coop.Must(t, err)
	if number := strings.Split(string(held), ":")[1]; number != "0" {
		t.Fatalf("in era 0, the device holds every era up to %s", number)
	}
	owner.sees("Revoked stolen", "device", "revoke", "--yes", "stolen", "--phrase-file", owner.phrase)
}

func TestADeviceRecoveredOutOfReachGetsEveryBucketFromThePhrase(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	owner, again := v.people[0], v.machine("again")
	owner.store("diary", "before", []byte("before"))
	owner.run("device", "rekey", "--phrase-file", owner.phrase)
	owner.store("later", "after", []byte("after"))
	ticket := v.laptops[0].run("ticket")
	for _, m := range v.running {
		m.node.Signal(syscall.SIGSTOP)
	}
	printed := again.setUp("recover", "--phrase-file", owner.phrase, "--s3", "127.0.0.1:0", ticket)
	owner.kill()
	for _, m := range v.running {
		m.node.Signal(syscall.SIGCONT)
	}
	if _, err := os.Stat(kept.In(again.dir).Path(era.FileName)); !os.IsNotExist(err) || !strings.Contains(printed, "device rekey") {
		t.Fatalf("the file of eras: %v. It printed: %s", err, printed)
	}
	again.start()
	again.sees("lacks your newest key", "status")
	again.run("device", "rekey", "--phrase-file", owner.phrase)
	again.holds("diary", "before", []byte("before"))
	again.holds("later", "after", []byte("after"))
}

func TestANewCodeIsOfferedForABucketThatIsSharedWithAll(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	owner, lost := v.people[0], v.people[1]
	owner.store("club", "minutes", nil)
	owner.store("private", "diary", nil)
	lost.run("bucket", "accept", lastCode(owner.run("bucket", "share", "club", "--all")))
	owner.prints("Shared with everyone who has the code: club.", "status")
	lost.kill()

	guest := v.machine("guest")
	guest.setUp("recover", "--phrase-file", lost.phrase, "--s3", "127.0.0.1:0", v.laptops[0].run("ticket"))
	guest.start()
	guest.sees("admitted (this one)", "device", "list")
	coop.Eventually(t, time.Minute, func() error {
		_, err := guest.s3().ListBuckets(t.Context(), nil)
		return err
	})
	guest.prints("has the code of club-shared-", "device", "revoke", lost.name, "--yes", "--phrase-file", lost.phrase)
}
