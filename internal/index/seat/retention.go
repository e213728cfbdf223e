package seat

import (
	"time"

	"keyroute.example/keyroute/internal/index/record"
)

// Retention is for how many whole generations a record is kept after it has been replaced or deleted.
const Retention = 30

// Retains reports whether a kept item must stay. The generation in which its record was replaced may have been all but
// over, so that one does not count.
func (c Config) Retains(since record.Since) bool {
	return c.Salvaging() || Passed(c.Generation) <= Passed(since.Generation)+Retention
}

// Now is since when a record is kept that loses in this epoch.
func (c Config) Now() record.Since { return record.Since{Generation: c.Generation, Epoch: c.Epoch} }

// Uptime is the partition's when the epoch began.
func (c Config) Uptime() record.Uptime {
	return record.Uptime{Generations: Passed(c.Generation), Millis: uint64(c.Age) * 1000}
}

// Moment is the present, if the epoch's generation has lasted so many milliseconds of its length.
func (c Config) Moment(date time.Time, lasted int64, length time.Duration) record.Moment {
	began := record.Uptime{Generations: Passed(c.Generation)}
	lasted = min(lasted, record.MaxOverrun*length.Milliseconds())
	return record.Moment{Date: date, Uptime: began.Add(lasted), Generation: length}
}
