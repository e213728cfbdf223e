package status

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/backup"
)

func TestAMemberIsToldOfABackupThatIsOldOrCannotBeReadBack(t *testing.T) {
	now := time.Now()
	today, yesterday, lastWeek := now.Add(-time.Hour), now.AddDate(0, 0, -1), now.AddDate(0, 0, -7)
	for name, c := range map[string]struct {
		backup.Record
		told bool
	}{
		"the first is under way": {backup.Record{}, false},
		"all is well":            {backup.Record{Stored: today, Good: today, Checked: today}, false},
		"one night's failure":    {backup.Record{Stored: today, Good: today, Checked: yesterday, Failure: "no"}, false},
		"none for a week":        {backup.Record{Stored: lastWeek, Good: lastWeek, Checked: lastWeek}, true},
		"only partial ones":      {backup.Record{Stored: today, Good: lastWeek, Checked: today, Flaw: "no"}, true},
		"every check fails":      {backup.Record{Stored: today, Good: today, Checked: lastWeek, Failure: "no"}, true},
	} {
		state := backup.State{Settings: backup.Settings{Folders: []string{"/"}, EveryHours: 24}, Record: c.Record}
		s := &Service{cfg: Config{Backups: func() backup.State { return state }, Now: func() time.Time { return now }}}
		needs := s.gatherNeeds(t.Context(), Self{}, nil, nil, nil).List
		told := len(needs) == 1 && needs[0].Kind == OldBackup && needs[0].Level == Trouble
		if told != c.told {
			t.Errorf("%s: %+v", name, needs)
		}
	}
}
