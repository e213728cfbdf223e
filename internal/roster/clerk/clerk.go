// Package clerk has a donated laptop sign for its home, so that decisions settle without a roll call.
package clerk

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/habit"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// DefaultWeek is how long a laptop runs between weekly settlements.
	DefaultWeek = 7 * 24 * time.Hour
	fileName    = "week.json"
	// A week is counted in ticks, of which a restart forgets at most savedEvery.
	maxTick, savedEvery = time.Minute, 30
	// A laptop that waits for the morning looks so many times in a day.
	morningLooks = 96
	// pause lets a burst of news arrive before the laptop signs.
	pause = 200 * time.Millisecond
)

// Config is what Run needs.
type Config struct {
	Dir     string
	Week    time.Duration     // zero for DefaultWeek
	Program statement.Program // what it announces; zero to announce nothing
	OnTrial func() bool       // whether the program may yet be taken back; nil for never
	Habits  *habit.Tracker    // nil to announce none
	Daytime func() bool       // whether most laptops are awake; nil for always
	Secret  identity.Secret
	Store   *ledger.Store
	Network interface{ Links() []mesh.Link }
	Log     *slog.Logger
}

// progress is how long this laptop has been running, and in touch, since a weekly settlement. It counts ticks and
// reads no date, so neither a sleep nor a wrong clock shortens the time that keepers have to object.
type progress struct {
	Format int           `json:"format"`
	Week   int           `json:"week"`
	Ran    time.Duration `json:"ran_ns"`
	Since  string        `json:"since,omitempty"` // the settlement's ID; a file without it goes by Week
}

// follow starts the count again after any weekly settlement that is new, even one that replaces another. If the last
// is only taken back, the week before it is already up, but waiting is harmless.
func (p *progress) follow(s *ledger.State) {
	since := s.LastWeekly().String()
	if s.Week() != p.Week || p.Since != "" && p.Since != since {
		p.Ran = 0
	}
	p.Format, p.Week, p.Since = 1, s.Week(), since
}

// Run signs what the roster asks of this laptop until ctx ends. On any other device it signs nothing.
func Run(ctx context.Context, c Config) error {
	week, path := cmp.Or(c.Week, DefaultWeek), filepath.Join(c.Dir, fileName)
	tick, changed := min(maxTick, max(week/10, pause)), make(chan struct{}, 1)
	c.Store.Watch(func(roster.View) { wake.Signal(changed) })
	var p progress
	_, _ = statefile.LoadJSON(path, &p) // or the week starts again
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var terms insister
	var program announcer
	var again <-chan time.Time
	unannounced := false
	var newHabit <-chan struct{}
	if c.Habits != nil {
		newHabit = c.Habits.Changed()
	}
	wake.Signal(changed)
	for ticks := 0; ; {
		ran := time.Duration(0)
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
			wake.After(ctx, pause)
		case <-newHabit:
			unannounced = true
		case <-again:
		case <-ticker.C:
			if c.inTouch() {
				p.Ran, ran = p.Ran+tick, tick
				ticks++
			}
		}
		if err := terms.check(c, ran); err != nil {
			c.Log.Warn("could not record what this laptop gives", "error", err)
		}
		s := c.Store.State()
		if !s.Known() || !c.Store.CaughtUp() {
			// A habit often ends with a sleep, after which the roster takes a moment to catch up.
			if unannounced {
				again = time.After(time.Second)
			}
			continue
		}
		if err := program.check(c); err != nil {
			c.Log.Warn("could not announce what this laptop's program supports", "error", err)
		}
		unannounced = program.upLate || !program.due.IsZero()
		if unannounced {
			again = time.After(max(pause, c.Habits.Day()/morningLooks))
		}
		p.follow(s)
		var err error
		if ticks >= savedEvery {
			data, _ := json.Marshal(p) // numbers always encode
			ticks, err = 0, safefile.WriteChecked(path, data)
		}
		if duties := s.Duties(c.Secret, p.Ran >= week); len(duties) > 0 {
			err = c.Store.Add(duties...)
		}
		if err != nil {
			c.Log.Debug("could not record this home's part in settling", "error", err)
		}
	}
}

// inTouch reports whether this is a laptop that another admitted device can reach.
func (c Config) inTouch() bool {
	s := c.Store.State()
	self, _ := s.Enrolled(c.Secret.Key())
	return self.IsHost() && slices.ContainsFunc(c.Network.Links(), func(link mesh.Link) bool {
		_, admitted := s.Device(link.Key)
		return admitted
	})
}
