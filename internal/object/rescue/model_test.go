package rescue_test

// The model of a rescue is what clients read before the laptops were lost.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/rescue"
)

var (
	seeds     = flag.Uint64("seeds", 4, "how many random histories are rescued")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first of those")
)

// seen is what a client reads of a version. A marker has no text.
type seen struct {
	key, id, text, label, tags string
	date                       time.Time
	latest                     bool
	lock                       object.Lock
}

// is allows for a version without versioning, which takes another id if its own is in use.
func (v seen) is(other seen) bool {
	sameID := v.id == other.id || v.id == object.NullVersion || other.id == object.NullVersion
	return sameID && v.key == other.key && v.text == other.text && v.label == other.label && v.date.Equal(other.date)
}

func (d *device) see(bucket string) (all []seen) {
	ctx := d.t.Context()
	page, err := d.ListVersions(ctx, bucket, object.VersionQuery{Query: object.Query{Max: 1000}})
	want(d.t, err, nil)
	for _, listed := range page.Versions {
		v := seen{key: listed.Key, id: listed.VersionID, date: listed.Modified, latest: listed.Latest}
		if v.id == "" {
			v.id = object.NullVersion
		}
		if !listed.Marker {
			var text strings.Builder
			o, err := d.StatVersion(ctx, bucket, v.key, v.id)
			want(d.t, err, nil)
			want(d.t, o.WriteRange(ctx, &text, 0, o.Size), nil)
			v.text, v.label, v.tags, v.lock = text.String(), o.Attributes["label"], o.Attributes[object.TagsAttribute], o.Lock
		}
		all = append(all, v)
	}
	return all
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// play makes random requests, of which some are refused.
func (d *device) play(random *rand.Rand, bucket string, requests int) {
	ctx := d.t.Context()
	for range requests {
		fresh := fmt.Sprint(random.Uint32())
		v := pick(random, append(d.see(bucket), seen{key: "a", id: object.NullVersion})...)
		var err error
		kind := pick(random, "put", "put", "put", "delete", "erase", "tag", "lock", "copy", "switch")
		switch kind {
		case "put":
			err = d.tryPut(bucket, pick(random, "a", "b", "c"), fresh)
		case "delete":
			err = d.Delete(ctx, bucket, v.key)
		case "erase":
			_, err = d.DeleteVersions(ctx, bucket, v.key, []string{v.id}, false)
		case "tag":
			_, err = d.SetTags(ctx, bucket, v.key, v.id, fresh)
		case "lock":
			if err = d.SetLocking(ctx, bucket, object.DefaultRetention{}); err == nil {
				err = d.SetRetention(ctx, bucket, v.key, v.id, object.Compliance, time.Now().AddDate(0, 1, 0), false)
			}
		case "copy":
			var source object.Object
			if source, err = d.StatVersion(ctx, bucket, v.key, v.id); err == nil {
				_, err = d.Copy(ctx, source, bucket, pick(random, v.key, "b"), object.Attributes{"label": fresh})
			}
		case "switch":
			err = d.SetVersioning(ctx, bucket, pick(random, object.Enabled, object.Enabled, object.Suspended))
		}
		d.t.Logf("%s %s %s: %v", kind, v.key, v.id, err)
	}
}

func TestARescueGivesWhatClientsSawBeforeTheLoss(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inTown(t, 5, func(w *town) {
				random := rand.New(rand.NewPCG(seed, 0))
				w.owner.play(random, "photos", random.IntN(25))
				early, late := w.owner.see("photos"), []seen(nil)
				if done, got := w.owner.restoreAs(), w.owner.see("copy"); done.Unshown > 0 || !slices.Equal(got, early) {
					w.t.Fatalf("the copy has\n%v\nand not\n%v", got, early)
				}
				w.loseAndRegain(func() {
					w.owner.play(random, "photos", random.IntN(15))
					late = w.owner.see("photos")
				})
				if got := w.owner.see("photos"); !slices.Equal(got, early) {
					w.t.Fatalf("the restore has given\n%v\nand not\n%v", got, early)
				}
				rewritten := pick(random, "a", "new")
				w.owner.put("photos", contents{rewritten: "since"})
				pick(random, w.owner, w.device("owner")).copyBackAsShown()
				w.owner.hasRegained(late, rewritten)
			})
		})
	}
}

// Clients use the copy, and delete or replace some of its versions. The found bucket does not change.
func TestAFurtherRunLeavesACopyAsItsClientsHaveLeftIt(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inTown(t, 5, func(w *town) {
				random := rand.New(rand.NewPCG(seed, 1))
				w.owner.put("photos", contents{"a": "first"})
				w.owner.play(random, "photos", random.IntN(20))
				w.owner.restoreAs()
				w.owner.play(random, "copy", random.IntN(12))
				w.owner.put("copy", contents{"own": "1"}) // or it may be empty, and is then begun afresh
				before := w.owner.see("copy")
				w.owner.restoreAs()
				if after := w.owner.see("copy"); !slices.Equal(after, before) {
					w.t.Fatalf("the copy had\n%v\nand now has\n%v", before, after)
				}
			})
		})
	}
}

func (d *device) copyBackAsShown() {
	q := rescue.LackRequest{Steps: new(consent.Steps)}
	_, err := d.Lacking(d.t.Context(), q)
	want(d.t, err, nil)
	q.Steps.Close()
	q.Treatment = rescue.CopyBack
	lacks, err := d.Lacking(d.t.Context(), q)
	if err != nil || slices.ContainsFunc(lacks, func(l rescue.Lack) bool { return l.Copied != l.Objects }) {
		d.t.Fatalf("%+v, %v", lacks, err)
	}
	want(d.t, d.Forget(), nil) // so that the next run compares everything again
	if lacks, err := d.Lacking(d.t.Context(), rescue.LackRequest{}); err != nil || len(lacks) > 0 {
		d.t.Fatalf("a second run finds %+v, %v", lacks, err)
	}
}

// hasRegained allows for deletions, which are not copied back, and for one key that has been written since.
func (d *device) hasRegained(lost []seen, rewritten string) {
	now := d.see("photos")
	if text, err := d.get("photos", rewritten); err != nil || text != "since" {
		d.t.Fatalf("a later write has been replaced by %q, %v", text, err)
	}
	for _, was := range lost {
		isBack := func(v seen) bool { return was.is(v) && v.tags == was.tags && v.lock == was.lock }
		replaced := was.key == rewritten && was.id == object.NullVersion
		if !replaced && !slices.ContainsFunc(now, isBack) {
			d.t.Fatalf("%v is not back:\n%v", was, now)
		}
	}
}
