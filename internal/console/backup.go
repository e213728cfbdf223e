package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/backup"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/internal/wake"
)

const (
	backupPoll = 250 * time.Millisecond
	shortID    = 8
)

// Backups prints what is backed up, and how that has gone.
func (d *Desk) Backups(ctx context.Context) error {
	state, err := askNode(ctx, d, control.Backups, api.None{})
	if err != nil {
		return err
	}
	d.sayFolders(state.Settings)
	if state.Verdict != nil {
		say(d.out, "%s", status.Printable(state.Verdict.Text))
	}
	if state.Doing != "" {
		say(d.out, "%s", activityOf(state.Activity))
	}
	return nil
}

func (d *Desk) sayFolders(s backup.Settings) {
	if len(s.Folders) == 0 {
		say(d.out, "No folder is backed up. Choose one with `keyroute backup add FOLDER`.")
		return
	}
	say(d.out, "Backed up every %s, while the node runs:", plural(s.EveryHours, "hour"))
	for _, folder := range s.Folders {
		say(d.out, "  %s", status.Printable(folder))
	}
	outside := s.Outside()
	for _, path := range s.Skipped {
		if slices.Contains(outside, path) {
			say(d.out, "  but not %s, which is in none of these anyway", status.Printable(path))
		} else {
			say(d.out, "  but not %s", status.Printable(path))
		}
	}
}

func activityOf(a backup.Activity) string {
	text := "The node is " + a.Doing
	if a.Percent >= 10 {
		text += fmt.Sprintf(" (%d%%)", a.Percent/10*10)
	}
	if a.Waiting {
		text += ", and waits for laptops that do not answer"
	}
	return text + "."
}

// ChangeBackups changes what is backed up.
func (d *Desk) ChangeBackups(ctx context.Context, change backup.Change) error {
	state, err := askNode(ctx, d, control.ChangeBackups, change)
	if err != nil {
		return err
	}
	d.sayFolders(state.Settings)
	if len(change.Add) > 0 {
		say(d.out, "A backup begins now. `keyroute backup` says how it goes.")
	}
	return nil
}

// BackUpNow asks for a backup, and fails unless that is complete.
func (d *Desk) BackUpNow(ctx context.Context) error {
	asked, err := askNode(ctx, d, control.ChangeBackups, backup.Change{Now: true})
	if err != nil {
		return err
	}
	said := ""
	for wake.After(ctx, backupPoll) {
		state, err := control.Backups.At(ctx, d.site, api.None{})
		stored := state.Answered >= asked.Asked
		switch {
		case err != nil:
			return err
		case stored && state.Flaw == "":
			say(d.out, "The backup is complete.")
			return nil
		case stored:
			return errors.New(status.Printable(state.Flaw))
		case state.Tried >= asked.Asked || len(state.Folders) == 0:
			return errors.New(status.Printable(cmp.Or(state.Failure, "the backup was not made")))
		case state.Doing != "" && activityOf(state.Activity) != said:
			said = activityOf(state.Activity)
			say(d.out, "%s", said)
		}
	}
	return errors.New("the node carries on: `keyroute backup` says how it goes")
}

// ListBackups prints the backups of all the member's devices.
func (d *Desk) ListBackups(ctx context.Context) error {
	all, err := askNode(ctx, d, control.ListBackups, api.None{})
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(d.out, 0, 0, 2, ' ', 0)
	say(table, "ID\tTIME\tDEVICE\tFOLDERS")
	for _, s := range all.Snapshots {
		folders := status.Printable(strings.Join(s.Folders, ", "))
		if s.Pinned {
			folders += "  (kept for an unfinished restore)"
		}
		say(table, "%.*s\t%s\t%s\t%s", shortID, s.ID, timeOf(s), status.Printable(s.Device), folders)
	}
	if err := table.Flush(); err != nil || all.Failure == "" {
		return err
	}
	return errors.New(all.Failure)
}

func timeOf(s backup.Snapshot) string {
	text := s.Time.Local().Format("2006-01-02 15:04")
	switch {
	case s.Damaged:
		text += " (not complete: damaged)"
	case s.Doubted:
		text += " (may be damaged)"
	case s.Unverified:
		text += " (not verified)"
	case !s.Complete:
		text += " (not complete)"
	}
	return text
}

