package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"keyroute.example/keyroute/lab/waits"
)

func init() {
	register("waits", "Time aws, rclone and restic on idle lines, beside what the lines allow.", &waitsCmd{})
}

type waitsCmd struct {
	Cooperative cooperativeFlags `embed:""`

	Tracks   []string      `help:"Time only these of large, move, aws-copy, copy, rclone, aws, empty, album, put, restic, fast, shared, gigabit and symmetric."`
	Tasks    []string      `help:"Do only the tasks whose names have one of these in them. A download needs its upload."`
	Size     float64       `default:"1" help:"Multiply the number of files, or the size of a single one."`
	Together int           `default:"1" help:"How many members work at once. They share the hosts' lines."`
	Patience time.Duration `default:"7m" help:"Give a task up after this long."`
	Disks    bool          `help:"Put each laptop on an emulated spinning disk."`
	Beside   string        `placeholder:"BINARY" help:"Afterwards time this Garage on the same lines, and show both."`
	Report   string        `placeholder:"R.json" type:"path" help:"Write the results here."`
}

func (c *waitsCmd) Run(ctx context.Context) error {
	if c.Size <= 0 || c.Size > 10 || c.Together < 1 {
		return errors.New("--size must be above 0 and at most 10, and --together at least 1")
	}
	w, lab, err := c.Cooperative.load()
	if err != nil {
		return err
	}
	lab.Disks = c.Disks
	garage := lab
	if c.Beside != "" {
		garage.Garage, err = findBinary(c.Beside)
		if err != nil {
			return err
		}
	}
	o := waits.Options{Tracks: c.Tracks, Tasks: c.Tasks, Size: c.Size, Together: c.Together, Patience: c.Patience}
	var results struct {
		Waits  []waits.Wait `json:"waits"`
		Garage []waits.Wait `json:"garage,omitempty"`
	}
	results.Waits, err = waits.Measure(ctx, w, lab, o)
	if err == nil && c.Beside != "" {
		results.Garage, err = waits.Measure(ctx, w, garage, o)
	}
	if c.Report != "" {
		err = errors.Join(err, writeFile(c.Report, asJSON(results)))
	}
	return errors.Join(err, showWaits(os.Stdout, results.Waits, results.Garage))
}

func showWaits(out io.Writer, own, garage []waits.Wait) error {
	took := func(w waits.Wait) string {
		if w.Failure != "" {
			return fmt.Sprintf("failed after %.0f", w.Seconds)
		}
		return fmt.Sprintf("%.2f", w.Seconds)
	}
	text := "track\ttask\tfiles\tMB\tseconds\tlimit\tGarage\n"
	for _, w := range own {
		other := ""
		i := slices.IndexFunc(garage, func(g waits.Wait) bool { return g.Track == w.Track && g.Task == w.Task })
		if i >= 0 {
			other = took(garage[i])
		}
		text += fmt.Sprintf("%s\t%s\t%d\t%.0f\t%s\t%.2f\t%s\n", w.Track, w.Task, w.Files, w.MB, took(w), w.Limit, other)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text); err != nil {
		return err
	}
	return table.Flush()
}
