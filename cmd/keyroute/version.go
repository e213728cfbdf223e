package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/status"
)

func init() { register("version", "Print the version.", &versionCmd{}) }

type versionCmd struct {
	dirFlag
	Laptops bool `help:"Also ask every laptop which version it runs."`
}

func (c *versionCmd) Run(ctx context.Context) error {
	fmt.Println("keyroute", release.Name())
	if !c.Laptops {
		return nil
	}
	node, err := control.Dial(c.Dir)
	if err != nil {
		return err
	}
	var releases []status.Release
	if err := node.Get(ctx, "/v1/releases", &releases); err != nil {
		return err
	}
	for _, r := range releases {
		what := english.PluralWord(len(r.Laptops), "runs", "run") + " " + r.Name
		if r.Name == "" {
			what = "did not answer"
		}
		fmt.Printf("%s %s: %s\n", english.Plural(len(r.Laptops), "laptop", ""), what, strings.Join(r.Laptops, ", "))
	}
	return nil
}
