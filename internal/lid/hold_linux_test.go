package lid

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/godbus/dbus/v5"

	"keyroute.example/keyroute/internal/need"
)

func TestALaptopIsHeldAwakeOnlyOnMains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mains atomic.Bool
		var holds, wanted, told atomic.Int32
		fake := system{
			onMains: func(context.Context) bool { return mains.Load() },
			take: func(_ context.Context, want Hold) (Hold, func(), error) {
				holds.Add(1)
				return want, func() { holds.Add(-1) }, nil
			},
		}
		ctx, stop := context.WithCancel(t.Context())
		go fake.keepAwake(ctx, func() Hold { return Hold(wanted.Load()) }, func(got Hold, _ error) { told.Store(int32(got)) })
		for _, step := range []struct {
			mains       bool
			wanted, got Hold
		}{{true, Idle, Idle}, {false, Idle, None}, {true, Always, Always}, {true, None, None}, {true, Idle, Idle}} {
			mains.Store(step.mains)
			wanted.Store(int32(step.wanted))
			time.Sleep(2*holdPoll + time.Second)
			if Hold(told.Load()) != step.got || holds.Load() != int32(min(step.got, 1)) {
				t.Errorf("%+v: told %d, with %d holds", step, told.Load(), holds.Load())
			}
		}
		stop()
		if synctest.Wait(); holds.Load() != 0 {
			t.Error("a hold outlasts the node")
		}
	})
}

func TestOnlyTheLaptopsOwnBatteryCounts(t *testing.T) {
	defer func(was string) { powerSupplies = was }(powerSupplies)
	for supply, want := range map[string]bool{"Battery System Discharging": false, "Battery System Charging": true, "Battery Device Discharging": true} {
		powerSupplies = t.TempDir()
		os.Mkdir(filepath.Join(powerSupplies, "one"), 0o700)
		for i, name := range []string{"type", "scope", "status"} {
			os.WriteFile(filepath.Join(powerSupplies, "one", name), []byte(strings.Fields(supply)[i]+"\n"), 0o600)
		}
		if onMains(t.Context()) != want {
			t.Errorf("%s: on mains is %v", supply, !want)
		}
	}
}

// fakeLogind grants locks as logind does: each is a pipe, and ends when its holder closes it.
type fakeLogind struct {
	refuse string
	mu     sync.Mutex
	locks  []string
	ends   [][2]*os.File
}

func (l *fakeLogind) Inhibit(what, _, _, mode string) (dbus.UnixFD, *dbus.Error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if what == l.refuse {
		return 0, dbus.NewError("org.freedesktop.DBus.Error.AccessDenied", nil)
	}
	ours, theirs, _ := os.Pipe()
	l.locks, l.ends = append(l.locks, what+" "+mode), append(l.ends, [2]*os.File{ours, theirs})
	return dbus.UnixFD(theirs.Fd()), nil
}

func TestHoldsOnARealBus(t *testing.T) {
	need.Programs(t, "dbus-daemon")
	daemon := exec.CommandContext(t.Context(), "dbus-daemon", "--session", "--nofork", "--print-address", "--address=unix:tmpdir="+os.TempDir())
	out, _ := daemon.StdoutPipe()
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { daemon.Wait() })
	address, _ := bufio.NewReader(out).ReadString('\n')
	for _, name := range []string{"DBUS_SYSTEM_BUS_ADDRESS", "DBUS_SESSION_BUS_ADDRESS"} {
		t.Setenv(name, strings.TrimSpace(address))
	}
	bus, err := dbus.ConnectSystemBus()
	if err != nil {
		t.Fatal(err)
	}
	defer bus.Close()
	bus.RequestName(logind, 0)
	for _, c := range []struct {
		refuse      string
		wanted, got Hold
		locks       int
	}{{"", Idle, Idle, 1}, {"", Always, Always, 3}, {"handle-lid-switch", Always, Idle, 1}, {"sleep", Always, Idle, 2}} {
		want := []string{"idle block", "handle-lid-switch block", "sleep block"}[:c.locks]
		fake := &fakeLogind{refuse: c.refuse}
		bus.Export(fake, managerPath, manager)
		got, release, err := take(t.Context(), c.wanted)
		release()
		fake.mu.Lock()
		if got != c.got || (err == nil) != (got == c.wanted) || !slices.Equal(fake.locks, want) {
			t.Errorf("%+v: got %d, %v, with locks %q", c, got, err, fake.locks)
		}
		for _, end := range fake.ends {
			end[1].Close()
			end[0].SetDeadline(time.Now().Add(10 * time.Second))
			if _, err := io.ReadAll(end[0]); err != nil {
				t.Errorf("%+v: a lock is still held: %v", c, err)
			}
		}
		fake.mu.Unlock()
	}
}
