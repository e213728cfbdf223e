package status

import (
	"time"

	"keyroute.example/keyroute/internal/backup"
)

// JudgeBackups is nil for a device that backs nothing up.
func JudgeBackups(state backup.State, now time.Time) *Answer {
	verdict := state.Verdict(now)
	switch {
	case verdict.Text == "":
		return nil
	case verdict.Overdue:
		return &Answer{Trouble, "You have no recent backup that you can rely on. " + verdict.Text}
	case verdict.Damaged:
		return &Answer{Trouble, verdict.Text}
	case verdict.Flawed:
		return &Answer{Notice, verdict.Text}
	}
	return &Answer{Good, verdict.Text}
}

func (s *Service) withBackups(topics []Topic) []Topic {
	if s.cfg.Backups == nil {
		return topics
	}
	answer := JudgeBackups(s.cfg.Backups(), s.cfg.Now())
	if answer == nil {
		return topics
	}
	return append(topics, Topic{"backup", "Backup", *answer})
}
