//go:build unix

package backup

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/knownbug"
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

func TestBackupsFromAClockThatWasBehindGoAYearAfterTheyWereMade(t *testing.T) {
	made := time.Date(2025, 3, 5, 12, 0, 0, 0, time.UTC)
	all := []Snapshot{{Ref: Ref{ID: "slow"}, Time: made.AddDate(-7, 0, 0), Complete: true, Tags: []string{followsTag(made)}}}
	for month := 1; month <= keepMonths; month++ {
		if ids := outlived(all); len(ids) > 0 {
			t.Errorf("%q go after %d months", ids, month-1)
		}
		all = slices.Insert(all, 0, Snapshot{Time: made.AddDate(0, month, 0), Complete: true})
	}
	if ids := outlived(all); !slices.Equal(ids, []string{"slow"}) {
		t.Errorf("%q go", ids)
	}
}

func TestASlowClocksBackupsAreCountedApartBesideOneThatIsFarAhead(t *testing.T) {
	backUpIn(t, []dated{{2035, 1}, {2024, 2035}, {2025, 2035}, {2018, 2025}, {2019, 2025}, {2026, 2035}})
}

func TestASecondSpellOfASlowClockIsCountedFromItsOwnStart(t *testing.T) {
	backUpIn(t, []dated{{2024, 1}, {2010, 2024}, {2025, 1}, {2011, 2025}, {2012, 2025}, {2013, 2025}, {2026, 1}})
}

type dated struct{ year, follows int }

// backUpIn dates backups in turn, and checks the year that each follows.
func backUpIn(t *testing.T, years []dated) {
	var all []Snapshot
	for _, c := range years {
		made := Snapshot{Time: time.Date(c.year, 3, 5, 12, 0, 0, 0, time.UTC)}
		date := dateToFollow(all, made.Time)
		if date.Year() != c.follows {
			t.Errorf("that of %d follows %v", c.year, date)
		}
		for i, other := range all {
			all[i].Tags = []string{followsTag(other.follows())}
			if other.Time.After(made.Time) {
				all[i].Tags = append(all[i].Tags, postdatedTag)
			}
		}
		made.Tags = []string{followsTag(date)}
		all = append(all, made)
	}
}

func TestBackupsFromBeforeAClockWasFarAheadGoInTime(t *testing.T) {
	if knownbug.Open(t, "fast-clock-keeps-old-backups", "two years later, none goes") {
		return
	}
	made := time.Date(2023, 3, 5, 12, 0, 0, 0, time.UTC)
	ahead := Snapshot{Time: made.AddDate(12, 0, 0), Complete: true, Tags: []string{postdatedTag}}
	all := []Snapshot{ahead, {Ref: Ref{ID: "before"}, Time: made, Complete: true}}
	for month := 1; month <= 24; month++ {
		next := Snapshot{Time: made.AddDate(0, month, 0), Complete: true}
		next.Tags = []string{followsTag(dateToFollow(all, next.Time))}
		all = slices.Insert(all, 1, next)
	}
	// restic thins backups out only among those with the same tags, so this one could go only as outlived.
	if !all[1].follows().IsZero() && !slices.Contains(outlived(all), "before") {
		t.Error("two years later, none goes")
	}
}
