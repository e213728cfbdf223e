package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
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
func (d *Desk) findBackup(ctx context.Context, which string) (chosen backup.Snapshot, fits []backup.Snapshot, _ error) {
	all, err := askNode(ctx, d, control.ListBackups, api.None{})
	if err != nil {
		return chosen, nil, err
	}
	byID := func(s backup.Snapshot) bool { return len(which) >= shortID && strings.HasPrefix(s.ID, which) }
	fits = slices.DeleteFunc(all.Snapshots, func(s backup.Snapshot) bool {
		return which != "latest" && which != s.Time.Local().Format(time.DateOnly) && !byID(s)
	})
	switch {
	case all.Failure != "" && !slices.ContainsFunc(fits, byID):
		return chosen, nil, errors.New(all.Failure)
	case len(fits) == 0:
		return chosen, nil, fmt.Errorf("no backup fits %q: `keyroute backup list` has their days and IDs", which)
	case slices.ContainsFunc(fits, func(s backup.Snapshot) bool { return s.Repository != fits[0].Repository }):
		return chosen, nil, fmt.Errorf("%q fits backups of several devices: give an ID from `keyroute backup list`",
			which)
	}
	chosen = fits[max(0, slices.IndexFunc(fits, func(s backup.Snapshot) bool { return s.Complete || s.Doubted && !s.Damaged }))]
	say(d.out, "The backup of %s from %s:", status.Printable(chosen.Device), timeOf(chosen))
	if chosen.ID != fits[0].ID {
		say(d.out, "(There is a later one, %.*s from %s.)", shortID, fits[0].ID, timeOf(fits[0]))
	}
	return chosen, fits, nil
}

// spotIn is a path in a backup, or all of it if that is empty.
func spotIn(s backup.Snapshot, path string) backup.Spot {
	return backup.Spot{Ref: s.Ref, Path: cmp.Or(path, s.Top)}
}

// ListBackedUp prints a folder of a backup.
func (d *Desk) ListBackedUp(ctx context.Context, which, path string) error {
	chosen, _, err := d.findBackup(ctx, which)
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
	chosen, fits, err := d.findBackup(ctx, which)
	if err != nil {
		return err
	}
	wish := backup.Wish{Spot: spotIn(chosen, path), Into: into}
	return runJob(ctx, d, control.RestoreBackup, wish, jobTalk[backup.Restoration, string]{
		plan: func(plan backup.Restoration) (bool, error) {
			if err := refuseAnotherBackup(chosen, fits, path, plan.Into); err != nil {
				return false, err
			}
			say(d.out, "Restoring %s (%s) into the new folder %s. At night, that may have to wait for laptops.",
				plural(int(plan.Files), "file"), Size(plan.Bytes), plan.Into)
			return true, nil
		},
		result: func(into string) error {
			say(d.out, "Restored into %s.", into)
			return nil
		},
	})
}

// refuseAnotherBackup fails if the same command has begun to restore another backup than the one that it means now.
// The member may want to go on with that, or may have given it up long ago.
func refuseAnotherBackup(chosen backup.Snapshot, fits []backup.Snapshot, path, into string) error {
	for _, other := range fits {
		unfinished := spotIn(other, path).Unfinished(into)
		if _, err := os.Lstat(unfinished); err == nil && other.ID != chosen.ID {
			return fmt.Errorf("a restore of the backup from %s is unfinished in %s. So name the backup by its ID: "+
				"%.*s to go on with that, or %.*s for the one from %s",
				timeOf(other), unfinished, shortID, other.ID, shortID, chosen.ID, timeOf(chosen))
		}
	}
	return nil
}