// findBackup takes an ID, a day or "latest". Of several it picks the last that is complete, but it never guesses
// between devices: a new laptop's first backup is later than all of the lost one's.
func (d *Desk) findBackup(ctx context.Context, which string) (chosen backup.Snapshot, _ error) {
	all, err := askNode(ctx, d, control.ListBackups, api.None{})
	if err != nil {
		return chosen, err
	}
	byID := func(s backup.Snapshot) bool { return len(which) >= shortID && strings.HasPrefix(s.ID, which) }
	fits := slices.DeleteFunc(all.Snapshots, func(s backup.Snapshot) bool {
		return which != "latest" && which != s.Time.Local().Format(time.DateOnly) && !byID(s)
	})
	switch {
	case all.Failure != "" && !slices.ContainsFunc(fits, byID):
		return chosen, errors.New(all.Failure)
	case len(fits) == 0:
		return chosen, fmt.Errorf("no backup fits %q: `keyroute backup list` has their days and IDs", which)
	case slices.ContainsFunc(fits, func(s backup.Snapshot) bool { return s.Repository != fits[0].Repository }):
		return chosen, fmt.Errorf("%q fits backups of several devices: give an ID from `keyroute backup list`",
			which)
	}
	chosen = fits[max(0, slices.IndexFunc(fits, func(s backup.Snapshot) bool { return s.Complete || s.Doubted && !s.Damaged }))]
	say(d.out, "The backup of %s from %s:", status.Printable(chosen.Device), timeOf(chosen))
	if chosen.ID != fits[0].ID {
		say(d.out, "(There is a later one, %.*s from %s.)", shortID, fits[0].ID, timeOf(fits[0]))
	}
	return chosen, nil
}

// spotIn is a path in a backup, or all of it if that is empty.
func spotIn(s backup.Snapshot, path string) backup.Spot {
	return backup.Spot{Ref: s.Ref, Path: cmp.Or(path, s.Top)}
}

// ListBackedUp prints a folder of a backup.
func (d *Desk) ListBackedUp(ctx context.Context, which, path string) error {
	chosen, err := d.findBackup(ctx, which)
	if err != nil {
		return err
	}
	entries, err := control.BackedUpFiles.At(ctx, d.site, spotIn(chosen, path))
	for _, e := range entries {
		switch e.Type {
		case "dir":
			say(d.out, "  %s/", status.Printable(e.Path))
		case "symlink":
			say(d.out, "  %s  (only a link)", status.Printable(e.Path))
		default:
			say(d.out, "  %s  (%s)", status.Printable(e.Path), Size(e.Size))
		}
	}
	return err
}

// RestoreBackup restores a file or a folder, or all with an empty path, into a new folder.
func (d *Desk) RestoreBackup(ctx context.Context, which, path, into string) error {
	chosen, err := d.findBackup(ctx, which)
	if err != nil {
		return err
	}
	wish := backup.Wish{Spot: spotIn(chosen, path), Into: into}
	if !strings.HasPrefix(chosen.ID, which) {
		wish.Called = which
	}
	return runJob(ctx, d, control.RestoreBackup, wish, jobTalk[backup.Restoration, backup.Restored]{
		plan: func(plan backup.Restoration) (bool, error) {
			what := fmt.Sprintf("%s (%s)", plural(int(plan.Files), "file"), Size(plan.Bytes))
			if plan.Damaged {
				what = "what is left of this damaged backup"
			}
			say(d.out, "Restoring %s into the new folder %s. At night, that may have to wait for laptops.",
				what, status.Printable(plan.Into))
			return true, nil
		},
		result: func(result backup.Restored) error { return d.sayRestored(chosen, result) },
	})
}

func (d *Desk) sayRestored(from backup.Snapshot, result backup.Restored) error {
	if len(result.Missing) > 0 {
		say(d.out, "Not restored:")
	}
	for _, missing := range result.Missing {
		say(d.out, "  %s: %s", status.Printable(missing.Path), status.Printable(missing.Why))
	}
	if result.Bare > 0 {
		say(d.out, "This disk did not take all the dates, owners or permissions of %s.", plural(result.Bare, "file"))
	}
	if !result.Unfinished {
		say(d.out, "Restored into %s.", status.Printable(result.Into))
		return nil
	}
	advice := ""
	if result.MetDamage {
		advice = fmt.Sprintf(" If `keyroute history %s` shows that files were deleted there, first undo that for each.",
			backup.Bucket)
	}
	return fmt.Errorf("all the rest is restored, in %s. Run this again to try for what is missing.%s To give that up, "+
		"run `keyroute backup release %.*s`", status.Printable(result.Into), advice, shortID, from.ID)
}

// ReleaseBackup lets a backup age out although a restore of it has not finished.
func (d *Desk) ReleaseBackup(ctx context.Context, which string) error {
	chosen, err := d.findBackup(ctx, which)
	if err != nil {
		return err
	}
	if _, err := control.ReleaseBackup.At(ctx, d.site, chosen.Ref); err != nil {
		return err
	}
	say(d.out, "It now ages out like any other. What has been restored stays where it is.")
	return nil
}

// TakeOverBackups has this device's first backup build on those of another.
func (d *Desk) TakeOverBackups(ctx context.Context, which string) error {
	chosen, err := d.findBackup(ctx, which)
	if err != nil {
		return err
	}
	if _, err := control.ChangeBackups.At(ctx, d.site, backup.Change{TakeOver: chosen.Repository}); err != nil {
		return err
	}
	say(d.out, "This computer will build on it. Restore your files, and then run `keyroute backup add` with their folders.")
	return nil
}
