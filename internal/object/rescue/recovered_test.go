package rescue_test

// The lost laptops turn up, apart from the rest, and a device is recovered among them.

import (
	"errors"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/roster"
)

// staysInOnePlace fails if the owner restores without giving their word, and a device that is then recovered among the lost
// laptops reads the old bucket. apart is those laptops' roster.
func (w *town) staysInOnePlace(lost []*indextest.Host, apart roster.View) {
	w.t.Helper()
	out, err := w.owner.Restore(w.t.Context(), rescue.RestoreRequest{Anyway: true})
	if errors.Is(err, rescue.ErrFewHomes) {
		return
	}
	if err != nil || !out.Done {
		w.t.Fatalf("the restore has come to %+v, %v", out, err)
	}
	w.owner.put("photos", contents{"a": "2"})
	if text, err := w.recoverAmong(lost, apart).get("photos", "a"); !errors.Is(err, rescue.ErrUncompared) {
		w.t.Fatalf("the recovered device reads %q, %v", text, err)
	}
}

// Two homes of three each replace a stolen laptop. Every home then answers the restore, but the stolen ones hear nothing.
func TestANewLaptopDoesNotSpeakForTheLostOneOfItsHome(t *testing.T) {
	for name, revoked := range map[string]bool{"still admitted": false, "revoked": true} {
		t.Run(name, func(t *testing.T) {
			inTown(t, 3, func(w *town) {
				w.owner.put("photos", contents{"a": "1"})
				before := w.Roster.Current()
				lost := w.lose(original, 2)
				for i, h := range w.Hosts[3:] {
					w.MoveIn(h, lost[i])
				}
				if revoked {
					w.Dismiss(lost...)
				}
				w.succeed()
				w.staysInOnePlace(lost, before)
			})
		})
	}
}

// listing is a roster with other laptops.
type listing struct {
	roster.View
	hosts, departed []roster.Device
}

func (l listing) Hosts() []roster.Device    { return l.hosts }
func (l listing) Departed() []roster.Device { return l.departed }

// Five homes of nine are lost, and admit a tenth. Among ten, a recovered device could do without the other four.
func TestARecoveredDeviceMissesNoRestoreAmongLostHomesThatHaveGrown(t *testing.T) {
	inTown(t, 9, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		before := w.Roster.Current()
		lost := w.lose(original, 5)
		w.SetSeniority(1, w.Hosts[9:]...)
		w.succeed()
		tenth := w.Hosts[9]
		device, _ := w.Roster.Current().Device(tenth.Key)
		tenth.Kill()
		w.staysInOnePlace(append(lost, tenth), listing{before, append(slices.Clone(before.Hosts()), device), nil})
	})
}

// Three homes of five are lost, and drop the other two, as they do by themselves once those have not signed for six weeks.
func TestARecoveredDeviceMissesNoRestoreAmongLostHomesThatHaveDroppedTheRest(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		before := w.Roster.Current()
		lost := w.lose(original, 3)
		w.succeed()
		isDropped := func(d roster.Device) bool { return !slices.Contains(indextest.Keys(lost), d.Key) }
		isKept := func(d roster.Device) bool { return !isDropped(d) }
		kept, dropped := slices.DeleteFunc(slices.Clone(before.Hosts()), isDropped), slices.DeleteFunc(slices.Clone(before.Hosts()), isKept)
		w.staysInOnePlace(lost, listing{before, kept, dropped})
	})
}
