package files

import (
	"archive/zip"
	"bytes"
	"regexp"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/object"
)

var windowsRefuses = regexp.MustCompile(`(?i)[<>:"\\|?*\x00-\x1f]|[. ]$|^$|^(con|prn|aux|nul|com\d|lpt\d)(\..*)?$`)

func TestAnyKeysUnpackSideBySideOnEverySystem(t *testing.T) {
	bits := rapid.SampledFrom([]string{
		"a", "A", "é", "e\u0301", "É", ".", "..", " ", "/", "/", "/", ":", "?", `\`, "\x00", "\xff", "%3A", "con", "NUL", ".jpg",
		" (2)", "😀", "한", strings.Repeat("x", 130), strings.Repeat("한", 60), strings.Repeat("d/", 90),
	})
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.Map(rapid.SliceOfN(bits, 1, 7), func(parts []string) string { return strings.Join(parts, "") })
		n, disk := newNames(), map[string]string{} // which ignores case, and how accents are stored
		for _, key := range rapid.SliceOfDistinct(key, rapid.ID).Draw(t, "keys") {
			name := n.ofFile("top/" + key)
			if !strings.HasPrefix(name, "top/") || !utf8.ValidString(name) || units(name) > maxPathUnits {
				t.Fatalf("%q is called %q", key, name)
			}
			path := ""
			for part := range strings.SplitAfterSeq(name, "/") {
				path += part
				part = strings.TrimSuffix(part, "/")
				place := strings.ToLower(norm.NFD.String(strings.TrimSuffix(path, "/")))
				isSameFolder := disk[place] == path && path != name
				if windowsRefuses.MatchString(part) || len(norm.NFD.String(part)) > 255 || disk[place] != "" && !isSameFolder {
					t.Fatalf("%q is called %q, beside %q", key, name, disk[place])
				}
				disk[place] = path
			}
		}
	})
}

func TestOnlyANameThatCannotStayIsChanged(t *testing.T) {
	n := newNames()
	for _, c := range [][2]string{
		{"t/Résumé & 100% (2).pdf", ""}, {"t/.hidden", ""}, {"t/console.txt", ""}, {"t/DSC_7.JPG", ""},
		{"t/dsc_7.jpg", "t/dsc_7 (2).jpg"}, {"T/x", "T (2)/x"}, {"t/Why?.", "t/Why%3F%2E"}, {"t/aux.c", "t/%61ux.c"},
		{"t/HOLIDA~1.JPG", "t/HOLIDA%7E1.JPG"},
	} {
		if got := n.ofFile(c[0]); got != c[1] && (c[1] != "" || got != c[0]) {
			t.Errorf("%q is called %q", c[0], got)
		}
	}
}

func TestAZipHasWhatWasChosenWithItsOwnDates(t *testing.T) {
	h := newHome(t)
	dates := map[string]int64{"f/scan": 1_250_000_000, "f/in/old": 86_400 * 365, "f/unchosen": 1}
	for key, date := range dates {
		upload := uploadOf(key, key)
		upload.Date = time.Unix(date, 0)
		_, err := h.Store(t.Context(), upload)
		h.want(err, nil)
	}
	d := Download{Path: Path{"mine", "f/"}, Chosen: []string{"f/scan", "f/in/"}}
	w, err := h.get(d, "")
	h.want(err, nil)
	archive, err := zip.NewReader(bytes.NewReader(w.Body.Bytes()), int64(w.Body.Len()))
	if err != nil || len(archive.File) != 2 {
		t.Fatal(archive, err)
	}
	for _, entry := range archive.File {
		onWindows := entry.ModTime().Year() // the old kind of date
		if entry.Modified.Unix() != dates[entry.Name] || onWindows != max(entry.Modified.Year(), 1980) {
			t.Errorf("%s is from %v, and on Windows from %d", entry.Name, entry.Modified, onWindows)
		}
	}
	d.Chosen = append(d.Chosen, "f/gone")
	_, err = h.get(d, "")
	h.want(err, object.ErrChanged)
	d.Chosen = []string{"other"}
	h.want(d.Check(), ErrBadRequest)
}
