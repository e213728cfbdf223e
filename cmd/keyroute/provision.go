package main

import (
	"fmt"
	"os"

	"keyroute.example/keyroute/internal/provision"
)

type provisionCmd struct {
	Plan string `arg:"" help:"The plan, a JSON file." type:"existingfile"`
	Out  string `required:"" help:"Where to write one directory for each node." type:"path"`
}

func init() {
	register("provision", "Found a whole cooperative from a plan, for demonstrations and tests.", &provisionCmd{})
}

func (c *provisionCmd) Run() error {
	plan, err := provision.ReadPlan(c.Plan)
	if err != nil {
		return err
	}
	if plan.Seed == "" {
		fmt.Fprintln(os.Stderr,
			`The plan has no "seed", so keys without one of their own follow from their names. Store nothing private.`)
	}
	return provision.Write(plan, c.Out)
}
