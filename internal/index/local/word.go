package local

// After a reboot, nothing on a laptop can show that its disk has not been put back from an image. Its keeper knows.
// On their word, the run counts as an heir of the runs before it, as it would by the note of package lineage. A majority
// still has to vote, so a true word loses nothing. A false one makes this host a lying seat.
//
// The word is kept in memory only. On the disk it would be in the next image too, and speak for that when it is put
// back. seat/model/word.pml checks these rules.

import (
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
)

// ErrWentBack refuses a keeper's word that the host can see to be mistaken.
var ErrWentBack = errors.New("this laptop's index is an old copy or a new one, or was damaged, so no word can make it count")

// Word is what a keeper's word would do.
type Word struct {
	// Seats is how many of the host's seats would count as live again.
	Seats int
	// Since is when the oldest run that they name began. The disk must not have been put back at any time after that.
	// It is zero if that is not known.
	Since time.Time

	runs seat.Lineage
}

// Lineage lists the earlier runs of which this one is an heir.
func (h *Host) Lineage() seat.Lineage {
	if word := h.word.Load(); word != nil {
		return *word
	}
	return h.Store.Lineage()
}

// OnWord reports whether the Lineage rests on the keeper's word.
func (h *Host) OnWord() bool { return h.word.Load() != nil }

// Word says what TakeWord would do.
func (h *Host) Word() (Word, error) {
	if err := h.Store.Failure(); err != nil {
		return Word{}, err
	}
	var word Word
	runs, heirOf := h.Store.Runs(), h.Lineage()
	oldest, doubted := len(runs), false
	for _, p := range h.Held() {
		st := h.Store.Status(p)
		named := st.Config.RunOf(h.Self.Key)
		if h.wentBack(st.Config) {
			return Word{}, ErrWentBack
		}
		if named == 0 || named == h.Self.Boot || heirOf.Has(named) {
			continue
		}
		i := slices.IndexFunc(runs, func(run store.Run) bool { return run.Boot == named })
		if i < 0 || st.Blank {
			doubted = true
			continue
		}
		word.Seats++
		oldest = min(oldest, i)
	}
	if word.Seats == 0 && doubted {
		return Word{}, ErrWentBack
	}
	if word.Seats == 0 {
		return word, nil
	}
	if began := runs[oldest].Began; began != 0 {
		word.Since = time.Unix(began, 0)
	}
	for _, run := range runs[:len(runs)-1] {
		word.runs = word.runs.After(run.Boot)
	}
	return word, nil
}

// TakeWord has this run count as an heir, on its keeper's word that the disk has not been put back since Word.Since.
func (h *Host) TakeWord() (Word, error) {
	word, err := h.Word()
	if word.Seats > 0 {
		h.word.Store(new(word.runs.Trim(h.Store.Named())))
	}
	return word, err
}

// ReviewWord withdraws the word if a partition's latest epoch shows it to have been mistaken.
func (h *Host) ReviewWord(p uint16) {
	if h.wentBack(h.Store.Status(p).Config) && h.word.Swap(nil) != nil {
		h.Log.Warn("this laptop's index is an old copy after all, so its keeper's word no longer counts")
	}
}

// wentBack reports whether the epoch names a run of this host that the disk does not remember.
func (h *Host) wentBack(c seat.Config) bool {
	named := c.RunOf(h.Self.Key)
	return named != 0 && !slices.Contains(h.Store.Boots(), named)
}
