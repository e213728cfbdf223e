//go:build unix

package backup

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/need"
)

// plant makes a snapshot as some earlier run has left it.
func (l *laptop) plant(at time.Time, tags ...string) {
	args := []string{"backup", "--time=" + at.Format(time.DateTime), l.path("papers")}
	for _, tag := range tags {
		args = append(args, "--tag="+tag)
	}
	l.must(l.own(l.t.Context(), nil, args...))
}

func TestPruningDoesNotChooseAmongBackupsThatWereNeverVerified(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/letter": "1"})
	for minute := range 5 {
		at := time.Date(2020, 3, 5, 9, minute, 0, 0, time.Local)
		l.plant(at, "complete")
		l.plant(at)
	}
	l.change(Change{Add: l.paths("papers")})
	l.after(0, backingUp, checking, pruning)
	left := map[bool]int{}
	for _, snapshot := range l.snapshots()[1:] {
		left[snapshot.Complete]++
	}
	if left[true] != 5 || left[false] == 5 {
		t.Errorf("of five each, %d that were called complete are left, and %d others", left[true], left[false])
	}
}

func TestBackupsFromAClockThatWasAheadDoNotDisplaceALaterOne(t *testing.T) {
	l := newQuickLaptop(t)
	l.time = time.Date(2025, 3, 5, 12, 0, 0, 0, time.UTC)
	l.write(contents{"papers/letter": "1"})
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	l.time = l.time.Add(20 * time.Minute)
	for range 3 {
		l.backsUpAll()
	}
	l.after(0, checking, pruning)
	l.after(-10*time.Minute, backingUp, checking, pruning)
	if all := l.snapshots(); !all[0].Time.Equal(l.time) {
		t.Errorf("the last was made at %v, but the backups are %+v", l.time, all)
	}
}

func TestANewTimeZoneMisdatesNoBackup(t *testing.T) {
	if testing.Short() {
		t.Skip("runs restic")
	}
	need.Programs(t, "restic")
	l := laptopOf(t)
	t.Log("the node starts at", l.time) // which fixes its zone
	t.Setenv("TZ", "Pacific/Chatham")
	l.write(contents{"papers/letter": "1"})
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	if dated := l.snapshots()[0].Time; dated.Unix() != l.time.Unix() {
		t.Errorf("a backup of %v is dated %v", l.time, dated)
	}
}

func TestBackupsFromAClockThatWasBehindAreKeptOnceItIsRight(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/letter": "1"})
	today := time.Date(2025, 3, 5, 12, 0, 0, 0, time.UTC)
	for month := range 14 {
		l.plant(today.AddDate(0, -1-month, 0), completeTag, verifiedTag)
	}
	l.time = time.Date(2018, 1, 1, 12, 0, 0, 0, time.UTC)
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	l.time = l.time.Add(day)
	l.backsUpAll()
	l.after(today.Sub(l.time), backingUp, checking, pruning)
	all := l.snapshots()
	if misdated := slices.DeleteFunc(all, func(s Snapshot) bool { return s.Time.Year() != 2018 }); len(misdated) != 2 {
		t.Errorf("of the two before the last, these are left: %+v", misdated)
	}
}

func TestTheLastBackupButOneStaysAfterTheClockWasResetTwice(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/letter": "1"})
	today, reset := time.Date(2025, 3, 5, 12, 0, 0, 0, time.UTC), time.Date(2018, 1, 1, 12, 0, 0, 0, time.UTC)
	for month := range keepMonths {
		l.plant(today.AddDate(0, -1-month, 0), completeTag, verifiedTag)
	}
	l.change(Change{Add: l.paths("papers")})
	for _, l.time = range []time.Time{reset.Add(time.Hour), reset} {
		l.backsUpAll()
	}
	l.after(today.Sub(l.time), backingUp, checking, pruning)
	if all := l.snapshots(); len(all) != keepMonths+3 {
		t.Errorf("the backups are %+v", all)
	}
}

func TestBackupsThatAreNotCompleteAreOrderedAndThinnedAsTheyWereMade(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/letter": "1"})
	today := time.Date(2025, 3, 5, 12, 0, 0, 0, time.UTC)
	l.plant(today.AddDate(1, 0, 0))
	for minute := range 4 {
		l.plant(today.Add(time.Duration(minute-9)*time.Minute), spellTag(1))
	}
	l.change(Change{Add: l.paths("papers")})
	l.must(os.Symlink(t.TempDir(), l.path("papers/link")))
	l.time = today.Add(-time.Hour)
	if l.backUpNow() == "" {
		t.Fatal("it is complete")
	}
	last := l.snapshots()[0]
	if !last.Time.Equal(l.time) {
		t.Errorf("the last was made at %v, but the first in the list is %+v", l.time, last)
	}
	l.must(os.Remove(l.path("papers/link")))
	l.plant(today.Add(-10*time.Minute), spellTag(1)) // restic 0.17 and later keep the oldest of a group too
	l.change(Change{Now: true})
	l.after(2*time.Hour, backingUp, checking, pruning)
	left := map[int]int{}
	for _, snapshot := range l.snapshots() {
		left[snapshot.spell()]++
	}
	if left[1] > 4 || left[2] != 2 {
		t.Errorf("the spells have %v", left)
	}
}

