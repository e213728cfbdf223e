package stick

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/synctest"
)

const name = "laptop-1a2b3c"

func TestALaptopIsClaimedAndAsksItsKeeperAcrossPowerCuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t)
		cut := l.start(Machine.Serve, name)
		l.shows("No Wi-Fi was found", "cable")
		l.online.Store(true)
		l.shows(name, "7K2M-X9QD-4TWB")
		l.wantRuns(0, "systemctl")
		l.press("w") // the claim comes while another screen is up
		close(l.claimed)
		l.shows("stay awake")
		l.wantRuns(1, "systemctl start keyroute")
		l.press("", "perhaps", "YES")
		l.shows("security updates")
		l.wantRuns(1, "keyroute host --stay-awake")
		cut()

		cut = l.start(Machine.Serve, name)
		l.press("no")
		if l.has(updatesAgreed) || len(l.commands("upgrade")) > 0 {
			t.Error("it takes code that its keeper has not agreed to")
		}
		l.press("yes", "y")
		l.wantRuns(1, "keyroute upgrade follow --yes")
		cut()

		l.online.Store(false)
		l.start(Machine.Serve, name)
		l.shows("starts by itself")
		l.wantRuns(1, "donate")
		if !l.has(updatesAgreed) {
			t.Error("it has forgotten to take updates")
		}
		l.press("c", "no", "no", "no")
		l.wantRuns(1, "keyroute upgrade follow --off")
		if l.has(updatesAgreed) {
			t.Error("it still takes updates")
		}
		l.press("sh -c id", "keyroute host --uplink 5", "")
		l.wantRuns(0, "sh -c")
		l.wantRuns(1, "keyroute host --uplink 5")
		l.shows("starts by itself")
	})
}

func TestALongAnswerIsShownByTheScreenful(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t)
		l.must(errors.Join(l.mark(nodeDir+"/device.key", true), l.mark(hasChosen, true)))
		l.instead["keyroute doctor"] = answering("first\n"+strings.Repeat(strings.Repeat("word ", 20)+"\n", 12)+"last\n", nil)
		l.start(Machine.Serve, name)
		l.press("D")
		l.shows("first", "for more")
		l.press("")
		l.shows("last")
	})
}

func TestChoicesWaitForAdmissionAndAreAskedAgainIfTheyFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t)
		l.must(os.WriteFile(l.path(nodeDir+"/device.key"), nil, 0o600))
		l.instead["keyroute host"] = answering("It is not admitted yet.", errors.New("status 1"))
		l.start(Machine.Serve, name)
		l.shows("looking for the other laptops", "another Wi-Fi")
		l.mu.Lock()
		clear(l.instead)
		l.instead["keyroute host --stay"] = answering("The disk is full.", errors.New("status 1"))
		l.mu.Unlock()
		l.shows("stay awake")
		l.press("yes")
		l.shows("The disk is full")
		l.press("")
		l.shows("still has questions")
		l.press("")
		l.shows("stay awake")
	})
}

func TestWiFiIsJoinedByNumberOrName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t)
		names := "Ann's: home\n\nAnn's: home\n\x1b[2Jevil\n"
		for i := range 30 {
			names += fmt.Sprintln("neighbour", i)
		}
		l.instead["nmcli --terse"] = answering(names, nil)
		l.instead["nmcli device wifi connect"] = func(command []string) (string, error) {
			if command[6] != " open sesame" {
				return "Secrets were required.", errors.New("status 4")
			}
			l.online.Store(true)
			return "", nil
		}
		l.start(Machine.Serve, name)
		l.shows("1 Ann's: home 2 [2Jevil 3 neighbour 0")
		l.press("1", "guess")
		l.shows("Could not join Ann's: home", "Secrets were required")
		l.wantRuns(0, "hidden")
		l.press("", "2024", " open sesame")
		l.shows("7K2M-X9QD-4TWB")
		l.wantRuns(1, "connect 2024 password  open sesame hidden yes")
	})
}

func TestALaptopThatCannotBeClaimedShowsNoCode(t *testing.T) {
	for command, want := range map[string]string{"findmnt": "cannot be read", "keyroute donate": "No room."} {
		synctest.Test(t, func(t *testing.T) {
			l := newLaptop(t)
			l.online.Store(true)
			l.instead[command] = answering("No room.", errors.New("status 1"))
			l.start(Machine.Serve, name)
			l.fails(want)
			l.wantRuns(0, "systemctl")
		})
	}
}

func TestTheSystemsUnitsNameTheseFiles(t *testing.T) {
	units := os.DirFS("../../packaging/stick/files/etc/systemd/system")
	for unit, line := range map[string]string{
		"keyroute.service": "--dir " + nodeDir, "apt-daily.service.d/keyroute.conf": "ConditionPathExists=" + updatesAgreed,
		"apt-daily-upgrade.service.d/keyroute.conf": "ConditionPathExists=" + updatesAgreed,
	} {
		if text, err := fs.ReadFile(units, unit); !strings.Contains(string(text), line+"\n") {
			t.Errorf("%s lacks %q: %v", unit, line, err)
		}
	}
}
