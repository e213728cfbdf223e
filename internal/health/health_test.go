package health

import (
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

func TestTheLatestNewsDecides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		key := identity.Key{1}
		for _, step := range []struct {
			what    string
			do      func()
			doubted bool
		}{
			{"nothing is known", func() {}, false},
			{"it misses a call", func() { table.Missed(key) }, true},
			{"it answers", func() { table.Heard(key) }, false},
			{"presence says that it sleeps, just after an answer", func() { table.Hint(key, true) }, false},
			{"that answer has aged", func() { time.Sleep(heardOutweighs) }, true},
			{"hours pass", func() { time.Sleep(time.Hour); table.Heard(identity.Key{2}) }, true},
			{"it misses a call and then wakes", func() { table.Missed(key); table.Hint(key, false) }, false},
			{"a miss has aged", func() { table.Missed(key); time.Sleep(silenceMemory) }, false},
			{"it speaks another protocol", func() { table.Speaks(key, 1); time.Sleep(time.Minute) }, true},
			{"it has upgraded", func() { table.Heard(key) }, false},
		} {
			time.Sleep(time.Millisecond)
			if step.do(); table.Doubted(key) != step.doubted {
				t.Errorf("%s: doubted is %v", step.what, !step.doubted)
			}
		}
		time.Sleep(2 * peerMemory)
		if table.Heard(key); len(table.peers) != 1 {
			t.Errorf("%d peers are remembered", len(table.peers))
		}
	})
}
