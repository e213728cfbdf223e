// Package habit learns whether this laptop stays awake at night. The clerk announces the result in the roster.
package habit

import "keyroute.example/keyroute/internal/roster"

// Days is a length of time in days.
type Days float64

const (
	hour Days = 1.0 / 24
	// Nobody who sleeps at night is up for oneNight. So a streak that long spans a night, whatever the time zone.
	oneNight    = 20 * hour
	threeNights = oneNight + 2
	sevenNights = oneNight + 6
	// A laptop may be away for this much of a day, as for an update or a nap, and has not slept.
	excused = 2 * hour
	// Sleeps that end closer together than this are parts of one night.
	sameNight = 16 * hour
	// A steady laptop stops being so at this many lapses. Each night asleep is one, and two nights awake undo one.
	maxLapses = 7
)

// Diary sums up when a laptop was awake. It reads no clock. The zero value is a laptop that has never run.
type Diary struct {
	Streak Days    `json:"streak"` // since it last slept
	Common Days    `json:"common"` // the start of the streak, in which hardly any other laptop slept either
	Away   Days    `json:"away"`   // of late, in breaks that do not yet add up to a sleep
	Lapses float64 `json:"lapses"`
	Night  Days    `json:"night"` // that is left, in which a further sleep is no further lapse
	// Promised says that the laptop is set to stay awake. After a sleep all the same, Broken is for how long its keeper
	// is still to be told.
	Promised bool `json:"promised,omitempty"`
	Broken   Days `json:"broken,omitempty"`
}

// Awake notes a time for which the laptop has run.
func (d *Diary) Awake(time Days) {
	d.Streak += time
	d.Broken = max(d.Broken-time, 0)
	d.Night = max(d.Night-time, 0)
	d.Away = max(d.Away-time*excused, 0)
	switch {
	case d.Streak >= sevenNights:
		d.Lapses = 0
	case d.Streak >= oneNight:
		d.Lapses = max(d.Lapses-float64(min(time, d.Streak-oneNight))/2, 0)
	}
}

// Absent notes a time for which the laptop has slept or been off.
//
// An absence of any length is one lapse. A holiday says nothing of a habit, and repair has dealt with it already.
func (d *Diary) Absent(time Days) {
	d.Night = max(d.Night-time, 0)
	d.Away += time
	if d.Away < excused {
		return
	}
	if d.Promised {
		d.Broken = threeNights
	}
	d.Streak = 0
	d.Common = 0
	d.Away = 0
	if d.Night == 0 {
		d.Lapses = min(d.Lapses+1, maxLapses)
		d.Night = sameNight
	}
}

// Habit is what the latest nights show. told is whether the laptop is being held awake at its keeper's wish.
func (d Diary) Habit(told bool) roster.Habit {
	switch {
	case told || d.Streak >= threeNights:
		return roster.UpEveryNight
	case d.Streak >= oneNight:
		return roster.UpLastNight
	}
	return roster.Sleeps
}

// Steady is what roster.Device.Steady should be, given what it is. A change moves stored data, so it takes a week of
// evidence either way, and the keeper's wish is none.
func (d Diary) Steady(was bool) bool {
	if was {
		return d.Lapses < maxLapses
	}
	return d.Streak-d.Common >= sevenNights
}
