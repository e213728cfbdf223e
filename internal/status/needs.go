package status

import (
	"context"
	"slices"
	"strings"
	"sync"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// Kind is a sort of Need. Scripts and alerts match these words.
type Kind string

// The kinds.
const (
	Membership     Kind = "membership"
	MissingLaptop  Kind = "missing-laptop"
	FailingDisk    Kind = "failing-disk"
	SleptLaptop    Kind = "slept"
	WaitingLaptop  Kind = "waiting-laptop"
	RetiredLaptop  Kind = "retired-laptop"
	FullQuota      Kind = "quota"
	FullStore      Kind = "space"
	LargeChange    Kind = "large-change"
	AbsentOwner    Kind = "absent-owner"
	OldBackup      Kind = "backup"
	StoppedBackup  Kind = "stopped-backup"
	CopiedNode     Kind = "copied"
	NewDevice      Kind = "new-device"
	WaitingVote    Kind = "vote"
	WaitingUpgrade Kind = "upgrade"
	NewOffer       Kind = "offer"
	PaperCheck     Kind = "paper"
	GroupWaits     Kind = "group"
)

// Kinds lists them all.
var Kinds = slices.Concat([]Kind{Membership, OldBackup, CopiedNode, NewDevice, WaitingVote, NewOffer, PaperCheck, GroupWaits}, laptopKinds, dataKinds)

// Need is something that will not pass until this device's member acts.
type Need struct {
	Kind  Kind   `json:"kind"`
	Title string `json:"title"`
	Answer
	// Subjects tell it from others of its kind, and stay the same while its words change. There may be none.
	Subjects []string `json:"subjects,omitempty"`
}

// Needs is the one list that status, doctor, the pages, the metrics and the notices show.
type Needs struct {
	List []Need `json:"list"` // trouble first
	// Unknown are the kinds of which there may be more, as too few laptops answered or nobody has looked yet.
	Unknown []Kind `json:"unknown,omitempty"`
}

func (n *Needs) add(kind Kind, title string, answer Answer, subjects ...string) {
	answer.Text = Printable(answer.Text)
	n.List = append(n.List, Need{Kind: kind, Title: Printable(title), Answer: answer, Subjects: subjects})
}

// says reports whether a need has just this text, which then need not be shown again.
func (n Needs) says(text string) bool {
	return slices.ContainsFunc(n.List, func(need Need) bool { return need.Text == text })
}

// Freshness is how recent the needs must be that concern the member's buckets.
type Freshness int

// The choices.
const (
	AsKnown Freshness = iota
	Daily
	Afresh
)

// Needs asks only the member's own laptops and a few others, so every device can do that all day.
func (s *Service) Needs(ctx context.Context, data Freshness) Needs {
	self, state := s.Self(), s.cfg.Roster()
	if !self.Admitted {
		return s.gatherNeeds(ctx, self, state, nil, nil)
	}
	var groups sync.WaitGroup
	groups.Go(func() { s.glanceAtGroups(ctx, state, data) })
	s.glanceIfDue(ctx, state, data)
	groups.Wait()
	var offers sync.WaitGroup
	offers.Go(func() { s.askForOffers(ctx, data) })
	homes, heard := s.askOwnLaptops(ctx, state)
	offers.Wait()
	return s.gatherNeeds(ctx, self, state, homes, heard)
}

func (s *Service) glanceIfDue(ctx context.Context, state *ledger.State, data Freshness) {
	if data == Afresh {
		s.glanceAtData(ctx, state)
	} else if data == Daily && s.dataIsDue() {
		// A page gives its question up whenever the member moves on, and the next try would be hours away.
		done := make(chan struct{})
		go func() {
			defer close(done)
			s.glanceAtData(context.WithoutCancel(ctx), state)
		}()
		wake.AfterOr(ctx, sampleWait, done)
	}
}

// gatherNeeds takes the replies of a survey that has asked at least the member's own laptops.
func (s *Service) gatherNeeds(
	ctx context.Context, self Self, state *ledger.State, homes []Home, heard map[identity.Key]reply,
) Needs {
	needs := Needs{List: []Need{}}
	if self.Trouble != "" {
		needs.add(Membership, "This device's membership", Answer{Trouble, self.Trouble})
	}
	if s.cfg.CheckOriginal != nil {
		if err := s.cfg.CheckOriginal(); err != nil {
			needs.add(CopiedNode, "This device refuses its S3 keys", Answer{Trouble, "Note that " + err.Error() + "."})
		}
	}
	if s.cfg.WantsWord != nil && s.cfg.WantsWord() {
		needs.add(NewDevice, "This device waits for your word", Answer{Trouble, "It cannot tell whether your buckets, or those of a group " +
			"that you manage, have been restored among other laptops, and refuses them. Confirm on your page, or run `keyroute rescue proceed`."})
	}
	if s.cfg.WaitingFiles != nil {
		for _, file := range s.cfg.WaitingFiles() {
			needs.add(CopiedNode, "An earlier "+file.Name+" waits for your word", Answer{Notice, file.Advice()}, file.Name)
		}
	}
	if s.cfg.Backups != nil {
		backups := JudgeBackups(s.cfg.Backups(), s.cfg.Now())
		if backups != nil && backups.Level == Trouble {
			needs.add(OldBackup, "Your backup is old or failing", *backups)
		}
	}
	if self.Admitted {
		s.addLaptopNeeds(&needs, state, homes, heard)
		s.addDataNeeds(&needs)
		needs.addVotes(state, s.cfg.Endpoint.Self())
	}
	if self.Admitted && s.cfg.Offers != nil {
		needs.addOffers(s.cfg.Offers(ctx), state)
	}
	if self.Admitted && s.cfg.Group != nil {
		s.addGroupNeeds(ctx, &needs, state)
	}
	if self.Admitted && s.cfg.PaperIsDue != nil && s.cfg.PaperIsDue() {
		needs.addPaperCheck()
	}
	if self.Admitted && s.cfg.Upgrade != nil {
		needs.addUpgrades(s.cfg.Upgrade(), state, s.cfg.Endpoint.Self())
	}
	slices.SortStableFunc(needs.List, func(a, b Need) int { return b.Level.Rank() - a.Level.Rank() })
	return needs
}

// addVotes adds the motions that wait for a vote which this device could cast, and its member has not.
func (n *Needs) addVotes(state *ledger.State, self identity.Key) {
	device, _ := state.Device(self)
	if device.IsHost() {
		return
	}
	var ids, motions []string
	for _, o := range state.Open() {
		waits := !o.Overruled && (!o.Carried || o.Wanting > 0)
		voted := slices.Contains(o.Voters, device.Member) || slices.Contains(o.Objectors, device.Member)
		byItself := o.Motion.Kind == statement.Leave || o.Motion.RidesOnVote()
		if waits && !voted && !byItself && state.MayVote(device.Member, o.Motion) {
			ids = append(ids, o.ID.Short())
			motions = append(motions, state.Describe(o.Motion))
		}
	}
	if len(ids) > 0 {
		text := "You have not voted on whether to " + strings.Join(firstMotions(motions), "; ") +
			". See `keyroute members`, or Members on your page."
		n.add(WaitingVote, "A vote is waiting", Answer{Notice, text}, ids...)
	}
}
