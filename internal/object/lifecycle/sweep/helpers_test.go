package sweep_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle/sweep"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/seal"
)

const (
	bucket = "backup"
	day    = 24 * time.Hour
	delay  = 10 * time.Millisecond // one way
)

// street is three homes with the real index, and a member's two devices. Its wall clocks start at 10:00 on day 0.
type street struct {
	*indextest.Cooperative
	t          *testing.T
	blocks     *objecttest.Hosts
	ahead      atomic.Int64
	owner      *object.Gateway
	ruler      *object.Gateway // the other device, through which rules are set
	sweeper    *sweep.Sweeper  // on that device
	keyRemoved atomic.Bool     // from it
}

func inStreet(t *testing.T, test func(s *street)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &street{t: t, blocks: objecttest.NewHosts()}
		options := indextest.Options{Homes: 3, Delay: delay}
		for _, name := range []string{"owner", "friend"} {
			member := seal.NewMember(new(indextest.Cooperative).Member(name))
			for _, name := range []string{"", bucket} {
				id := index.Bucket{Owner: member.Key(), Salt: member.Salt(name)}
				options.Partitions = append(options.Partitions, id.Partition())
			}
		}
		s.Cooperative = indextest.New(t, options)
		s.setClocks(10 * time.Hour)
		s.owner = s.device("owner", 0)
		s.ruleThrough(s.device("owner", 0))
		s.must(s.owner.CreateBucket(t.Context(), bucket))
		test(s)
	})
}

func (s *street) device(member string, clockError time.Duration) *object.Gateway {
	device := s.Gateway(member)
	now := func() time.Time { return time.Now().Add(time.Duration(s.ahead.Load()) + clockError) }
	device.SetClock(now)
	return object.New(object.Config{Member: device.Member, Device: device.Key, Index: device, Blocks: s.blocks.Blocks(), Now: now})
}

func (s *street) ruleThrough(device *object.Gateway) {
	s.ruler = device.As(object.Caller{AccessKey: "key"})
	s.sweeper = sweep.New(device, func(id, _ string) bool { return id == "key" && !s.keyRemoved.Load() })
}

func (s *street) setClocks(ahead time.Duration) {
	time.Sleep(time.Second) // for writes to reach their last seat
	s.ahead.Store(int64(ahead))
	for _, host := range s.Hosts {
		host.SetClock(ahead)
	}
}

// sweepOn sweeps early on a day.
func (s *street) sweepOn(number time.Duration) {
	s.t.Helper()
	s.setClocks(number * day)
	s.must(s.sweeper.Sweep(s.t.Context()))
}

func (s *street) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func document(rule string) string {
	return "<LifecycleConfiguration><Rule><ID>r</ID><Status>Enabled</Status>" + rule + "</Rule></LifecycleConfiguration>"
}

func (s *street) rule(rule string) {
	s.t.Helper()
	s.must(s.ruler.Configure(s.t.Context(), bucket, object.RulesSetting, document(rule)))
}

const (
	everything = "<Filter/>"
	markers    = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
)

func expire(days int) string { return fmt.Sprintf("<Expiration><Days>%d</Days></Expiration>", days) }

func eraseOld(days int, more string) string {
	const element = "NoncurrentVersionExpiration"
	return fmt.Sprintf("<%s><NoncurrentDays>%d</NoncurrentDays>%s</%[1]s>", element, days, more)
}

func (s *street) versioning(status object.VersioningStatus) {
	s.t.Helper()
	s.must(s.owner.SetVersioning(s.t.Context(), bucket, status))
}

func body(content string) object.Body {
	return object.Body{Reader: strings.NewReader(content), Size: int64(len(content))}
}

func (s *street) put(key, content string) (id string) {
	s.t.Helper()
	stored, err := s.owner.Put(s.t.Context(), bucket, key, nil, body(content))
	s.must(err)
	return stored.VersionID
}

// contents gives every version's, in the order of a listing. A marker's is a dash.
func (s *street) contents() string {
	s.t.Helper()
	page, err := s.owner.ListVersions(s.t.Context(), bucket, object.VersionQuery{Query: object.Query{Max: 1000}})
	s.must(err)
	var all strings.Builder
	for _, v := range page.Versions {
		all.WriteString(" ")
		if v.Marker {
			all.WriteString("-")
			continue
		}
		o, err := s.owner.StatVersion(s.t.Context(), bucket, v.Key, v.VersionID)
		s.must(err)
		s.must(o.WriteRange(s.t.Context(), &all, 0, o.Size))
	}
	return strings.TrimSpace(all.String())
}

func (s *street) holds(want string) {
	s.t.Helper()
	if got := s.contents(); got != want {
		s.t.Fatalf("the bucket holds %q, not %q", got, want)
	}
}

// race runs a pass, and a change that starts so long after it. It reports whether the pass had ended by then.
func (s *street) race(after time.Duration, change func()) (late bool) {
	s.t.Helper()
	if after > 200*delay {
		s.t.Fatal("each pass takes longer than the last")
	}
	swept := make(chan error, 1)
	go func() { swept <- s.sweeper.Sweep(context.Background()) }()
	time.Sleep(after)
	late = len(swept) > 0
	change()
	s.must(<-swept)
	return late
}
