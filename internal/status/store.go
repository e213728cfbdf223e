package status

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/object/usage"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Members are told once the store is this many percent full, or will be full within so many days. To find more
	// laptops takes weeks, and what members delete is kept for 30 days.
	storeNotice, storeNoticeDays = 90, 60
	// A forecast of more days than this means nothing.
	farthestForecast = 5 * 365
)

// Store is the whole cooperative's space, in bytes of objects. Each such byte takes three on the disks.
type Store struct {
	Answer
	Room    int64 `json:"room_bytes"` // at which uploads are refused; the rest of the disks is kept for repair
	Used    int64 `json:"used_bytes"` // with what is kept of deleted objects
	Members int64 `json:"members"`
	Quota   int64 `json:"quota_bytes"` // what each member is promised
	Share   int64 `json:"share_bytes"` // what there is room for, if each stores the same
	// Growth is by day, over the last four weeks at most. It is absent until laptops have run for a day.
	Growth *int64 `json:"growth_bytes_per_day,omitempty"`
	// DaysLeft is until it is full, at that pace. It is absent if that is unknown, or more than five years.
	DaysLeft *int64 `json:"days_left,omitempty"`
	// Known is false if no laptop answered, so that Used means nothing.
	Known bool `json:"known"`
}

// checkStore takes the replies of all laptops, or of some that were drawn at random.
func (s *Service) checkStore(state *ledger.State, heard map[identity.Key]reply) Store {
	store := measureStore(state.Hosts(), heard)
	store.Members = state.MemberCount()
	store.Quota = state.QuotaOf(s.cfg.Owner)
	store.Share = store.Room / max(store.Members, 1)
	store.Answer = store.outlook()
	if store.Known {
		s.note(FullStore, "The cooperative is running out of space", store.Answer)
	} else {
		s.noteUnknown(FullStore)
	}
	return store
}

// measureStore takes the laptops that did not answer to be as full as those that did.
func measureStore(hosts []roster.Device, heard map[identity.Key]reply) (store Store) {
	var (
		shares, heardShares, datedShares float64
		used, growth                     float64
	)
	all := layout.New(hosts)
	disks := slices.Clone(hosts) // as large as they really are
	for i, host := range hosts {
		share := all.Share(host.Weight)
		shares += share
		r, awake := heard[host.Key]
		if !awake || r.Work.DiskFault != "" {
			continue
		}
		// No laptop's word counts for more than its own disk.
		bounded := func(bytes, least int64) int64 { return min(max(bytes, least), host.Capacity) }
		heardShares += share
		used += float64(bounded(r.Work.Used, 0))
		if r.Work.RealDisk > 0 {
			disks[i].Capacity = min(host.Capacity, r.Work.RealDisk)
		}
		if r.Work.Growth != nil {
			datedShares += share
			growth += float64(bounded(*r.Work.Growth, -host.Capacity))
		}
	}
	if len(disks) > 0 {
		roster.Weigh(disks)
		store.Room = quota.Room(disks)
	}
	if heardShares == 0 {
		return store
	}
	store.Known = true
	store.Used = int64(used * shares / heardShares / roster.Copies)
	if datedShares == 0 {
		return store
	}
	perDay := int64(growth * shares / datedShares / roster.Copies)
	store.Growth = &perDay
	free := max(store.Room-store.Used, 0)
	if perDay > 0 && free/perDay <= farthestForecast {
		store.DaysLeft = new(free / perDay)
	}
	return store
}

