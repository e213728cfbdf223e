package roster

import "crypto/sha256"

// Habit is what a laptop says of its latest nights. The higher, the likelier it is to stay awake tonight.
//
// Nobody can check it. So it may decide who gets work, but no promise may rest on it.
type Habit uint8

const (
	// Sleeps is a laptop that slept last night, or has not yet run for a night.
	Sleeps Habit = iota
	// UpLastNight has been awake for one or two nights.
	UpLastNight
	// UpEveryNight has been awake for three nights or more, or its keeper has told it to stay awake.
	UpEveryNight
)

// HashHabits works out View.Habits.
func HashHabits(view View) Hash {
	placement := view.Placement()
	all := placement[:]
	for _, host := range view.Hosts() {
		all = append(all, byte(view.Habit(host.Key)))
	}
	return sha256.Sum256(all)
}
