package control

import (
	"context"
	"time"
)

// Resumption says what a keeper's word does on their laptop.
type Resumption struct {
	// Seats is how many of the laptop's index seats count again. With none, there is nothing to do.
	Seats int `json:"seats"`
	// Since is the time after which the disk must not have been put back. If it is left out, that must never have
	// happened.
	Since time.Time `json:"since,omitzero"`
}

// Resume makes a laptop that has restarted count again. To confirm it is the keeper's word that the disk has not been
// restored. A plan ends with the node's run, and so cannot vouch for a disk that is put back after it was shown.
var Resume = job("/v1/rescue/resume", Everything, work.planResumption, work.resume)

func (w work) planResumption(context.Context, None) (Resumption, error) {
	if w.Host() == nil {
		return Resumption{}, errNoHost
	}
	word, err := w.Host().Index.Word()
	return Resumption{Seats: word.Seats, Since: word.Since}, err
}

func (w work) resume(context.Context, None) (Resumption, error) {
	word, err := w.Host().Index.Resume()
	return Resumption{Seats: word.Seats, Since: word.Since}, err
}
