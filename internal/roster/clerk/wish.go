package clerk

import (
	"encoding/json"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/statefile"
)

const (
	wishFile = "terms.json"
	// wishLife is how long a laptop must be in touch before its terms are sure to have met any that it had forgotten.
	wishLife = 10 * time.Minute
	// maxInsisted keeps two copies of one directory from using up the laptop's terms against each other.
	maxInsisted = 3
)

// Wish is what a laptop's keeper last asked it to give. A command numbers terms from the laptop's own roster. If that
// is from a backup, they can clash with terms that it has forgotten, which retires the laptop, or lose to them.
type Wish struct {
	Capacity int64 `json:"capacity"`
	Retiring bool  `json:"retiring"`
}

// Sign keeps the wish for the laptop's node, and calls publish. The node signs it again if other terms turn up.
func (w Wish) Sign(dir string, publish func() error) error {
	path := filepath.Join(dir, wishFile)
	data, _ := json.Marshal(w) // numbers always encode
	if safefile.WriteChecked(path, data) != nil {
		_ = safefile.Remove(path) // a full disk must not keep a laptop from retiring, nor an earlier wish stand
	}
	err := publish()
	if err != nil {
		_ = safefile.Remove(path) // the failure is reported
	}
	return err
}

// insister keeps the roster to the keeper's wish, for a while.
type insister struct {
	wish     Wish
	inTouch  time.Duration
	insisted int
}

// check signs new terms if the roster's are not what this laptop should give. It is told how much longer the laptop
// has been in touch.
//
// It decides from one state of the roster. Clashing terms look like a retirement that has lost its capacity, so a
// second look could call that off, and take the roster's capacity for the keeper's wish.
func (i *insister) check(c Config, ran time.Duration) error {
	s := c.Store.State() // before the wish is read, as a wish is written before its terms
	self, _ := s.Enrolled(c.Secret.Key())
	given := Wish{Capacity: self.Capacity, Retiring: self.Retiring && self.RetiredBy.IsZero()}
	wanted := i.standingWish(c.Dir, ran, given)
	if !self.Admitted || self.Sequence >= statement.MaxTerms {
		return nil
	}
	publish := func() error {
		terms := statement.NewTerms(s.Cooperative(), c.Secret, self.Sequence+1, wanted.Capacity, wanted.Retiring)
		return c.Store.Add(terms)
	}
	if wanted != given {
		i.insisted++
		return publish()
	}
	if c.Store.CaughtUp() && cannotRetire(s, self) {
		c.Log.Warn("this laptop's retirement is called off, as fewer than three homes would be left")
		wanted.Retiring = false
		return wanted.Sign(c.Dir, publish)
	}
	return nil
}

// standingWish is the keeper's wish, or what the laptop gives now if no wish stands.
func (i *insister) standingWish(dir string, ran time.Duration, given Wish) Wish {
	path := filepath.Join(dir, wishFile)
	var wish Wish
	if state, _ := statefile.LoadJSON(path, &wish); state != statefile.Present {
		*i = insister{}
		return given
	}
	if wish != i.wish {
		*i = insister{wish: wish}
	}
	i.inTouch += ran
	if i.inTouch >= wishLife || i.insisted == maxInsisted {
		_ = safefile.Remove(path) // or it is tried again at the next check
		return given
	}
	return wish
}

// cannotRetire reports whether a laptop's retirement would leave too few homes, as when two keepers retire laptops
// unknown to each other. It could never end, and every new block would lack a copy. A laptop that has said that it is
// safe to unplug stays retired.
func cannotRetire(s *ledger.State, laptop ledger.Enrolled) bool {
	return laptop.Retiring && !laptop.Drained && !roster.EnoughHomesWithout(s.Hosts(), laptop.Key)
}
