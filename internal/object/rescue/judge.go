package rescue

import (
	"context"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
)

// witnesses is how many homes' word is enough for a doubted record. One may be helping a thief.
const witnesses = 2

// judge says what the versions in one file amount to.
type judge struct {
	*file
	roster      roster.View
	now         time.Time
	homes       int // that have shown a copy of the bucket
	readings    readings
	withDoubted bool // the owner has said to set nothing apart
	// onlyReads says that nothing is stored from it. Where only one home has a copy left, its word is then taken.
	onlyReads bool
	// compares says that it looks for what a bucket lacks. Its seats may have hidden that, so their word is not final.
	compares bool
	policy   index.Record // the highest that counts; its stamp is zero if there is none
	recent   *lru.Cache[string, foundKey]
	floor    uint64 // of the bucket's latest life that is known
	// unopened, if set, is told by histories of each name's highest version if that does not open.
	unopened func(opened)
}

// opened is a version in the clear.
type opened struct {
	version
	format.Content
	unconfirmed bool // it is doubted, and fewer than witnesses homes have it
	alone       bool // but no other home has a copy of the bucket
	apart       bool // and so it does not count
	forgotten   bool // it is apart, and two homes show that its name has been deleted since
	ended       bool // it is from before its bucket was last deleted
	retained    bool // see isRetained
}

func (o opened) counts() bool { return !o.apart && !o.ended }

// step is to do something with this version of a bucket's object.
func (o opened) step(bucket index.Bucket, more ...any) consent.Step {
	return consent.StepOf(bucket, o.Record.Entry.Name, o.Record.Entry.Stamp, o.apart, more)
}

// objectKey returns the key, if the version is an object's.
func (o opened) objectKey() (key string, isObject bool) {
	return format.KeyOf(o.Summary.Name)
}

// lasts reports whether the version is an object's or a setting's. Unfinished uploads end with their bucket, as their
// clients' ids are of no use in another.
func (o opened) lasts() bool {
	_, isObject := o.objectKey()
	return isObject || strings.HasPrefix(o.Summary.Name, format.KindSetting)
}

// title names one of those for the member.
func (o opened) title() string {
	if key, isObject := o.objectKey(); isObject {
		return key
	}
	return "(the setting " + strings.TrimPrefix(o.Summary.Name, format.KindSetting) + ")"
}

func (s *Service) judgeOf(f *file, withDoubted bool) (*judge, error) {
	return s.prepare(&judge{file: f, withDoubted: withDoubted})
}

// prepare completes a judge that has its file and its rules.
func (s *Service) prepare(j *judge) (*judge, error) {
	a, err := j.about()
	if err != nil {
		return nil, err
	}
	j.roster, j.now, j.homes = s.Roster.Current(), s.Objects.Now(), len(a.Homes)
	j.readings = a.Readings
	j.recent, _ = lru.New[string, foundKey](rememberedKeys) // fails only for a size below one
	policies, err := j.policies()
	for _, v := range policies {
		if !j.weigh(v).apart {
			j.policy, j.floor = v.Record, v.Record.Floor
			break
		}
	}
	return j, err
}

// versioning is that of the found bucket.
func (j *judge) versioning() bucket.Versioning { return bucket.OpenPolicy(j.keys, j.policy).Versioning }

// doubts reports whether somebody who may no longer write can have signed a version. A former guest keeps their
// permit, and a revoked device its member's key. Only a remaining device's countersignature rules that out.
func (j *judge) doubts(v version) bool {
	if v.Permit != nil && !index.Allows(j.policy.Grants, v.Writer, true) {
		return true
	}
	if !j.roster.Exposed(v.Writer) {
		return false
	}
	device, admitted := j.roster.Device(v.item.Device())
	return !admitted || device.IsHost() || device.Member != v.Writer
}

// weigh sets a doubted version apart if too few homes have it. Every true write from before a revocation is doubted
// too, so doubt alone would empty the bucket.
func (j *judge) weigh(v version) opened {
	o := opened{version: v, ended: v.Record.Ended(j.floor), retained: v.isRetained(j.now)}
	o.unconfirmed = v.homes < witnesses && j.doubts(v)
	o.alone = o.unconfirmed && v.homes >= j.homes
	believed := j.withDoubted || o.alone && j.onlyReads
	o.apart = o.unconfirmed && !believed
	return o
}

// history is the versions of one name that open, the highest first.
type history []opened

