package backup

// `restic repair snapshots` cuts the lost pieces out of a file, and joins the rest under its name. Such a file restores
// with no error. So what restic makes is only a draft, which nobody is shown until those files are out of it.

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// cutFile matches what `restic repair snapshots` prints for a file that it has changed.
var cutFile = regexp.MustCompile(`^\s*file (".*"): `)

var (
	errStillCut        = errors.New("restic has not taken the damaged files out of a backup")
	errDamagedIsPinned = errors.New("a damaged backup is kept for an unfinished restore. Finish that, or find the " +
		"backup in `keyroute backup list` and run `keyroute backup release ID`")
)

// cutTo reads the lines of `restic repair snapshots`.
func cutTo(paths *[]string) func([]byte) {
	return func(line []byte) {
		if found := cutFile.FindSubmatch(line); found != nil {
			path, _ := strconv.Unquote(string(found[1])) // restic has quoted it as Go does
			*paths = append(*paths, path)
		}
	}
}

func (s Snapshot) isDraft() bool { return s.has(salvagingTag) && s.has(repairedTag) }

// salvage replaces each damaged backup by one with the files that are still whole, which is not complete.
func (s *Service) salvage(ctx context.Context) error {
	damaged, err := s.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	damaged = slices.DeleteFunc(damaged, func(snapshot Snapshot) bool { return !snapshot.Damaged })
	going, err := s.announceRemoval(ctx, damaged)
	if err != nil {
		return err
	}
	if len(going) < len(damaged) {
		return errDamagedIsPinned
	}
	s.doubt("damaged backups are being replaced by what is left of them")
	drafts, err := s.drafts(ctx)
	if err == nil && len(drafts) > 0 { // of an interrupted salvage
		err = s.own(ctx, nil, append([]string{"forget"}, drafts...)...)
	}
	if err != nil {
		return err
	}
	if err := s.own(ctx, nil, "tag", "--set="+damagedTag+","+salvagingTag, "--tag="+damagedTag); err != nil {
		return err
	}
	all, err := s.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	for _, snapshot := range all {
		if !snapshot.Damaged {
			continue
		}
		if !snapshot.has(salvagingTag) || snapshot.isDraft() {
			return errNotTagged
		}
		if err := s.salvageOne(ctx, snapshot.ID); err != nil {
			return err
		}
	}
	return s.dropNotes(ctx, s.State().Repository, goingNote, "")
}

// salvageOne forgets the damaged backup last, so that after an interruption it can begin again.
func (s *Service) salvageOne(ctx context.Context, id string) error {
	var cut []string
	if err := s.repair(ctx, cutTo(&cut), "snapshots", id); err != nil {
		return err
	}
	before, err := s.namesInDraft(ctx)
	if err != nil {
		return err
	}
	if err := s.leaveOut(ctx, cut); err != nil {
		return err
	}
	after, err := s.namesInDraft(ctx)
	if err != nil {
		return err
	}
	for _, path := range cut {
		name := hashOf(path)
		if before[name]--; after[name] > max(before[name], 0) {
			return errStillCut
		}
	}
	drafts, err := s.drafts(ctx)
	if err != nil || len(drafts) == 0 { // restic itself forgets a backup of which nothing is left
		return err
	}
	if err := s.own(ctx, nil, "tag", "--set="+damagedTag, drafts[0]); err != nil {
		return err
	}
	if drafts, err = s.drafts(ctx); err != nil {
		return err
	}
	if len(drafts) > 0 {
		return errNotTagged
	}
	return s.own(ctx, nil, "forget", id)
}

func (s *Service) drafts(ctx context.Context) (ids []string, _ error) {
	all, err := s.ownSnapshots(ctx)
	for _, snapshot := range all {
		if snapshot.isDraft() {
			ids = append(ids, snapshot.ID)
		}
	}
	return ids, err
}

// namesInDraft counts the files of each name, as names that are not UTF-8 can look alike in restic's listing.
func (s *Service) namesInDraft(ctx context.Context) (map[pathHash]int, error) {
	drafts, err := s.drafts(ctx)
	if err != nil || len(drafts) == 0 {
		return map[pathHash]int{}, err
	}
	names := map[pathHash]int{}
	count := entriesTo(func(e Entry) {
		if e.Type != "dir" {
			names[hashOf(e.Path)]++
		}
	})
	return names, s.own(ctx, count, "ls", "--json", "--no-lock", drafts[0])
}

// leaveOut takes files out of the draft. They may be too many for a command line.
func (s *Service) leaveOut(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	var patterns []string
	for _, path := range paths {
		patterns = append(patterns, literal(path))
	}
	list := filepath.Join(s.cache(), "cut-files")
	defer os.Remove(list)
	if err := writePatterns(list, patterns); err != nil {
		return err
	}
	return s.own(ctx, nil, "rewrite", "--forget", "--exclude-file="+list, "--tag="+salvagingTag+","+repairedTag)
}
