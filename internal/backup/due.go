package backup

// A device that is off, lost or broken cannot say that its backups have stopped. So after each complete one it leaves a
// note of when the next will be overdue, and the member's other devices read those.

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

// dueForm stands in a note's key in place of a backup. It has the dates of Good and of being overdue, in Unix seconds.
const dueForm = "%d-%d"

// noteDue keeps this device's note true. It has none while nothing is backed up, as its member has chosen that. If the
// laptops do not answer, a later step tries again.
func (s *Service) noteDue(ctx context.Context) {
	state := s.State()
	key := ""
	if len(state.Folders) > 0 {
		dates := fmt.Sprintf(dueForm, state.Good.Unix(), state.Good.Add(state.every()+grace).Unix())
		key = path.Join(state.Repository, notesFolder, dueNote, dates, s.Device.String())
	}
	if state.Good.IsZero() || s.notedDue != nil && *s.notedDue == key {
		return
	}
	if s.replaceDue(ctx, state.Repository, key) == nil {
		s.notedDue = &key
	}
}

func (s *Service) replaceDue(ctx context.Context, repository, key string) error {
	all, err := s.notesIn(ctx, repository)
	if err != nil {
		return err
	}
	if key != "" && !slices.ContainsFunc(all, func(n note) bool { return n.key == key }) {
		if err := s.putNote(ctx, key); err != nil {
			return err
		}
	}
	for _, n := range all {
		if n.kind != dueNote || n.key == key {
			continue
		}
		if err := s.Store.Delete(ctx, Bucket, n.key); err != nil {
			return err
		}
	}
	return nil
}

// Stopped is a device whose next complete backup is overdue.
type Stopped struct {
	Device identity.Key
	Good   time.Time // its last complete backup
}

// StoppedElsewhere lists those among the member's other devices that are not revoked.
func (s *Service) StoppedElsewhere(ctx context.Context) (stopped []Stopped, _ error) {
	page, err := s.Store.List(ctx, Bucket, object.Query{Delimiter: "/", Max: maxRepositories})
	if err != nil && !isAbsent(err) {
		return nil, err
	}
	for _, folder := range page.Prefixes {
		all, err := s.notesIn(ctx, strings.TrimSuffix(folder, "/"))
		if err != nil {
			return nil, err
		}
		var last Stopped
		var overdue time.Time
		for _, n := range all { // a crash can leave two
			var good, due int64
			if _, err := fmt.Sscanf(n.backup, dueForm, &good, &due); err == nil && n.kind == dueNote && due > overdue.Unix() {
				last, overdue = Stopped{n.device, time.Unix(good, 0)}, time.Unix(due, 0)
			}
		}
		if !last.Device.IsZero() && last.Device != s.Device && s.now().After(overdue) {
			stopped = append(stopped, last)
		}
	}
	return stopped, nil
}
