package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/clerk"
	"keyroute.example/keyroute/internal/roster/statement"
)

// ChangeHost changes what this laptop gives. With an empty change it only says what that is.
var ChangeHost = action("/v1/host", control.Everything, admitted((*desk).planHosting), (*desk).changeHost)

// heldWait is how long a node gets to say what it holds.
const heldWait = 20 * time.Second

// HostChange is what a laptop's keeper wants altered. Nil fields stay as they are.
type HostChange struct {
	Capacity   *int64   `json:"capacity,omitempty"`
	UplinkMbit *float64 `json:"uplink_mbit,omitempty"` // it applies from the node's next start
	Retiring   *bool    `json:"retiring,omitempty"`
	StayAwake  *bool    `json:"stay_awake,omitempty"`
	// MonthlyCapGB is what the home may send in a month, or zero for no cap.
	MonthlyCapGB *float64 `json:"monthly_cap_gb,omitempty"`
	// AwayDays is for how long the home will be switched off. Zero takes this laptop's earlier word back.
	AwayDays *int `json:"away_days,omitempty"`
}

// HostPlan is a change, and the laptop as it will then be.
type HostPlan struct {
	Change   HostChange `json:"change"`
	Laptop   Device     `json:"laptop"`
	Retiring bool       `json:"retiring"`
	NewTerms bool       `json:"new_terms"` // the cooperative is told, and blocks move

	sequence uint64 // of the laptop's present terms
}

// Hosting is what a laptop gives.
type Hosting struct {
	Laptop     Device    `json:"laptop"`
	UplinkMbit float64   `json:"uplink_mbit"` // zero is whatever the household leaves free
	Held       int64     `json:"held"`        // bytes of blocks, or zero if its node does not say
	StayAwake  bool      `json:"stay_awake"`
	Retiring   bool      `json:"retiring"`
	MonthlyCap int64     `json:"monthly_cap,omitempty"` // as set on this laptop
	AwayUntil  time.Time `json:"away_until,omitzero"`   // of its home
}

func (d *desk) planHosting(_ context.Context, change HostChange) (HostPlan, error) {
	was, _ := d.state.Enrolled(d.self.Key())
	plan := HostPlan{Change: change, Laptop: deviceOf(was), Retiring: was.Retiring, sequence: was.Sequence}
	if !was.Admitted || !was.IsHost() {
		return plan, fmt.Errorf("%s is not an admitted laptop: run this on the donated laptop, "+
			"or name its directory with --dir",
			d.site.Dir)
	}
	if change.Capacity != nil {
		if err := checkCapacity(*change.Capacity); err != nil {
			return plan, err
		}
		plan.Laptop.Capacity = *change.Capacity
	}
	if err := d.checkUpkeep(change); err != nil {
		return plan, err
	}
	if change.Retiring != nil {
		plan.Retiring = *change.Retiring
	}
	beginsToRetire := plan.Retiring && !was.Retiring
	if beginsToRetire && !roster.EnoughHomesWithout(d.state.Hosts(), was.Key) {
		return plan, errTooFewHomes
	}
	plan.NewTerms = plan.Laptop.Capacity != was.Capacity || plan.Retiring != was.Retiring ||
		change.Retiring != nil && d.state.HasOrderToRetire(was.Key) // new terms take the place of that order
	if plan.NewTerms && was.Sequence >= statement.MaxTerms && !beginsToRetire {
		return plan, fmt.Errorf("a laptop can change what it gives %d times, as each change moves blocks, "+
			"and this one has: "+
			"run `keyroute retire`, then `keyroute donate` with a new --dir", statement.MaxTerms)
	}
	return plan, nil
}

// maxAwayDays ends an absence before the roster gives its laptops up.
const maxAwayDays = 35

func (d *desk) checkUpkeep(change HostChange) error {
	switch days := change.AwayDays; {
	case days != nil && (*days < 0 || *days > maxAwayDays):
		return fmt.Errorf("an absence lasts at most %d days, and not %d. For a longer one, run `keyroute retire`", maxAwayDays, *days)
	case (days != nil || change.MonthlyCapGB != nil) && d.state.Level() < level.Fourth:
		return fmt.Errorf("absences and caps need the cooperative at level %d, and it is at %d: see `keyroute upgrade`",
			level.Fourth, d.state.Level())
	}
	return nil
}

// announceAbsence waits for the word to spread, as the laptop is about to be switched off.
func (d *desk) announceAbsence(ctx context.Context, days int) error {
	next := d.state.Announcement(d.self.Key())
	next.Sequence++
	if next.AwayUntil = 0; days > 0 {
		next.AwayUntil = uint32(time.Now().AddDate(0, 0, days).Unix())
	}
	if !next.Allowed(d.state.Week()) {
		return errors.New("this laptop has made all the announcements that it may for this week")
	}
	if err := d.publish(ctx, statement.NewAnnouncement(d.state.Cooperative(), d.self, next)); err != nil {
		return err
	}
	d.awaitSpread(ctx)
	return d.refresh()
}

// MinCapacity is the fewest bytes that a laptop gives.
const MinCapacity = 1e6

func checkCapacity(bytes int64) error {
	if bytes < MinCapacity || bytes > statement.MaxCapacity {
		return fmt.Errorf("a laptop gives from 1MB to 100TB, and not %d bytes", bytes)
	}
	return nil
}

func (d *desk) changeHost(ctx context.Context, plan HostPlan) (Hosting, error) {
	settings, err := d.changeSettings(plan.Change)
	if err != nil {
		return Hosting{}, err
	}
	if plan.NewTerms {
		terms := statement.NewTerms(d.state.Cooperative(), d.self, plan.sequence+1, plan.Laptop.Capacity, plan.Retiring)
		wish := clerk.Wish{Capacity: plan.Laptop.Capacity, Retiring: plan.Retiring}
		err = wish.Sign(d.site.Dir, func() error { return d.publish(ctx, terms) })
	}
	if days := plan.Change.AwayDays; days != nil && err == nil {
		err = d.announceAbsence(ctx, *days)
	}
	var back time.Time
	if until := d.state.AwayUntil(d.self.Key()); until.After(time.Now()) {
		back = until
	}
	return Hosting{
		MonthlyCap: settings.MonthlyCap(), AwayUntil: back,
		Laptop: plan.Laptop, Retiring: plan.Retiring, Held: d.held(ctx),
		UplinkMbit: settings.UplinkMbit, StayAwake: settings.Sleep == config.SleepNever,
	}, err
}

func (d *desk) changeSettings(change HostChange) (config.Config, error) {
	if change.UplinkMbit == nil && change.StayAwake == nil && change.MonthlyCapGB == nil {
		return config.Load(d.site.Dir)
	}
	return config.Change(d.site.Dir, func(c *config.Config) {
		if change.UplinkMbit != nil {
			c.UplinkMbit = *change.UplinkMbit
		}
		if change.MonthlyCapGB != nil {
			c.MonthlyCapGB = *change.MonthlyCapGB
		}
		if change.StayAwake != nil {
			c.Sleep = map[bool]string{true: config.SleepNever, false: config.SleepLid}[*change.StayAwake]
		}
	})
}

func (d *desk) held(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, heldWait)
	defer cancel()
	self, err := control.Self.At(ctx, d.site, None{})
	if err != nil || self.Disk == nil {
		return 0
	}
	return self.Disk.Used
}
