package status

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// situationWait bounds the look at the member's own buckets.
const situationWait = 20 * time.Second

// Advice says what is stuck, and which steps help.
type Advice struct {
	Level Level    `json:"level"`
	Lines []string `json:"lines"` // sentences for a member; none if nothing is amiss
	// Stuck counts the partitions that cannot serve this device's member, or anybody if it is a donated laptop.
	Stuck     int              `json:"stuck_partitions"`
	Situation rescue.Situation `json:"situation"`
}

// Advise takes an Overview with no View if there is no sign that anything is stuck.
func (s *Service) Advise(ctx context.Context, overview stuck.Overview) (Advice, error) {
	return s.advise(ctx, overview, true, situationWait)
}

// advise is Advise for one who may not have asked for a rescue.
func (s *Service) advise(ctx context.Context, overview stuck.Overview, asked bool, wait time.Duration) (Advice, error) {
	a, state := Advice{Level: Good}, s.cfg.Roster()
	var cases []stuck.Case
	if overview.View != nil {
		cases = overview.DeadEnds()
	}
	deadEnds := len(cases)
	if s.cfg.Situation != nil {
		looking, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		var err error
		if a.Situation, err = s.cfg.Situation(looking, overview); err != nil && looking.Err() == nil {
			a.say(Notice, "Your buckets could not be looked at: %s.", err)
		}
		member, _ := state.Owner(s.cfg.Endpoint.Self())
		cases = overview.Of(member)
	}
	a.Stuck = len(cases)
	if a.Stuck > 0 {
		a.sayStuck()
		a.sayWaits(state, cases, overview.Answering)
	}
	if a.Stuck > 0 && s.cfg.Situation != nil {
		a.say(Trouble, "Meanwhile `keyroute rescue read` shows what any laptop still has of your buckets.")
	}
	if a.Stuck > 0 && deadEnds > 0 {
		a.saySuccessor(state, asked)
	}
	a.sayRestore()
	return a, ctx.Err()
}

func (a *Advice) say(level Level, format string, args ...any) {
	if a.Level != Trouble {
		a.Level = level
	}
	a.Lines = append(a.Lines, fmt.Sprintf(format, args...))
}

// StuckShare says how much of the index has stopped, given its stuck partitions.
func StuckShare(partitions int) string {
	return fmt.Sprintf("The laptops keep their lists of objects in %d parts, of which %d cannot answer.",
		index.Partitions, partitions)
}

func (a *Advice) sayStuck() {
	a.say(Trouble, "%s", StuckShare(a.Stuck))
	now := a.Situation
	if len(now.Stuck) > 0 {
		a.say(Trouble, "These buckets of yours refuse all requests: %s.", few(now.Stuck))
	}
	if now.Shared > 0 {
		a.say(Trouble, "Of those that others share with you, %d cannot answer.", now.Shared)
	}
	if now.ListStuck {
		a.say(Trouble, "Your buckets cannot be listed, made or deleted.")
	}
}

// sayWaits gives the steps that lose nothing.
func (a *Advice) sayWaits(state *ledger.State, cases []stuck.Case, answering []identity.Key) {
	var silent []identity.Key
	for _, c := range cases {
		silent = append(silent, c.Missing...)
	}
	silent = slices.DeleteFunc(silent, func(key identity.Key) bool { return slices.Contains(answering, key) })
	if len(silent) > 0 {
		a.say(Trouble, "Nothing is lost if enough of these laptops are switched on, with room on their disks: %s.",
			DeviceNames(state, silent))
	}
}

// saySuccessor says how to vote. A nap looks just like a loss, so one who has not asked is told only once another has voted.
func (a *Advice) saySuccessor(state *ledger.State, asked bool) {
	votes := 0
	for _, p := range state.Proposals() {
		if !p.InForce {
			votes = max(votes, len(p.Voters))
		}
	}
	if !asked && votes == 0 {
		a.say(Trouble, "If the laptops or their disks are gone for good, run `keyroute rescue`.")
		return
	}
	a.say(Trouble, "If the laptops or their disks are gone for good, %s must run `keyroute rescue successor`. "+
		"Votes so far: %d.",
		plural(state.Threshold(), "member"), votes)
}

