package main

import (
	"context"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"keyroute.example/keyroute/internal/backup"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/console"
)

func init() { register("backup", "Back up folders on a schedule, and restore them.", &backupCmd{}) }

type backupCmd struct {
	Show     backupShowCmd     `cmd:"" default:"withargs" help:"Say what is backed up, and how that has gone."`
	Add      backupAddCmd      `cmd:"" help:"Back up folders, now and from now on."`
	Skip     backupSkipCmd     `cmd:"" help:"Leave out files or folders within those, or names such as '*.iso' or '**/node_modules'."`
	Remove   backupRemoveCmd   `cmd:"" help:"Stop backing up a folder, or stop leaving one out."`
	Every    backupEveryCmd    `cmd:"" help:"Say how many hours apart the backups are. At first it is 24."`
	Now      backupNowCmd      `cmd:"" help:"Back up at once, and wait for that."`
	List     backupListCmd     `cmd:"" help:"List the backups of all your devices, or a folder in one."`
	Restore  backupRestoreCmd  `cmd:"" help:"Restore a file, a folder or everything, into a new folder."`
	TakeOver backupTakeOverCmd `cmd:"" help:"On a new computer: build on an old one's backups, so that nothing is stored twice."`
	Release  backupReleaseCmd  `cmd:"" help:"Give up an unfinished restore, so that its backup can age out."`
	Password backupPasswordCmd `cmd:"" help:"Print the password with which restic itself opens the backups."`
}

func (*backupCmd) Help() string {
	return "It needs restic, and a running node. Your recovery phrase alone restores everything on a new device."
}

func (f dirFlag) changeBackups(ctx context.Context, change backup.Change) error {
	return f.atDesk(func(d *console.Desk) error { return d.ChangeBackups(ctx, change) })
}

type backupShowCmd struct{ dirFlag }

func (c *backupShowCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.Backups(ctx) })
}

type pathsArg struct {
	dirFlag
	Paths []string `arg:"" name:"path" type:"path"`
}

type backupAddCmd struct{ pathsArg }

func (c *backupAddCmd) Run(ctx context.Context) error {
	return c.changeBackups(ctx, backup.Change{Add: c.Paths})
}

// entriesArg is pathsArg that takes patterns too.
type entriesArg struct {
	dirFlag
	Entries []string `arg:"" name:"path-or-pattern"`
}

// entries takes a name that is there for a path, whatever characters it has.
func (a entriesArg) entries() (entries []string) {
	for _, entry := range a.Entries {
		if _, err := os.Lstat(entry); err == nil || !backup.IsPattern(entry) {
			entry = kong.ExpandPath(entry)
		}
		entries = append(entries, entry)
	}
	return entries
}

type backupSkipCmd struct{ entriesArg }

func (c *backupSkipCmd) Run(ctx context.Context) error {
	return c.changeBackups(ctx, backup.Change{Skip: c.entries()})
}

type backupRemoveCmd struct{ entriesArg }

func (c *backupRemoveCmd) Run(ctx context.Context) error {
	return c.changeBackups(ctx, backup.Change{Remove: c.entries()})
}

type backupTakeOverCmd struct {
	dirFlag
	Backup string `arg:"" help:"Any backup of the old computer: a day, an ID, or latest."`
}

func (c *backupTakeOverCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.TakeOverBackups(ctx, c.Backup) })
}

type backupEveryCmd struct {
	dirFlag
	Hours int `arg:""`
}

func (c *backupEveryCmd) Run(ctx context.Context) error {
	return c.changeBackups(ctx, backup.Change{EveryHours: &c.Hours})
}

type backupNowCmd struct{ dirFlag }

func (c *backupNowCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.BackUpNow(ctx) })
}

type backupListCmd struct {
	dirFlag
	Backup string `arg:"" optional:"" help:"A day such as 2027-03-01, an ID, or latest."`
	Path   string `arg:"" optional:"" help:"A folder in it, by its whole path."`
}

func (c *backupListCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error {
		if c.Backup == "" {
			return d.ListBackups(ctx)
		}
		return d.ListBackedUp(ctx, c.Backup, c.Path)
	})
}

type backupRestoreCmd struct {
	dirFlag
	Backup string `arg:"" help:"A day such as 2027-03-01, an ID, or latest."`
	Path   string `arg:"" optional:"" help:"The whole path that a file or a folder had. Left out, everything."`
	Into   string `help:"The folder to make, or that of an unfinished restore. The default is Restored, in your home folder." type:"path"`
}

func (c *backupRestoreCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.RestoreBackup(ctx, c.Backup, c.Path, c.Into) })
}

type backupReleaseCmd struct {
	dirFlag
	Backup string `arg:"" help:"Its ID."`
}

func (c *backupReleaseCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.ReleaseBackup(ctx, c.Backup) })
}

type backupPasswordCmd struct{ dirFlag }

func (c *backupPasswordCmd) Run() error {
	member, err := config.MemberSecret(c.Dir)
	if err == nil {
		fmt.Println(backup.Password(member))
	}
	return err
}
