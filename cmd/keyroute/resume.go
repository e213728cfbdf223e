package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/control"
)

type resumeCmd struct {
	dirFlag
}

func (*resumeCmd) Help() string {
	return "Run this on a laptop that `keyroute status` names. It asks one question, which only the laptop's keeper " +
		"can answer. The answer holds until the node next stops. With a true answer nothing is lost."
}

func (c *resumeCmd) Run(ctx context.Context) error {
	node, err := control.Dial(c.Dir)
	if err != nil {
		return err
	}
	shown, err := control.Resume.Plan.Call(ctx, node, control.None{})
	if err != nil {
		return err
	}
	plan := shown.Plan
	if plan.Seats == 0 {
		fmt.Println("This laptop counts already, so there is nothing to do here.")
		return nil
	}
	when := "ever"
	if !plan.Since.IsZero() {
		when = "at any time since " + plan.Since.Local().Format("2 January 2006, 15:04") + ","
	}
	fmt.Printf("This laptop has restarted, and cannot tell whether its disk is up to date. "+
		"If it is not, going on could undo recent changes.\nHas its disk, or its Keyroute folder, "+
		"%s been put back from a backup, an image or a snapshot?\n", when)
	answer, err := ask(ctx, `Type "no" if you are sure that it has not:`, func(text string) bool { return text != "" })
	if err != nil {
		return err
	}
	if !strings.EqualFold(strings.TrimSpace(answer), "no") {
		return errors.New(`nothing was done, as the answer was not "no". Run ` +
			"`keyroute rescue` to see what else helps")
	}
	if _, err := control.Resume.Confirm(ctx, node, control.None{}, shown.Digest, nil); err != nil {
		return err
	}
	fmt.Println("This laptop counts again. Buckets go on within a minute, unless `keyroute status` names " +
		"another laptop.")
	return nil
}
