package node

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/clerk"
	"keyroute.example/keyroute/internal/roster/habit"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	renewSpread, renewRetry = 100 * time.Millisecond, 5 * time.Minute
	voteAgainFor            = 10 * time.Minute
	spreadWait              = 10 * time.Second
)

var (
	errMending = errors.New("this node's roster was damaged, and it serves nothing until it has fetched it " +
		"from another node")
	errLeaked = errors.New("a device that you revoked still has your present keys, and with a donated laptop's help " +
		"could read what you write. Run `keyroute device rekey`")
)

func (n *Node) openRoster() (err error) {
	if n.Roster, n.mended, err = ledger.Mend(n.Dir); err != nil {
		return err
	}
	if n.mended {
		n.Log.Warn(errMending.Error())
	}
	n.closers = append(n.closers, func() error { n.Roster.Close(); return nil })
	n.habits = habit.Open(filepath.Join(n.Dir, "habit.json"), n.day)
	if n.member != nil {
		n.eras, err = era.Open(n.Dir, n.Secret, *n.member, n.Roster)
	}
	return err
}

// day is the length of a day, for learning habits. One keeper's settings cannot shorten it.
func (n *Node) day() time.Duration {
	week := cmp.Or(time.Duration(n.Config.Timers.Settle), clerk.DefaultWeek)
	return max(week/7, n.Roster.Current().Generation())
}

// RosterHasSpread reports whether a laptop has this node's news, or gets it within a few seconds.
func (n *Node) RosterHasSpread(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, spreadWait)
	defer cancel()
	return n.gossip.Spread(ctx)
}

// Publish adds a member's statements to the roster. A vote to settle names the settlement before it, so another one
// that is made at about the same time can void the vote. For a while the node therefore casts such a vote again.
func (n *Node) Publish(statements []statement.Statement) error {
	was := n.Roster.State()
	if err := n.Roster.Add(statements...); err != nil {
		return err
	}
	for _, s := range statements {
		if m := s.Motion; m != nil && m.Kind == statement.Settle && !m.RidesOnVote() {
			go n.voteAgain(was, m)
		}
	}
	return nil
}

func (n *Node) voteAgain(was *ledger.State, signed *statement.Motion) {
	ctx, cancel := context.WithTimeout(n.stopped, voteAgainFor)
	defer cancel()
	for wake.After(ctx, time.Second) {
		if again := n.Roster.State().Again(n.Secret, was, signed); len(again) > 0 {
			if err := n.Roster.Add(again...); err != nil {
				n.Log.Warn("could not repeat this member's vote to settle", "error", err)
			}
		}
	}
}

func (n *Node) runClerk(ctx context.Context) error {
	if n.member != nil {
		return nil
	}
	var tracking sync.WaitGroup
	defer tracking.Wait()
	tracking.Go(func() { n.habits.Run(ctx) })
	return clerk.Run(ctx, clerk.Config{
		Habits: n.habits, Daytime: func() bool { return placement.Daytime(n.Roster.Current(), n.Presence.Asleep) },
		Dir: n.Dir, Week: time.Duration(n.Config.Timers.Settle), Secret: n.Secret, Store: n.Roster,
		Network: n.Mesh, Log: n.Log, OnTrial: n.Upgrade.IsOnTrial, Program: statement.Program{
			Supports: level.Supported, Generation: time.Duration(n.Config.Timers.Generation),
		},
	})
}

// keepEras stores each new era as it arrives, since the roster keeps only the latest.
func (n *Node) keepEras(ctx context.Context) error {
	if n.eras == nil {
		return nil
	}
	changed := make(chan struct{}, 1)
	n.Roster.Watch(func(roster.View) { wake.Signal(changed) })
	for ctx.Err() == nil {
		if err := n.eras.Update(); err != nil {
			n.Log.Warn("could not store this member's newest key", "error", err)
		}
		wake.AfterOr(ctx, time.Hour, changed)
	}
	return nil
}

// shutOuts changes whenever a member goes, returns or revokes a device. A return counts only after a settlement, so
// it also changes each week.
type shutOuts struct {
	eras, week int
	gone       identity.Key // the former members' keys, folded into one
}

func (n *Node) shutOuts() shutOuts {
	s := n.Roster.State()
	now := shutOuts{eras: s.EraSum()}
	if standing := n.eras.Standing(); standing != nil {
		now.week = 1 + s.Week()
		for member := range standing.Gone {
			subtle.XORBytes(now.gone[:], now.gone[:], member[:])
		}
	}
	return now
}

// renewShared changes the keys of this member's shared buckets when somebody who could hold them is shut out. Every
// gateway hears of that at once, so each first waits for a time that grows with their number. Buckets in use do not wait.
func (n *Node) renewShared(ctx context.Context) error {
	if n.Gateway == nil {
		return nil
	}
	changed := make(chan struct{}, 1)
	n.Roster.Watch(func(roster.View) { wake.Signal(changed) })
	for done := (shutOuts{week: 1}); ctx.Err() == nil; wake.AfterOr(ctx, renewRetry, changed) {
		now := n.shutOuts()
		if now == done || now == (shutOuts{}) {
			continue
		}
		_ = n.Gateway.Objects.RenewInUse(ctx) // the search below tries those again
		if !wake.After(ctx, rand.N(time.Duration(1+len(n.Roster.Current().Gateways()))*renewSpread)) {
			continue
		}
		if err := n.Gateway.Objects.RenewShared(ctx); err != nil {
			n.Log.Debug("could not renew the keys of shared buckets", "error", err)
		} else {
			done = now
		}
	}
	return nil
}

// keyTrouble says what is wrong with the keys that this device holds, if anything.
func (n *Node) keyTrouble() error {
	if n.eras == nil {
		return nil
	}
	present, _ := n.eras.Of(n.member.Key())
	if _, err := n.eras.Secret(present); err != nil {
		return err
	}
	if n.Roster.State().EraLeaked(n.member.Key()) {
		return errLeaked
	}
	return nil
}

// trouble is the worst that is wrong with this device's place in the cooperative, as a sentence for its user.
func (n *Node) trouble() (text string, shutOut bool) {
	out := n.gossip.ShutOut()
	tooOld, copied, keys := n.tooOld(n.Roster.Current()), n.gossip.Copied(), n.keyTrouble()
	err := cmp.Or(tooOld, out, copied, keys)
	if refusal := n.gossip.Refusal(); refusal != nil {
		err = errors.New("this device is not admitted, as " + refusal.Error() +
			". A newcomer can still ask members to run `keyroute vouch` with the request in code.txt")
	} else if n.mended && !n.Roster.State().Known() {
		err = errMending
	} else if votes, needed := n.VotesForAdmission(); votes == 0 && needed > 0 &&
		IsUnprovenRecovery(n.Dir, n.Roster.State()) {
		err = errUnknownPhrase
	}
	if err == nil {
		return "", false
	}
	return strings.ToUpper(err.Error()[:1]) + err.Error()[1:] + ".", out != nil
}
