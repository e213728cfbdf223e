package main

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/console"
	"keyroute.example/keyroute/internal/object/rescue"
)

type rescueSuccessorCmd struct{ gravely }

func (*rescueSuccessorCmd) Help() string {
	return "It takes as many members as an admission. Each runs this on their own device, by day. " +
		"It stops nothing: if the laptops return, buckets that have not been restored answer again."
}

func (c *rescueSuccessorCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.BackSuccessor(ctx) })
}

type rescueRestoreCmd struct {
	gravely
	groupFlag
	Bucket      string   `arg:"" optional:"" help:"With --as: the one bucket to copy."`
	As          string   `help:"Store that bucket's objects again under a new name, and change no other." placeholder:"NEW"`
	Name        []string `help:"The name of a bucket, if no record has it. Give it once for each." placeholder:"BUCKET"`
	WithDoubted bool     `help:"Also count what is set apart, as it may be forged or deleted long ago."`
	Anyway      bool     `help:"Take laptops that do not answer for lost, and restore what there is."`
	LostForGood bool     `help:"Go on although too few of the old homes can be told, as their laptops are destroyed or will be wiped."`
}

func (*rescueRestoreCmd) Help() string {
	return "It prints its plan first, and can be run again after an interruption. Your buckets keep their names, " +
		"and your access keys go on working. All your own devices must be on, or revoked."
}

func (c *rescueRestoreCmd) Validate() error {
	if (c.Bucket == "") != (c.As == "") {
		return errors.New("a restore is of all your buckets that are stuck. " +
			"To copy one, give both its name and --as NEW")
	}
	return nil
}

func (c *rescueRestoreCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error {
		if c.As != "" {
			return d.RestoreAs(ctx, rescue.AsRequest{
				Bucket: bucketName(c.Bucket), As: bucketName(c.As), WithDoubted: c.WithDoubted,
			})
		}
		request := rescue.RestoreRequest{WithDoubted: c.WithDoubted, Anyway: c.Anyway, LostForGood: c.LostForGood}
		for _, name := range c.Name {
			request.Names = append(request.Names, bucketName(name))
		}
		return d.Restore(ctx, request)
	})
}

type rescueLackingCmd struct {
	gravely
	groupFlag
	Bucket      string `arg:"" optional:"" help:"Compare every laptop's copy of this bucket. Left out, only the likely ones of all."`
	Copy        bool   `help:"Store those objects in their buckets, over what is there." xor:"treatment"`
	Ignore      bool   `help:"Have this device say no more of them." xor:"treatment"`
	WithDoubted bool   `help:"Also count what is set apart, as it may be forged or deleted long ago."`
}

func (c *rescueLackingCmd) Run(ctx context.Context) error {
	request := rescue.LackRequest{Bucket: bucketName(c.Bucket), WithDoubted: c.WithDoubted}
	switch {
	case c.Copy:
		request.Treatment = rescue.CopyBack
	case c.Ignore:
		request.Treatment = rescue.Ignore
	}
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Lacking(ctx, request) })
}

type rescueLetGoCmd struct {
	gravely
	phraseFlag
}

func (c *rescueLetGoCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.LetGo(ctx, c.asker(ctx)) })
}

type rescueProceedCmd struct{ gravely }

func (c *rescueProceedCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Proceed(ctx) })
}
