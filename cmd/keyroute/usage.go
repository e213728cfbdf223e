package main

import (
	"context"
	"fmt"
	"os"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/status"
)

func init() {
	register("usage", "Show what takes your space, and when the cooperative's disks will be full.", &usageCmd{})
}

type usageCmd struct {
	reportFlags
	groupFlag
	// All is off because its time grows with the number of objects (journal/space-and-notices.md). Use it if a few huge
	// objects lie among very many small ones, which a sample misses.
	All bool `help:"Count every object of a large bucket, and not a sample."`
}

func (c *usageCmd) Run(ctx context.Context) error {
	u, err := askNode(ctx, c.dirFlag, control.Usage, control.UsageQuery{Exact: c.All})
	if err != nil {
		return err
	}
	buckets := u.BucketRows()
	if err := c.print(u, u.Rows()); err != nil || c.JSON || len(buckets) == 0 {
		return err
	}
	fmt.Println()
	if err := status.Table(os.Stdout, buckets...); err != nil {
		return err
	}
	if u.Yours.Total.Unfinished > 0 {
		fmt.Println("\nAn unfinished upload ends by itself after a week. To end one sooner, see " +
			"`aws s3api list-multipart-uploads` and `abort-multipart-upload`.")
	}
	if u.Yours.Total.Kept > 0 {
		fmt.Println("\nWhat is kept for undo goes after 30 days, and may take as much again as your quota. " +
			"`keyroute history forget BUCKET` drops it sooner.")
	}
	return nil
}
