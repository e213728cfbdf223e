package versioning

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// rounds is how many round trips do takes.
func rounds(do func()) int {
	time.Sleep(time.Second) // for earlier filings
	began := time.Now()
	do()
	return int(time.Since(began) / (2 * delay))
}

// stopFiling keeps every gateway from writing a version's own record.
func (s street) stopFiling() {
	s.intercept.Store(new(func(_ identity.Key, call rpc.Call) error {
		var q wire.Request[wire.ReserveRequest]
		if call.Method == wire.Reserve.Method && codec.Unmarshal(call.Body, &q) == nil && q.Body.Name.IsLockable() {
			return rpc.ErrBusy
		}
		return nil
	}))
}

func TestVersionsCostAReadOrAWriteNoRound(t *testing.T) {
	long(t)
	inStreet(t, 3, versioned, func(s street) {
		first := s.put("a", "0")
		for n := range 150 { // which is past the size at which the bucket gets a snapshot
			got := []int{rounds(func() { s.put("a", fmt.Sprint(n)) }), rounds(func() { s.reads("a", fmt.Sprint(n)) })}
			if !slices.Equal(got, []int{3, 1}) {
				s.t.Fatalf("with %d versions, a write and a read take %v rounds", n, got)
			}
		}
		byID := func() {
			_, err := s.owner.StatVersion(s.t.Context(), bucket, "a", first)
			s.must(err)
		}
		if got := []int{rounds(byID), rounds(func() { s.hide("a") })}; !slices.Equal(got, []int{2, 3}) {
			s.t.Fatalf("a read by id and a delete take %v rounds", got)
		}
	})
}

func TestVersionsAreListedInOrderFromEveryPosition(t *testing.T) {
	long(t)
	inStreet(t, 3, plain, func(s street) {
		long := "z" + strings.Repeat("\x00", object.MaxKey-1)
		keys := []string{"a", "a\x00", "a\x00z", "a\x01", "a/1", "a/2", "a0", "b/x/1", "c", long, "\xff"}
		ids := map[string][]string{}
		for _, key := range keys {
			s.put(key, "old")
			ids[key] = []string{object.NullVersion}
		}
		s.must(s.owner.SetVersioning(s.t.Context(), bucket, object.Enabled))
		for i, key := range keys {
			for range i % 3 * 8 {
				ids[key] = append(ids[key], s.put(key, "new"), s.hide(key))
			}
		}
		for _, q := range []object.Query{
			{}, {Delimiter: "/"}, {Prefix: "a", Delimiter: "\x00"}, {Delimiter: "0"}, {Prefix: "b/"},
		} {
			var want []string
			for _, key := range keys {
				rest, selected := strings.CutPrefix(key, q.Prefix)
				folder, _, grouped := strings.Cut(rest, q.Delimiter)
				for _, id := range slices.Backward(ids[key]) {
					if selected && grouped && q.Delimiter != "" {
						want = append(want, q.Prefix+folder+q.Delimiter)
					} else if selected {
						want = append(want, fmt.Sprint(key, " ", id, id == ids[key][len(ids[key])-1]))
					}
				}
			}
			for _, q.Max = range []int{1, 5} {
				if got := s.pages(q); !slices.Equal(got, slices.Compact(slices.Clone(want))) {
					s.t.Fatalf("%+v lists %q", q, got)
				}
			}
		}
		page, err := s.owner.List(s.t.Context(), bucket, object.Query{Delimiter: "/", Max: 100})
		if err != nil || len(page.Prefixes) > 0 || len(page.Objects) != 4 {
			s.t.Fatalf("an ordinary listing has %+v, %v", page, err)
		}
	})
}

func (s street) pages(query object.Query) (all []string) {
	for q := (object.VersionQuery{Query: query}); ; {
		page, err := s.owner.ListVersions(s.t.Context(), bucket, q)
		s.must(err)
		prefixes := page.Prefixes
		for _, v := range page.Versions {
			for len(prefixes) > 0 && prefixes[0] < v.Key {
				all, prefixes = append(all, prefixes[0]), prefixes[1:]
			}
			all = append(all, fmt.Sprint(v.Key, " ", v.VersionID, v.Latest))
		}
		all = append(all, prefixes...)
		if !page.Truncated {
			return all
		}
		q.After, q.AfterVersion = page.Next, page.NextVersion
	}
}

func TestAListingGoesOnAfterAVersionThatIsGone(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		oldest := s.put("a", "1")
		s.must(s.owner.SetVersioning(s.t.Context(), bucket, object.Suspended))
		s.must(s.erase("a", s.put("a", "2")))
		q := object.VersionQuery{Query: object.Query{After: "a", Max: 5}, AfterVersion: object.NullVersion}
		page, err := s.owner.ListVersions(s.t.Context(), bucket, q)
		if err != nil || len(page.Versions) != 1 || page.Versions[0].VersionID != oldest {
			s.t.Fatalf("%+v, %v", page, err)
		}
	})
}

func TestABatchOfDeletionsFitsBesideTheLongestKey(t *testing.T) {
	long(t)
	inStreet(t, 3, locking, func(s street) {
		key := strings.Repeat("k", object.MaxKey)
		var ids []string
		for n := range 140 {
			ids = append(ids, s.putLocked(key, fmt.Sprint(n), object.Lock{Hold: n == 70}))
		}
		slices.Reverse(ids)
		s.want(s.erase(key, ids...), object.ErrLocked)
		s.holds(key, "70")
		s.reads(key, "70")
	})
}

