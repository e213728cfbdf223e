package ledger

// Two people can use one invitation at two laptops that have not compared their rosters. Nothing dates the two
// admissions, so any rule that chose between them would put out somebody who had been let in.
//
// So nobody is let in until the choice is made. Each invitation names a panel of laptops, and each of those
// countersigns one admission only. It takes so many that two admissions would need two laptops in common. So one
// altered laptop, which countersigns both, lets only one of them in.

import (
	"cmp"
	"slices"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

type panelRecord struct {
	header
	by      *agent
	laptops statement.Panel
}

type countersignatureRecord struct {
	header
	laptop identity.Key
	statement.Countersignature
}

func countersignedPass(c *countersignatureRecord) identity.Key { return c.Pass }

// NamePanel gives a motion that approves invitations its panel, and returns the statements that must go with it.
// Laptops of 0.6 know no panels, and all nodes must count alike. So there is none below level 4.
func (s *State) NamePanel(device identity.Secret, invite *statement.Motion) []statement.Statement {
	if s.Level() < level.Fourth {
		return nil
	}
	panel := s.choosePanel(identity.Key(invite.Keep[0]))
	invite.Parent = panel.ID()
	return []statement.Statement{statement.NewPanel(s.cooperative, device, invite.Subject, panel)}
}

// choosePanel draws laptops of distinct homes. Those that are likeliest to be there at any hour come first.
func (s *State) choosePanel(lot identity.Key) statement.Panel {
	unfit := func(host roster.Device) int {
		switch {
		case host.Retiring, s.Announcement(host.Key).Program.Supports < s.Level():
			return 2
		case !host.Steady:
			return 1
		}
		return 0
	}
	drawn := func(host roster.Device) roster.Hash { return statement.HashOf("lot", []any{lot, host.Key}) }
	hosts := slices.SortedFunc(slices.Values(s.hosts), func(a, b roster.Device) int {
		return cmp.Or(cmp.Compare(unfit(a), unfit(b)), drawn(a).Compare(drawn(b)))
	})
	var panel statement.Panel
	homes := map[roster.HomeID]bool{}
	for _, host := range hosts {
		if len(panel) < statement.MaxPanel && !homes[host.Home] {
			panel = append(panel, host.Key)
			homes[host.Home] = true
		}
	}
	if len(panel) == 5 { // which can spare no more laptops than four can, and needs one more
		return panel[:4]
	}
	return panel
}

// quorumOf is how many of a panel must countersign. Any two sets of that size share two laptops.
func quorumOf(panel statement.Panel) int { return (len(panel) + 3) / 2 }

// findApprovals lists, for each invitation, the motions that may ever have approved it.
func (t *tally) findApprovals() map[identity.Key][]*statement.Motion {
	approvals := map[identity.Key][]*statement.Motion{}
	for id, m := range t.allMotions() {
		if m.Kind != statement.Invite || !t.mayHaveHeld(id) {
			continue
		}
		for _, pass := range m.Keep {
			approvals[identity.Key(pass)] = append(approvals[identity.Key(pass)], m)
		}
	}
	return approvals
}

func namesPanel(invite *statement.Motion) bool { return invite.Parent != roster.Hash{} }

// panelOf is nil if the invitation's maker has not published it.
func (t *tally) panelOf(invite *statement.Motion) *panelRecord {
	for _, p := range t.panels[invite.Parent] {
		if p.by.member == invite.Subject && t.roleOf(t.settled.community, *p.by) == person {
			return p
		}
	}
	return nil
}

// needsPanel is false for an invitation that was made below level 4.
func (t *tally) needsPanel(pass identity.Key) bool {
	return slices.ContainsFunc(t.approvals()[pass], namesPanel) &&
		!slices.ContainsFunc(t.approvals()[pass], func(m *statement.Motion) bool { return !namesPanel(m) })
}

func (t *tally) isOnPanel(laptop, pass identity.Key) bool {
	return slices.ContainsFunc(t.approvals()[pass], func(invite *statement.Motion) bool {
		panel := t.panelOf(invite)
		return panel != nil && slices.Contains(panel.laptops, laptop)
	})
}

// countersigners counts those of an invitation's panel who have countersigned an admission, and says whether they are
// enough. A laptop counts even after its revocation, which must put no member out.
func (t *tally) countersigners(admission roster.Hash) (count int, enough bool) {
	pass := t.motion(admission).Pass.Key
	signatures := withKey(t.countersignatures, countersignedPass, pass)
	hasSigned := func(laptop identity.Key) bool {
		return slices.ContainsFunc(signatures, func(c *countersignatureRecord) bool {
			return c.laptop == laptop && c.Admission == admission
		})
	}
	for _, invite := range t.approvals()[pass] {
		if panel := t.panelOf(invite); panel != nil {
			signed := countOf(panel.laptops, hasSigned)
			count = max(count, signed)
			enough = enough || signed >= quorumOf(panel.laptops)
		}
	}
	return count, enough
}

// hasTitle reports whether an admission by an invitation waits for no panel.
func (t *tally) hasTitle(admission roster.Hash) bool {
	_, enough := t.countersigners(admission)
	return enough || !t.needsPanel(t.motion(admission).Pass.Key)
}

// dueCountersignatures has a laptop back the best title to each invitation for which it has backed none.
func (s *State) dueCountersignatures(laptop identity.Secret) (statements []statement.Statement) {
	self, decided := laptop.Key(), map[identity.Key]bool{}
	isOwn := func(c *countersignatureRecord) bool { return c.laptop == self }
	for _, id := range s.holders {
		pass := s.motion(id).Pass.Key
		if decided[pass] || !s.isOnPanel(self, pass) || s.settled.isPassOver(pass) {
			continue
		}
		decided[pass] = true
		if !slices.ContainsFunc(withKey(s.countersignatures, countersignedPass, pass), isOwn) {
			c := statement.Countersignature{Pass: pass, Admission: id}
			statements = append(statements, statement.NewCountersignature(s.cooperative, laptop, c))
		}
	}
	return statements
}

// keepsCountersignature keeps a laptop's word for as long as it binds that laptop, or holds an admission in force.
// An admission that the last settlement closed is open again if another replaces that.
func (v *sieve) keepsCountersignature(c *countersignatureRecord) bool {
	if !v.isOnPanel(c.laptop, c.Pass) {
		return false
	}
	last := v.motion(v.settled.head)
	justClosed := last != nil && (slices.Contains(last.Keep, c.Admission) || slices.Contains(last.Drop, c.Admission))
	_, closed := v.settled.closed[c.Admission]
	isOpen := v.keptMotions[c.Admission] && !closed
	// Each admission that the roster holds has room of its own, or a laptop could crowd its word out with made-up ones.
	m := v.motion(c.Admission)
	if (justClosed || isOpen) && m != nil && m.Pass != nil && m.Pass.Key == c.Pass {
		return v.charge(tab{what: "countersigned", who: c.laptop, motion: c.Admission}, 1, 1)
	}
	binds := !closed && !v.settled.isPassOver(c.Pass)
	return binds && v.charge(tab{what: "bound", who: c.laptop, motion: roster.Hash(c.Pass)}, 1, 1)
}
