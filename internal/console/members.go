package console

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/roster/statement"
)

// Members prints the members and the open motions.
func (d *Desk) Members() error {
	c, err := api.ListMembers.At(context.Background(), d.site, api.None{})
	if err != nil {
		return err
	}
	say(d.out, "Cooperative %s. It takes %d members to admit or expel. Each may store %s.\n",
		c.Name, c.Threshold, Size(c.Quota))
	if c.QuotaOfAll < c.Quota {
		say(d.out, "That falls to %s when the keepers of most homes next all vouch for one motion, "+
			"and so accept the newcomers.\n",
			Size(c.QuotaOfAll))
	}
	if m := c.Mandate; m != nil {
		say(d.out, "Any %d of the volunteers %v may admit %s, for %s.\n", m.Needed, m.Volunteers, plural(m.Homes, "more home"),
			plural(m.Weeks, "more week"))
	}
	table := tabwriter.NewWriter(d.out, 0, 0, 2, ' ', 0)
	say(table, "MEMBER\tKEY\tSTANDING\tHOME")
	for _, m := range c.Members {
		standing, home := m.Standing, "-"
		if m.You {
			standing += " (you)"
		}
		if m.Laptops > 0 {
			home = fmt.Sprintf("%s on %s", Size(m.Gives), plural(m.Laptops, "laptop"))
		} else if m.KeepsHome {
			home = "no laptop"
		}
		if m.Deputy != nil {
			home += ", with the deputy " + m.Deputy.Name
		}
		say(table, "%s\t%s\t%s\t%s", m.Name, m.Key.Short(), standing, home)
	}
	listMotions(table, c)
	return table.Flush()
}

func listMotions(table io.Writer, c api.Cooperative) {
	if len(c.Motions) > 0 {
		say(table, "\nMOTION\tTO\tHAS\tVOTERS")
	}
	settling, wanting := 0, 0
	for _, s := range c.Motions {
		voters := strings.Join(s.Voters, ", ")
		if len(s.Objectors) > 0 {
			voters += "; against: " + strings.Join(s.Objectors, ", ")
		}
		say(table, "%s\t%s\t%s\t%s", s.ShortID(), s.Text, progress(s), voters)
		if s.Carried && s.Wanting > 0 {
			wanting++
		} else if s.Carried {
			settling++
		}
	}
	if !c.Final {
		say(table, "\nWhat was last settled is in effect. It is final once laptops in two homes have seen it, "+
			"which takes seconds if they are awake.")
	}
	if settling > 0 {
		say(table, "\nIn effect, and final within about three weeks: %d. "+
			"To stop one, a senior member runs `keyroute object MOTION`.", settling)
	}
	if wanting > 0 {
		say(table, "\nIn effect but not final: %d. "+
			"If you are a senior member and they look right, run `keyroute settle`.", wanting)
	}
}

func progress(s api.Standing) string {
	switch {
	case s.Overruled:
		return "been overruled"
	case s.Carried && s.Wanting > 0:
		return fmt.Sprintf("taken effect; final with %d more", s.Wanting)
	case s.Carried:
		return "taken effect"
	case s.SeniorsInstead > 0 && s.Homes < s.HomesNeeded:
		return fmt.Sprintf("%d of %d homes, or else %d of %d senior members",
			s.Homes, s.HomesNeeded, s.Votes, s.SeniorsInstead)
	case s.Homes < s.HomesNeeded:
		return fmt.Sprintf("the votes of %d of the %d homes that it needs", s.Homes, s.HomesNeeded)
	case s.ByMandate && s.Votes >= s.Threshold:
		return fmt.Sprintf("%d volunteers' votes, but their mandate has run out", s.Votes)
	case s.ByMandate:
		return fmt.Sprintf("%d of %d volunteers' votes", s.Votes, s.Threshold)
	case s.Votes >= s.Threshold && s.Kind == statement.HandOver:
		return fmt.Sprintf("%d votes, and needs the keeper's and the heir's", s.Votes)
	case s.Votes >= s.Threshold:
		return fmt.Sprintf("%d votes, and needs one from a senior member with votes to spare", s.Votes)
	}
	return fmt.Sprintf("%d of %d votes", s.Votes, s.Threshold)
}
