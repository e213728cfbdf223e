package clerk

import (
	"encoding/json"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	wishFile = "terms.json"
	// wishLife is how long a laptop must be in touch before its terms are sure to have met any that it had forgotten.
	wishLife = 10 * time.Minute
	// maxInsisted keeps two copies of one directory from using up the laptop's terms against each other.
	maxInsisted = 3
)

// Wish is what a laptop's keeper last asked it to give. A command numbers terms from the laptop's own roster. If that is
// from a backup, they can clash with terms that it has forgotten, which retires the laptop, or lose to them.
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

// check is told how much longer the laptop has been in touch.
func (i *insister) check(c Config, ran time.Duration) error {
	s, path := c.Store.State(), filepath.Join(c.Dir, wishFile) // the roster first, as a wish is written before its terms
	var wish Wish
	data, err := safefile.ReadChecked(path)
	if err != nil || json.Unmarshal(data, &wish) != nil {
		*i = insister{}
		return nil
	}
	if wish != i.wish {
		*i = insister{wish: wish}
	}
	self, _ := s.Enrolled(c.Secret.Key())
	switch i.inTouch += ran; {
	case i.inTouch >= wishLife || i.insisted == maxInsisted:
		return safefile.Remove(path)
	case !self.Admitted || self.Sequence >= statement.MaxTerms || wish == Wish{self.Capacity, self.Retiring}:
		return nil
	}
	i.insisted++
	return c.Store.Add(statement.NewTerms(s.Cooperative(), c.Secret, self.Sequence+1, wish.Capacity, wish.Retiring))
}
