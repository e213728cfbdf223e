package console

import (
	"os"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/kept"
)

// The directory is as `keyroute recover` leaves it when it reaches nobody.
func TestARecoveredDeviceThatReachedNobodyHoldsNoLaterEra(t *testing.T) {
	s := newSetup(t)
	must(t, setUpCommands()["recover"](s))
	held, err := os.ReadFile(kept.In(s.Dir).Path(era.FileName))
	if os.IsNotExist(err) {
		return
	}
	must(t, err)
	if number := strings.Split(string(held), ":")[1]; number != "0" {
		t.Errorf("before its first contact, the device holds every era up to %s", number)
	}
}
