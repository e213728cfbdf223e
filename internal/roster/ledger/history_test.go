package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// history is members and laptops who do at random what the unaltered program lets them.
type history struct {
	*world
	random  *rand.Rand
	names   map[identity.Key]string // of devices
	late    [][]statement.Statement // votes from devices that are offline
	codes   []string
	counter int
	changed func() // is called after each change of the roster
}

func newHistory(w *world, seed uint64) *history {
	h := &history{world: w, random: rand.New(rand.NewPCG(seed, 0)), names: map[identity.Key]string{}, counter: int(seed) * 1000, changed: func() {}}
	for _, d := range w.Devices() {
		for _, name := range []string{d.Name, h.nameOf(d.Member) + "-" + d.Name} {
			h.names[key(name)] = name
		}
	}
	return h
}

func (h *history) nameOf(member identity.Key) string { return h.now.member(member).Name }

func (h *history) fresh(prefix string) string {
	h.counter++
	name := fmt.Sprint(prefix, "x", h.counter)
	h.names[key(name)] = name
	return name
}

func (h *history) publish(statements ...statement.Statement) {
	h.Helper()
	h.add(statements...)
	h.changed()
}

func anyOf[T any](h *history, items []T) (item T, ok bool) {
	if len(items) == 0 {
		return item, false
	}
	return items[h.random.IntN(len(items))], true
}

// desk is a device from which a member can act, set up from the phrase if they have none.
func (h *history) desk(member identity.Key) identity.Secret {
	own := slices.DeleteFunc(h.DevicesOf(member), func(d Enrolled) bool { return d.IsHost() || d.Revoked })
	if d, ok := anyOf(h, own); ok {
		return secret(h.names[d.Key])
	}
	return h.recoverDevice(member)
}

func (h *history) recoverDevice(member identity.Key) identity.Secret {
	name := h.fresh("d")
	h.publish(h.claim(h.nameOf(member), name, ""))
	return secret(name)
}

func (h *history) admitted() []Member {
	return slices.DeleteFunc(h.Members(), func(m Member) bool { return m.Expelled })
}

// poll has some members take a stance: those named, and mostly three seniors or six.
func (h *history) poll(stance statement.Stance, m *statement.Motion, voters ...identity.Key) {
	seniors := slices.DeleteFunc(h.admitted(), func(m Member) bool { return !m.Senior })
	for _, i := range h.random.Perm(len(seniors))[:min(len(seniors), []int{1, 3, 3, 3, 6}[h.random.IntN(5)])] {
		voters = append(voters, seniors[i].Key)
	}
	for _, voter := range voters {
		if !h.IsMember(voter) {
			continue
		}
		device := h.desk(voter)
		switch statements, err := h.Cast(device, stance, m); {
		case err != nil:
		case stance == statement.For && h.random.IntN(12) == 0:
			h.late = append(h.late, statements)
		default:
			h.publish(statements...)
		}
	}
}

// laptopsWork lets the laptops that are awake sign, one after another.
func (h *history) laptopsWork(weekIsUp bool, asleep float64) {
	week := h.Week()
	for _, laptop := range slices.SortedFunc(maps.Keys(h.laptops), identity.Key.Compare) {
		if h.random.Float64() >= asleep {
			h.publish(h.Duties(secret(h.names[laptop]), weekIsUp && h.Week() == week)...)
		}
	}
}

func (h *history) passWeeks(n int) {
	for range n {
		h.laptopsWork(true, 0.05)
		h.laptopsWork(false, 0.2)
	}
}

// changeKeys is `device revoke`, or `device rekey` if there is no device to revoke.
func (h *history) changeKeys(member identity.Key, revoked ...Enrolled) {
	name, desk := h.nameOf(member), h.desk(member)
	var change []statement.Statement
	if len(revoked) == 0 {
		change = append(h.Recast(desk), h.era(name))
	}
	for _, d := range revoked {
		if d.Key == desk.Key() {
			desk = h.recoverDevice(member)
		}
		if change = append(change, h.revoke(name, h.names[d.Key])); !d.IsHost() {
			change = append(change, h.era(name))
		}
	}
	statements, err := h.Upholding(desk, change...)
	if err != nil {
		h.Fatalf("%v", err)
	}
	h.publish(statements...)
}

