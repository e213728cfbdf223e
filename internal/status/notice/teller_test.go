package notice

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/status"
)

// device restarts before each look, so all that it remembers comes from its file.
type device struct {
	*testing.T
	path   string
	now    time.Time
	broken error
}

func newDevice(t *testing.T) *device {
	t.Parallel()
	return &device{T: t, path: filepath.Join(t.TempDir(), File), now: time.Now().Round(0)}
}

// tells looks once in each of some hours, and counts the notices.
func (d *device) tells(want, hours int, needs status.Needs) {
	d.Helper()
	got := 0
	outlet := Func("test", func(context.Context, status.Need) error {
		if d.broken == nil {
			got++
		}
		return d.broken
	})
	for range hours {
		d.now = d.now.Add(time.Hour)
		if err := Open(d.path).Tell(d.Context(), needs, []Outlet{outlet}, d.now); !errors.Is(err, d.broken) {
			d.Fatal(err)
		}
	}
	if got != want {
		d.Fatalf("%d notices, want %d", got, want)
	}
}

func need(kind status.Kind, level status.Level, subjects ...string) status.Needs {
	return status.Needs{List: []status.Need{{Kind: kind, Answer: status.Answer{Level: level}, Subjects: subjects}}}
}

var sick = need(status.FailingDisk, status.Trouble, "attic")

func TestTroubleIsToldAtOnceAndThenWeekly(t *testing.T) {
	d := newDevice(t)
	d.tells(1, 1, sick)
	d.tells(0, 7*24-1, sick)
	d.tells(2, 14*24, sick)
	d.tells(1, 1, need(status.FailingDisk, status.Trouble, "cellar"))
}

func TestLessIsToldOnceUnlessItGetsWorse(t *testing.T) {
	d := newDevice(t)
	d.tells(1, 30*24, need(status.FullQuota, status.Notice))
	d.tells(1, 1, need(status.FullQuota, status.Trouble))
	d.tells(0, 48, need(status.FullQuota, status.Notice))
	d.tells(0, 1, need(status.FullQuota, status.Trouble))
}

func TestNewVotesAreToldOnceADay(t *testing.T) {
	d := newDevice(t)
	d.tells(1, 1, need(status.WaitingVote, status.Notice, "a"))
	d.tells(0, 23, need(status.WaitingVote, status.Notice, "a", "b"))
	d.tells(1, 1, need(status.WaitingVote, status.Notice, "a", "b", "c"))
	d.tells(0, 99, need(status.WaitingVote, status.Notice, "c"))
}

func TestOnlyWhatHadSurelyEndedIsNewsAgain(t *testing.T) {
	d := newDevice(t)
	d.tells(1, 1, sick)
	d.tells(0, 12, status.Needs{})
	d.tells(0, 1, sick)
	d.tells(0, 48, status.Needs{Unknown: []status.Kind{status.FailingDisk}})
	d.tells(0, 1, sick)
	d.tells(0, 25, status.Needs{})
	d.tells(1, 1, sick)
}

func TestANoticeThatFailedIsNotLost(t *testing.T) {
	d := newDevice(t)
	d.broken = errors.New("nobody is logged in")
	d.tells(0, 3, sick)
	d.broken = nil
	d.tells(1, 3, sick)
}

func TestNeitherADamagedFileNorAWrongClockSilencesIt(t *testing.T) {
	d := newDevice(t)
	for _, junk := range []string{"", "null", `{"test":null}`, `{"test":{"a":1}}`, "{"} {
		if err := os.WriteFile(d.path, []byte(junk), 0o600); err != nil {
			t.Fatal(err)
		}
		d.tells(1, 2, sick)
	}
	d.now = d.now.AddDate(-10, 0, 0)
	d.tells(1, 2, sick)
}
