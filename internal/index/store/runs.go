package store

import (
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/seat"
)

const runsNote = "runs"

// Run is one run of the host.
type Run struct {
	_     struct{} `cbor:",toarray"`
	Boot  seat.Boot
	Began int64 // Unix time; zero for a run of a release that did not note it
}

// Runs lists the runs since the file was last found restored or damaged, the current one last. So as far as the host
// can tell, the file holds all that they committed.
func (s *Store) Runs() (runs []Run) {
	if !s.Recall(runsNote, &runs) {
		return nil
	}
	return runs
}

// addRun notes a run's first use of the file, after the earlier runs that the file remembers.
func (t *Tx) addRun(earlier []seat.Boot, boot seat.Boot) {
	var runs []Run
	stored := t.Note(runsNote)
	if stored == nil {
		for _, boot := range earlier {
			runs = append(runs, Run{Boot: boot})
		}
	} else if len(earlier) == 0 || codec.Unmarshal(stored, &runs) != nil {
		runs = nil
	}
	runs = runs[max(0, len(runs)-maxBoots):]
	t.setRuns(append(runs, Run{Boot: boot, Began: time.Now().Unix()}))
}

func (t *Tx) setRuns(runs []Run) { t.SetNote(runsNote, codec.Marshal(runs)) }
