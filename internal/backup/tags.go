package backup

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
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
	// postdatedTag says that a later backup has an earlier date, so that one of their clocks was wrong. Only a complete
	// backup changes it on complete ones.
	postdatedTag = "postdated"
	// spellPrefix begins the tag that numbers a backup's spell. The first spell, 0, has no tag.
	spellPrefix = "spell-"
)

var errNotTagged = errors.New("restic has not stored a backup's tags")

func (s Snapshot) has(tag string) bool { return slices.Contains(s.Tags, tag) }

// spell counts how often the clock had gone back when a backup was made. So backups were made in the order
// of their spells, and within a spell in the order of their dates, whichever of those are wrong.
func (s Snapshot) spell() int {
	for _, tag := range s.Tags {
		if number, isSpell := strings.CutPrefix(tag, spellPrefix); isSpell {
			spell, _ := strconv.Atoi(number)
			return max(spell, 0)
		}
	}
	return 0
}

func spellTag(spell int) string { return spellPrefix + strconv.Itoa(spell) }

// tagsFor gives the tags of a new backup. It begins a spell if the last one has a later date.
func tagsFor(all []Snapshot, at time.Time, isComplete bool) (tags []string) {
	if isComplete {
		tags = []string{completeTag, verifiedTag}
	}
	spell := 0
	for _, other := range all {
		if other.Time.After(at) {
			spell = max(spell, other.spell()+1)
		}
		spell = max(spell, other.spell())
	}
	if spell > 0 {
		tags = append(tags, spellTag(spell))
	}
	return tags
}

// tagNew tags a new snapshot. restic exits with 0 even if it could not, so the result is read back.
func (s *Service) tagNew(ctx context.Context, id string, isComplete bool) error {
	all, err := s.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(all, func(snapshot Snapshot) bool { return snapshot.ID == id })
	if i < 0 {
		return errNotTagged
	}
	at := all[i].Time
	if tags := tagsFor(all, at, isComplete); len(tags) > 0 {
		if err := s.own(ctx, nil, "tag", "--add="+strings.Join(tags, ","), id); err != nil {
			return err
		}
		if all, err = s.ownSnapshots(ctx); err != nil {
			return err
		}
		if !slices.ContainsFunc(all, func(made Snapshot) bool { return made.Original == id && made.Complete == isComplete }) {
			return errNotTagged
		}
	}
	if !isComplete { // so that the last complete one stays the first of those in the list
		all = slices.DeleteFunc(all, func(other Snapshot) bool { return other.has(completeTag) })
	}
	return s.tagJust(ctx, all, postdatedTag, func(other Snapshot) bool { return other.Time.After(at) })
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