func (s Store) outlook() Answer {
	if !s.Known {
		return Answer{Notice, "The laptops have room for " + size(s.Room) + ". None has said how much it holds."}
	}
	const remedy = " Ask for more laptops to be donated, or delete what you do not need."
	percent := int64(100 * float64(s.Used) / float64(max(s.Room, 1)))
	text := fmt.Sprintf("All members together use %s of the %s that the laptops have room for (%d%%).",
		size(s.Used), size(s.Room), percent)
	switch {
	case percent >= 100:
		return Answer{Trouble, text + " Uploads are being refused, or soon will be." + remedy}
	case s.Growth == nil:
		text += " It takes a day to tell how fast that grows."
	case *s.Growth <= 0:
		text += " That has not grown lately."
	case s.DaysLeft == nil:
		text += fmt.Sprintf(" At %s more a day, the room lasts for over five years.", size(*s.Growth))
	default:
		text += fmt.Sprintf(" At %s more a day, the disks will be full in about %s.",
			size(*s.Growth), inDays(*s.DaysLeft))
	}
	if percent >= storeNotice || s.DaysLeft != nil && *s.DaysLeft <= storeNoticeDays {
		return Answer{Notice, text + remedy}
	}
	return Answer{Good, text}
}

func inDays(days int64) string {
	if days > 90 {
		return plural((days+15)/30, "month")
	}
	return plural(max(days, 1), "day")
}

// promise says what the quota is worth.
func (s Store) promise() string {
	if s.Quota <= s.Share {
		return "The laptops have room for every member's quota."
	}
	return fmt.Sprintf("The quota is a limit, and is not set aside for you: if all %s stored the same, "+
		"there would be room for %s each.", plural(s.Members, "member"), size(s.Share))
}

// Usage is what `keyroute usage` prints.
type Usage struct {
	Store   Store  `json:"store"`
	Promise string `json:"promise"`
	// These are absent on a donated laptop.
	Yours *usage.Member `json:"yours,omitempty"`
	Quota *Answer       `json:"quota,omitempty"`
}

// Usage measures the member's buckets and the cooperative's disks.
func (s *Service) Usage(ctx context.Context, effort usage.Effort) (u Usage, _ error) {
	self, state := s.Self(), s.cfg.Roster()
	if !self.Admitted {
		return u, errors.New(admission(self).Text)
	}
	store := make(chan Store, 1)
	go func() {
		heard, _ := s.survey(ctx, s.drawAwake(state.Hosts(), askWidth))
		store <- s.checkStore(state, heard)
	}()
	if s.cfg.Measure != nil {
		yours, err := s.cfg.Measure(ctx, effort)
		if err != nil {
			return u, fmt.Errorf("your buckets cannot be listed just now: %w", err)
		}
		u.Yours = &yours
		u.Quota = new(s.judgeUse(yours, state))
		if yours.Unread > 0 {
			u.Quota.Text += " That leaves out " + plural(yours.Unread, "bucket") + " that could not be read."
		}
	}
	u.Store = <-store
	u.Promise = u.Store.promise()
	return u, ctx.Err()
}

// Rows is the summary as a table for a terminal.
func (u Usage) Rows() [][]string {
	quota := "Each member may store " + size(u.Store.Quota) + "."
	if u.Quota != nil {
		quota = u.Quota.Text
	}
	return append(sentenceRows("Quota", quota+" "+u.Promise), sentenceRows("The cooperative", u.Store.Text)...)
}

// BucketRows is empty if the member has no bucket.
func (u Usage) BucketRows() [][]string {
	if u.Yours == nil || len(u.Yours.Buckets) == 0 {
		return nil
	}
	rows := [][]string{{"BUCKET", "OBJECTS", "SIZE", "OLD VERSIONS", "UNFINISHED UPLOADS", "KEPT FOR UNDO"}}
	for _, b := range append(slices.Clone(u.Yours.Buckets), usage.Bucket{Name: "In all", Use: u.Yours.Total}) {
		row := []string{b.Name, comma(b.Objects), size(b.Bytes), size(b.Versions), size(b.Unfinished), size(b.Kept)}
		switch {
		case b.Failure != "":
			row = []string{b.Name, "?", "?", "?", "?", "?", b.Failure}
		case b.OwnerGone:
			row = append(row[:3], "?", "?", "?", "takes no quota, as its owner has gone")
		case b.Shared:
			row = append(row[:3], "?", "?", "?", "yours, in another's bucket")
		case b.Deleted:
			row = append(row, "deleted")
		}
		if b.Estimated {
			row = append(row, "estimated")
		}
		rows = append(rows, row)
	}
	return rows
}
