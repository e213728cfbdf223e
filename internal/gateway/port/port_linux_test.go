package port

import (
	"net"
	"sync"
	"testing"
)

func TestOnlyOneOfSeveralNodesGetsAHeldPort(t *testing.T) {
	first, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := first.Addr().String()
	held, err := reserveAddress(address)
	if first.Close(); err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	for range 30 {
		var nodes sync.WaitGroup
		listeners := make(chan net.Listener, 4)
		for range cap(listeners) {
			nodes.Go(func() {
				if listener, err := Listen(t.Context(), address); err == nil {
					listeners <- listener
				}
			})
		}
		if nodes.Wait(); len(listeners) != 1 {
			t.Errorf("%d nodes listen", len(listeners))
		}
		for len(listeners) > 0 {
			(<-listeners).Close()
		}
	}
}
