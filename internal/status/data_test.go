package status

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

// shelf is a host that has every block, or none.
type shelf Copy

func (shelf) Work() Work             { return Work{} }
func (s shelf) Holds(block.Ref) Copy { return Copy(s) }

// search returns what status says of the blocks of lookFor.
func search(t *testing.T, homes int, removed []int, has func(i int) (c Copy, awake bool), nightly ...int) Data {
	c, all := lookFor(t, homes, removed, has, nightly...)
	for _, b := range all {
		c.tally([]*copies{b})
	}
	return c.Data
}

// lookFor has a census look for one block in each of many volumes, among laptops in homes of their own.
func lookFor(t *testing.T, homes int, removed []int, has func(i int) (c Copy, awake bool), nightly ...int) (*census, []*copies) {
	net := rpctest.New()
	defer net.Close()
	var hosts []roster.Device
	for i := range homes {
		hosts = append(hosts, roster.Device{Key: sha256.Sum256([]byte{byte(i)}), Home: rostertest.Home(i), Capacity: 1 << 30})
	}
	source := rostertest.New(hosts...)
	c := &census{Service: &Service{cfg: Config{Endpoint: net.Add(identity.Key{1}, nil)}}, laptops: map[identity.Key]Laptop{}, removed: map[identity.Key]reply{}}
	for i, host := range hosts {
		held, awake := has(i)
		New(Config{Endpoint: net.Add(host.Key, nil), Host: func() Host { return shelf(held) }})
		if slices.Contains(removed, i) {
			source.Remove(host.Key)
			c.removed[host.Key] = reply{}
		} else {
			c.laptops[host.Key] = Laptop{Awake: awake}
		}
	}
	for _, i := range nightly {
		source.SetHabit(hosts[i].Key, roster.UpLastNight)
	}
	c.view = source.Current()
	var all []*copies
	for v := range block.Volume(sampleObjects) {
		all = append(all, &copies{ref: block.Ref{Volume: v}})
	}
	c.find(t.Context(), all)
	c.findNightly(t.Context(), all)
	return c, all
}

// The first three homes hold everything, and repair, which takes days on home lines, has only begun.
func TestNothingIsCalledLostUntilEveryLaptopHasLooked(t *testing.T) {
	founders := func(held Copy, awake bool) func(int) (Copy, bool) {
		return func(i int) (Copy, bool) {
			if i < 3 {
				return held, awake
			}
			return NoCopy, true
		}
	}
	if d := search(t, 50, nil, founders(CountedCopy, true)); d.Safe != sampleObjects {
		t.Errorf("after growth: %+v", d)
	}
	if d := search(t, 50, nil, founders(CountedCopy, false)); d.Asleep != sampleObjects {
		t.Errorf("while the former holders sleep: %+v", d)
	}
	if d := search(t, 50, []int{0, 1, 2}, founders(CountedCopy, true)); d.Short != sampleObjects {
		t.Errorf("on removed laptops: %+v", d)
	}
	if d := search(t, 50, nil, founders(UnseenCopy, true)); d.Asleep != sampleObjects {
		t.Errorf("on disks that do not work: %+v", d)
	}
	if d := search(t, 50, nil, founders(NoCopy, true)); d.Missing != sampleObjects {
		t.Errorf("when it is lost: %+v", d)
	}
}

func TestAnUndoTakesNoBlockForLostWhileAFormerHolderSleeps(t *testing.T) {
	for _, awake := range []bool{false, true} {
		c, blocks := lookFor(t, 50, nil, func(i int) (Copy, bool) { return NoCopy, i >= 3 || awake })
		for _, b := range blocks {
			want := object.Astray
			if awake {
				want = object.Missing
			} else if c.silent(b) > 1 {
				want = object.Asleep
			}
			if got := c.presence(b); got != want {
				t.Fatalf("with the former holders awake: %v, volume %d has the presence %d", awake, b.ref.Volume, got)
			}
		}
	}
}

// unversioned is a store whose buckets have no versioning.
type unversioned struct{ object.Store }

func (unversioned) Versioning(context.Context, string) (object.Versioning, error) {
	return object.Versioning{}, nil
}

// library is a member's three objects, beside another member's 6,000.
type library struct {
	unversioned
	ownSeen atomic.Int64
}

func (*library) Buckets(context.Context) ([]object.Bucket, error) {
	return []object.Bucket{{Name: "theirs", Shared: true}, {Name: "mine"}}, nil
}

func (*library) List(_ context.Context, bucket string, _ object.Query) (object.Page, error) {
	return object.Page{Objects: slices.Repeat([]object.Summary{{Size: 1}}, map[string]int{"mine": 3, "theirs": 6000}[bucket])}, nil
}

