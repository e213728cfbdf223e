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
	"keyroute.example/keyroute/internal/nodestate"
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
	held, err := os.ReadFile(nodestate.In(stolen.dir).Path(era.FileName))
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
	if _, err := os.Stat(nodestate.In(again.dir).Path(era.FileName)); !os.IsNotExist(err) || !strings.Contains(printed, "device rekey") {
		t.Fatalf("the file of eras: %v. It printed: %s", err, printed)
	}
	again.start()
	again.sees("lacks your newest key", "status")
	again.run("device", "rekey", "--phrase-file", owner.phrase)
	again.holds("diary", "before", []byte("before"))
	again.holds("later", "after", []byte("after"))
}

func TestANewcomerUsesABucketSharedWithAllAndARemovalRenewsItsKey(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	owner, dan := v.people[0], v.machine("dan")
	owner.store("club", "minutes", []byte("old"))
	code := lastCode(owner.run("bucket", "share", "club", "--all", "--write"))
	request := lastCode(dan.setUp("join", "--name", "Dan", "--s3", "127.0.0.1:0", owner.run("invite")))
	dan.start()
	v.vote(v.people, "vouch", request)
	dan.sees("member (you)", "members")
	owner.kill()

	dan.sees("club-shared-", "bucket", "accept", code)
	shared := lastWord(dan.run("bucket", "accept", code))
	dan.holds(shared, "minutes", []byte("old"))
	coop.Must(t, dan.put(shared, "before", nil))

	v.people[1].run("device", "rekey", "--yes", "--phrase-file", v.people[1].phrase)
	dan.sees("A shared bucket waits for its owner", "notices")
	if dan.put(shared, "after", nil) == nil {
		t.Error("a guest has written under a key that a revoked device may hold")
	}
	owner.start()
	coop.Eventually(t, time.Minute, func() error { return dan.put(shared, "after", []byte("new")) })
	owner.holds("club", "after", []byte("new"))
}
