package backup

import (
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/block"
)

// refusing has the gateway answer reads of the photo's pack with an error, for as long as a function says so.
func refusing(t *testing.T, why error, still func(l *laptop) bool) (*laptop, Restored) {
	l, _ := withPapers(t, nil)
	l.write(contents{"papers/a/photo": photo})
	l.backsUpAll()
	pack, s3 := l.photoPack(), l.S3
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || !strings.HasSuffix(r.URL.Path, pack.Key) || !still(l) {
			s3.ServeHTTP(w, r)
			return
		}
		http.Error(w, "<Error><Code>ServiceUnavailable</Code><Message>"+why.Error()+"</Message></Error>", http.StatusServiceUnavailable)
	})
	wish := Wish{Spot: Spot{l.snapshots()[0].Ref, l.path("papers")}, Into: l.path("new")}
	result, err := l.Restore(t.Context(), wish, func(int64) {})
	l.must(err)
	return l, result
}

func TestARestoreFetchesWhatIsAwakeFirstAndWaitsForTheRest(t *testing.T) {
	refusals := 0
	l, result := refusing(t, block.ErrAsleep, func(l *laptop) bool {
		last, _ := fs.Glob(os.DirFS(l.home), "new (unfinished*/papers/c")
		if len(last) > 0 {
			refusals++
		}
		return refusals <= packTries // so it outlasts the restore's second try at once, and needs a further round
	})
	if result.Unfinished || len(result.Missing) > 0 || refusals <= packTries {
		t.Fatalf("%+v after %d refusals", result, refusals)
	}
	wanted := contents{"papers/a/photo": photo}
	for name, content := range papers {
		wanted[name] = content
	}
	l.has(result.Into, wanted)
}

func TestARestoreDoesNotWaitForAPackThatNoLaptopHas(t *testing.T) {
	l, result := refusing(t, block.ErrMissing, func(*laptop) bool { return true })
	if !slices.Equal(result.Missing, []Missing{{l.path("papers/a/photo"), whyLost}}) {
		t.Fatalf("%+v", result)
	}
	l.has(result.Into, papers)
}
