package backup

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
)

// In an encoding such as GBK, all names of one length look alike in restic's listings.
func TestAFileWhoseNameLooksLikeAFoldersIsRestored(t *testing.T) {
	alike := contents{"papers/\xce\xc4": "a file", "papers/\xd7\xca/x": "1", "papers/\xc1\xcf/y": "2"}
	l, from := withPapers(t, alike)
	maps.Copy(alike, papers)
	l.must(l.restore(from, l.path("whole")))
	l.has(l.path("whole"), alike)

	t.Log("a run ends with all but that file handed over")
	unfinished := l.interrupt(from)
	l.must(os.RemoveAll(filepath.Join(unfinished, "papers")))
	l.must(os.Rename(l.path("whole/papers"), filepath.Join(unfinished, "papers")))
	l.must(os.Remove(filepath.Join(unfinished, "papers/\xce\xc4")))
	l.must(l.restore(from, l.path("disk/new")))
	l.has(l.path("disk/new"), alike)
}

func TestALateFileTakesThePlaceOfNoneThatOnlyLooksLikeIt(t *testing.T) {
	earlier, late := new(item), new(item)
	for _, name := range []string{"plain", asListed("\xce\xc4")} {
		earlier.at(name).names, late.at(name).names = 1, 1
	}
	if earlier.giveWayTo(late); !earlier.at("plain").isDone() || earlier.at(asListed("\xd7\xca")).isDone() {
		t.Error("the wrong files are passed over")
	}
}
