package status

import (
	"slices"
	"time"
)

const (
	day = 24 * time.Hour
	// growthWindow spans a month's backups and prunings.
	growthWindow = 28 * day
)

// Fillings is how much a laptop held on each of the last days, the oldest first.
type Fillings []Filling

// Filling is what a laptop held at one time.
type Filling struct {
	Time  time.Time `json:"time"`
	Bytes int64     `json:"bytes"`
}

// With adds the present filling, if the last is a day old. It drops those that are too old, or that the clock has gone
// back over.
func (f Fillings) With(now Filling) Fillings {
	f = slices.DeleteFunc(slices.Clone(f), func(old Filling) bool {
		return old.Time.After(now.Time) || now.Time.Sub(old.Time) > growthWindow
	})
	if len(f) == 0 || now.Time.Sub(f[len(f)-1].Time) >= day {
		f = append(f, now)
	}
	return f
}

// Growth is in bytes a day. It is nil until a day has passed, as an evening's pace says little.
func (f Fillings) Growth(now Filling) *int64 {
	if len(f) == 0 || now.Time.Sub(f[0].Time) < day {
		return nil
	}
	days := float64(now.Time.Sub(f[0].Time)) / float64(day)
	return new(int64(float64(now.Bytes-f[0].Bytes) / days))
}
