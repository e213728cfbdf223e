package clerk

import (
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
)

// keepThreeHomes calls this laptop's retirement off if too few homes would be left, as when two keepers retire laptops
// unknown to each other. It could never end, and every new block would lack a copy. A laptop that has said that it is
// safe to unplug stays retired.
func (c Config) keepThreeHomes(s *ledger.State) error {
	self, _ := s.Enrolled(c.Secret.Key())
	if !self.Admitted || !self.Retiring || self.Drained || self.Sequence >= statement.MaxTerms || roster.EnoughHomesWithout(s.Hosts(), self.Key) {
		return nil
	}
	c.Log.Warn("this laptop's retirement is called off, as fewer than three homes would be left")
	return Wish{Capacity: self.Capacity}.Sign(c.Dir, func() error {
		return c.Store.Add(statement.NewTerms(s.Cooperative(), c.Secret, self.Sequence+1, self.Capacity, false))
	})
}
