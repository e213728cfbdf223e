package main

import (
	"errors"
	"os"

	"keyroute.example/keyroute/lab/repairsim"
)

func init() {
	register("repair", "Model uneven disks, a lost home and a year of sleep, at full size.", &repairCmd{})
	register("upkeep", "Model what a home uploads in a year of absences, losses, habits and growth, by cause.", &upkeepCmd{})
	register("moves", "Count the copies that a replacement, a change of habit and growth make.", &movesCmd{})
	register("jobs", "Model how many restores, albums and films can finish while laptops sleep, with 100 TB stored.", &jobsCmd{})
}

type repairCmd struct {
	Mbit float64 `default:"10" help:"The rate that each home gives to repair."`
}

func (c *repairCmd) Run() error { return repairsim.Report(os.Stdout, max(c.Mbit, 0.1)*1e6/8) }

type townFlags struct {
	Seed   uint64  `default:"1" help:"Decides the town and what befalls it."`
	Scale  float64 `default:"1" help:"Shrink the town of 800 laptops, and its store."`
	Steady float64 `default:"0.333" help:"The share of laptops that are known to stay awake."`
}

func (f townFlags) check() error {
	if f.Scale < 0.1 || f.Scale > 3 || f.Steady < 0 || f.Steady > 1 {
		return errors.New("--scale must be from 0.1 to 3, and --steady from 0 to 1")
	}
	return nil
}

type upkeepCmd struct {
	Town    townFlags `embed:""`
	Fill    float64   `default:"0.75" help:"The share of the disks that three copies take."`
	Habits  uint8     `help:"How often a laptop changes its habit in the year."`
	Joiners uint16    `help:"Laptops that join in new homes."`
	August  float64   `help:"The share of the holidays that are moved into August."`
	NoWaits bool      `help:"Copy everything at the verdict."`
	Sample  int       `default:"4096" enum:"1024,4096,16384" help:"How many volumes to follow: 1024, 4096 or all 16384."`
}

func (c *upkeepCmd) Run() error {
	if err := c.Town.check(); err != nil {
		return err
	}
	if c.Fill < 0.1 || c.Fill > 0.85 || c.August < 0 || c.August > 1 {
		return errors.New("--fill must be from 0.1 to 0.85, and --august from 0 to 1")
	}
	return repairsim.ReportUpkeep(os.Stdout, c.Town.Seed, repairsim.Churn{
		Mix:    repairsim.Mix{Scale: c.Town.Scale, Steady: c.Town.Steady, Fill: c.Fill},
		Habits: float64(c.Habits), Joiners: int(c.Joiners), August: c.August, NoWaits: c.NoWaits, Sample: c.Sample,
	})
}

type movesCmd struct {
	Town townFlags `embed:""`
}

func (c *movesCmd) Run() error {
	if err := c.Town.check(); err != nil {
		return err
	}
	return repairsim.ReportMoves(os.Stdout, c.Town.Seed, repairsim.Mix{Scale: c.Town.Scale, Steady: c.Town.Steady})
}

type jobsCmd struct {
	Town  townFlags `embed:""`
	Draws uint16    `default:"300" help:"How many sets of sleepers each figure is the mean of."`
}

func (c *jobsCmd) Run() error {
	if err := c.Town.check(); err != nil {
		return err
	}
	return repairsim.ReportJobs(os.Stdout, c.Town.Seed, c.Town.Scale, c.Town.Steady, max(int(c.Draws), 1))
}
