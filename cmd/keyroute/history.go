package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"keyroute.example/keyroute/internal/console"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/status"
)

func init() {
	register("history", "Show what was written and deleted in the last 30 days, and by whom.", &historyCmd{})
}

type historyCmd struct {
	Show   historyShowCmd   `cmd:"" default:"withargs" help:"Show the past of a bucket, a folder or an object. This is the default."`
	Forget historyForgetCmd `cmd:"" help:"Drop a bucket's past early, to free its room. This takes the recovery phrase."`
}

type historyShowCmd struct {
	dirFlag
	groupFlag
	scopeArg
	Path string `arg:"" optional:"" help:"BUCKET, BUCKET/FOLDER/ or BUCKET/KEY. Left out, the buckets are listed, deleted ones too."`
	JSON bool   `help:"Print JSON."`
}

func (c *historyShowCmd) Run(ctx context.Context) error {
	node, err := c.site().Dial()
	if err != nil {
		return err
	}
	if c.Path == "" {
		return control.BlameVersion(ctx, c.Dir, c.listBuckets(ctx, node))
	}
	return control.BlameVersion(ctx, c.Dir, c.show(ctx, node, c.scope(c.Path)))
}

func (c *historyShowCmd) listBuckets(ctx context.Context, node *control.Client) error {
	buckets, err := control.BucketsWithPast.Call(ctx, node, control.None{})
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(buckets)
	}
	if len(buckets) == 0 {
		fmt.Println("You have no buckets, and have deleted none lately.")
	}
	for _, name := range buckets {
		fmt.Println(status.Printable(name))
	}
	return nil
}

func (c *historyShowCmd) show(ctx context.Context, node *control.Client, scope undo.Scope) error {
	h, err := control.History.Call(ctx, node, scope)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(h)
	}
	if h.BucketDeleted {
		fmt.Println("The bucket is deleted.")
	}
	if len(h.Writes)+len(h.Bursts) == 0 {
		fmt.Println("No changes are known there.")
		hintAtFolder(scope)
		return nil
	}
	if err := status.Table(os.Stdout, historyRows(h)...); err != nil {
		return err
	}
	if h.Cut {
		fmt.Println("Earlier changes are left out.")
	}
	fmt.Printf("\nKept: %s (%s).\nTo take a change back, and all after it: %s\n",
		count(h.KeptVersions, "earlier version"), humanize.Bytes(uint64(h.KeptBytes)), c.undoCommand(scope, "TIME"))
	return nil
}

func historyRows(h undo.History) [][]string {
	if len(h.Bursts) > 0 {
		rows := [][]string{{"TIME", "TOOK", "CHANGE", "BY"}}
		for _, b := range h.Bursts {
			took := b.Last.Sub(b.First).Round(time.Second).String()
			rows = append(rows, []string{
				exactTime(b.First), took, count(b.Objects, "object") + " " + string(b.Kind), b.By,
			})
		}
		return rows
	}
	rows := [][]string{{"TIME", "CHANGE", "SIZE", "KEPT", "BY"}}
	for _, w := range h.Writes {
		when, size, kept := exactTime(w.Time), humanize.Bytes(uint64(w.Size)), count(int64(w.DaysLeft), "more day")
		if w.Time.IsZero() {
			when = "before release 0.5"
		}
		if w.Deletes {
			size = "-"
		} else if w.Unreadable {
			size = "unreadable"
		}
		if w.Current {
			kept = "current"
		}
		rows = append(rows, []string{when, string(w.Kind), size, kept, w.By})
	}
	return rows
}

type historyForgetCmd struct {
	gravely
	groupFlag
	phraseFlag
	Bucket string `arg:"" help:"One of your buckets, which may be deleted."`
	Keep   uint16 `placeholder:"DAYS" help:"Spare what was deleted or overwritten in the last so many days."`
	LetGo  bool   `help:"If the bucket has been restored, first do what 'keyroute rescue let-go' does. A terminal asks instead."`
}

func (*historyForgetCmd) Help() string {
	return "What is forgotten cannot be brought back. First look at `keyroute history BUCKET` for changes that " +
		"you did not mean."
}

func (c *historyForgetCmd) Run(ctx context.Context) error {
	scope := scopeArg{}.scope(c.Bucket)
	if scope.Key != "" {
		return errors.New("only a whole bucket's past can be forgotten: give its name alone")
	}
	node, err := c.site().Dial()
	if err != nil {
		return err
	}
	return control.BlameVersion(ctx, c.Dir, c.forget(ctx, node, scope.Bucket))
}

func (c *historyForgetCmd) forget(ctx context.Context, node *control.Client, bucket string) error {
	query := control.ForgetQuery{Bucket: bucket, KeepDays: uint64(c.Keep)}
	plan, err := control.PlanForgetting.Call(ctx, node, query)
	if err != nil {
		return err
	}
	askPhrase := sync.OnceValues(c.asker(ctx))
	if plan.OldBucket && c.group.IsZero() { // a group cannot let go
		if err := c.letGo(ctx, askPhrase); err != nil {
			return err
		}
		if plan, err = control.PlanForgetting.Call(ctx, node, query); err != nil {
			return err
		}
	}
	if plan.OldBucket {
		return object.ErrOldBucket
	}
	if plan.Records == 0 {
		fmt.Println("Nothing to forget.")
		return nil
	}
	fmt.Printf("This drops %s (%s) from the past of %s, for good. The objects that it has now stay.\n",
		count(plan.Versions, "earlier version"), humanize.Bytes(uint64(plan.Bytes)), bucket)
	if err := c.agree(ctx); err != nil {
		return err
	}
	p, err := askPhrase()
	if err != nil {
		return err
	}
	if p.Recovery().Key() != plan.Recovery {
		return errors.New("that is not your recovery phrase")
	}
	leave := index.SignForget(p.Recovery(), plan.ID, plan.Through)
	if _, err := control.ForgetPast.Call(ctx, node, control.Forget{Bucket: bucket, Leave: leave}); err != nil {
		return err
	}
	fmt.Println("Forgotten. It stops counting against you within a minute or two. " +
		"The laptops erase it within four days unless one stays away,")
	fmt.Println("and uploads must wait for that if it fills much of their disks.")
	return nil
}

// letGo gives up the buckets from before a restore. That is more than the user has asked for, so --yes alone does not cover it.
func (c *historyForgetCmd) letGo(ctx context.Context, askPhrase console.AskPhrase) error {
	canAsk := !c.Yes && term.IsTerminal(int(os.Stdin.Fd()))
	if !c.LetGo && !canAsk {
		return object.ErrOldBucket
	}
	fmt.Println("This bucket has been restored, and the old one keeps all that it held. To erase any of that, you must let go.")
	return c.atDesk(ctx, func(d *console.Desk) error { return d.LetGo(ctx, askPhrase) })
}
