//go:build linux

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

type planted struct {
	what, promise string
	ops           []*Op
}

// The judge must name each violation that is added to a clean record.
func TestPlantedViolationsAreNamed(t *testing.T) {
	old := &Op{Kind: "PUT", Bucket: album, Key: oldKey(0), Start: 1, End: 2, Status: 200, Write: 7, Content: 8}
	for _, p := range slices.Concat(keyPlants(10, old), widePlants(10, old)) {
		t.Run(p.what, func(t *testing.T) {
			v := newVerdict()
			judge(v, append([]*Op{old}, p.ops...))
			demandNamed(t, v, p.promise)
		})
	}
}

// demandNamed wants a broken promise whose name begins so, or none if that is empty.
func demandNamed(t *testing.T, v *Verdict, promise string) {
	t.Helper()
	for name := range v.broken {
		if promise != "" && strings.HasPrefix(name, promise) {
			return
		}
	}
	if promise != "" || len(v.broken) > 0 {
		t.Errorf("want %q, and the judge found %q", promise, v.broken)
	}
}

func TestPlantedPlaintextIsFound(t *testing.T) {
	leak := filepath.Join(t.TempDir(), "leak")
	os.WriteFile(leak, content{9, 100}.bytes(5, 60), 0o600)
	if search(leak, marker) == "" {
		t.Error("it was missed")
	}
	c := emptyCoop()
	h := &Node{Home: "a", dir: filepath.Dir(leak)}
	os.WriteFile(filepath.Join(h.dir, "sealed"), []byte("nothing to see"), 0o600)
	os.WriteFile(filepath.Join(h.dir, marker), nil, 0o600)
	if c.searchDisk(h); len(c.broken["P44 hosts hold only ciphertext"]) != 2 {
		t.Errorf("in a content and in a name, it found %q", c.broken)
	}
}

