package console

import (
	"context"
	"os"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster"
)

// The directory is as `keyroute recover` leaves it when it reaches nobody.
func TestARecoveredDeviceThatReachedNobodyHoldsNoLaterEra(t *testing.T) {
	s := newSetup(t)
	must(t, setUpCommands()["recover"](s))
	held, err := os.ReadFile(nodestate.In(s.Dir).Path(era.FileName))
	if os.IsNotExist(err) {
		return
	}
	must(t, err)
	if number := strings.Split(string(held), ":")[1]; number != "0" {
		t.Errorf("before its first contact, the device holds every era up to %s", number)
	}
}

func TestAPhraseThatNoCooperativeHasRecognisedCanBeCorrected(t *testing.T) {
	s := newSetup(t)
	must(t, setUpCommands()["recover"](s))
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	code := paste.Encode(paste.Invitation, api.Invitation{Cooperative: roster.Hash{1}})
	wrong, err := config.MemberSecret(s.Dir)
	must(t, err)
	must(t, s.Recover(impatient, code, phraseOf("Bob")))
	if right, err := config.MemberSecret(s.Dir); err != nil || right.Key() == wrong.Key() {
		t.Errorf("the device still has the first phrase: %v", err)
	}

	applicant := newSetup(t)
	must(t, setUpCommands()["join"](applicant))
	wantError(t, setUpCommands()["recover"](applicant), "already holds a node")
}
