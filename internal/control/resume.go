package control

import (
	"context"
	"errors"
	"net/http"
	"time"

	"keyroute.example/keyroute/internal/node"
)

// ResumeRoute shows a Resumption on a GET, and carries it out on a POST of a KeepersWord.
const ResumeRoute = "/v1/rescue/resume"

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

func init() {
	handleJSON("GET "+ResumeRoute, func(n *node.Node, _ *http.Request) (Resumption, error) {
		if n.Host() == nil {
			return Resumption{}, errNoHost
		}
		word, err := n.Host().Index.Word()
		return Resumption{Seats: word.Seats, Since: word.Since}, err
	})
	handlePost(ResumeRoute, func(_ context.Context, n *node.Node, given KeepersWord) (Resumption, error) {
		if n.Host() == nil {
			return Resumption{}, errNoHost
		}
		if !given.NotRestored {
			return Resumption{}, errors.New("the laptop's keeper must say that its disk has not been restored")
		}
		word, err := n.Host().Index.Resume()
		return Resumption{Seats: word.Seats, Since: word.Since}, err
	})
}
