package control

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/node"
)

// Resumption says what a keeper's word does on their laptop.
type Resumption struct {
	// Seats is how many of the laptop's index seats count again. With none, there is nothing to do.
	Seats int `json:"seats"`
	// Since is the time after which the disk must not have been put back. If it is left out, that must never have happened.
	Since time.Time `json:"since,omitzero"`
}

// KeepersWord confirms a Resumption.
type KeepersWord struct {
	NotRestored bool `json:"not_restored"`
}

var (
	// PlanResumption says what Resume would do.
	PlanResumption = get("/v1/rescue/resume", Everything, planResumption)
	// Resume makes a laptop that has restarted count again, on its keeper's word.
	Resume = post("/v1/rescue/resume", Everything, resume)
)

func planResumption(_ context.Context, n *node.Node, _ None) (Resumption, error) {
	if n.Host() == nil {
		return Resumption{}, errNoHost
	}
	word, err := n.Host().Index.Word()
	return Resumption{Seats: word.Seats, Since: word.Since}, err
}

func resume(_ context.Context, n *node.Node, given KeepersWord) (Resumption, error) {
	if n.Host() == nil {
		return Resumption{}, errNoHost
	}
	if !given.NotRestored {
		return Resumption{}, errors.New("the laptop's keeper must say that its disk has not been restored")
	}
	word, err := n.Host().Index.Resume()
	return Resumption{Seats: word.Seats, Since: word.Since}, err
}
