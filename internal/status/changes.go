package status

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/roster/ledger"
)

// maxChanges are described. A key that opens every bucket may have emptied hundreds.
const maxChanges = 3

// Changes says whether many of the member's objects were deleted or overwritten lately.
type Changes struct {
	Answer
	Found []undo.MassChange `json:"found,omitempty"`
}

// checkChanges returns nil if there is nothing to say. If buckets cannot be read, the check of the data says so.
func (s *Service) checkChanges(ctx context.Context) *Changes {
	found, _ := s.LargeChanges(ctx)
	if len(found) == 0 {
		return nil
	}
	return &Changes{Answer: describeChanges(found), Found: found}
}

// LargeChanges looks for them now. There may be more unless the look was complete.
func (s *Service) LargeChanges(ctx context.Context) (found []undo.MassChange, complete bool) {
	if s.cfg.MassChanges == nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	found, err := s.cfg.MassChanges(ctx)
	who := s.Authors()
	var subjects []string // the member is told of each change, and not just of a bucket's first
	for i, c := range found {
		found[i].By = who(c.Author)
		subjects = append(subjects, fmt.Sprintf("%s by %s on %s", c.Bucket, found[i].By, c.Began.Format(time.DateOnly)))
	}
	if len(found) > 0 {
		s.note(LargeChange, "Many of your files were deleted or overwritten", describeChanges(found), subjects...)
	} else if err == nil {
		s.note(LargeChange, "", Answer{Level: Good})
	}
	if err != nil {
		s.noteUnknown(LargeChange)
	}
	return found, err == nil
}

func describeChanges(found []undo.MassChange) Answer {
	var text strings.Builder
	for _, c := range found[:min(len(found), maxChanges)] {
		did := "deleted or overwritten"
		if c.Overwritten == 0 {
			did = "deleted"
		} else if c.Deleted == 0 {
			did = "overwritten"
		}
		fmt.Fprintf(&text, "In %s, about %d%% of the objects were %s", c.Bucket, c.Percent, did)
		if c.Author != (object.Author{}) {
			fmt.Fprintf(&text, " by %s, from about %s", c.By, c.Began.Local().Format(time.DateTime))
		}
		if c.BucketDeleted {
			text.WriteString(", and the bucket is deleted")
		}
		text.WriteString(". ")
	}
	if more := len(found) - maxChanges; more > 0 {
		fmt.Fprintf(&text, "Before those came %s. ", plural(more, "more such change"))
	}
	fmt.Fprintf(&text, "All of it is kept for %d days. If you did not mean it, remove that key or revoke that device. "+
		"Then `keyroute history %s` shows when it began, and `keyroute undo` puts it back.", index.Retention,
		found[0].Bucket)
	return Answer{Notice, text.String()}
}

// noteChanges keeps "Yes" or "Nothing to lose" from being the last word on an emptied bucket.
func (d *Data) noteChanges(changes *Changes) {
	if changes != nil {
		d.Text += " But many objects were deleted or overwritten lately."
	}
}

// Authors returns a function that says in words who made a write. A thief chooses the name of their key, so that is
// quoted.
func (s *Service) Authors() func(object.Author) string { return s.authors("this device") }

// AuthorsForPhone is Authors for a reader who does not sit at this device.
func (s *Service) AuthorsForPhone() func(object.Author) string {
	return s.authors("your device " + s.cfg.Name)
}

// nameOwnDevice says whose it is, if it is a group's.
func nameOwnDevice(state *ledger.State, device ledger.Enrolled) string {
	delegate, isDelegate := state.Delegate(device.Key)
	if !isDelegate {
		return "your device " + device.Name
	}
	manager, _ := state.Owner(delegate.Device)
	return "the device " + device.Name + " of " + state.Name(manager)
}

func (s *Service) authors(thisDevice string) func(object.Author) string {
	state, self := s.cfg.Roster(), s.cfg.Endpoint.Self()
	me, _ := state.Owner(self)
	known := map[object.Author]string{}
	return func(a object.Author) string {
		if text, met := known[a]; met {
			return text
		}
		text := "one of your devices"
		if a.Member != me {
			text = "the member " + state.Name(a.Member)
		} else if a.Device == index.TagOf(self) {
			text = thisDevice
		} else {
			for _, device := range state.DevicesOf(me) {
				if a.Device == index.TagOf(device.Key) {
					text = nameOwnDevice(state, device)
				}
			}
		}
		key := strings.TrimPrefix(a.AccessKey, undo.ByRenaming)
		if phone, isPhone := strings.CutPrefix(key, undo.ByPhone); isPhone {
			text = fmt.Sprintf("the phone %.64q, through %s", phone, text)
		} else if key == bucket.ByRestore {
			text = "`keyroute rescue restore` on " + text
		} else if key != "" {
			text = fmt.Sprintf("the S3 key %.40q of %s", s.keyName(a), text)
		}
		if undo.IsRenaming(a) {
			text += ", in a renaming"
		}
		known[a] = text
		return text
	}
}

// keyName is what `keyroute key` calls a key of this device. Any other goes by its ID.
func (s *Service) keyName(a object.Author) string {
	if a.Device == index.TagOf(s.cfg.Endpoint.Self()) && s.cfg.KeyName != nil {
		return cmp.Or(s.cfg.KeyName(a.AccessKey), a.AccessKey)
	}
	return a.AccessKey
}
