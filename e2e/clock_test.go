//go:build unix

package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/config"
)

// Every system clock is an hour fast, and the setting corrects that.
func TestWritesAreDatedByTheCorrectedClock(t *testing.T) {
	t.Parallel()
	const offset = -time.Hour
	c := coop.Start(t)
	c.Stop(syscall.SIGTERM)
	for _, n := range c.Nodes {
		settings, err := config.Load(n.Dir)
		coop.Must(t, err)
		settings.ClockOffset = config.Duration(offset)
		coop.Must(t, config.Save(n.Dir, settings))
	}
	c.Reopen()
	gateway := c.Gateway(0)
	b := gateway.CreateBucket("papers")
	coop.Must(t, b.Put("k", []byte("good")))
	time.Sleep(2 * time.Millisecond) // dates have whole milliseconds
	before := time.Now().Add(offset)
	coop.Must(t, b.Put("k", []byte("junk")))
	gateway.Keyroute("undo", "papers", "--to", before.Format(time.RFC3339Nano))
	b.Holds("k", []byte("good"))
	contains(t, gateway.Keyroute("undo", "papers", "--to", "30 minutes ago", "--dry-run"), "remove 1 object")
}

// Its file may be edited during the pause. An object that was dated after that edit would keep a sync from sending it.
func TestAnUploadThatWaitedForAPausedGatewayIsNotDatedByItsWaking(t *testing.T) {
	t.Parallel()
	gateway := coop.Start(t).Gateway(0)
	b := gateway.CreateBucket("papers")
	gateway.Pause()
	put := make(chan error, 1)
	go func() { put <- b.Put("k", []byte("before the edit")) }()
	time.Sleep(clock.BusyPause + 2*time.Second)
	gateway.Resume()
	if err := <-put; err == nil || !strings.Contains(err.Error(), "send it again") {
		t.Fatalf("the upload got %v", err)
	}
	coop.Must(t, b.Put("k", []byte("after the edit")))
}
