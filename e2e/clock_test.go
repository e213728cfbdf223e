//go:build unix

package e2e

import (
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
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
