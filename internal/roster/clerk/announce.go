package clerk

import (
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// maxRepeats keeps two copies of one directory from using up the laptop's announcements against each other.
// More than one is needed if the roster is from a backup, and an announcement that it had forgotten turns up.
const maxRepeats = 3

// announcer keeps the roster told of this laptop's program and habit.
type announcer struct {
	habit  roster.Habit
	week   int
	signed int // with that habit, in that week

	due      clock.Instant // since when a turn has waited for the morning; zero if none does
	sawNight bool          // since then
	upLate   bool          // a first night awake is yet to end

	placed clock.Instant // since when it has had a new place
}

func (a *announcer) check(c Config) error {
	s := c.Store.State()
	self, _ := s.Enrolled(c.Secret.Key())
	if !self.IsHost() || c.Program == (statement.Program{}) {
		return nil
	}
	last := s.Announcement(self.Key)
	next := a.wanted(c, s, last)
	if next.Habit != a.habit || s.Week() != a.week {
		a.habit, a.week, a.signed = next.Habit, s.Week(), 0
	}
	if next == last {
		return nil
	}
	next.Sequence++
	if a.signed == maxRepeats || !next.Allowed(s.Week()) {
		return nil
	}
	if err := c.Store.Add(statement.NewAnnouncement(s.Cooperative(), c.Secret, next)); err != nil {
		return err
	}
	a.signed++
	return nil
}

// wanted is the last announcement, with all that has changed since.
func (a *announcer) wanted(c Config, s *ledger.State, last statement.Announcement) statement.Announcement {
	next := last
	next.Program = c.Program
	// A rise of the level cannot be undone, so it must not rest on a program that can.
	if c.OnTrial != nil && c.OnTrial() {
		next.Program.Supports = last.Program.Supports
	}
	next.OwnPlace = last.OwnPlace || a.keepsPlace(s, c.Secret.Key())
	if c.Habits == nil {
		return next
	}
	c.Habits.SetOthersSleep(hasNights(s))
	habit, steady := c.Habits.Claim(last.Steady())
	// A laptop that is only up late would take its word back in the morning. Every node works out each change of the
	// roster, and the index follows it, just when the last lids close. So the first claim waits for the night to end.
	a.upLate = habit == roster.UpLastNight && last.Habit == roster.Sleeps && c.Daytime != nil && !c.Daytime()
	if !a.upLate {
		next.Habit = habit
	}
	turned := next
	turned.Turns++
	if steady == last.Steady() || !turned.Allowed(s.Week()) {
		a.due, a.sawNight = clock.Instant{}, false
		return next
	}
	if !a.isMorning(c, c.Habits.Day()) {
		return next
	}
	return turned
}

// keepsPlace reports whether this laptop has filled a new place for so long that it should inherit no other. Until
// then its keeper can still revoke or retire the laptop that it is to replace, and so have the data moved only once.
func (a *announcer) keepsPlace(s *ledger.State, self identity.Key) bool {
	if !s.MayInherit(self) {
		a.placed = clock.Instant{}
		return false
	}
	if a.placed.IsZero() {
		a.placed = clock.Now()
	}
	return a.placed.Awake() >= s.Generation()/24
}

// isMorning reports whether a turn that is due has waited long enough. Data moves after a turn, so it comes when a
// night has just ended, with the whole day ahead. Where no night shows, it comes after a day.
func (a *announcer) isMorning(c Config, day time.Duration) bool {
	if c.Daytime == nil {
		return true
	}
	if a.due.IsZero() {
		a.due = clock.Now()
	}
	if !c.Daytime() {
		a.sawNight = true
		return false
	}
	return a.sawNight || a.due.Awake() > day
}

// hasNights reports whether a tenth of the laptops sleep. If all stay awake they would become steady one by one, and
// data would move to the first of them and back again for nothing.
func hasNights(view roster.View) bool {
	sleepers := 0
	for _, host := range view.Hosts() {
		if view.Habit(host.Key) == roster.Sleeps {
			sleepers++
		}
	}
	return 10*sleepers >= len(view.Hosts())
}