func (l *library) Stat(_ context.Context, bucket, _ string) (object.Object, error) {
	if bucket == "mine" {
		l.ownSeen.Add(1)
	}
	return object.Object{}, object.ErrNoKey
}

func TestASharedLibraryDoesNotCrowdAMembersOwnObjectsOutOfTheSample(t *testing.T) {
	objects := &library{}
	(&Service{cfg: Config{Objects: objects}}).checkData(t.Context(), rostertest.New().Current(), Report{}, nil, Sample)
	if n := objects.ownSeen.Load(); n != 3 {
		t.Errorf("%d of the member's 3 objects were checked", n)
	}
}

// pruned is a library whose many old versions are deleted as soon as they have been listed.
type pruned struct{ library }

func (*pruned) Versioning(context.Context, string) (object.Versioning, error) {
	return object.Versioning{Status: object.Enabled}, nil
}

func (*pruned) ListVersions(context.Context, string, object.VersionQuery) (object.VersionPage, error) {
	old := object.ListedVersion{Summary: object.Summary{Size: 1, VersionID: "old"}}
	return object.VersionPage{Versions: slices.Repeat([]object.ListedVersion{old}, 10_000)}, nil
}

func (*pruned) StatVersion(context.Context, string, string, string) (object.Object, error) {
	return object.Object{}, object.ErrNoVersion
}

func TestOldVersionsNeitherCrowdObjectsOutNorFailTheCheckByGoing(t *testing.T) {
	objects := &pruned{}
	d := (&Service{cfg: Config{Objects: objects}}).checkData(t.Context(), rostertest.New().Current(), Report{}, nil, Sample)
	if n := objects.ownSeen.Load(); n != 3 || d.Level != Good {
		t.Errorf("%d of the member's 3 objects were checked, and it says %q", n, d.Text)
	}
}

func TestDataIsNotCalledSafeWhileTheIndexLacksAWrite(t *testing.T) {
	for lacks, want := range map[bool]Level{false: Good, true: Trouble} {
		s := &Service{cfg: Config{Objects: &library{}, Lacks: func(context.Context) bool { return lacks }}}
		if d := s.checkData(t.Context(), rostertest.New().Current(), Report{}, nil, Sample); d.Level != want || d.WentBack != lacks {
			t.Errorf("lacks: %v: %+v", lacks, d)
		}
	}
}

// archive is a bucket of five million objects, beside one of 2,000.
type archive struct {
	unversioned
	lists, smallSeen atomic.Int64
}

func (*archive) Buckets(context.Context) ([]object.Bucket, error) {
	return []object.Bucket{{Name: "huge"}, {Name: "small"}}, nil
}

func (a *archive) List(_ context.Context, bucket string, _ object.Query) (object.Page, error) {
	more := bucket == "huge" && a.lists.Add(1) < 2500
	return object.Page{Objects: slices.Repeat([]object.Summary{{Size: 10}}, 2000), Truncated: more}, nil
}

func (*archive) Sample(context.Context, string) ([]object.Summary, float64, error) {
	return slices.Repeat([]object.Summary{{Size: 10}}, 2000), 2500, nil
}

func (a *archive) Stat(_ context.Context, bucket, _ string) (object.Object, error) {
	if bucket == "small" {
		a.smallSeen.Add(1)
	}
	return object.Object{}, object.ErrNoKey
}

func TestAHugeBucketIsSampledAndWeighsAsMuchAsItHolds(t *testing.T) {
	objects := &archive{}
	d := (&Service{cfg: Config{Objects: objects}}).checkData(t.Context(), rostertest.New().Current(), Report{}, nil, Sample)
	if objects.lists.Load() != 1 || !d.Estimated || d.Objects != 5_002_000 || d.Bytes != 50_020_000 {
		t.Errorf("after %d listings: %+v", objects.lists.Load(), d)
	}
	if n := objects.smallSeen.Load(); n > 10 {
		t.Errorf("%d of the checked objects are of the small bucket", n)
	}
}

// folders is an archive that is nearly all empty objects, so that a sample misses the rest.
type folders struct{ archive }

func (*folders) Buckets(context.Context) ([]object.Bucket, error) {
	return []object.Bucket{{Name: "huge"}}, nil
}

func (*folders) List(context.Context, string, object.Query) (object.Page, error) {
	return object.Page{Objects: make([]object.Summary, countedObjects), Truncated: true}, nil
}

func (*folders) Sample(context.Context, string) ([]object.Summary, float64, error) {
	return make([]object.Summary, 1000), 100, nil
}

func TestASampleOfEmptyObjectsIsNotNothingToLose(t *testing.T) {
	s := &Service{cfg: Config{Objects: &folders{}}}
	d := s.checkData(t.Context(), rostertest.New().Current(), Report{}, nil, Sample)
	says(t, d.Answer, Notice, "Unknown")
}
