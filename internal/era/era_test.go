package era

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// household is member m0 with several devices, which all see one roster.
type household struct {
	*rostertest.Signer
	t     *testing.T
	store *ledger.Store
	dirs  map[string]string
}

func newHousehold(t *testing.T, devices ...string) *household {
	h := &household{Signer: rostertest.NewSigner(3, 3), t: t, dirs: map[string]string{}}
	var err error
	h.store, err = ledger.Create(t.TempDir(), h.Cooperative, h.Charter)
	h.must(err)
	t.Cleanup(h.store.Close)
	for _, name := range devices {
		h.must(h.store.Add(h.Claim("m0", name, "")))
	}
	return h
}

func (h *household) must(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *household) dir(device string) string {
	if h.dirs[device] == "" {
		h.dirs[device] = h.t.TempDir()
	}
	return h.dirs[device]
}

func (h *household) revocation(device string) []statement.Statement {
	next, err := Begin(h.store.State(), rostertest.Phrase("m0"), rostertest.Key(device))
	h.must(err)
	return []statement.Statement{h.Revoke("m0", device), next}
}

// holds starts a device afresh, and checks that it has the right secrets up to an era, and no later one.
func (h *household) holds(device string, latest int) {
	h.t.Helper()
	k, err := Open(h.dir(device), rostertest.Secret(device), rostertest.Secret("m0"), h.store)
	h.must(err)
	for number := 1; number <= latest; number++ {
		if secret, err := k.Secret(number); err != nil || secret.Key() != lastLink(rostertest.Phrase("m0")).back(number).secret().Key() {
			h.t.Errorf("%s has another secret for era %d: %v", device, number, err)
		}
	}
	if _, err := k.Secret(latest + 1); !errors.Is(err, ErrLacking) {
		h.t.Errorf("%s holds era %d", device, latest+1)
	}
}

func TestARevokedDeviceGetsNoLaterEraAndTheOthersGetAll(t *testing.T) {
	h := newHousehold(t, "phone", "tablet", "drawer")
	h.must(h.store.Add(h.revocation("phone")...))
	h.holds("tablet", 1)
	h.must(h.store.Add(h.revocation("tablet")...))
	for device, era := range map[string]int{"phone": 0, "tablet": 1, "m0-pc": 2, "drawer": 2, "m0-host": 0} {
		h.holds(device, era)
	}
	if h.store.State().EraLeaked(rostertest.Key("m0")) {
		t.Error("no revoked device has the present era")
	}
}

func TestThePhraseRecoversEveryEraAndLeavesNoLaterOne(t *testing.T) {
	h := newHousehold(t, "phone")
	recovered := func(device string) {
		k, err := Open(h.dir(device), rostertest.Secret(device), rostertest.Secret("m0"), h.store)
		h.must(err)
		h.must(k.Recover(rostertest.Phrase("m0")))
	}
	recovered("early")
	h.holds("early", 0)
	h.must(h.store.Add(h.revocation("phone")...))
	h.must(h.store.Add(h.revocation("m0-pc")...))
	h.holds("early", 0)
	recovered("new")
	if l, _ := load(h.dir("new")); l.number != 2 {
		t.Errorf("the file holds era %d", l.number)
	}
	h.holds("new", 2)
	h.must(save(h.dir("by 0.3"), lastLink(rostertest.Phrase("m0"))))
	h.holds("by 0.3", 2)
	if l, _ := load(h.dir("by 0.3")); l.number != 2 {
		t.Errorf("the file of an earlier release holds era %d", l.number)
	}
}

func TestADamagedFileIsNeverTakenForAKey(t *testing.T) {
	h := newHousehold(t, "phone", "tablet")
	h.must(h.store.Add(h.revocation("phone")...))
	h.must(h.store.Add(h.revocation("tablet")...))
	h.holds("m0-pc", 2)
	path := filepath.Join(h.dir("m0-pc"), FileName)
	good, err := os.ReadFile(path)
	h.must(err)
	for _, bad := range []string{"", string(good[:40]), strings.Replace(string(good), ":2:", ":3:", 1), strings.Replace(string(good), ":2:", ":1:", 1),
		strings.Replace(string(good), "a", "b", 3)} {
		h.must(os.WriteFile(path, []byte(bad), 0o600))
		h.holds("m0-pc", 2)
	}
}

func TestRevocationsThatCrossAreNoticed(t *testing.T) {
	h := newHousehold(t, "phone", "tablet")
	h.must(h.store.Add(append(h.revocation("phone"), h.revocation("tablet")...)...))
	if h.holds("m0-pc", 1); !h.store.State().EraLeaked(rostertest.Key("m0")) {
		t.Fatal("each of the two was given the other's era")
	}
	next, err := Begin(h.store.State(), rostertest.Phrase("m0"), identity.Key{})
	h.must(errors.Join(err, h.store.Add(next)))
	if h.holds("m0-pc", 2); h.store.State().EraLeaked(rostertest.Key("m0")) {
		t.Error("a further era did not end it")
	}
}

// The desktop was off while the tablet was revoked. Its owner then revokes the phone from it, before its node has run.
func TestNothingIsSealedInAnEraThatARevokedDeviceHolds(t *testing.T) {
	h := newHousehold(t, "phone", "tablet")
	fromTheDesktop := h.revocation("phone")
	h.must(h.store.Add(h.revocation("tablet")...))
	hosts, member, ctx := objecttest.NewHosts(), rostertest.Secret("m0"), t.Context()
	gateway := func(device string) *object.Gateway {
		k, err := Open(h.dir(device), rostertest.Secret(device), member, h.store)
		h.must(err)
		h.must(k.Update())
		return hosts.GatewayWithEras(member, k)
	}
	desktop, phone := gateway("m0-pc"), gateway("phone")
	h.must(desktop.CreateBucket(ctx, "diary"))
	put := func() error {
		_, err := desktop.Put(ctx, "diary", "later", nil, object.Body{Reader: strings.NewReader("secret"), Size: 6})
		return err
	}
	h.must(h.store.Add(fromTheDesktop...))
	if err := put(); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("a write with the keys that the phone holds: %v", err)
	}
	rekey, err := Begin(h.store.State(), rostertest.Phrase("m0"), identity.Key{})
	h.must(errors.Join(err, h.store.Add(rekey)))
	h.must(put())
	if _, err := phone.Stat(ctx, "diary", "later"); err == nil {
		t.Error("the revoked phone opens what was written after its revocation")
	}
}
