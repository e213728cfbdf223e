package membership

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// Members prints the members and the open motions.
func (d *Desk) Members() error {
	s := d.state
	say(d.out, "Cooperative %s. It takes %d members to admit or expel. Each may store %s.\n", s.Cooperative().Short(), s.Threshold(), Size(s.Quota()))
	if s.QuotaOfAll() < s.Quota() {
		say(d.out, "That falls to %s when the keepers of most homes next all vouch for one motion, and so accept the newcomers.\n", Size(s.QuotaOfAll()))
	}
	laptops, given := map[identity.Key]int{}, map[identity.Key]Size{}
	for _, host := range s.Hosts() {
		laptops[host.Member]++
		given[host.Member] += Size(host.Capacity)
	}
	hadDevice := map[identity.Key]bool{}
	for _, e := range s.Devices() {
		hadDevice[e.Member] = true
	}
	me, _ := s.Owner(d.self.Key())
	table := tabwriter.NewWriter(d.out, 0, 0, 2, ' ', 0)
	say(table, "MEMBER\tKEY\tSTANDING\tHOME")
	for _, m := range s.Members() {
		if m.Expelled && !m.Established && !hadDevice[m.Key] {
			continue // their admission never came to anything
		}
		standing, home := standingOf(m), "-"
		if m.Key == me {
			standing += " (you)"
		}
		if laptops[m.Key] > 0 {
			home = fmt.Sprintf("%s on %s", given[m.Key], plural(laptops[m.Key], "laptop"))
		} else if !m.Expelled && len(s.HomesOf(m.Key)) > 0 {
			home = "no laptop"
		}
		say(table, "%s\t%s\t%s\t%s", m.Name, m.Key.Short(), standing, home)
	}
	d.listMotions(table)
	return table.Flush()
}

func standingOf(m ledger.Member) string {
	switch {
	case m.Left:
		return "left"
	case m.Lapsed:
		return "not admitted"
	case m.Expelled:
		return "expelled"
	case !m.Established:
		return "new"
	case m.Senior:
		return "senior member"
	}
	return "member"
}

func (d *Desk) listMotions(table io.Writer) {
	open := slices.DeleteFunc(d.state.Open(), func(s ledger.Standing) bool { return s.Motion.RidesOnVote() })
	if len(open) > 0 {
		say(table, "\nMOTION\tTO\tHAS\tVOTERS")
	}
	settling, wanting := 0, 0
	for _, s := range open {
		voters := d.names(s.Voters)
		if len(s.Objectors) > 0 {
			voters += "; against: " + d.names(s.Objectors)
		}
		say(table, "%s\t%s\t%s\t%s", s.ID.Short(), d.state.Describe(s.Motion), d.progress(s), voters)
		if s.Carried && s.Wanting > 0 {
			wanting++
		} else if s.Carried {
			settling++
		}
	}
	if !d.state.Final() {
		say(table, "\nWhat was last settled is in effect. It is final once laptops in two homes have seen it, which takes seconds if they are awake.")
	}
	if settling > 0 {
		say(table, "\nIn effect, and final within about three weeks: %d. To stop one, a senior member runs `keyroute object MOTION`.", settling)
	}
	if wanting > 0 {
		say(table, "\nIn effect but not final: %d. If you are a senior member and they look right, run `keyroute settle`.", wanting)
	}
}

func (d *Desk) names(members []identity.Key) string {
	var names []string
	for _, key := range members[:min(len(members), 2*d.state.Threshold())] {
		m, _ := d.state.Member(key)
		names = append(names, m.Name)
	}
	return strings.Join(names, ", ")
}

func (d *Desk) progress(s ledger.Standing) string {
	switch {
	case s.Overruled:
		return "been overruled"
	case s.Carried && s.Wanting > 0:
		return fmt.Sprintf("taken effect; final with %d more", s.Wanting)
	case s.Carried:
		return "taken effect"
	case s.Motion.Kind == statement.Settle && s.Homes < s.HomesNeeded:
		return fmt.Sprintf("%d of %d homes, or else %d of %d senior members", s.Homes, s.HomesNeeded, s.Votes, s.SeniorsInstead)
	case s.Votes >= d.state.Threshold() && s.Motion.Kind == statement.HandOver:
		return fmt.Sprintf("%d votes, and needs the keeper's and the heir's", s.Votes)
	case s.Votes >= d.state.Threshold():
		return fmt.Sprintf("%d votes, and needs one from a senior member with votes to spare", s.Votes)
	}
	return fmt.Sprintf("%d of %d votes", s.Votes, d.state.Threshold())
}

// command is how to vote for a motion.
func command(s ledger.Standing) string {
	switch s.Motion.Kind {
	case statement.Expel:
		return "keyroute expel " + longID(s.Motion.Subject)
	case statement.Settle:
		return "keyroute settle, with the same --also and --drop"
	default:
		return "keyroute vouch " + s.ID.Short()
	}
}
