package phrase

import (
	"testing"
	"time"
)

func TestThePaperIsAskedForOnceAYear(t *testing.T) {
	dir, start := t.TempDir(), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, step := range []struct {
		days int
		due  bool
	}{{0, false}, {364, false}, {365, true}, {400, true}, {-400, true}} {
		if IsCheckDue(dir, start.AddDate(0, 0, step.days)) != step.due {
			t.Errorf("after %d days it is not %v", step.days, step.due)
		}
	}
	if err := NoteChecked(dir, start.AddDate(0, 0, 400)); err != nil || IsCheckDue(dir, start.AddDate(0, 0, 700)) {
		t.Errorf("it is due although it was checked: %v", err)
	}
}
