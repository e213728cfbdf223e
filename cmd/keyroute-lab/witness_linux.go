package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/witness"
	"keyroute.example/keyroute/lab/witness/growth"
	"keyroute.example/keyroute/lab/witness/record"
)

func init() {
	register("witness", "Check the promises from outside, while nodes fail under load.", &witnessCmd{})
}

type witnessCmd struct {
	Faults witnessFaultsCmd `cmd:"" default:"withargs" help:"Play scenes of seeded faults in emulated homes."`
	Growth witnessGrowthCmd `cmd:"" help:"Grow a cooperative from three homes under load. No request may fail."`
	Access witnessAccessCmd `cmd:"" help:"Share, revoke, expel and recover under load, while hosts fail."`
	Story  witnessStoryCmd  `cmd:"" help:"Fill a quota or the disks, expel, retire or resume under load, while hosts fail."`
	Watch  witnessWatchCmd  `cmd:"" help:"Offer load through running gateways while you bring about faults, then read everything back."`
	Judge  witnessJudgeCmd  `cmd:"" help:"Judge a saved record again."`
}

type witnessFlags struct {
	Out string  `required:"" placeholder:"DIR" type:"path" help:"Write the report, the record and the nodes' logs here."`
	Hot float64 `default:"60" help:"Requests a second on contended keys, on top of the peak-like load."`
}

// logs makes the directory for the nodes' logs.
func (f witnessFlags) logs() (string, error) {
	dir := filepath.Join(f.Out, "logs")
	return dir, os.MkdirAll(dir, 0o750)
}

// conclude saves and prints a report, if this machine has one.
func (f witnessFlags) conclude(r *witness.Report, err error) error {
	if r == nil {
		return err
	}
	return errors.Join(err, r.Save(f.Out), r.Print(os.Stdout))
}

type witnessFaultsCmd struct {
	Cooperative cooperativeFlags `embed:""`
	Witness     witnessFlags     `embed:""`

	Scenes []string      `help:"The scenes to play, in order. The default is all, as docs/promises.md lists them."`
	Length time.Duration `default:"40s" help:"How long each scene's load lasts."`
	From   string        `type:"existingfile" placeholder:"BINARY" help:"Start the nodes with this earlier release. The first scene must then be upgrade."`
	Shards []string      `placeholder:"HOST:PORT" help:"Every machine of the run, in the same order on each."`
	Shard  int           `help:"This machine's place in --shards, from 0. Shard 0 writes the report."`
}

func (c *witnessFaultsCmd) Run(ctx context.Context) error {
	w, opts, err := c.Cooperative.load()
	if err = errors.Join(err, os.MkdirAll(c.Witness.Out, 0o750)); err != nil {
		return err
	}
	opts.Shards, opts.Shard, opts.Logs = c.Shards, c.Shard, cmp.Or(opts.Logs, filepath.Join(c.Witness.Out, "logs"))
	return c.Witness.conclude(run.Witness(ctx, w, opts, c.From, witness.Config{Scenes: c.Scenes, Length: c.Length, HotRate: c.Witness.Hot, Progress: os.Stderr}))
}

type witnessGrowthCmd struct {
	Witness witnessFlags `embed:""`

	Keyroute string        `required:"" type:"existingfile" placeholder:"BINARY" help:"The binary under test."`
	Homes    int           `default:"50" help:"How many homes to grow to."`
	Rate     float64       `default:"15" help:"Requests a second of the peak-like load."`
	Length   time.Duration `default:"60s" help:"How long the load goes on after the last admission."`
	Seed     uint64        `default:"1" help:"Draws the founders' keys and the requests."`
}

func (c *witnessGrowthCmd) Run(ctx context.Context) error {
	logs, err := c.Witness.logs()
	if err != nil {
		return err
	}
	cfg := witness.Config{Seed: c.Seed, Length: c.Length, Rate: c.Rate, HotRate: c.Witness.Hot, Progress: os.Stderr}
	return c.Witness.conclude(growth.Run(ctx, c.Keyroute, logs, c.Homes, cfg))
}

