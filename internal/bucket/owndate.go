package bucket

import (
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/level"
)

// noteOwnDate repeats a file's date in its summary, so that a listing has it. The content may have been read from a
// record with other attributes, so its summary's date is never carried on.
func (s *Slot) noteOwnDate(c *format.Content) {
	c.Summary.OwnDate = 0
	if s.holdsObject() && s.bucket.set.HasLevel(level.Fourth) {
		c.Summary.OwnDate = c.Detail.Attributes.OwnDate()
	}
}
