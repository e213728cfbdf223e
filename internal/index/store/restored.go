package store

// A quorum allows for one disk that has gone back in time unseen. One that is seen to have done so counts as an empty one,
// of which there may be any number.

import (
	"os"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store/pages"
	"keyroute.example/keyroute/internal/safefile"
)

const originNote, tidemarkNote, suspectedNote = "origin", "tidemark", "suspected"

// obsoleteTouchedNote is where release 0.6 noted when the lock had last changed. After going back, it must find none.
const obsoleteTouchedNote = "touched"

// usedName is an empty file, which is there once an index file in the directory has noted its origin. Those of earlier formats never did.
const usedName = "used"

// trace is what mending erases of a file's signs.
type trace struct {
	birth  string
	commit uint64
}

func (s *Store) trace() *trace {
	found := &trace{birth: safefile.Birth(s.path())}
	if file, err := os.Open(s.path()); err == nil {
		defer file.Close()
		found.commit = pages.LastCommit(file)
	}
	return found
}

func (s *Store) usedPath() string { return filepath.Join(s.config.Dir, usedName) }

func (s *Store) used() bool {
	_, err := os.Stat(s.usedPath())
	return err == nil
}

// markUsed follows the commit that has noted the file's origin.
func (s *Store) markUsed() {
	if !s.used() {
		_ = safefile.Write(s.usedPath(), nil, 0o600) // or the next start does
	}
}

// origin tells a file from a copy that has been put in its place.
type origin struct {
	_           struct{} `cbor:",toarray"`
	Path, Birth string
}

// restored reports whether the file, which these runs have used, seems to have been put back from a backup, and whether that
// is certain. It notes the file's origin for the next run.
func (s *Store) restored(t *Tx, boots []seat.Boot, commit uint64) (seems, certain bool) {
	var was origin
	known := codec.Unmarshal(t.Note(originNote), &was) == nil
	now := origin{Birth: safefile.Birth(s.path())}
	now.Path, _ = filepath.Abs(s.path()) // without it, the file only seems to have moved
	t.SetNote(originNote, codec.Marshal(now))
	var marked []lineage.Position
	markWas := string(t.Note(tidemarkNote))
	s.tidemark, marked = lineage.FindTidemark(s.config.Dir, markWas)
	mark := s.tidemark.Birth()
	t.SetNote(tidemarkNote, []byte(mark))
	t.SetNote(obsoleteTouchedNote, nil)
	if len(boots) == 0 || boots[len(boots)-1] == s.config.Boot {
		return false, false
	}
	if s.rewritten && s.found != nil {
		now.Birth, commit = s.found.birth, s.found.commit
	}
	behind, noted := lineage.Behind(s.config.Memory, s.config.Dir, boots, commit)
	switch {
	case !known: // an earlier release, which keeps no note, may have brought it up to date since
		return behind || s.used(), false
	case noted:
		return behind, behind
	}
	if slices.ContainsFunc(marked, func(p lineage.Position) bool { return p.Beyond(boots, commit) }) {
		return true, false
	}
	// A directory that has been copied to another place is taken to have moved.
	return was.Path == now.Path && (differ(was.Birth, now.Birth) || differ(markWas, mark)), false
}

// noteCommit must be called before anyone hears of a commit.
func (s *Store) noteCommit(number uint64) {
	s.note.Commit(number)
	s.tidemark.Move(lineage.Position{Boot: s.config.Boot, Commit: number})
}

// differ takes "" for unknown.
func differ(a, b string) bool { return a != b && a != "" && b != "" }

// blank marks every epoch's records as lost. They stay, for a copy to start from, or for their owners to find.
func (s *Store) blank(t *Tx, loaded map[uint16]*Tx, certain bool) {
	s.config.Log.Warn("the index file is a copy, perhaps from a backup, so this laptop's seats wait for the others")
	before, suspected := t.Suspected(), map[uint16]uint64{}
	for number, p := range loaded {
		if p.state.Config.Epoch > 0 {
			if !certain && (!p.state.Blank || before[number] == p.state.Config.Epoch) {
				suspected[number] = p.state.Config.Epoch
			}
			p.state.Blank = true
			t.set(statesTable, (&Tx{number: number}).key(), codec.Marshal(p.state))
		}
	}
	t.SetNote(lossesNote, nil) // a copy may lack votes too
	t.SetNote(suspectedNote, codec.Marshal(suspected))
}

// Suspected gives each partition's epoch that was marked blank only because the file is a copy.
func (t *Tx) Suspected() (epochs map[uint16]uint64) {
	_ = codec.Unmarshal(t.Note(suspectedNote), &epochs) // mostly there is no note
	return epochs
}