func TestAVersionThatIsNeverFiledKeepsItsBlocks(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		s.stopFiling()
		s.put("a", "1")
		upload := s.uploadOf("a")
		s.hide("a")
		s.forget()
		s.age(3)
		s.holds("a", "-", "1")
		s.collects(upload, false)

		s.intercept.Store(nil)
		s.must(s.erase("a", s.holds("a", "-", "1")[1]))
		named, err := s.Collector().Named(s.t.Context(), s.Bucket.Partition(), [][16]byte{upload})
		if err != nil || named[upload] {
			s.t.Fatalf("a deleted version still counts against the quota: %v", err)
		}
		s.forget()
		s.age(3)
		s.collects(upload, true)
	})
}

func TestADeletionThatWasCutOffDoesNotKeepItsBucket(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		ids := []string{s.put("a", "1"), s.hide("a")}
		time.Sleep(time.Second)
		s.want(s.owner.DeleteBucket(s.t.Context(), bucket), object.ErrNotEmpty)
		s.stopFiling()
		s.want(s.erase("a", ids...), object.ErrUnavailable)
		s.intercept.Store(nil)
		s.must(s.device("owner", nil).DeleteBucket(s.t.Context(), bucket))

		s.must(s.owner.CreateBucket(s.t.Context(), bucket))
		if id := s.put("a", "2"); id != "" {
			s.t.Fatalf("the new bucket makes the version %s", id)
		}
	})
}

// The filing has reserved its stamp late, or has reserved it and then stalls.
func TestASlowFilingBringsNoVersionBack(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		for _, stalled := range []rpc.Method{wire.Reserve.Method, wire.Put.Method} {
			key, slow := stalled.Name, s.device("owner", nil)
			first := s.put(key, "1")
			s.stopFiling()
			_, err := slow.Put(s.t.Context(), bucket, key, nil, body("2"))
			s.must(err)
			until := time.Now().Add(3 * time.Second)
			s.intercept.Store(new(func(from identity.Key, call rpc.Call) error {
				if from == slow.Device && call.Method == stalled {
					time.Sleep(time.Until(until))
				}
				return nil
			}))
			time.Sleep(time.Second)
			s.must(s.erase(key, first))
			s.put(key, "3") // after which the head says nothing of the first
			time.Sleep(10 * time.Second)
			s.holds(key, "3", "2")
		}
	})
}

func TestAWriteFromBeforeVersioningReplacesNoVersions(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		s.put("a", "1")
		slow, until := s.device("owner", nil), time.Now().Add(1500*time.Millisecond)
		s.intercept.Store(new(func(from identity.Key, call rpc.Call) error {
			if from == slow.Device && call.Method == wire.Put.Method {
				time.Sleep(time.Until(until))
			}
			return nil
		}))
		answer := make(chan error, 1)
		go func() {
			_, err := slow.Put(s.t.Context(), bucket, "a", nil, body("late"))
			answer <- err
		}()
		time.Sleep(200 * time.Millisecond)
		s.must(s.owner.SetVersioning(s.t.Context(), bucket, object.Enabled))
		s.put("a", "2")
		s.must(<-answer)
		time.Sleep(time.Minute)
		s.holds("a", "late", "2", "1")
	})
}

func TestARepeatedRequestMakesOneVersion(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		ctx, lock := s.t.Context(), object.Lock{Hold: true}
		upload, err := s.owner.CreateUpload(ctx, bucket, "a", object.WithLock(nil, lock))
		s.must(err)
		part, err := s.owner.PutPart(ctx, bucket, "a", upload, 1, body("parts"))
		s.must(err)
		var ids []string
		for range 2 {
			d := s.device("owner", nil)
			completed, err := d.CompleteUpload(ctx, bucket, "a", upload, []object.Part{part}, nil)
			s.must(err)
			put, err := d.As(object.Caller{Attempt: elsewhere("once", 1)}).Put(ctx, bucket, "a", nil, body("whole"))
			s.must(err)
			ids = append(ids, put.VersionID, completed.VersionID)
		}
		if listed := s.holds("a", "whole", "parts"); !slices.Equal(ids, slices.Repeat(listed, 2)) {
			s.t.Fatalf("the versions %q were given as %q", listed, ids)
		}
		o, err := s.owner.StatVersion(ctx, bucket, "a", ids[1])
		if err != nil || o.Lock != lock || len(o.Attributes) > 0 {
			s.t.Fatalf("the upload has become %+v, %v", o, err)
		}
	})
}

func TestAFailedPutDoesNotAppearAfterADeleteByID(t *testing.T) {
	for name, versioning := range map[string]object.Versioning{"off": plain, "suspended": {Status: object.Suspended}} {
		t.Run(name, func(t *testing.T) {
			inStreet(t, 3, versioning, func(s street) {
				reconnect := s.failOnOneSeat("k", "failed")
				s.must(s.erase("k", object.NullVersion))
				reconnect()
				s.holds("k")
			})
		})
	}
}

func TestAnObjectKeepsItsDateThroughChangesThatDoNotReplaceIt(t *testing.T) {
	inStreet(t, 3, locking, func(s street) {
		ctx, old := s.t.Context(), s.put("k", "old")
		time.Sleep(5 * time.Second)
		s.put("k", "new")
		before, err := s.owner.Stat(ctx, bucket, "k")
		s.must(err)
		for name, change := range map[string]func() error{
			"tags": func() error {
				_, err := s.owner.SetTags(ctx, bucket, "k", "", "a=b")
				return err
			},
			"a hold":                     func() error { return s.owner.SetHold(ctx, bucket, "k", "", true) },
			"another version's deletion": func() error { return s.erase("k", old) },
		} {
			time.Sleep(5 * time.Second)
			s.must(change())
			after, err := s.owner.Stat(ctx, bucket, "k")
			s.must(err)
			if after.SharesDate || !after.Earlier.Equal(before.Earlier) {
				s.t.Fatalf("after %s, the object counts as having replaced another at %v", name, after.Earlier)
			}
		}
	})
}
