package versioning

// The model of an undo is what clients read at the wanted time, and what they read just before the undo. It knows
// nothing of records or of their history.

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
)

var (
	undoSeeds     = flag.Uint64("undo-seeds", 12, "how many random histories are undone")
	firstUndoSeed = flag.Uint64("first-undo-seed", 0, "the seed of the first of those")
)

var modelKeys = []string{"a", "b"}

// seenVersion is what a client reads of a version. A marker has no value.
type seenVersion struct {
	id, value, label, tags string
	date                   time.Time
	lock                   object.Lock
}

// mayMove reports whether the version is one whose id an undo need not keep. Those without versioning all had one ID.
func (v seenVersion) mayMove() bool { return len(v.id) < 32 || v.id[:16] == "0000000000000000" }

func (v seenVersion) is(other seenVersion) bool {
	sameID := v.id == other.id && v.date.Equal(other.date)
	return v.value == other.value && v.label == other.label && (sameID || v.mayMove() || other.mayMove())
}

// sight is a whole bucket at one time. Each key's newest version comes first.
type sight struct {
	at         time.Time
	exists     bool
	versioning object.Versioning
	keys       map[string][]seenVersion
}

// get is what a GET gives.
func (s sight) get(key string) seenVersion {
	if len(s.keys[key]) == 0 {
		return seenVersion{}
	}
	top := s.keys[key][0]
	return seenVersion{value: top.value, label: top.label, tags: top.tags}
}

// play is one random history.
type play struct {
	street
	random *rand.Rand
	rival  device
	// stopped can file nothing. Its requests are cut off after the head has changed, and its reads finish no others.
	stopped device
	sights  []sight
	writes  int
}