// keyPlants begin at time t, when only old has been written.
func keyPlants(t float64, old *Op) []planted {
	const race = racePrefix + "planted"
	op := func(kind string, from, to float64, status int, code string, write int64) *Op {
		return &Op{
			Kind:    kind,
			Bucket:  old.Bucket,
			Key:     old.Key,
			Start:   t + from,
			End:     t + to,
			Status:  status,
			Code:    code,
			Write:   write,
			Content: write,
		}
	}
	const a, b = 1 << 40, 1<<40 + 1
	put := func(from, to float64, write int64) *Op { return op("PUT", from, to, 200, "", write) }
	get := func(at float64, write int64) *Op { return op("GET", at, at+0.1, 200, "", write) }
	absent := func(at float64) *Op { return op("GET", at, at+0.1, 404, "NoSuchKey", 0) }
	with := func(o *Op, change func(*Op)) *Op {
		change(o)
		return o
	}
	listing := func(change func(*Page)) *Op {
		p := Page{Objects: map[string]int64{old.Key: old.Content}}
		change(&p)
		return with(op("LIST", 5, 6, 200, "", 0), func(o *Op) { o.Key, o.Page = "", &p })
	}
	racing := func(ops ...*Op) []*Op {
		for _, o := range ops {
			o.Bucket = race
			o.Key = raceKey(0)
		}
		return ops
	}
	conflict := func(from, to float64) *Op {
		o := op("PUT", from, to, 409, "ConditionalRequestConflict", a)
		o.If, o.Attempts = ifPresent, 1
		return o
	}
	made := func() *Op { return op("MAKE-BUCKET", 0, 1, 200, "", 0) }
	return []planted{
		{"nothing", "", nil},
		{
			"a failed write that shows late",
			"",
			[]*Op{op("PUT", 0, 1, 503, "", a), get(9, a), listing(func(p *Page) { p.Objects[old.Key] = a })},
		},
		{"a lost write", "P2 ", []*Op{absent(0)}},
		{"a stale read", "P19", []*Op{put(0, 1, a), put(2, 3, b), get(4, a)}},
		{"a read that goes back", "P19", []*Op{put(0, 1, a), put(2, 9, b), get(3, b), get(4, a)}},
		{"two winners", "P19", []*Op{put(0, 2, a), put(0, 2, b), get(3, a), get(4, b), get(5, a)}},
		{"a deleted object that returns", "P19", []*Op{put(0, 1, a), op("BATCH-DELETE", 2, 3, 200, "", 0), get(4, a)}},
		{
			"one deletion for two 404s",
			"P22 one",
			[]*Op{op("DELETE", 0, 20, 204, "", 0), absent(1), put(2, 3, a), absent(4)},
		},
		{
			"a failed write that replaces a later one",
			"P6",
			[]*Op{op("PUT", 0, 1, 503, "", a), put(2, 3, b), get(4, a)},
		},
		{
			"a failed delete that replaces a later write",
			"P2 ",
			[]*Op{op("DELETE", 0, 1, 503, "", 0), put(2, 3, b), absent(4)},
		},
		{"a SlowDown that took effect", "P7", []*Op{op("PUT", 0, 1, 503, "SlowDown", a), get(2, a)}},
		{"a 409 that was replaced at once", "", []*Op{conflict(0, 4), get(1, a), put(2, 3, b), get(5, b)}},
		{"a 409 that stays current", "P67 a write is not", []*Op{conflict(0, 4), put(1, 2, b), get(3, a), get(5, a)}},
		{"a 409 that lands later", "P67 a write is not", []*Op{conflict(0, 3), put(1, 2, b), get(4, b), get(5, a)}},
		{
			"a 409 that is listed later",
			"P20",
			[]*Op{conflict(0, 3), put(1, 2, b), listing(func(p *Page) { p.Objects[old.Key] = a })},
		},
		{"a 409 with no rival", "P67 only a write", []*Op{conflict(0, 1), put(2, 3, b)}},
		{"a 409 with an undecided rival", "", []*Op{op("PUT", 0, 1, 503, "", b), conflict(2, 3)}},
		{"a read from the future", "P23", []*Op{get(0, a), put(2, 3, a)}},
		{
			"one write's metadata on another's bytes",
			"P23",
			[]*Op{put(0, 1, a), with(get(2, a), func(o *Op) { o.Content = b })},
		},
		{
			"a copy of an outdated source",
			"P19",
			[]*Op{
				put(0, 1, a),
				with(
					op("COPY", 2, 3, 200, "", b),
					func(o *Op) {
						o.Key, o.Content = "copy", old.Content
						o.FromBucket, o.FromKey = old.Bucket, old.Key
					},
				),
			},
		},
		{"a listing that omits a key", "P20", []*Op{listing(func(p *Page) { delete(p.Objects, old.Key) })}},
		{"a stale listing", "P20", []*Op{put(0, 1, a), listing(func(*Page) {})}},
		{"a listing that invents a key", "P20", []*Op{listing(func(p *Page) { p.Objects["old/x"] = a })}},
		{
			"a listing that omits a prefix",
			"P20",
			[]*Op{listing(func(p *Page) { *p = Page{Prefix: "o", Delimiter: "d"} })},
		},
		{
			"a listing that invents a prefix",
			"P20",
			[]*Op{listing(func(p *Page) { *p = Page{Prefix: "x", Delimiter: "/", Prefixes: []string{"x/"}} })},
		},
		{"a bucket that is absent in an outage", "P24", []*Op{op("GET", 0, 1, 404, "NoSuchBucket", 0)}},
		{"a 503 after a minute", "P26", []*Op{op("GET", 0, 60, 503, "ServiceUnavailable", 0)}},
		{"a reader who writes", "P46", []*Op{with(put(0, 1, a), func(o *Op) { o.Want = 403 })}},
		{
			"a write and a bucket's deletion that both win",
			"P9",
			racing(made(), put(2, 4, a), op("DELETE-BUCKET", 2, 4, 204, "", 0)),
		},
		{
			"an object from a bucket's earlier life",
			"P9",
			racing(
				made(),
				op("PUT", 2, 3, 404, "NoSuchBucket", a),
				op("DELETE-BUCKET", 2, 3, 204, "", 0),
				op("MAKE-BUCKET", 4, 5, 200, "", 0),
				get(6, a),
			),
		},
	}
}

