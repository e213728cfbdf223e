package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/godbus/dbus/v5"
	"github.com/godbus/dbus/v5/prop"

	"keyroute.example/keyroute/e2e/coop"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	logindPath    = "/org/freedesktop/login1"
	logindManager = "org.freedesktop.login1.Manager"
)

// lidDelay is what the stand-in allows. It is Ubuntu's setting, and long enough for a busy test machine.
const lidDelay = 30 * time.Second

// stockedDelay is by when the seats that have records must be gone. It is under logind's default.
const stockedDelay = 4 * time.Second

// fakeLogind hands out locks as logind does: one end of a pipe, whose closing it sees at the other.
// Like logind, it refuses an ordinary user one lock on both sleep and shutdown. Each node has a lid of its own.
type fakeLogind struct {
	bus   *dbus.Conn
	locks sync.Map // the latest sleepLock of each process id
}

type sleepLock struct {
	holder dbus.Sender
	r, w   *os.File
}

func (l *fakeLogind) Inhibit(from dbus.Sender, what, _, _, mode string) (dbus.UnixFD, *dbus.Error) {
	var pid int
	r, w, err := os.Pipe()
	if err == nil {
		err = l.bus.BusObject().Call("org.freedesktop.DBus.GetConnectionUnixProcessID", 0, string(from)).Store(&pid)
	}
	if err != nil || mode != "delay" || what != "sleep" && what != "shutdown" {
		return 0, &dbus.ErrMsgInvalidArg
	}
	if what == "sleep" {
		l.locks.Store(pid, sleepLock{from, r, w})
	} else {
		time.AfterFunc(time.Minute, func() { r.Close(); w.Close() })
	}
	return dbus.UnixFD(w.Fd()), nil
}

// closeLid returns when the node lets its laptop sleep.
func (l *fakeLogind) closeLid(t *testing.T, n *coop.Node) (open func()) {
	var lock sleepLock
	coop.Eventually(t, time.Minute, func() error {
		taken, ok := l.locks.LoadAndDelete(n.PID)
		if !ok {
			return fmt.Errorf("%s asked for no notice of sleep", n.Name)
		}
		lock = taken.(sleepLock)
		return nil
	})
	defer lock.r.Close()
	announce := func(sleep bool) {
		coop.Must(t, l.bus.Send(&dbus.Message{Type: dbus.TypeSignal, Body: []any{sleep}, Headers: map[dbus.HeaderField]dbus.Variant{
			dbus.FieldDestination: dbus.MakeVariant(string(lock.holder)), dbus.FieldPath: dbus.MakeVariant(dbus.ObjectPath(logindPath)),
			dbus.FieldInterface: dbus.MakeVariant(logindManager), dbus.FieldMember: dbus.MakeVariant("PrepareForSleep"),
			dbus.FieldSignature: dbus.MakeVariant(dbus.SignatureOf(sleep)),
		}}, nil).Err)
	}
	coop.Must(t, n.Control().Ready(t.Context()))
	time.Sleep(100 * time.Millisecond) // the reply carries the descriptor, and is sent after Inhibit returns
	began := time.Now()
	announce(true)
	lock.w.Close()
	coop.Must(t, lock.r.SetReadDeadline(began.Add(stockedDelay)))
	_, _ = io.ReadAll(lock.r) // until the deadline, or the lock's release
	if held := usedSeats(t, n); held > 0 {
		t.Errorf("%s still has %d seats with records after %v", n.Name, held, time.Since(began))
	}
	coop.Must(t, lock.r.SetReadDeadline(began.Add(lidDelay)))
	_, err := io.ReadAll(lock.r)
	coop.Must(t, err)
	t.Logf("%s held up its sleep for %v", n.Name, time.Since(began).Round(time.Millisecond))
	return func() { announce(false) }
}

