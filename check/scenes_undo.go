//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// undo writes in a storm, and then, as the storm goes on, takes the bucket back to several times.
// Each key must then hold a write that could have been current at that time.
func undo(c *Coop) {
	const keys = 40
	bucket := marker + "-undone"
	aside := &Record{began: c.began}
	var writers []*Client
	for _, g := range c.owners {
		writers = append(writers, &Client{Node: g.Node, record: aside})
	}
	c.need("a bucket is made", 90, func() bool {
		o := writers[0].makeBucket(bucket)
		return o.ok() || o.Status == 409
	})
	l := c.load(0.3)
	changes := &Load{Coop: c}
	changes.repeat(8, 0.15, func() {
		g := pick(writers...)
		key := hotKey(skewed(keys))
		switch rand.IntN(6) {
		case 0:
			g.delete(bucket, key)
		case 1:
			g.get(bucket, key)
		default:
			g.put(bucket, key, pick(24, 500, 40_000))
		}
	})
	began := c.now()
	end := c.storm(3, 1.5)
	sleep(*length * 0.6)
	end()
	changes.end()
	ended := c.now()
	history := aside.all()
	for until := c.now() + *length*0.6; c.now() < until; {
		at := c.undoableTime(bucket, began+2+(ended-began-2)*rand.Float64(), ended)
		to := c.timeAt(at)
		c.undoInAStorm(bucket, to)
		parallel(upTo(keys), 8, func(i int) {
			var got *Op
			c.need("a read", 120, func() bool {
				got = pick(writers...).get(bucket, hotKey(i))
				return got.ok() && !got.Cut || got.Code == "NoSuchKey"
			})
			c.count("keys compared with their past after an undo", 1)
			if got.Wrong != "" || !couldHold(history, got, at) {
				near := slices.DeleteFunc(slices.Clone(history), func(o *Op) bool {
					return o.Key != got.Key || o.Code == "NotRunning" ||
						(o.End < at-3 || o.Start > at+1) && (got.Write == 0 || o.Write != got.Write)
				})
				c.fail(
					"P66 undo puts back what was current",
					fmt.Sprintf("to %.3f s, %s", at, to),
					append(near, got)...)
			}
			c.count("planted wrong versions", 1)
			if couldHold(history, &Op{Key: got.Key, Write: next()}, at) {
				c.fail("the judge of undo accepts anything", "")
			}
		})
	}
	must(saveRecord(filepath.Join(c.out, "undo.jsonl.gz"), aside.all()))
	c.recover(l)
	c.readBack(3)
}

const undoTime = "2006-01-02T15:04:05.000Z"

func (c *Coop) timeAt(seconds float64) string {
	return c.began.Round(0).Add(time.Duration(seconds * 1e9)).Round(time.Millisecond).UTC().Format(undoTime)
}

// undoableTime follows undo's advice if the writers' wrong clocks leave a time in doubt. It then gives the nearest that
// the busiest key's history prints, up to the end of the writes.
func (c *Coop) undoableTime(bucket string, wanted, ended float64) float64 {
	var out string
	c.need("undo makes a plan", 120, func() bool {
		var err error
		out, err = c.try(c.desk().Node, "undo", bucket, "--to", c.timeAt(wanted), "--dry-run")
		return err == nil || strings.Contains(out, "may have misdated")
	})
	if !strings.Contains(out, "Give a time that") {
		return wanted
	}
	c.count("times that undo refused for a writer's clock", 1)
	var times []float64
	for _, word := range strings.Fields(c.run(c.desk().Node, "history", bucket+"/"+hotKey(0))) {
		if t, err := time.Parse(time.RFC3339, word); err == nil && t.Sub(c.began).Seconds() <= ended {
			times = append(times, t.Sub(c.began).Seconds())
		}
	}
	if len(times) == 0 {
		must(errors.New("the history prints no time"))
	}
	return slices.MinFunc(times, func(a, b float64) int { return cmp.Compare(math.Abs(a-wanted), math.Abs(b-wanted)) })
}

// undoInAStorm lets the command warn of writes that are in doubt. The laptops' clocks are right, so its caller compares
// those keys like any other.
func (c *Coop) undoInAStorm(bucket, to string) {
	end := c.storm(2, 0.7)
	sleep(3 * rand.Float64())
	undone := func() bool {
		out, err := c.try(c.desk().Node, "undo", bucket, "--to", to, "--yes")
		return err == nil || strings.HasSuffix(out, "error: some objects may not be as they were at that time. "+
			"`keyroute doctor` names wrong clocks\n")
	}
	ended := undone()
	end()
	if !ended { // nothing promises that a command ends well in a storm
		c.count("undos that were interrupted and run again", 1)
		c.need("the undo to "+to+" ends", 120, undone)
	}
	c.fault("undo", to)
}

// couldHold says whether a read shows a write that had begun at a time, and that no acknowledged one had yet replaced.
func couldHold(history []*Op, got *Op, at float64) bool {
	const rounding = 0.002
	replaced := -1.0
	for _, o := range history {
		if o.Key == got.Key && isWrite(o) && o.ok() && o.End < at-rounding {
			replaced = max(replaced, o.Start)
		}
	}
	return got.Write == 0 && replaced < 0 || slices.ContainsFunc(history, func(o *Op) bool {
		possible := o.ok() || !withoutEffect(o) && o.Code != "NotRunning"
		return o.Key == got.Key && isWrite(o) && possible && o.Write == got.Write && o.Start < at+rounding &&
			o.End >= replaced
	})
}
