package upgrade

import (
	"cmp"
	"strings"

	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// Standing is where one device is in the upgrade to the chosen release.
type Standing struct {
	Running release.Version `json:"running"`
	Chosen  release.ID      `json:"chosen,omitzero"`
	Due     bool            `json:"due"` // the chosen release is later
	Laptop  bool            `json:"laptop"`
	Follows bool            `json:"follows"` // its keeper consents to every release
	// Agreed says that the owner has consented, and that the tries which go with that are not used up.
	Agreed  bool   `json:"agreed"`
	OnTrial bool   `json:"on_trial"`
	Failure string `json:"failure,omitempty"` // of the last try
	Delay   string `json:"delay,omitempty"`   // a sentence on what the running node waits for

	consented bool
	asked     bool // the consent names this release
	anyway    bool
	tries     int // since the consent
}

// AwaitsOwner reports whether an upgrade is due that will not happen by itself.
func (st Standing) AwaitsOwner() bool { return st.Due && !st.Agreed }

// Advice tells the owner of a device for which an upgrade is due what is happening, or what to do.
func (st Standing) Advice() string {
	text := "The members have chosen Keyroute " + st.Chosen.Version.String() + "."
	if st.Failure != "" {
		text += " It failed here, so this device stays with " + st.Running.String() + ": " + st.Failure + "."
	}
	switch {
	case st.Agreed:
		return text + " " + cmp.Or(st.Delay, "This device will install it.")
	case strings.HasPrefix(st.Failure, diskCannot):
		return text + " Once the disk has room and lets programs run, `keyroute upgrade install` tries again."
	case st.Failure != "":
		return text + " Tell the members who voted for it. `keyroute upgrade install` tries again."
	}
	return text + " To let this device run it, use `keyroute upgrade install`, or the page."
}

// StandingOf reads a node's directory.
func StandingOf(dir string, self identity.Key, state *ledger.State) Standing {
	shelf := release.ShelfOf(dir)
	record := shelf.Record()
	st := Standing{Running: release.Running(), Chosen: state.ChosenRelease().ID}
	st.Due = st.Chosen.Version.After(st.Running)
	_, st.Laptop = roster.Laptop(state, self)
	st.Follows = st.Laptop && shelf.IsFollowing()
	if st.Chosen == (release.ID{}) {
		return st
	}
	st.consented, st.tries = st.Follows, record.TriesOf(st.Chosen)
	if st.Due && st.tries > 0 {
		st.Failure = record.Failure
	}
	if consent := shelf.Consent(); consent.To == st.Chosen {
		st.consented, st.asked = true, true
		st.tries -= consent.Tries
		st.anyway = consent.Anyway && st.tries <= 0
	}
	st.Agreed = st.Due && st.consented && (st.tries <= 0 || st.Laptop && st.tries < release.LaptopTries)
	return st
}

// Standing adds what only the running node knows.
func (s *Service) Standing() Standing {
	st := StandingOf(s.Dir, s.Endpoint.Self(), s.Roster.State())
	st.OnTrial = s.onTrial.Load()
	if st.Agreed {
		st.Delay = *s.delay.Load()
	}
	return st
}

// LastStanding is a second old at most, unless the node is about to restart. It does not wait for the disk.
func (s *Service) LastStanding() Standing { return *s.last.Load() }
