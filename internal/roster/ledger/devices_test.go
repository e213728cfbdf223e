package ledger

import (
	"errors"
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/roster/statement"
)

// A member tries their phrase once a month on a fresh directory, and revokes that again.
func TestRevokedDevicesMakeRoomForOthers(t *testing.T) {
	w := newWorld(t, 12, 9)
	w.admit("ann", trio)
	w.weeks(2, nine)
	knock := func(device string) error {
		claim := w.claim("ann", device, "")
		err := w.Vet(key(device), claim.Claim, nil)
		if err == nil {
			w.add(claim)
		}
		return err
	}
	const drills = 3 * maxJuniorDevices
	for month := range drills {
		must(t, knock(fmt.Sprint("drill", month)))
		w.add(w.revoke("ann", fmt.Sprint("drill", month)))
	}
	for i := range maxJuniorDevices {
		must(t, knock(fmt.Sprint("kept", i)))
	}
	if err := knock("one more"); !errors.Is(err, ErrManyDevices) {
		t.Errorf("beyond the limit: %v", err)
	}
	var junk []statement.Statement
	for i := range 2 * statement.MaxDevices {
		junk = append(junk, w.claim("ann", fmt.Sprint("junk", i), ""))
	}
	if w.add(junk...); w.RevokedOwn(key("ann")) != drills || len(w.DevicesOf(key("ann"))) != drills+maxJuniorDevices {
		t.Errorf("the roster keeps %d devices, of which %d are revoked", len(w.DevicesOf(key("ann"))), w.RevokedOwn(key("ann")))
	}
	w.wantSameForSleepers()
}
