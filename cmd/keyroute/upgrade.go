package main

import (
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/console"
	"keyroute.example/keyroute/internal/release"
)

func init() { register("upgrade", "Vote on a new release, and install it here.", &upgradeCmd{}) }

type upgradeCmd struct {
	Show    upgradeShowCmd    `cmd:"" default:"withargs" help:"Show the votes on releases, and how this device stands."`
	Propose upgradeProposeCmd `cmd:"" help:"Vote for a release that you have as a file, and hand it out."`
	Vote    upgradeVoteCmd    `cmd:"" help:"Vote for a release that a member has proposed."`
	Install upgradeInstallCmd `cmd:"" help:"Let this device run the release that the members have chosen."`
	Follow  upgradeFollowCmd  `cmd:"" help:"Let this donated laptop run every release that the members choose."`
	Hash    upgradeHashCmd    `cmd:"" help:"Print the hash of a release's file."`
}

type upgradeShowCmd struct{ dirFlag }

func (c *upgradeShowCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.Upgrades(ctx) })
}

type bundleArg struct {
	File string `arg:"" type:"path" help:"The release's file, whose name ends in -upgrade.zip."`
}

type upgradeProposeCmd struct {
	gravely
	bundleArg
}

func (c *upgradeProposeCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.VoteOnRelease(ctx, api.ReleaseRequest{File: c.File}) })
}

type upgradeVoteCmd struct {
	gravely
	Hash     string `arg:"" help:"The release's whole hash."`
	Withdraw bool   `help:"Take your vote back."`
}

func (c *upgradeVoteCmd) Run(ctx context.Context) error {
	request := api.ReleaseRequest{Hash: c.Hash, Withdraw: c.Withdraw}
	return c.atDesk(ctx, func(d *console.Desk) error { return d.VoteOnRelease(ctx, request) })
}

type upgradeInstallCmd struct {
	gravely
	Anyway bool `help:"On a donated laptop, do not wait for a turn. Some files may be out of reach for a few minutes."`
}

func (c *upgradeInstallCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.Install(ctx, api.InstallRequest{Anyway: c.Anyway}) })
}

type upgradeFollowCmd struct {
	gravely
	Off bool `help:"Ask before each release again."`
}

func (c *upgradeFollowCmd) Run(ctx context.Context) error {
	return c.atDesk(ctx, func(d *console.Desk) error { return d.FollowVotes(ctx, !c.Off) })
}

type upgradeHashCmd struct{ bundleArg }

func (c *upgradeHashCmd) Run() error {
	m, err := release.Bundle(c.File).Manifest()
	if err == nil {
		fmt.Println(m.ID().Hash)
	}
	return err
}
