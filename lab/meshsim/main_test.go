package meshsim

import (
	"flag"
	"fmt"
	"testing"
)

// A simulation runs on one goroutine, so the race detector can find nothing in it, and would make it take many minutes.
func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		fmt.Println("no simulations with -short")
		return
	}
	m.Run()
}
