package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/shell"
	"keyroute.example/keyroute/internal/status"
)

func init() {
	register("undo", "Put an object, a folder or a bucket back as it was at an earlier time.", &undoCmd{})
}

// scopeArg is embedded by the commands that take a bucket, a folder or an object.
type scopeArg struct {
	Prefix bool `help:"Take every object whose key begins so, with or without a slash."`
}

// scope also takes the path as S3 clients write it.
func (a scopeArg) scope(path string) undo.Scope {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "s3://"), "/")
	return undo.Scope{Bucket: bucket, Key: key, Prefix: key != "" && (a.Prefix || strings.HasSuffix(key, "/"))}
}

// undoCommand is what to type, for an undo of the scope to a time.
func (f dirFlag) undoCommand(s undo.Scope, to string) string {
	path, flag := s.Bucket, ""
	if s.Key != "" {
		path += "/" + s.Key
	}
	if s.Prefix && !strings.HasSuffix(s.Key, "/") {
		flag = " --prefix"
	}
	return fmt.Sprintf("keyroute undo %s%s%s --to %s", shell.QuoteVisibly(path), flag, f.again(), to)
}

type undoCmd struct {
	gravely
	groupFlag
	scopeArg
	Path   string `arg:"" help:"BUCKET, BUCKET/FOLDER/ or BUCKET/KEY."`
	To     string `required:"" placeholder:"TIME" help:"Such as 14:30, \"2027-03-01 14:30\", \"3 days ago\", or a time from keyroute history."`
	DryRun bool   `help:"Only say what would change."`
}

func (*undoCmd) Help() string {
	return "Whatever is overwritten or deleted is kept for 30 days, even a deleted bucket. This takes back every " +
		"change from the given time on, and so removes objects that were added since. It can itself be undone."
}

func (c *undoCmd) Run(ctx context.Context) error {
	settings, _ := config.Load(c.Dir) // Dial says what is wrong with the directory
	to, err := parseTime(c.To, time.Now().Add(time.Duration(settings.ClockOffset)))
	if err != nil {
		return err
	}
	node, err := c.site().Dial()
	if err != nil {
		return err
	}
	return control.BlameVersion(ctx, c.Dir, c.undo(ctx, node, undo.Request{Scope: c.scope(c.Path), To: to}))
}

func (c *undoCmd) undo(ctx context.Context, node *control.Client, q undo.Request) error {
	shown, err := control.Undo.Plan.Call(ctx, node, q)
	if err != nil {
		return err
	}
	plan := shown.Plan
	if plan.LongAgo {
		fmt.Printf("That is over %d days ago. Objects that were deleted so long ago do not come back.\n",
			index.Retention)
	}
	if plan.Unsure.Objects > 0 {
		printTally(os.Stdout, "A wrong clock or a stolen device may have misdated a write near that time, for %s:", plan.Unsure)
	}
	if plan.NeedsExactTime {
		return fmt.Errorf("nothing was changed. Give a time that `keyroute history %s` prints", shell.QuoteVisibly(c.Path))
	}
	if plan.IsEmpty() && plan.Unsure.Objects > 0 {
		return errUnsure
	}
	if plan.IsEmpty() {
		fmt.Printf("Nothing to undo: all that is known is as it was at %s.\n", exactTime(q.To))
		hintAtFolder(q.Scope)
		return nil
	}
	fmt.Printf("To go back to %s, this will:\n", exactTime(q.To))
	printPlan(os.Stdout, plan)
	if c.DryRun {
		return nil
	}
	if err := c.agree(ctx); err != nil {
		return err
	}
	bar := newBar(plan.Writes())
	draw := func(writes int64) { _ = bar.Set64(writes) } // only drawing can fail
	done, err := control.Undo.Confirm(ctx, node, q, shown.Digest, draw)
	_ = bar.Exit()
	if errors.Is(err, consent.ErrChanged) {
		return fmt.Errorf("%w. To see what would happen now, run: %s", err, c.undoCommand(q.Scope, exactTime(q.To)))
	}
	if err != nil && ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	if err != nil {
		return fmt.Errorf("%w\nThe undo is not complete. To do the rest, run: %s",
			err, c.undoCommand(q.Scope, exactTime(q.To)))
	}
	return c.printUndone(os.Stdout, q, done)
}

var errUnsure = errors.New("some objects may not be as they were at that time. `keyroute doctor` names wrong clocks")

