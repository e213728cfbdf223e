package moves

import (
	"context"

	"keyroute.example/keyroute/internal/index/local"
)

// Resume takes the keeper's word, and tells the other seats.
func (s *Mover) Resume() (local.Word, error) {
	word, err := s.TakeWord()
	if word.Seats > 0 {
		s.Log.Info("the index counts as current, on its keeper's word", "seats", word.Seats)
		s.Tasks.Go(func(ctx context.Context) { s.checkPartitions(ctx, s.Held()) })
		s.poke()
	}
	return word, err
}

// resumeOnceOpened takes a word that was given in advance.
func (s *Mover) resumeOnceOpened(ctx context.Context) {
	select {
	case <-s.Store.Opened():
	case <-ctx.Done():
		return
	}
	if _, err := s.Resume(); err != nil {
		s.Log.Warn(`the setting "never_restored" has no effect in this run`, "error", err)
	}
}
