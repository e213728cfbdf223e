//go:build unix

package backup

import (
	"slices"
	"testing"
	"time"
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
	l := withPhoto(t)
	l.time = l.time.Add(400 * day)
	l.backsUpAll()
	l.after(-399*day, backingUp, checking)
	all := l.snapshots()
	if len(all) != 3 || slices.IndexFunc(all, func(s Snapshot) bool { return s.Time.Unix() == l.time.Unix() }) != 0 {
		t.Errorf("the last was made at %v, but the backups are %+v", l.time, all)
	}
}
