package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/release"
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
	releases, err := control.Releases.At(ctx, c.site(), control.None{})
	if err != nil {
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
