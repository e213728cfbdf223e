package clerk

import (
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
)

// maxRepeats keeps two copies of one directory from using up the laptop's announcements against each other.
// More than one is needed if the roster is from a backup, and an announcement that it had forgotten turns up.
const maxRepeats = 3

// announcer keeps the roster told of this laptop's program and habit.
type announcer struct {
	habit  roster.Habit
	week   int
	signed int // with that habit, in that week

	deferred bool // a turn waits for the day
}

func (a *announcer) check(c Config) error {
	s := c.Store.State()
	self, _ := s.Enrolled(c.Secret.Key())
	if !self.IsHost() || c.Program == (statement.Program{}) {
		return nil
	}
	last := s.Announcement(self.Key)
	a.deferred = false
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
	if c.Habits == nil {
		return next
	}
	c.Habits.SetOthersSleep(hasNights(s))
	habit, steady := c.Habits.Claim(last.Steady())
	next.Habit = habit
	turned := next
	turned.Turns++
	if steady == last.Steady() || !turned.Allowed(s.Week()) {
		return next
	}
	// A turn changes holders and spare hosts, which the few lines that are awake at night should not have to follow.
	if c.Daytime != nil && !c.Daytime() {
		a.deferred = true
		return next
	}
	return turned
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