// startLogind starts a bus of the test's own, which is the system bus of the nodes started after it.
func startLogind(t *testing.T) *fakeLogind {
	dir := t.TempDir()
	config := filepath.Join(dir, "bus.conf")
	coop.Must(t, os.WriteFile(config, []byte(`<busconfig><listen>unix:dir=`+dir+`</listen><policy context="default">
		<allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`), 0o600))
	daemon := exec.CommandContext(t.Context(), "dbus-daemon", "--nofork", "--print-address", "--config-file", config)
	out, err := daemon.StdoutPipe()
	coop.Must(t, err)
	coop.Must(t, daemon.Start())
	t.Cleanup(func() { daemon.Wait() })
	address, err := bufio.NewReader(out).ReadString('\n')
	coop.Must(t, err)
	t.Setenv("DBUS_SYSTEM_BUS_ADDRESS", strings.TrimSpace(address))
	bus, err := dbus.ConnectSystemBus()
	coop.Must(t, err)
	t.Cleanup(func() { bus.Close() })
	logind := &fakeLogind{bus: bus}
	coop.Must(t, bus.Export(logind, logindPath, logindManager))
	_, err = prop.Export(bus, logindPath, prop.Map{logindManager: {"InhibitDelayMaxUSec": {Value: uint64(lidDelay.Microseconds())}}})
	coop.Must(t, err)
	_, err = bus.RequestName("org.freedesktop.login1", 0)
	coop.Must(t, err)
	return logind
}

func seatsOf(t *testing.T, n *coop.Node) (seats []indexhost.SeatStatus) {
	coop.Must(t, n.Control().Get(t.Context(), "/v1/seats", &seats))
	return seats
}

// roots returns a node's key, and the root of each tree that it is in.
func roots(t *testing.T, n *coop.Node) (identity.Key, map[int]identity.Key) {
	var self status.Self
	coop.Must(t, n.Control().Get(t.Context(), "/v1/self", &self))
	of := map[int]identity.Key{}
	for _, tree := range self.Mesh.Trees {
		of[tree.Tree] = tree.Root
	}
	return self.Mesh.Key, of
}

// rootTo fails unless a tree has this root at all the nodes.
func rootTo(t *testing.T, nodes []*coop.Node, tree int, root identity.Key) error {
	for _, n := range nodes {
		if _, of := roots(t, n); of[tree] != root {
			return fmt.Errorf("at %s, the root of tree %d is %s and not %s", n.Name, tree, of[tree].Short(), root.Short())
		}
	}
	return nil
}

func TestClosingLidHandsOverFirst(t *testing.T) {
	coop.Need(t, "dbus-daemon")
	logind := startLogind(t)
	c := coop.Start(t) // each laptop has a sibling, which may be the root of the same tree
	var buckets []*coop.Bucket
	var laptop *coop.Node
	for range 2 {
		var tree int
		coop.Eventually(t, time.Minute, func() error {
			buckets = append(buckets, c.Gateway(0).CreateBucket(fmt.Sprint("bucket", len(buckets))))
			coop.Must(t, buckets[len(buckets)-1].Put("a", []byte("content")))
			for _, laptop = range c.Hosts() {
				key, of := roots(t, laptop)
				for tree = range of {
					if of[tree] == key && rootTo(t, c.Nodes, tree, key) == nil && usedSeats(t, laptop) > 0 {
						return nil
					}
				}
			}
			return errors.New("no root has a seat with records")
		})

		t.Logf("%s has %d seats, and is the root of tree %d", laptop.Name, len(seatsOf(t, laptop)), tree)
		open := logind.closeLid(t, laptop)
		key, of := roots(t, laptop)
		if left := seatsOf(t, laptop); len(left) > 0 || of[tree].IsZero() || of[tree] == key {
			t.Fatalf("%s let its laptop sleep with %d seats, and the root %s", laptop.Name, len(left), of[tree].Short())
		}
		coop.Eventually(t, time.Minute, func() error { _, of = roots(t, laptop); return rootTo(t, c.Nodes, tree, of[tree]) })
		laptop.Pause()
		for _, b := range buckets {
			b.Holds("a", []byte("content"))
		}
		laptop.Resume()
		open()
	}
	logind.closeLid(t, laptop) // it took a new lock on waking
}
