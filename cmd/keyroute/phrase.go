package main

import (
	"context"

	"keyroute.example/keyroute/internal/console"
)

func init() {
	register("phrase", "Check your paper, or split your recovery phrase into three sheets.", &phraseCmd{})
}

type phraseCmd struct {
	Check  phraseCheckCmd  `cmd:"" help:"Check that your paper, or two of your sheets, still give your phrase."`
	Sheets phraseSheetsCmd `cmd:"" help:"Print three sheets, of which any two stand for your phrase."`
}

type phraseCheckCmd struct {
	dirFlag
	phraseFlag
}

func (c *phraseCheckCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.CheckPaper(ctx, c.asker(ctx)) })
}

type phraseSheetsCmd phraseCheckCmd

func (c *phraseSheetsCmd) Run(ctx context.Context) error {
	return c.atDesk(func(d *console.Desk) error { return d.PrintSheets(ctx, c.asker(ctx)) })
}
