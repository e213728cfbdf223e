package backup

import (
	"context"
	"errors"
	"slices"
	"time"
)

// What the node knows of a snapshot is in its tags, where the member's other devices see it too.
const (
	// completeTag is given once a snapshot is known to lack nothing. So a crash leaves none that seems complete.
	completeTag = "complete"
	// verifiedTag comes with completeTag. Release 0.5 gave that alone, and without looking into the snapshot.
	verifiedTag = "verified"
	// damagedTag says that the bucket has since lost something that the snapshot needs.
	damagedTag = "damaged"
	// salvagingTag is on a damaged snapshot that is being replaced. Its draft has that and restic's repairedTag.
	salvagingTag, repairedTag = "salvaging", "repaired"
	// postdatedTag says that a later complete backup has an earlier date, so that one of their clocks was wrong.
	postdatedTag = "postdated"
	// followsPrefix begins the tag of that later backup, which ends with the latest of those dates.
	followsPrefix = "follows-"
)

var errNotTagged = errors.New("restic has not stored a backup's tags")

func (s Snapshot) has(tag string) bool { return slices.Contains(s.Tags, tag) }

func followsTag(date time.Time) string { return followsPrefix + date.UTC().Format(time.DateOnly) }

// follows is the date of a backup that was made before this one, although it is dated later. It is zero if none is.
func (s Snapshot) follows() time.Time {
	for _, tag := range s.Tags {
		if date, err := time.Parse(followsPrefix+time.DateOnly, tag); err == nil {
			return date
		}
	}
	return time.Time{}
}

// markComplete tags a new snapshot. restic exits with 0 even if it could not, so the result is read back.
func (s *Service) markComplete(ctx context.Context, id string) error {
	if err := s.trustAll(ctx); err != nil {
		return err
	}
	if err := s.own(ctx, nil, "tag", "--add="+completeTag+","+verifiedTag, id); err != nil {
		return err
	}
	all, err := s.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(all, func(snapshot Snapshot) bool { return snapshot.Original == id && snapshot.Complete })
	if i < 0 {
		return errNotTagged
	}
	// Either clock may be the wrong one, so both sides are counted apart.
	if date := dateToFollow(all, all[i].Time); !date.IsZero() {
		if err := s.tagJust(ctx, all[i:i+1], followsTag(date), func(Snapshot) bool { return true }); err != nil {
			return err
		}
	}
	return s.tagJust(ctx, all, postdatedTag, func(other Snapshot) bool { return other.Time.After(all[i].Time) })
}

// dateToFollow is the date from which the clock went back before a new backup, or zero if none is dated later. So the
// backups of each such spell are counted apart, even beside one that is dated far ahead.
func dateToFollow(all []Snapshot, at time.Time) time.Time {
	var left, earlier, spells []time.Time
	for _, other := range all {
		if other.Time.After(at) && other.has(postdatedTag) {
			earlier = append(earlier, other.Time)
		} else if other.Time.After(at) {
			left = append(left, other.Time)
		}
		if other.follows().After(at) && !other.Time.After(at) {
			spells = append(spells, other.follows())
		}
	}
	switch {
	case len(left) > 0: // it has just gone back
		return slices.MaxFunc(left, time.Time.Compare)
	case len(earlier) == 0:
		return time.Time{}
	case len(spells) > 0: // the latest spell that has reached this date goes on
		return slices.MaxFunc(spells, time.Time.Compare)
	}
	return slices.MaxFunc(earlier, time.Time.Compare)
}

// tagJust gives a tag to the snapshots that deserve it, and takes it from the others. Those that change get new IDs.
func (s *Service) tagJust(ctx context.Context, all []Snapshot, tag string, deserves func(Snapshot) bool) error {
	changes := map[string][]string{}
	for _, snapshot := range all {
		switch {
		case deserves(snapshot) && !snapshot.has(tag):
			changes["--add"] = append(changes["--add"], snapshot.ID)
		case !deserves(snapshot) && snapshot.has(tag):
			changes["--remove"] = append(changes["--remove"], snapshot.ID)
		}
	}
	for change, ids := range changes {
		if err := s.own(ctx, nil, append([]string{"tag", change, tag}, ids...)...); err != nil {
			return err
		}
		left, err := s.listStored(ctx, s.State().Repository+"/snapshots/")
		if err != nil {
			return err
		}
		if slices.ContainsFunc(ids, func(id string) bool { return left[s.State().Repository+"/snapshots/"+id] != "" }) {
			return errNotTagged
		}
	}
	return nil
}
