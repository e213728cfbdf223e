package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/godbus/dbus/v5"

	"keyroute.example/keyroute/e2e/coop"
)

const (
	logindPath    = "/org/freedesktop/login1"
	logindManager = "org.freedesktop.login1.Manager"
)

// fakeLogind hands out locks as logind does: one end of a pipe, whose closing it sees at the other.
// Like logind, it refuses an ordinary user one lock on both sleep and shutdown.
type fakeLogind chan [2]*os.File

func (locks fakeLogind) Inhibit(what, _, _, mode string) (dbus.UnixFD, *dbus.Error) {
	r, w, err := os.Pipe()
	if err != nil || mode != "delay" || what != "sleep" && what != "shutdown" {
		return 0, &dbus.ErrMsgInvalidArg
	}
	if what == "sleep" {
		locks <- [2]*os.File{r, w}
	} else {
		time.AfterFunc(time.Minute, func() { r.Close(); w.Close() })
	}
	return dbus.UnixFD(w.Fd()), nil
}

// startLogind starts a bus of the test's own, which is the system bus of the nodes started after it.
func startLogind(t *testing.T) (*dbus.Conn, fakeLogind) {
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
	locks := make(fakeLogind)
	coop.Must(t, bus.Export(locks, logindPath, logindManager))
	_, err = bus.RequestName("org.freedesktop.login1", 0)
	coop.Must(t, err)
	return bus, locks
}

func TestClosingLidHandsOverFirst(t *testing.T) {
	coop.Need(t, "dbus-daemon")
	c := coop.Start(t)
	bus, locks := startLogind(t)
	laptop := c.Hosts()[0]
	laptop.Kill()
	laptop.Restart()
	buckets := 0
	coop.Eventually(t, time.Minute, func() error {
		buckets++
		coop.Must(t, c.Gateway(0).CreateBucket(fmt.Sprint("bucket", buckets)).Put("a", []byte("content")))
		if usedSeats(t, laptop) == 0 {
			return fmt.Errorf("%s holds no seat of %d buckets", laptop.Name, buckets)
		}
		return nil
	})

	for range 2 { // the second time shows that it takes a new lock on waking
		var lock [2]*os.File
		select {
		case lock = <-locks:
		case <-time.After(time.Minute):
			t.Fatal("the node asked for no notice of sleep")
		}
		coop.Must(t, laptop.Control().Ready(t.Context()))
		time.Sleep(100 * time.Millisecond) // the reply carries the descriptor, and is sent after Inhibit returns
		coop.Must(t, bus.Emit(logindPath, logindManager+".PrepareForSleep", true))
		lock[1].Close()
		coop.Must(t, lock[0].SetReadDeadline(time.Now().Add(time.Minute)))
		_, err := io.ReadAll(lock[0])
		coop.Must(t, err)
		if held := usedSeats(t, laptop); held > 0 {
			t.Errorf("the node let its laptop sleep with %d seats", held)
		}
		laptop.Pause()
		for i := range buckets {
			c.Gateway(0).Bucket(fmt.Sprint("bucket", i+1)).Holds("a", []byte("content"))
		}
		laptop.Resume()
		coop.Must(t, bus.Emit(logindPath, logindManager+".PrepareForSleep", false))
	}
}
