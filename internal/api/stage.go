package api

import (
	"context"
	"os"
	"path/filepath"
	"strings"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/node"
)

// FindStage says how far a device has come. A page asks its node that first, and again every few seconds.
var FindStage = question("/v1/stage", control.Everything, (*desk).findStage)

// A recovery that has never met its cooperative may have had a wrong word. The page asks before it starts that node.
var _ = question("/v1/setup/unproven", control.Everything, func(d *desk, _ context.Context, _ None) (bool, error) {
	return d.site.Node == nil && d.directory().isUnprovenRecovery(), nil
})

// Stage is how far a device has come.
type Stage string

// The stages, in order. A device ends in one of the last two.
const (
	NotSetUp      Stage = "new"
	NotStarted    Stage = "stopped"
	NotAdmitted   Stage = "waiting"
	OwnDevice     Stage = "member"
	DonatedLaptop Stage = "laptop"
)

// Progress is a device's stage, and what there is to say in it.
type Progress struct {
	Stage   Stage  `json:"stage"`
	Device  string `json:"device,omitempty"`
	Member  string `json:"member,omitempty"`
	Donated bool   `json:"donated,omitempty"`
	Trouble string `json:"trouble,omitempty"` // with its membership

	// While it waits: the code to send on, and the votes for its member. Needed is zero until a neighbour has said.
	Code   string `json:"code,omitempty"`
	Online bool   `json:"online,omitempty"`
	Votes  int    `json:"votes,omitempty"`
	Needed int    `json:"needed,omitempty"`
	// Unproven says that it was set up from a phrase which the cooperative has not yet been found to know.
	Unproven bool `json:"unproven,omitempty"`
}

func (d *desk) findStage(context.Context, None) (Progress, error) {
	n := d.site.Node
	if n == nil && d.directory().isSetUp() {
		return Progress{Stage: NotStarted}, nil
	}
	if n == nil {
		return Progress{Stage: NotSetUp}, nil
	}
	self, state := n.Status.Self(), n.Roster.State()
	p := Progress{Device: self.Name, Donated: n.Gateway == nil, Trouble: self.Trouble, Online: len(self.Peers) > 0}
	owner, enrolled := state.Owner(n.Secret.Key())
	if !state.Known() || !enrolled {
		code, _ := os.ReadFile(filepath.Join(d.site.Dir, CodeFile)) // a recovered device has none
		p.Stage = NotAdmitted
		p.Unproven = node.IsUnprovenRecovery(d.site.Dir, state)
		p.Code = strings.TrimSpace(string(code))
		p.Votes, p.Needed = n.VotesForAdmission()
		return p, nil
	}
	member, _ := state.Member(owner)
	p.Member = member.Name
	p.Stage = OwnDevice
	if p.Donated {
		p.Stage = DonatedLaptop
	}
	return p, nil
}
