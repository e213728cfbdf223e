package status

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

var laptopKinds = []Kind{MissingLaptop, FailingDisk, SleptLaptop, WaitingLaptop, RetiredLaptop, WaitingUpgrade}

// ownLaptops lists those that this device's member keeps, or tends as a deputy.
func (s *Service) ownLaptops(state *ledger.State) []ledger.Enrolled {
	member, _ := state.Owner(s.cfg.Endpoint.Self())
	return inService(slices.Concat(state.DevicesOf(member), state.Tended(member)))
}

// inService picks the laptops that should be running, with any that the roster has given up as abandoned.
func inService(devices []ledger.Enrolled) []ledger.Enrolled {
	return slices.DeleteFunc(devices, func(d ledger.Enrolled) bool {
		return !d.IsHost() || d.Revoked || d.Drained || !d.Admitted && !d.Abandoned
	})
}

// askOwnLaptops also asks a few other laptops what they know of one that is silent.
func (s *Service) askOwnLaptops(ctx context.Context, state *ledger.State) ([]Home, map[identity.Key]reply) {
	var own []roster.Device
	for _, laptop := range s.ownLaptops(state) {
		if laptop.Admitted {
			own = append(own, laptop.Device)
		}
	}
	if len(own) == 0 {
		return nil, nil
	}
	heard, _ := s.survey(ctx, own)
	if len(heard) == len(own) {
		return listHomes(state, heard, nil), heard
	}
	isOwn := func(d roster.Device) bool {
		return slices.ContainsFunc(own, func(o roster.Device) bool { return o.Member == d.Member })
	}
	others := slices.DeleteFunc(slices.Clone(state.Hosts()), isOwn)
	witnesses, _ := s.survey(ctx, s.drawAwake(others, seenAsked))
	maps.Copy(heard, witnesses)
	homes := listHomes(state, heard, nil)
	noteProtocols(homes, s.OtherProtocols(ctx, own))
	s.noteLastSeen(ctx, homes, heard)
	return homes, heard
}

// drawAwake picks at random among the hosts that seem to be awake.
func (s *Service) drawAwake(hosts []roster.Device, most int) []roster.Device {
	awake := slices.DeleteFunc(slices.Clone(hosts), func(d roster.Device) bool {
		return s.cfg.Endpoint.Health().Doubted(d.Key)
	})
	rand.Shuffle(len(awake), func(i, j int) { awake[i], awake[j] = awake[j], awake[i] })
	return awake[:min(len(awake), most)]
}

func (s *Service) addLaptopNeeds(needs *Needs, state *ledger.State, homes []Home, heard map[identity.Key]reply) {
	own := s.ownLaptops(state)
	k := s.newKeeper(state, own, homes, heard)
	k.needs = needs
	k.judge(own)
	if k.inDoubt {
		needs.Unknown = append(needs.Unknown, laptopKinds...)
	}
	member, _ := state.Owner(k.self)
	for _, laptop := range state.RevokedByDeputy(member) {
		needs.add(WaitingLaptop, "Your deputy has revoked "+laptop.Name, Answer{Notice, "If that is wrong, run " +
			"`keyroute home deputy --none` before the next weekly settlement, and the laptop returns."}, laptop.Key.String())
	}
	for _, laptop := range own {
		if by := laptop.RetiredBy; !by.IsZero() && by != member && laptop.Member == member {
			needs.add(WaitingLaptop, "Your deputy is retiring "+laptop.Name, Answer{Notice,
				"If that is wrong, run `keyroute device retire --off " + laptop.Key.Short() + "`."}, laptop.Key.String(), by.String())
		}
	}
	for _, laptop := range state.Adoptable(member) {
		text := laptop.Name + " was added to your home during its hand-over. To take it in, run `keyroute device add " +
			laptop.Key.Short() + "`."
		needs.add(WaitingLaptop, "A laptop waits to join your home", Answer{Notice, text}, laptop.Key.Short())
	}
}

// keeper judges laptops by a survey.
type keeper struct {
	needs        *Needs
	othersKeeper map[identity.Key]string // by laptop, the name of its keeper if that is another member
	surveyed     map[identity.Key]Laptop
	heard        map[identity.Key]reply
	self         identity.Key
	now          time.Time
	missingAfter time.Duration
	cutOff       bool // no other laptop has answered, so the silence may be this device's own
	inDoubt      bool // a laptop may only be asleep, and could not say how it is
}

func (s *Service) newKeeper(
	state *ledger.State, laptops []ledger.Enrolled, homes []Home, heard map[identity.Key]reply,
) *keeper {
	others := maps.Clone(heard)
	delete(others, s.cfg.Endpoint.Self())
	k := &keeper{
		othersKeeper: map[identity.Key]string{}, surveyed: map[identity.Key]Laptop{}, heard: heard, self: s.cfg.Endpoint.Self(), now: s.cfg.Now(),
		missingAfter: s.cfg.MissingAfter, cutOff: len(others) == 0,
	}
	for _, home := range homes {
		for _, laptop := range home.Laptops {
			k.surveyed[laptop.Key] = laptop
		}
	}
	member, _ := state.Owner(k.self)
	for _, laptop := range laptops {
		if keeper, _ := state.Member(laptop.Member); keeper.Key != member {
			k.othersKeeper[laptop.Key] = keeper.Name
		}
	}
	return k
}

