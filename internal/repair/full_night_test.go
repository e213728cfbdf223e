package repair

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/placement"
)

// A laptop that stays awake fills up with the blocks for which it stands in, and one that slept finds room in the morning.
func TestASpareCopyThatGaveWayIsNotMadeAgainElsewhere(t *testing.T) {
	if knownbug.Open(t, "full-night", "a spare copy has moved") {
		return
	}
	withCooperative(t, 9, func(c *cooperative) {
		hosts := c.ranking(0, placement.Copies+2)
		awake, sleeper := hosts[placement.Copies], hosts[placement.Copies+1]
		room := sleeper.store.Usage().Capacity
		sleeper.store.SetCapacity(0)
		c.upload(0, 15, 3*blockSize) // it pays for the spare copies
		b := c.store(0, 1)[0]
		time.Sleep(2 * time.Minute)
		if !awake.shelf.Spares.Has(b.Ref, 0) || sleeper.shelf.Spares.Has(b.Ref, 0) {
			c.Fatal("the evening's spare copies are not where there is room")
		}
		sleeper.sleep()
		awake.store.SetCapacity(0)
		time.Sleep(time.Minute)
		sleeper.store.SetCapacity(room)
		sleeper.wake()
		c.store(0, 1)
		time.Sleep(2 * time.Minute)
		if !awake.shelf.Spares.Has(b.Ref, 0) && sleeper.shelf.Spares.Has(b.Ref, 0) {
			c.Error("a spare copy has moved")
		}
	}, withSpares)
}
