package index

// A signature shows neither that a record was written in the proper way, nor that its time and parent are true. So a
// version that only one seat lists may be a forgery. It is left out of the history if a majority lack it, by the rule that
// package copies has for the seats themselves.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/wake"
)

// loneGap spaces the rounds that wait for a second seat to get a version.
const loneGap = 500 * time.Millisecond

var errLoneVersion = fmt.Errorf("%w (only one of those that answer has a version, which may be forged: try again soon)", ErrNoQuorum)

type historyRound = quorum.Round[wire.HistoryRequest, wire.HistoryReply]

// askAllSeats returns the seats' pages without the versions that one alone has. If only a bare majority answers, such a
// version may have been acknowledged, so it waits until a second seat has it too.
func (c *Client) askAllSeats(ctx context.Context, p *page, round historyRound) (quorum.Result[wire.HistoryReply], error) {
	if c.roster.Current().Level() < level.Fourth { // seats pass any signed record on
		return round.Run(ctx, c.directory)
	}
	for began := time.Now(); ; {
		round.Enough = waitingFor(historyPatience, func(answers pageAnswers, majority int) bool {
			return len(answers) > majority || len(p.lone(answers)) == 0
		})
		result, err := round.Run(ctx, c.directory)
		if err != nil {
			return result, err
		}
		lone := p.lone(result.Answers)
		spare, few := len(result.Answers) > result.Config.Majority(), len(result.Config.Seats) <= seat.Fewest
		if spare || few || len(lone) == 0 {
			isFalse := func(v wire.Version) bool {
				return lone[string(v.Body)] && (spare || result.Config.Strict && !c.standsAlone(p, result.Config, v.Body, lone))
			}
			for i, a := range result.Answers {
				result.Answers[i].Body.Versions = slices.DeleteFunc(a.Body.Versions, isFalse)
			}
			return result, nil
		}
		if time.Since(began) >= quorum.Patience {
			return result, errLoneVersion
		}
		if err := c.spread(ctx, p, lone); err != nil {
			return result, err
		}
		wake.After(ctx, loneGap)
	}
}

// standsAlone reports whether a version that one of two seats has is true. Those must do without the third. Both began the
// epoch with the same writes, so it must have been endorsed since, or be another body of a write that the other seat has.
func (c *Client) standsAlone(p *page, epoch seat.Config, body []byte, lone map[string]bool) bool {
	view := c.roster.Current()
	for other := range lone {
		if other != string(body) && p.checked[other].IsSameWrite(p.checked[string(body)]) {
			return ranking.IsEndorsed(view, body) || p.checked[other].Endorsement == nil
		}
	}
	return ranking.IsEndorsedIn(view, epoch, body)
}

// lone returns the bodies that one answer alone lists, as far as all the answers reach.
func (p *page) lone(answers pageAnswers) map[string]bool {
	through, lister, lone := reachOf(answers), map[string]int{}, map[string]bool{}
	for i, a := range answers {
		for _, v := range a.Body.Versions {
			body := string(v.Body)
			entry := p.checked[body].Record.Entry
			if first, met := lister[body]; met && first != i {
				delete(lone, body)
			} else if !met && p.covers(record.NameStamp{Name: entry.Name, Stamp: entry.Stamp}, through) {
				lister[body], lone[body] = i, true
			}
		}
	}
	return lone
}

// spread reads the names of the lone versions. That has the other seats take those that are current and true.
func (c *Client) spread(ctx context.Context, p *page, lone map[string]bool) error {
	read := map[Name]bool{}
	for body := range lone {
		name := p.checked[body].Record.Entry.Name
		if read[name] {
			continue
		}
		read[name] = true
		if _, _, err := c.read(ctx, p.request.Bucket, name, nil); err != nil {
			return err
		}
	}
	return nil
}