func (k *keeper) judge(laptops []ledger.Enrolled) {
	for _, enrolled := range laptops {
		laptop := k.surveyed[enrolled.Key]
		if enrolled.Abandoned {
			laptop = Laptop{Key: enrolled.Key, Name: enrolled.Name, Gone: true}
		}
		if laptop.Awake {
			k.judgeAwake(laptop, k.heard[enrolled.Key].Work)
		} else {
			k.judgeSilent(laptop)
		}
		if enrolled.Retiring && k.heard[enrolled.Key].Work.HandedOff {
			k.tell(RetiredLaptop, Notice, laptop, "Your laptop %s is safe to unplug",
				"It has handed on all that it could read. Run "+revokeCommand(laptop)+", and then switch it off.")
		}
	}
}

// tell takes a title that says "your laptop %s". For another member's it puts their name there.
func (k *keeper) tell(kind Kind, level Level, l Laptop, title, text string) {
	if l.Key != k.self {
		text = strings.Replace(text, "This laptop", "That laptop", 1)
	}
	whose := ""
	if keeper, isOthers := k.othersKeeper[l.Key]; isOthers {
		title, whose = strings.NewReplacer("Your", "The", "your", "the").Replace(title), " at "+keeper+"'s"
	}
	k.needs.add(kind, fmt.Sprintf(title, l.Name+whose), Answer{level, text}, l.Key.String())
}

// revokeCommand names the laptop by its key. A name could mean something to the shell that the command is pasted into.
func revokeCommand(l Laptop) string { return "`keyroute device revoke " + l.Key.Short() + "`" }

func (k *keeper) judgeSilent(l Laptop) {
	advice := "Check that it is switched on and online, and that Keyroute runs on it. If it is gone for good, run " +
		revokeCommand(l) + "."
	silence := k.now.Sub(l.LastSeen)
	switch {
	case l.Protocol != 0 && l.Protocol < rpc.Protocol:
		k.tell(WaitingLaptop, Trouble, l, "Your laptop %s needs an upgrade",
			"It runs an older Keyroute, and exchanges no data with this device until you upgrade it.")
	case l.Protocol != 0:
		k.inDoubt = true
	case l.Fault != "":
		k.tell(FailingDisk, Trouble, l, "The disk of your laptop %s is failing",
			"The laptop said so, and then fell silent. Replace the disk, or run "+revokeCommand(l)+".")
	case !l.AwayUntil.IsZero():
	case l.Gone:
		k.tell(MissingLaptop, Trouble, l, "Your laptop %s is missing",
			"It has been away for so long that the others have given it up. "+advice)
	case !k.cutOff && !l.LastSeen.IsZero() && silence >= k.missingAfter:
		k.tell(MissingLaptop, Trouble, l, "Your laptop %s is missing",
			"Nobody has heard from it for "+roughly(int64(silence/time.Second))+". "+advice)
	default:
		k.inDoubt = true
	}
}

func (k *keeper) judgeAwake(l Laptop, work Work) {
	const failing = "The disk of your laptop %s is failing"
	switch {
	case l.NoRoom:
		k.tell(FailingDisk, Trouble, l, "The disk of your laptop %s is full", l.sickness().Text)
	case l.Fault != "":
		k.tell(FailingDisk, Trouble, l, failing, l.sickness().Text)
	case l.Unseen != "":
		k.tell(FailingDisk, Trouble, l, "Your laptop %s is missing a disk", l.blindness().Text)
	case l.Doubted:
		k.tell(FailingDisk, Trouble, l, failing,
			"Other laptops have found that it cannot read data which it should hold. Check the disk, or replace it.")
	case work.Worn:
		k.tell(FailingDisk, Trouble, l, failing, "It still works, but says by SMART that it will not for long. "+
			"Run `keyroute device retire "+l.Key.Short()+"` while it can still hand its data on.")
	}
	if work.NeedsConsent {
		k.tell(WaitingUpgrade, Notice, l, "Your laptop %s has not been upgraded",
			"The members have chosen a new release, and it waits for you. Run `keyroute upgrade` on it.")
	}
	if work.Overslept {
		k.tell(SleptLaptop, Notice, l, "Your laptop %s did not stay awake",
			"It is set to stay awake, and members count on it at night, "+
				"but it has lately slept or been off for hours. "+
				"Check that it is on mains, and that closing its lid does not put it to sleep. "+
				"Or run `keyroute host --no-stay-awake` on it.")
	}
}