func TestBackupsFromBeforeAClockWasFarAheadGoInTime(t *testing.T) {
	made := time.Date(2023, 3, 5, 12, 0, 0, 0, time.UTC)
	var c chronicle
	c.backUp(made)
	c.backUp(made.AddDate(12, 0, 0))
	for month := 1; month <= keepDays; month++ {
		if ids := outlived(c); len(ids) > 0 {
			t.Errorf("%q go after %d months", ids, month-1)
		}
		c.backUp(made.AddDate(0, month, 0))
	}
	if ids := outlived(c); !slices.Equal(ids, []string{"0"}) {
		t.Errorf("%q go", ids)
	}
}

func TestBackupsFromAClockThatWasBehindGoAYearAfterTheyWereMade(t *testing.T) {
	made := time.Date(2025, 3, 5, 12, 0, 0, 0, time.UTC)
	var c chronicle
	for month := range 2 * keepMonths {
		c.backUp(made.AddDate(0, month-2*keepMonths, 0))
	}
	slow := fmt.Sprint(len(c))
	c.backUp(made.AddDate(-7, 0, 0))
	c.backUp(made.AddDate(-7, 0, -1)) // so that it is not for restic to thin the first out
	for month := range keepMonths {
		if slices.Contains(outlived(c), slow) {
			t.Errorf("it goes after %d months", month)
		}
		c.backUp(made.AddDate(0, month, 0))
		c.backUp(made.AddDate(0, month, 1))
	}
	var wanted []string // it, and all that were made before it
	for _, snapshot := range c[:2*keepMonths+1] {
		wanted = append(wanted, snapshot.ID)
	}
	if ids := outlived(c); !slices.Equal(ids, wanted) {
		t.Errorf("%q go", ids)
	}
}

// restic goes by dates among the backups with the same tags. That is safe only if those were made in that order.
func TestNoClockMakesAnEarlierBackupDisplaceALaterOne(t *testing.T) {
	const backups, dates = 6, 5
	var try func(c chronicle)
	try = func(c chronicle) {
		for i, later := range c {
			for _, earlier := range c[:i] {
				if slices.Equal(earlier.Tags, later.Tags) && earlier.Time.After(later.Time) || earlier.spell() > later.spell() {
					t.Fatalf("in the order of their making: %+v", c)
				}
			}
		}
		for year := 0; year < dates && len(c) < backups; year++ {
			next := slices.Clone(c)
			next.backUp(time.Date(2020+year, 3, 5, 12, 0, 0, 0, time.UTC))
			try(next)
		}
	}
	try(nil)
}

// chronicle is complete backups in the order of their making, with the tags that tagNew gives.
type chronicle []Snapshot

func (c *chronicle) backUp(at time.Time) {
	made := Snapshot{Ref: Ref{ID: fmt.Sprint(len(*c))}, Time: at, Complete: true, Tags: tagsFor(*c, at, true)}
	for i, other := range *c {
		tags := slices.DeleteFunc(slices.Clone(other.Tags), func(tag string) bool { return tag == postdatedTag })
		if other.Time.After(at) {
			tags = append(tags, postdatedTag)
		}
		(*c)[i].Tags = tags
	}
	*c = append(*c, made)
}

func TestABackupOfAnEarlierSpellGoesOnlyIfLaterOnesLeaveItNoPlace(t *testing.T) {
	made := time.Date(2023, 3, 5, 12, 0, 0, 0, time.UTC)
	verified := func(tags ...string) Snapshot {
		return Snapshot{Ref: Ref{ID: "old"}, Time: made, Complete: true, Tags: append(tags, completeTag, verifiedTag)}
	}
	// later gives backups like one: those of some days in a row, in each of some months.
	later := func(like Snapshot, months, days int) (all []Snapshot) {
		for month := range months {
			for day := range days {
				like.ID, like.Time = "", made.AddDate(0, 1+month, day)
				all = append(all, like)
			}
		}
		return all
	}
	old, good := verified("spell-1"), verified("spell-2")
	sameMonth, damaged := good, good
	sameMonth.ID, sameMonth.Time, damaged.Complete = "", made.AddDate(0, 0, 1), false
	for name, c := range map[string]struct {
		all  []Snapshot
		goes bool
	}{
		"twelve months":        {append(later(good, 12, 2), old), true},
		"eleven months":        {append(later(good, 11, 2), old), false},
		"thirteen days":        {append(later(good, 13, 1), old), false},
		"its own month":        {append(later(good, 11, 2), sameMonth, old), false},
		"damaged ones":         {append(later(damaged, 12, 2), old), false},
		"postdated ones":       {append(later(verified("spell-2", postdatedTag), 12, 2), old), false},
		"ones made earlier":    {append(later(verified(), 12, 2), sameMonth, old), false},
		"restic's own to thin": {append(later(old, 12, 2), old), false},
		"it is not complete":   {append(later(good, 12, 2), Snapshot{Ref: old.Ref, Time: made}), false},
		"nor is it of spell 0": {append(later(good, 12, 2), Snapshot{Ref: old.Ref, Time: made, Tags: []string{"spell-1"}}), true},
	} {
		if ids := outlived(c.all); slices.Contains(ids, "old") != c.goes {
			t.Errorf("%s: %q go", name, ids)
		}
	}
}