func (h *history) step() {
	member, _ := anyOf(h, h.admitted())
	other, _ := anyOf(h, h.Members())
	open, isOpen := anyOf(h, slices.DeleteFunc(h.Open(), func(o Standing) bool { return o.Motion.Kind == statement.Settle }))
	live := slices.DeleteFunc(h.DevicesOf(member.Key), func(d Enrolled) bool { return d.Revoked })
	homes := h.HomesOf(member.Key)
	switch kind := h.random.IntN(22); {
	case kind == 0:
		h.poll(statement.For, h.admission(h.fresh("n")))
	case kind == 1:
		h.codes = append(h.codes, h.fresh("code"))
		h.poll(statement.For, &statement.Motion{Kind: statement.Invite, Keep: []roster.Hash{roster.Hash(key(h.codes[len(h.codes)-1]))}})
	case kind == 2 && len(h.codes) > 0:
		h.join()
	case kind == 3 && len(homes) == 0:
		h.poll(statement.For, h.Propose(statement.Motion{Kind: statement.AdmitHome, Subject: member.Key}))
	case (kind == 3 || kind == 4) && len(homes) > 0:
		h.donate(member.Name, h.fresh("l"))
		h.changed()
	case kind == 5 && len(h.admitted()) > 4:
		h.poll(statement.For, h.Propose(statement.Motion{Kind: statement.Expel, Subject: member.Key}))
	case kind == 6 && len(homes) == 0 && len(h.admitted()) > 4:
		h.leave(member.Name)
		h.changed()
	case (kind == 7 || kind == 8) && h.SettledMember(other.Key).Expelled:
		h.poll(statement.For, h.Propose(statement.Motion{Kind: statement.Readmit, Subject: other.Key}))
	case kind == 9 && len(homes) > 0 && !other.Expelled && other.Established && len(h.HomesOf(other.Key)) == 0:
		transfer := &statement.Transfer{Heir: other.Key, Home: homes[0]}
		for _, d := range live {
			if d.Home == transfer.Home {
				transfer.Laptops = append(transfer.Laptops, d.Key)
			}
		}
		h.poll(statement.For, h.Propose(statement.Motion{Kind: statement.HandOver, Subject: member.Key, Transfer: transfer}), member.Key, other.Key)
	case kind == 10 && isOpen:
		h.poll(statement.For, open.Motion)
	case kind == 11 && isOpen && len(open.Voters) > 0:
		h.withdraw(open)
	case kind == 12 && isOpen:
		h.poll(statement.Against, open.Motion)
	case kind == 13 && isOpen:
		h.settleByHand(open.ID)
	case (kind == 14 || kind == 15) && len(live) > 0:
		lost, _ := anyOf(h, live)
		h.changeKeys(member.Key, lost)
		if lost.IsHost() && len(homes) > 0 && h.IsMember(member.Key) && len(h.HomesOf(member.Key)) > 0 {
			h.donate(member.Name, h.fresh("l"))
			h.changed()
		}
	case kind == 16:
		h.changeKeys(member.Key)
	case kind == 17 && len(h.late) > 0:
		votes := h.late[0]
		h.late = h.late[1:]
		h.publish(votes...)
	case kind == 18:
		h.passWeeks([]int{1, 1, 1, 2, 3, 14, 30}[h.random.IntN(7)])
	default:
		h.laptopsWork(false, 0.3)
	}
}

// join has a newcomer use a code. If that is refused, members vouch for them.
func (h *history) join() {
	code, _ := anyOf(h, h.codes)
	name, device := h.fresh("n"), h.fresh("d")
	admission, claim := statement.NewAdmission(h.cooperative, h.admission(name).Request, secret(code)), h.claim(name, device, "")
	if h.Vet(key(device), claim.Claim, admission) != nil {
		if h.poll(statement.For, h.admission(name)); !h.IsMember(key(name)) {
			return
		}
	}
	h.publish(claim, statement.Statement{Motion: admission})
}

func (h *history) withdraw(open Standing) {
	if voter, _ := anyOf(h, open.Voters); h.IsMember(voter) {
		device := h.desk(voter)
		if statements, err := h.Cast(device, statement.Withdrawn, open.Motion); err == nil {
			h.publish(statements...)
		}
	}
}

// settleByHand has every senior run `settle`, half the time with --drop.
func (h *history) settleByHand(open roster.Hash) {
	proposal, round := h.settlement(nil, []roster.Hash{open}[:h.random.IntN(2)]), h.Round()
	for _, m := range h.admitted() {
		if m.Senior && h.IsMember(m.Key) && h.Round() == round {
			device := h.desk(m.Key)
			if statements, err := h.Cast(device, statement.For, proposal); err == nil {
				h.publish(statements...)
			}
		}
	}
}