func (p *play) look() sight {
	ctx, now := p.t.Context(), sight{at: moment(), keys: map[string][]seenVersion{}}
	var err error
	if now.versioning, err = p.stopped.Versioning(ctx, bucket); errors.Is(err, object.ErrNoBucket) {
		return now
	}
	p.must(err)
	now.exists = true
	page, err := p.stopped.ListVersions(ctx, bucket, object.VersionQuery{Query: object.Query{Max: 1000}})
	p.must(err)
	for _, listed := range page.Versions {
		v := seenVersion{id: listed.VersionID, date: listed.Modified}
		if v.id == "" {
			v.id = object.NullVersion
		}
		if !listed.Marker {
			id := v.id
			if len(now.keys[listed.Key]) == 0 { // a plain GET must give the first
				id = ""
			}
			o, err := p.stopped.StatVersion(ctx, bucket, listed.Key, id)
			p.must(err)
			v.value, err = contents(ctx, o)
			p.must(err)
			v.label, v.tags, v.lock = o.Attributes["label"], o.Attributes[object.TagsAttribute], o.Lock
		}
		now.keys[listed.Key] = append(now.keys[listed.Key], v)
	}
	return now
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (p *play) fresh() string {
	p.writes++
	return fmt.Sprint("v", p.writes)
}

// request makes one, which may be refused.
func (p *play) request(now sight) {
	ctx, key, by := p.t.Context(), pick(p.random, modelKeys...), pick(p.random, p.owner, p.rival)
	version := seenVersion{id: object.NullVersion}
	if len(now.keys[key]) > 0 {
		version = pick(p.random, now.keys[key]...)
	}
	cut := by
	if version.lock == (object.Lock{}) { // a locked version cannot be read until its change is filed
		cut = pick(p.random, by, p.stopped)
	}
	var err error
	kind := pick(p.random, "put", "put", "put", "delete", "erase", "erase", "tag", "hold", "copy", "switch", "remake")
	switch kind {
	case "put":
		_, err = cut.Put(ctx, bucket, key, nil, body(p.fresh()))
	case "delete":
		err = cut.Delete(ctx, bucket, key)
	case "erase":
		err = cut.erase(ctx, bucket, key, true, version.id)
	case "tag":
		_, err = cut.SetTags(ctx, bucket, key, version.id, p.fresh())
	case "hold":
		err = by.SetHold(ctx, bucket, key, version.id, !version.lock.Hold)
	case "copy":
		var source object.Object
		if source, err = by.StatVersion(ctx, bucket, key, version.id); err == nil {
			attributes := pick(p.random, source.Attributes, object.Attributes{"label": p.fresh()})
			_, err = by.Copy(ctx, source, bucket, pick(p.random, modelKeys...), attributes)
		}
	case "switch":
		err = by.SetVersioning(ctx, bucket, pick(p.random, object.Enabled, object.Suspended))
	case "remake":
		p.remake(now)
	}
	p.t.Logf("%s %s %s, cut off: %t: %v", kind, key, version.id, cut == p.stopped, err)
}

func (p *play) remake(now sight) {
	ctx := p.t.Context()
	for _, key := range modelKeys {
		for _, v := range now.keys[key] {
			if v.lock.Hold {
				p.must(p.rival.SetHold(ctx, bucket, key, v.id, false))
			}
			p.must(p.rival.erase(ctx, bucket, key, true, v.id))
		}
	}
	if now.exists {
		p.must(p.rival.DeleteBucket(ctx, bucket))
	}
	if p.random.IntN(4) > 0 {
		p.must(p.rival.CreateBucketWith(ctx, bucket, pick(p.random, plain, versioned, locking)))
	}
}

// goBack undoes to an earlier sight. A rival may write once the undo has read the bucket.
func (p *play) goBack(before sight) {
	ctx, then := p.t.Context(), pick(p.random, p.sights...)
	q := undo.Request{Scope: undo.Scope{Bucket: bucket, Key: pick(p.random, "", "", "a")}, To: then.at}
	u := p.undoer()
	u.Steps = new(consent.Steps)
	plan, err := u.Plan(ctx, q)
	p.must(err)
	u.Steps.Close()
	var raced string
	if p.random.IntN(4) == 0 && before.exists {
		u.Seek = func(ctx context.Context, objects []object.Object) ([]object.Presence, error) {
			if raced == "" {
				raced = p.fresh()
				_, err := p.rival.Put(ctx, bucket, "a", nil, body(raced))
				p.must(err)
			}
			return p.blocks.Seek(ctx, objects)
		}
	}
	done, err := u.Apply(ctx, q, func(int64) {})
	p.must(err)
	after := p.look()
	p.t.Logf("undo of %q, raced by %q\nthen   %v\nbefore %v\nafter  %v", q.Key, raced, then, before, after)
	if done.Lost() > 0 || (done.Unshown.Objects > 0) != (raced != "") || raced == "" && done.Writes() != plan.Writes() {
		p.t.Fatalf("it has planned %d writes, and done %d: %+v", plan.Writes(), done.Writes(), done)
	}
	switchesVersioning := before.versioning.Status == object.Unversioned && after.versioning.Status != object.Unversioned
	switchesLocking := before.versioning.Locking != after.versioning.Locking
	if before.exists && (switchesVersioning && !plan.SwitchesVersioning || switchesLocking && !plan.SwitchesLocking) {
		p.t.Fatal("it has switched on what its plan did not show")
	}
	for _, key := range modelKeys {
		switch {
		case raced != "" && key == "a":
			if after.get(key).value != raced {
				p.t.Fatal("it has replaced a later write")
			}
		case q.Key != "" && key != q.Key:
			if !slices.Equal(after.keys[key], before.keys[key]) {
				p.t.Fatal("it has changed another key")
			}
		default:
			p.judge(key, then, before, after)
		}
	}
	if again, err := p.undoer().Plan(ctx, q); err != nil || raced == "" && !again.IsEmpty() {
		p.t.Fatalf("a second run has more to do: %+v, %v", again, err)
	}
}

func (p *play) judge(key string, then, before, after sight) {
	if after.get(key) != then.get(key) {
		p.t.Fatalf("%s reads otherwise than it did", key)
	}
	for _, was := range then.keys[key] {
		stayed := slices.ContainsFunc(before.keys[key], was.is) // and so keeps the lock that it has now
		isBack := func(v seenVersion) bool { return was.is(v) && v.tags == was.tags && (stayed || v.lock == was.lock) }
		if !slices.ContainsFunc(after.keys[key], isBack) {
			p.t.Fatalf("a version of %s is not back as it was: %v", key, was)
		}
	}
	for _, v := range before.keys[key] {
		if before.versioning.Status != object.Unversioned && !slices.ContainsFunc(after.keys[key], v.is) {
			p.t.Fatalf("it has deleted a version of %s: %v", key, v)
		}
	}
	for i, v := range after.keys[key] {
		if i > 0 && !slices.ContainsFunc(slices.Concat(then.keys[key], before.keys[key]), v.is) {
			p.t.Fatalf("it has brought back a version that %s had neither then nor before: %v", key, v)
		}
	}
}

// withoutFiling refuses every write of a version's own record.
type withoutFiling struct{ index.Index }

func (w withoutFiling) Reserve(ctx context.Context, b index.Bucket, name index.Name) (index.Reservation, error) {
	if name.IsLockable() {
		return index.Reservation{}, index.ErrNoQuorum
	}
	return w.Index.Reserve(ctx, b, name)
}

func (s street) stoppedDevice() device {
	return s.device("owner", func(c *object.Config) { c.Index = withoutFiling{c.Index} })
}

func TestAnUndoGivesWhatClientsSawThen(t *testing.T) {
	long(t)
	for seed := *firstUndoSeed; seed < *firstUndoSeed+*undoSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			inStreet(t, 3, pick(random, plain, versioned, locking), func(s street) {
				p := &play{street: s, random: random, rival: s.device("owner", nil), stopped: s.stoppedDevice()}
				for range 50 {
					now := p.look()
					p.sights = append(p.sights, now)
					if random.IntN(5) == 0 {
						p.goBack(now)
					} else {
						p.request(now)
					}
				}
			})
		})
	}
}