func (a *Advice) sayRestore() {
	now := a.Situation
	switch {
	case now.Unfinished:
		a.say(Trouble, "A restore has begun, or was made on a device that is now revoked. Some of your buckets refuse requests until "+
			"`keyroute rescue restore` has finished.")
	case now.Restorable:
		a.say(Trouble, "Members have started a successor. `keyroute rescue restore` brings your buckets back there, "+
			"under the same names.")
	}
	if now.Nameless > 0 {
		a.say(Notice, "An old rescue has left %d of your buckets off your list, and their names are not recorded. "+
			"`keyroute rescue read` shows what they hold. To list one again, make a bucket of its name.", now.Nameless)
	}
	if len(now.Lost) > 0 {
		a.say(Trouble, "Nothing has been found of: %s. Run `keyroute rescue restore` if their laptops return, "+
			"or delete them.",
			few(now.Lost))
	}
	if len(now.Lacking) > 0 {
		a.say(Notice, "Laptops have objects that these buckets lack: %s. They may be of writes that failed. "+
			"`keyroute rescue lacking` lists them.", few(now.Lacking))
	}
	if len(now.Unchecked) > 0 {
		a.say(Notice, "Laptops may have objects that these buckets lack: %s. `keyroute rescue lacking` finds out.",
			few(now.Unchecked))
	}
	if now.Holding && a.Level == Good {
		a.say(Good, "The laptops still keep your buckets as they were before the restore. "+
			"Once you have checked the new ones, `keyroute rescue let-go` frees that space.")
	}
}

// few names the first of a list, and counts the rest.
func few(names []string) string {
	const most = 8
	if len(names) > most {
		names = append(slices.Clone(names[:most]), fmt.Sprintf("and %d more", len(names)-most))
	}
	return Printable(strings.Join(names, ", "))
}

// DeviceNames lists the first few of some devices, each once.
func DeviceNames(state *ledger.State, keys []identity.Key) string {
	var names []string
	for _, key := range slices.Compact(slices.SortedFunc(slices.Values(keys), identity.Key.Compare)) {
		device, _ := state.Enrolled(key)
		names = append(names, strings.TrimSpace(device.Name+" ("+key.Short()+")"))
	}
	slices.Sort(names)
	return few(names)
}

// noteRescue adds what `keyroute rescue` would say. It surveys the index only on a sign of trouble.
func (s *Service) noteRescue(ctx context.Context, r *Report, state *ledger.State, removed map[identity.Key]reply, wait time.Duration) {
	if s.cfg.Survey == nil || !r.Self.Admitted || r.Awake.LaptopsAwake == 0 {
		return
	}
	member, _ := state.Owner(s.cfg.Endpoint.Self())
	untaken := func(next roster.Successor) bool { return !next.Dormant && !roster.HasRestored(state, member, next.ID) }
	unlisted := r.Data != nil && !r.Data.counted || r.S3 != nil && r.S3.Level != Good
	var overview stuck.Overview
	for _, home := range r.Homes {
		for _, laptop := range home.Laptops {
			if !laptop.Awake {
				overview.Silent = append(overview.Silent, laptop.Key)
			}
		}
	}
	for _, laptop := range state.Removed() {
		if _, runs := removed[laptop.Key]; !runs {
			overview.Silent = append(overview.Silent, laptop.Key)
		}
	}
	if r.Repair.Halted != "" || unlisted || slices.ContainsFunc(state.Successors(), untaken) {
		overview, _ = s.cfg.Survey(ctx, overview.Silent) // it fails only with ctx, which the report then does too
	}
	advice, _ := s.advise(ctx, overview, false, wait)
	if len(advice.Lines) > 0 {
		r.Rescue = &Answer{advice.Level, strings.Join(advice.Lines, " ")}
	}
}
