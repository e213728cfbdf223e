package write_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/blocktest"
	"keyroute.example/keyroute/internal/block/fixture"
)

func TestOverloadRefusesNewWrites(t *testing.T) {
	blocktest.WithCooperative(t, 3, func(c *blocktest.Cooperative) {
		admit := func(g *blocktest.Gateway, size int64) error {
			id := block.NewUploadKey(g.Key)
			return g.NewUpload(c.Context(), 0, id, id.ID, size).Admit(c.Context())
		}
		setQueues := func(queue time.Duration) {
			for _, h := range c.Hosts {
				h.Endpoint.SetBacklog(queue)
			}
		}
		c.Lines = 200 * time.Millisecond // an idle line sends both copies itself, and is not refused
		alone := c.Gateway()
		fixture.Must(c, admit(alone, 4*block.MaxSize))
		if alone.Endpoint.Calls(block.AdmitMethod.Method) != 3 {
			c.Fatal("a write to idle holders paid a round trip")
		}
		setQueues(3 * time.Second)
		for range 300 {
			fixture.Must(c, admit(alone, 1000))
		}
		for _, test := range []struct {
			queue time.Duration
			size  int64
			want  error
		}{{3 * time.Second, 1000, block.ErrBusy}, {600 * time.Millisecond, 1000, nil}, {600 * time.Millisecond, 4 * block.MaxSize, block.ErrBusy}, {0, 4 * block.MaxSize, nil}} {
			setQueues(3 * time.Second)
			var others sync.WaitGroup
			for range 100 {
				other := c.Gateway()
				others.Go(func() { _ = admit(other, 4*block.MaxSize) })
			}
			others.Wait()
			setQueues(test.queue)
			if err := admit(c.Gateway(), test.size); !errors.Is(err, test.want) {
				c.Fatalf("%+v: %v", test, err)
			}
		}
	})
}
