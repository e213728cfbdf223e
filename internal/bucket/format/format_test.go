package format

import (
	"errors"
	"math"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

func object(size int64, segments ...Segment) Content {
	return Content{Summary: Summary{Name: KindObject + "k", Size: size}, Detail: Detail{Segments: segments}}
}

// unchecked seals anything, as release 0.3 did and an altered program can.
func unchecked(t *testing.T, keys *seal.Bucket, c Content) (r index.Record) {
	t.Helper()
	entry := index.Entry{Name: keys.Name(c.Summary.Name), Stamp: index.Stamp{Counter: 1}}
	summary, err1 := keys.Seal(seal.KeyID{}, place(entry, "summary"), c.Summary.Encode())
	detail, err2 := keys.Seal(seal.KeyID{}, place(entry, "detail"), codec.Marshal(c.Detail))
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	entry.Summary = summary
	return index.Record{Entry: entry, Detail: detail, Uploads: make([][16]byte, len(c.Detail.Segments))}
}

func TestARecordIsSealedJustIfItWouldOpen(t *testing.T) {
	keys := seal.NewMember(identity.Generate()).Own([16]byte{})
	for name, c := range map[string]struct {
		Content
		sound bool
	}{
		"a copy of over 5 GiB": {object(5<<30+1, Segment{Size: 5<<30 + 1}), true},
		"the largest copy":     {object(MaxObject, Segment{Size: MaxObject}), true},
		"too large":            {object(MaxObject+1, Segment{Size: MaxObject + 1}), false},
		"short":                {object(2, Segment{Size: 1}), false},
		"negative":             {object(1, Segment{Size: -1}, Segment{Size: 2}), false},
		"overflowing":          {object(0, Segment{Size: math.MaxInt64}, Segment{Size: math.MaxInt64}, Segment{Size: 2}), false},
	} {
		_, sealing := Seal(keys, seal.KeyID{}, index.Stamp{Counter: 1}, c.Content)
		_, opening := Open(keys, unchecked(t, keys, c.Content))
		if (sealing == nil) != c.sound || (opening == nil) != c.sound {
			t.Errorf("%s: sealing gives %v, and opening %v", name, sealing, opening)
		}
	}
}

func TestASummaryKeepsItsLastFieldsWhicheverAreSet(t *testing.T) {
	original := Original{Stamp: index.Stamp{Counter: 1}}
	for _, s := range []Summary{{OwnDate: -1}, {Original: original}, {Guest: 1, OwnDate: 1_560_000_000, Original: original}, {Guest: 1}} {
		got, err := DecodeSummary(append(s.Encode(), 0, 0, 0, 0, 0, 0, 0))
		if err != nil || got.Guest != s.Guest || got.OwnDate != s.OwnDate || got.Original != s.Original {
			t.Errorf("%+v comes back as %+v, %v", s, got, err)
		}
	}
}