type witnessAccessCmd struct {
	Witness witnessFlags `embed:""`

	Keyroute string        `required:"" type:"existingfile" placeholder:"BINARY" help:"The binary under test."`
	From     string        `type:"existingfile" placeholder:"BINARY" help:"Found the cooperative with this earlier release, and upgrade it under load."`
	Length   time.Duration `default:"20s" help:"How long the load goes on before and after each step."`
	Seed     uint64        `default:"1" help:"Draws the keys, the requests, the grants, the faults and the order of the steps."`
}

func (c *witnessAccessCmd) Run(ctx context.Context) error {
	logs, err := c.Witness.logs()
	if err != nil {
		return err
	}
	cfg := witness.Config{Seed: c.Seed, Length: c.Length, HotRate: c.Witness.Hot, Progress: os.Stderr}
	return c.Witness.conclude(witness.Access(ctx, c.Keyroute, c.From, logs, cfg))
}

type witnessStoryCmd struct {
	Witness witnessFlags `embed:""`

	Name     string        `arg:"" help:"One of quota, brim, expel, retire and resume."`
	Keyroute string        `required:"" type:"existingfile" placeholder:"BINARY" help:"The binary under test."`
	Rate     float64       `default:"15" help:"Requests a second of the peak-like load."`
	Length   time.Duration `default:"30s" help:"How long each scene's faults last."`
	Seed     uint64        `default:"1" help:"Draws the keys, the requests and the faults."`
}

func (c *witnessStoryCmd) Run(ctx context.Context) error {
	logs, err := c.Witness.logs()
	if err != nil {
		return err
	}
	cfg := witness.Config{Seed: c.Seed, Length: c.Length, Rate: c.Rate, HotRate: c.Witness.Hot, Progress: os.Stderr}
	return c.Witness.conclude(witness.Tell(ctx, c.Keyroute, logs, c.Name, cfg))
}

type witnessWatchCmd struct {
	Witness witnessFlags `embed:""`

	Gateways  []string      `arg:"" type:"existingdir" help:"The directories of gateways that run here, all of one member who has stored nothing."`
	AccessKey string        `required:"" env:"AWS_ACCESS_KEY_ID" help:"An S3 key that all of them accept."`
	SecretKey string        `required:"" env:"AWS_SECRET_ACCESS_KEY" help:"Its secret."`
	Rate      float64       `default:"30" help:"Requests a second of the peak-like load."`
	Length    time.Duration `default:"3m" help:"How long the load lasts. Every fault must have ended by then."`
	Seed      uint64        `default:"1" help:"Draws the requests."`
}

func (c *witnessWatchCmd) Run(ctx context.Context) error {
	cfg := witness.Config{
		AccessKey: c.AccessKey, SecretKey: c.SecretKey, Epoch: time.Now(), Seed: c.Seed, Rate: c.Rate, HotRate: c.Witness.Hot, Progress: os.Stderr,
	}
	for _, dir := range c.Gateways {
		cfg.Devices = append(cfg.Devices, witness.Device{Name: filepath.Base(dir), Dir: dir})
	}
	if err := os.MkdirAll(c.Witness.Out, 0o750); err != nil {
		return err
	}
	return c.Witness.conclude(witness.Watch(ctx, cfg, false, func(ctx context.Context) ([]witness.Device, error) {
		ctx, cancel := context.WithTimeout(ctx, c.Length)
		defer cancel()
		<-ctx.Done()
		return nil, nil
	}))
}

type witnessJudgeCmd struct {
	Record *os.File `arg:"" help:"A record.jsonl.gz."`
}

func (c *witnessJudgeCmd) Run(context.Context) error {
	rec, err := record.Read(c.Record)
	if err != nil {
		return err
	}
	return witness.Judge(rec).Print(os.Stdout)
}