// widePlants are violations that only the wide load can show.
func widePlants(t float64, old *Op) []planted {
	const a, b = 1 << 41, 1<<41 + 1
	life := lifePrefix + "planted"
	op := func(kind, bucket, key string, from float64, status int, code string, write int64) *Op {
		return &Op{
			Kind:    kind,
			Bucket:  bucket,
			Key:     key,
			Start:   t + from,
			End:     t + from + 0.5,
			Status:  status,
			Code:    code,
			Write:   write,
			Content: write,
		}
	}
	up := func(kind string, from float64, status int, code string, write int64) *Op {
		o := op(kind, life, "u", from, status, code, write)
		o.Upload = "planted"
		if kind == "U-PART" {
			o.FromKey = "00001"
		} else if kind == "U-PARTS" && status == 200 {
			o.Page = &Page{Objects: map[string]int64{}}
		}
		return o
	}
	begun := func() *Op { return up("U-BEGIN", 0, 200, "", 0) }
	self := op("COPY", life, "meta/x", 2, 200, "", b+1)
	self.FromBucket, self.FromKey, self.Content = life, "meta/x", a
	undone := op("GET", life, "meta/x", 4, 200, "", b+1)
	undone.Content = a
	stale := op("LOOK", old.Bucket, old.Key, 2, 304, "", 0)
	stale.Content = old.Content
	return []planted{
		{"an upload that vanishes", "P14 an upload lives", []*Op{begun(), up("U-PARTS", 1, 404, "NoSuchUpload", 0)}},
		{"an upload that is not listed", "P14 an upload lives", []*Op{begun(), up("U-FIND", 1, 200, "", 0)}},
		{
			"an upload that outlives its abort",
			"P14 P19",
			[]*Op{begun(), up("U-ABORT", 1, 204, "", 0), up("U-PART", 2, 200, "", a)},
		},
		{
			"a Complete after an abort",
			"P14 P19",
			[]*Op{begun(), up("U-ABORT", 1, 204, "", 0), up("COMPLETE", 2, 200, "", a)},
		},
		{
			"a repeated Complete that is refused",
			"P14 a repeated",
			[]*Op{begun(), up("COMPLETE", 1, 200, "", a), up("COMPLETE", 2, 404, "NoSuchUpload", a)},
		},
		{
			"a part that ListParts omits",
			"P20",
			[]*Op{begun(), up("U-PART", 1, 200, "", a), up("U-PARTS", 2, 200, "", 0)},
		},
		{
			"a refused DeleteBucket that aborts",
			"P9 P14 a DeleteBucket",
			[]*Op{
				begun(),
				op("DELETE-BUCKET", life, "", 1, 409, "BucketNotEmpty", 0),
				up("U-PARTS", 2, 404, "NoSuchUpload", 0),
			},
		},
		{
			"a full bucket that is deleted",
			"P20",
			[]*Op{op("PUT", life, "k", 0, 200, "", a), op("DELETE-BUCKET", life, "", 1, 204, "", 0)},
		},
		{
			"NoSuchBucket for a full bucket",
			"P20",
			[]*Op{op("PUT", life, "k", 0, 200, "", a), op("PUT", life, "j", 1, 404, "NoSuchBucket", b)},
		},
		{
			"CORS rules from an earlier life",
			"P19",
			[]*Op{
				op("CORS-PUT", life, "", 0, 200, "", a),
				op("DELETE-BUCKET", life, "", 1, 204, "", 0),
				op("CORS-GET", life, "", 3, 200, "", a),
			},
		},
		{"a stale 304", "P19", []*Op{op("PUT", old.Bucket, old.Key, 0, 200, "", a), stale}},
		{
			"a self-copy that undoes a PUT",
			"P2 a change",
			[]*Op{op("PUT", life, "meta/x", 0, 200, "", a), op("PUT", life, "meta/x", 2, 200, "", b), self, undone},
		},
	}
}

func TestTheManualHasEveryNameThatIsPrinted(t *testing.T) {
	name := regexp.MustCompile(`\bP\d+\b`)
	manual, _ := os.ReadFile("../docs/promises.md")
	known := name.FindAllString(string(manual), -1)
	files, _ := filepath.Glob("*.go")
	for _, file := range files {
		source, _ := os.ReadFile(file)
		for _, printed := range name.FindAllString(string(source), -1) {
			if !slices.Contains(known, printed) {
				t.Errorf("%s names %s, which the manual lacks", file, printed)
			}
		}
	}
}