// newest is the position of the highest version that counts, or -1. Nothing can rightly have ended a compliance lock
// that is still in force, so a record with one comes first.
func (h history) newest() int {
	if i := slices.IndexFunc(h, func(o opened) bool { return o.counts() && o.retained }); i >= 0 {
		return i
	}
	return slices.IndexFunc(h, opened.counts)
}

// counted leaves out the versions that do not count, and those above the newest.
func (h history) counted() history {
	h = slices.DeleteFunc(slices.Clone(h), func(o opened) bool { return !o.counts() })
	return h[max(h.newest(), 0):]
}

// isWithheld reports whether a version is set apart, and would otherwise be later than the newest.
func (h history) isWithheld(i int) bool {
	return h[i].apart && !h[i].forgotten && !slices.ContainsFunc(h[:i], opened.counts)
}

// histories passes visit a batch of names at a time, as file.walk does. It returns how many versions do not open.
func (j *judge) histories(ctx context.Context, visit func([]history) error) (sealed int64, err error) {
	err = j.walk(func(names [][]version) error {
		var batch []history
		for _, versions := range names {
			if versions[0].Record.Entry.Name.Guarded() {
				continue
			}
			h := j.open(versions)
			sealed += int64(len(versions) - len(h))
			if j.unopened != nil && (len(h) == 0 || h[0].item.Stamp != versions[0].item.Stamp) {
				j.unopened(j.weigh(versions[0]))
			}
			if len(h) > 0 {
				batch = append(batch, h)
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return visit(batch)
	})
	return sealed, err
}

// mayBeDeleted reports whether a name's versions may have been followed by a tombstone that no laptop has any more.
func (j *judge) mayBeDeleted(versions []version) bool {
	lasts := func(v version) bool {
		return !j.readings.mayHaveForgotten(v.sighted, v.Generation) || v.isRetained(j.now)
	}
	return len(versions) > 0 && !versions[0].Record.Entry.Deleted && !slices.ContainsFunc(versions, lasts)
}

func (j *judge) open(versions []version) (h history) {
	old := j.mayBeDeleted(versions)
	forgotten := old && j.readings.areSure()
	for i, v := range versions {
		content, err := format.Open(j.keys, v.Record)
		if err == nil {
			o := j.weigh(v)
			o.Content, o.forgotten = content, forgotten && !j.compares
			// A lock lets a record outlast its bucket only while nothing has rightly replaced it.
			o.ended = o.ended || i > 0 && !o.retained && v.Record.Entry.Stamp.Counter < j.floor && !v.Record.Lock.IsZero()
			o.apart = o.apart || o.forgotten || old && !j.withDoubted
			h = append(h, o)
		}
	}
	return h
}

// Tally counts what was found of a bucket.
type Tally struct {
	Objects int64     `json:"objects"`
	Bytes   int64     `json:"bytes"`
	Latest  time.Time `json:"latest,omitzero"` // the date of the latest write or deletion
	Older   int64     `json:"older"`           // versions that were replaced or deleted
	// Apart counts versions that may have been forged, or deleted long ago, and that do not count.
	Apart int64 `json:"apart"`
	// Alone counts those of them that the only home with a copy has. They may be all of an honest bucket.
	Alone int64 `json:"alone,omitempty"`
	// Unconfirmed counts the objects and deletions that may be forged too, but which do count.
	Unconfirmed int64 `json:"unconfirmed"`
	Sealed      int64 `json:"sealed"` // records that this device's keys do not open
}

// tally also passes each batch to visit, unless that is nil.
func (j *judge) tally(ctx context.Context, visit func([]history) error) (t Tally, err error) {
	sealed, err := j.histories(ctx, func(batch []history) error {
		batch = slices.DeleteFunc(batch, func(h history) bool {
			_, isObject := h[0].objectKey()
			return !isObject
		})
		for _, h := range batch {
			for i := range h {
				t.add(h, i)
			}
		}
		if visit == nil {
			return nil
		}
		return visit(batch)
	})
	t.Sealed = sealed
	return t, err
}

func (t *Tally) add(h history, i int) {
	o, isNewest := h[i], i == h.newest()
	if h.isWithheld(i) {
		t.Apart++
		if o.alone {
			t.Alone++
		}
		return
	}
	if !o.apart && o.Summary.Time().After(t.Latest) {
		t.Latest = o.Summary.Time()
	}
	if isNewest && o.unconfirmed {
		t.Unconfirmed++
	}
	switch {
	case o.Deleted, o.Summary.IsMarker():
	case isNewest && o.isObject():
		t.Objects++
		t.Bytes += o.Summary.Size
	default:
		t.Older++
	}
}
