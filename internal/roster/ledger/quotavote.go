package ledger

import (
	"slices"

	"github.com/dustin/go-humanize"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// quotaRule is the charter's quota, or the last that members have voted for.
type quotaRule struct {
	statement.QuotaChange
	// What members stored under earlier rules must still get its copies.
	highest  int64
	everFair bool // some rule has followed the cooperative's size
}

func foundingQuota(c *statement.Charter) quotaRule {
	return quotaRule{QuotaChange: statement.QuotaChange{Bytes: c.Quota}, highest: c.Quota, everFair: c.Quota == 0}
}

// after gives the same rule in whatever order the changes come.
func (r quotaRule) after(change statement.QuotaChange) quotaRule {
	r.highest = max(r.highest, change.Bytes)
	r.everFair = r.everFair || change.Bytes == 0
	if change.Replaces(r.QuotaChange) {
		r.QuotaChange = change
	}
	return r
}

// homesFor counts the homes whose keepers have voted for an open motion in person.
//
// A tiny quota stops every upload, and a huge one lets one member fill the disks. So a change takes most homes, where
// other motions take effect with t votes.
func (t *tally) homesFor(id roster.Hash, x ousted) *count {
	voided := func(voter identity.Key) bool { return x.voids(voter, id) }
	return t.countSeniors(slices.DeleteFunc(slices.Clone(t.polls[id].voters), voided))
}

// QuotaIsFixed is false while the quota follows the cooperative's size.
func (s *State) QuotaIsFixed() bool { return s.now.quota.Bytes > 0 }

// ProposeQuota is the motion to let each member store so many bytes. Zero follows the cooperative's size.
func (s *State) ProposeQuota(bytes int64) *statement.Motion {
	change := &statement.QuotaChange{Serial: s.now.quota.Serial + 1, Bytes: bytes}
	return s.Propose(statement.Motion{Kind: statement.SetQuota, Quota: change})
}

func describeQuota(change *statement.QuotaChange) string {
	if change.Bytes == 0 {
		return "let the quota follow the cooperative's size"
	}
	return "let each member store " + humanize.SIWithDigits(float64(change.Bytes), 3, "B")
}