// printUndone fails unless the undo has left everything as it was at that time.
func (c *undoCmd) printUndone(out io.Writer, q undo.Request, done undo.Plan) error {
	fmt.Fprintf(out, "Done: %s.\n", count(done.Writes(), "change"))
	if !done.Began.IsZero() {
		fmt.Fprintln(out, "To take this back, run:", c.undoCommand(q.Scope, exactTime(done.Began)))
	}
	if !done.EarlierRun.IsZero() {
		both := c.undoCommand(q.Scope, exactTime(done.EarlierRun))
		fmt.Fprintln(out, "An earlier undo had done a part. To take both back, run:", both)
	}
	if done.Unshown.Objects > 0 {
		printTally(out, "This has left alone %s that changed after the plan was shown:", done.Unshown)
	}
	if done.BucketChanged {
		fmt.Fprintln(out, "The bucket has been deleted or hidden again meanwhile.")
	}
	if done.RulesStay {
		fmt.Fprintln(out, "The lifecycle rules that deleted objects here are still set, and may delete more. "+
			"To stop them, run: aws s3api delete-bucket-lifecycle --bucket", shell.QuoteVisibly(q.Bucket))
	}
	var failures []error
	if done.Unshown.Objects > 0 || done.BucketChanged {
		again := c.undoCommand(q.Scope, exactTime(q.To))
		failures = append(failures, errors.New("not everything is as it was, and more may be changing. "+
			"Stop what writes there, and run: "+again))
	}
	if done.Unsure.Objects > 0 {
		failures = append(failures, errUnsure)
	}
	if done.Unseen.Objects > 0 {
		failures = append(failures, errors.New(count(done.Unseen.Objects, "object")+" may be lost, or only on laptops "+
			"that sleep. When more are awake, run: keyroute status --all"))
	}
	if done.Lost() > 0 {
		failures = append(failures, errors.New(count(done.Lost(), "object")+" could not be put back as of that time"))
	}
	return errors.Join(failures...)
}

// agree asks whether to go on, if there is somebody to ask.
func (g gravely) agree(ctx context.Context) error {
	if g.Yes || !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil
	}
	return confirm(ctx)
}

// hintAtFolder is for a path that may have been meant as a folder's.
func hintAtFolder(s undo.Scope) {
	if s.Key != "" && !s.Prefix {
		fmt.Println("If you meant a folder, end its name with a slash.")
	}
}

// newBar draws on a terminal, and nowhere else.
func newBar(total int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(max(total, 1),
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionShowCount(), progressbar.OptionSetRenderBlankState(true),
		progressbar.OptionOnCompletion(func() { fmt.Fprintln(os.Stderr) }))
}

func printPlan(out io.Writer, plan undo.Plan) {
	if plan.MakesBucket {
		fmt.Fprintln(out, "  make the deleted bucket again, shared with nobody")
	} else if plan.ListsBucket {
		fmt.Fprintln(out, "  list the bucket among yours again")
	}
	if plan.SwitchesVersioning {
		fmt.Fprintln(out, "  switch versioning on for the whole bucket, for good, as versions come back")
	}
	if plan.SwitchesLocking {
		fmt.Fprintln(out, "  switch object lock on for the whole bucket, for good, as locked versions come back")
	}
	if plan.MendsList {
		fmt.Fprintln(out, "  mend the list of your buckets, which has records that cannot be read")
	}
	for _, line := range []struct {
		tally *undo.Tally
		text  string
	}{
		{plan.Objects[undo.Undelete], "bring back %s, deleted since"},
		{plan.Objects[undo.Revert], "put back %s, overwritten since"},
		{plan.Objects[undo.Remove], "remove %s, added since"},
		{&plan.Earlier, "use an even earlier version of %s, as that of the time cannot be read"},
		{&plan.Unseen, "count on sleeping laptops for %s, whose contents are on none that is awake"},
		{plan.Objects[undo.Missing], "leave %s alone, as no version of the time can be read"},
		{plan.Objects[undo.Expired], "leave %s alone, as the version of the time is no longer kept"},
	} {
		if line.tally != nil && line.tally.Objects > 0 {
			printTally(out, "  "+line.text, *line.tally)
		}
	}
	if plan.Settings > 0 {
		fmt.Fprintf(out, "  put back %s of the bucket\n", count(plan.Settings, "setting"))
	}
}

// printTally takes a line with a place for the number of objects.
func printTally(out io.Writer, line string, tally undo.Tally) {
	objects := count(tally.Objects-tally.Versions, "object")
	if tally.Versions == tally.Objects {
		objects = count(tally.Versions, "version")
	} else if tally.Versions > 0 {
		objects += " and " + count(tally.Versions, "version")
	}
	if tally.Bytes > 0 {
		objects += " (" + humanize.Bytes(uint64(tally.Bytes)) + ")"
	}
	fmt.Fprintf(out, line+"\n", objects)
	for _, key := range tally.First {
		fmt.Fprintln(out, "     ", status.Printable(key))
	}
	if tally.Objects > int64(len(tally.First)) {
		fmt.Fprintln(out, "      ...")
	}
}

func count(n int64, noun string) string {
	return humanize.Comma(n) + " " + english.PluralWord(int(min(n, 2)), noun, "")
}
