package main

import (
	"context"
	"errors"
	"strings"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/console"
)

func init() {
	register("bucket", "Share buckets with other members, and limit their locks.", &bucketCmd{})
}

type bucketCmd struct {
	Share   bucketShareCmd   `cmd:"" help:"Let a member, or all members, read a bucket, or also write to it."`
	Unshare bucketUnshareCmd `cmd:"" help:"End a member's access to a bucket, or its sharing with all."`
	Access  bucketAccessCmd  `cmd:"" help:"List who else may use a bucket."`
	Accept  bucketAcceptCmd  `cmd:"" help:"Add a bucket that a member has shared with you."`

	LockLimit bucketLockLimitCmd `cmd:"" help:"Show or raise the years for which your objects can be locked."`
}

type bucketAccessCmd struct {
	dirFlag
	groupFlag
	Bucket string `arg:"" help:"One of your buckets."`
}

func (c *bucketAccessCmd) bucket() string { return bucketName(c.Bucket) }

// bucketName also takes the name as S3 clients write it.
func bucketName(typed string) string {
	return strings.TrimSuffix(strings.TrimPrefix(typed, "s3://"), "/")
}

func (c *bucketAccessCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.Access(ctx, c.bucket()) })
}

type bucketUnshareCmd struct {
	bucketAccessCmd
	Member string `arg:"" optional:"" help:"The member's name or key."`
	All    bool   `help:"The whole cooperative, in place of one member."`
}

func (c *bucketUnshareCmd) Validate() error {
	if c.All == (c.Member != "") {
		return errors.New("give either a member or --all")
	}
	return nil
}

func (c *bucketUnshareCmd) Run(ctx context.Context) error {
	request := api.ShareRequest{Bucket: c.bucket(), Member: c.Member, All: c.All}
	return c.atDesk(func(d *console.Desk) error { return d.Unshare(ctx, request) })
}

type bucketShareCmd struct {
	bucketUnshareCmd
	Write bool   `help:"Let them write and delete too."`
	List  string `help:"A list of members that you have saved on your page, in place of one member." placeholder:"NAME"`
}

func (c *bucketShareCmd) Validate() error {
	if c.List == "" {
		return c.bucketUnshareCmd.Validate()
	}
	return nil
}

func (c *bucketShareCmd) Run(ctx context.Context) error {
	request := api.ShareRequest{Bucket: c.bucket(), Member: c.Member, All: c.All, Write: c.Write, List: c.List}
	return c.atDesk(func(d *console.Desk) error { return d.Share(ctx, request) })
}

type bucketAcceptCmd struct {
	dirFlag
	codeArg
}

func (c *bucketAcceptCmd) Run(ctx context.Context) error {
	text, err := c.text(ctx, "the code from the bucket's owner")
	if err != nil {
		return err
	}
	return c.atDesk(func(d *console.Desk) error { return d.Accept(ctx, text) })
}
