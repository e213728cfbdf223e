package sweep_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle/sweep"
	"keyroute.example/keyroute/internal/object/undo"
)

func TestAnObjectGoesAtTheMidnightThatWasAnnounced(t *testing.T) {
	inStreet(t, func(s *street) {
		s.put("logs/a", "log")
		s.put("logs-kept", "kept")
		s.rule("<Prefix>logs/</Prefix>" + expire(3))
		o, err := s.owner.Stat(s.t.Context(), bucket, "logs/a")
		s.must(err)
		if due := s.owner.Expiry(s.t.Context(), bucket)(o); due.At != o.Modified.Truncate(day).Add(4*day) {
			s.t.Errorf("an object of %v is due at %v", o.Modified, due.At)
		}
		s.setClocks(4*day - time.Minute)
		s.must(s.sweeper.Sweep(s.t.Context()))
		s.holds("kept log")
		s.sweepOn(4)
		s.holds("kept")
	})
}

func TestADisabledRuleDoesNothing(t *testing.T) {
	inStreet(t, func(s *street) {
		s.put("a", "a")
		s.rule(everything + markers + "</Rule><Rule><Status>Disabled</Status>" + everything + expire(1))
		s.sweepOn(9)
		s.holds("a")
	})
}

func TestTagsPickObjectsAndDoNotRestartTheirDays(t *testing.T) {
	inStreet(t, func(s *street) {
		s.put("a", "tagged")
		s.put("b", "plain")
		s.rule("<Filter><Tag><Key>temp</Key><Value>yes</Value></Tag></Filter>" + expire(3))
		s.sweepOn(9)
		_, err := s.owner.SetTags(s.t.Context(), bucket, "a", "", "other=1&temp=yes")
		s.must(err)
		s.sweepOn(10)
		s.holds("plain")
	})
}

func TestNoOneWrongClockEndsAnythingEarly(t *testing.T) {
	inStreet(t, func(s *street) {
		const year = 365 * day
		s.ruleThrough(s.device("owner", year))
		s.put("before versioning", "plain")
		s.versioning(object.Enabled)
		s.put("replaced", "old")
		s.put("hidden", "hidden")
		s.rule(everything + expire(30) + eraseOld(30, "") + "<AbortIncompleteMultipartUpload>" +
			"<DaysAfterInitiation>30</DaysAfterInitiation></AbortIncompleteMultipartUpload>")
		s.owner = s.device("owner", -year)
		s.put("replaced", "new")
		s.must(s.owner.Delete(s.t.Context(), bucket, "hidden"))
		_, err := s.owner.CreateUpload(s.t.Context(), bucket, "film", nil)
		s.must(err)
		uploads := func(want int) {
			open, err := s.owner.Uploads(s.t.Context(), bucket, "")
			if err != nil || len(open) != want {
				s.t.Fatalf("uploads: %v, %v; want %d", open, err, want)
			}
		}

		s.sweepOn(30)
		for _, host := range s.Hosts { // and not even with the sweeper's
			s.setClocks(30 * day)
			host.SetClock(year)
			s.ruleThrough(s.ruler) // which forgets that it has made the day's pass
			s.must(s.sweeper.Sweep(s.t.Context()))
		}
		s.holds("plain - hidden new old")
		uploads(1)

		s.sweepOn(31)
		s.holds("- plain - new")
		uploads(0)
	})
}

func TestHostsAloneCannotBringARuleForward(t *testing.T) {
	inStreet(t, func(s *street) {
		s.put("a", "a")
		s.rule(everything + expire(1))
		for _, host := range s.Hosts {
			host.SetClock(99 * day)
		}
		s.must(s.sweeper.Sweep(s.t.Context()))
		s.holds("a")
	})
}

func TestAnOverwriteAtAnyPointOfAPassSurvives(t *testing.T) {
	for _, status := range []object.VersioningStatus{object.Unversioned, object.Enabled, object.Suspended} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			inStreet(t, func(s *street) {
				if status != object.Unversioned {
					s.versioning(status)
				}
				s.rule(everything + expire(1))
				for step, late := time.Duration(1), false; !late; step++ {
					key := fmt.Sprint(step)
					s.put(key, "the same bytes")
					s.setClocks(step * 2 * day)
					late = s.race(step*delay, func() { s.put(key, "the same bytes") })
					if _, err := s.owner.Stat(s.t.Context(), bucket, key); err != nil {
						s.t.Fatalf("after an overwrite at step %d: %v", step, err)
					}
				}
			})
		})
	}
}

func TestAVersionThatIsUncoveredDuringAPassIsNotErased(t *testing.T) {
	inStreet(t, func(s *street) {
		s.versioning(object.Enabled)
		s.rule(everything + eraseOld(1, ""))
		uncovered := 0
		for step, late := time.Duration(1), false; !late; step++ {
			key := fmt.Sprint(step)
			s.put(key, "good")
			bad := s.put(key, "bad")
			s.setClocks(step * 2 * day)
			var seen error
			late = s.race(step*delay, func() {
				_, err := s.owner.DeleteVersions(s.t.Context(), bucket, key, []string{bad}, false)
				s.must(err)
				_, seen = s.owner.Stat(s.t.Context(), bucket, key)
			})
			if seen == nil {
				uncovered++
				_, err := s.owner.Stat(s.t.Context(), bucket, key)
				s.must(err)
			}
		}
		if uncovered == 0 {
			s.t.Fatal("the pass always came first")
		}
	})
}

func TestNoncurrentDaysCountFromTheNextVersion(t *testing.T) {
	inStreet(t, func(s *street) {
		s.put("k", "first")
		s.versioning(object.Enabled)
		s.rule(everything + eraseOld(7, ""))
		s.sweepOn(100)
		s.put("k", "second")
		s.sweepOn(107)
		s.holds("second first")
		s.sweepOn(108)
		s.holds("second")
	})
}

func TestTheNewestOldVersionsStayWhateverTheirAge(t *testing.T) {
	inStreet(t, func(s *street) {
		s.versioning(object.Enabled)
		s.rule(everything + eraseOld(7, "<NewerNoncurrentVersions>2</NewerNoncurrentVersions>"))
		for n := range 40 {
			s.put("k", fmt.Sprint(n))
		}
		s.sweepOn(5)
		s.put("k", "a")
		s.put("k", "b")
		s.must(s.owner.Delete(s.t.Context(), bucket, "k"))
		s.put("k", "c")
		s.sweepOn(8)
		s.holds("c - b a 39") // the last is not among the two, but is too young
		s.sweepOn(99)
		s.holds("c - b a")
	})
}

func TestAMarkerGoesOnlyWhenItIsAloneAndARuleSaysSo(t *testing.T) {
	inStreet(t, func(s *street) {
		s.versioning(object.Enabled)
		s.put("k", "old")
		s.must(s.owner.Delete(s.t.Context(), bucket, "k"))
		s.rule(everything + markers)
		s.sweepOn(9)
		s.holds("- old")
		s.rule(everything + eraseOld(1, ""))
		s.sweepOn(10)
		s.sweepOn(11)
		s.holds("-")
		s.rule(everything + markers)
		s.sweepOn(11)
		s.holds("")
	})
}

func TestExpiryUnderSuspensionErasesOnlyTheNullVersion(t *testing.T) {
	inStreet(t, func(s *street) {
		s.versioning(object.Enabled)
		s.put("k", "kept")
		s.versioning(object.Suspended)
		s.put("k", "null")
		s.rule(everything + expire(1))
		s.sweepOn(2)
		s.holds("- kept")
	})
}

func TestAnOldNullVersionFromASuspensionIsErasedLikeAnyOther(t *testing.T) {
	inStreet(t, func(s *street) {
		s.versioning(object.Suspended)
		s.put("k", "null")
		s.versioning(object.Enabled)
		s.put("k", "old")
		s.put("k", "new")
		s.rule(everything + eraseOld(1, ""))
		s.sweepOn(2)
		s.holds("new")
	})
}

func TestARuleHidesALockedVersionAndNeverErasesIt(t *testing.T) {
	inStreet(t, func(s *street) {
		ctx := s.t.Context()
		s.versioning(object.Enabled)
		s.must(s.owner.SetLocking(ctx, bucket, object.DefaultRetention{}))
		held := s.put("k", "held")
		s.must(s.owner.SetHold(ctx, bucket, "k", held, true))
		s.put("k", "free")
		until := s.owner.Now().Add(99 * day)
		s.must(s.owner.SetRetention(ctx, bucket, "k", s.put("k", "governed"), object.Governance, until, false))
		s.rule(everything + expire(1) + eraseOld(1, ""))
		s.sweepOn(2)
		s.sweepOn(9)
		s.holds("- governed held")
		s.must(s.owner.SetHold(ctx, bucket, "k", held, false))
		s.sweepOn(10)
		s.holds("- governed")
	})
}

func TestOneUndoTakesBackAThiefsRuleAndWhatItDeleted(t *testing.T) {
	inStreet(t, func(s *street) {
		s.put("a", "a")
		s.put("b", "b")
		s.sweepOn(1)
		before := s.owner.Now()
		s.sweepOn(2)
		s.rule(everything + "<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>")
		s.sweepOn(2)
		s.holds("")
		past, err := undo.Read(s.t.Context(), s.owner, undo.Scope{Bucket: bucket, Key: "a"})
		if err != nil || !strings.Contains(fmt.Sprint(past.Writes[0]), sweep.Author) {
			s.t.Errorf("the history does not name the rule: %+v, %v", past, err)
		}

		undoer := undo.Undoer{Objects: s.owner, Seek: s.blocks.Seek}
		_, err = undoer.Apply(s.t.Context(), undo.Request{Scope: undo.Scope{Bucket: bucket}, To: before}, func(int64) {})
		s.must(err)
		s.sweepOn(3)
		s.holds("a b")
	})
}

func TestRemovingARuleStopsAPassOnAnotherDevice(t *testing.T) {
	inStreet(t, func(s *street) {
		for n := range 60 {
			s.put(fmt.Sprint(n), "x")
		}
		s.rule(everything + expire(1))
		s.setClocks(2 * day)
		go func() { _ = s.sweeper.Sweep(context.Background()) }()
		time.Sleep(40 * delay)
		s.must(s.owner.Configure(s.t.Context(), bucket, object.RulesSetting, ""))
		time.Sleep(time.Minute)
		if left := strings.Count(s.contents(), "x"); left < 30 || left == 60 {
			s.t.Fatalf("%d of 60 objects are left", left)
		}
	})
}

func TestRemovingItsKeyStopsARuleInTheMiddleOfAPass(t *testing.T) {
	inStreet(t, func(s *street) {
		for n := range 60 {
			s.put(fmt.Sprint(n), "x")
		}
		s.rule(everything + expire(1))
		s.setClocks(2 * day)
		time.AfterFunc(40*delay, func() { s.keyRemoved.Store(true) })
		_ = s.sweeper.Sweep(s.t.Context())
		s.sweepOn(9)
		if left := strings.Count(s.contents(), "x"); left < 30 || left == 60 {
			s.t.Fatalf("%d of 60 objects are left", left)
		}
	})
}

func TestNoOtherDeviceCarriesOutARule(t *testing.T) {
	inStreet(t, func(s *street) {
		s.put("a", "a")
		s.rule(everything + expire(1))
		s.ruleThrough(s.owner) // though it has a key with the same ID
		s.sweepOn(9)
		s.holds("a")
		s.rule(everything + expire(1))
		s.sweepOn(9)
		s.holds("")
	})
}

func TestAnUndoDoesNotMakeAThiefsRuleTheOwners(t *testing.T) {
	inStreet(t, func(s *street) {
		s.put("a", "a")
		s.rule(everything + expire(5))
		s.sweepOn(1)
		noticed := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: s.owner.Now()}
		s.sweepOn(2)
		s.rule(everything + expire(1))
		s.sweepOn(2)
		s.holds("")
		s.ruleThrough(s.owner)
		_, err := undo.Undoer{Objects: s.owner, Seek: s.blocks.Seek}.Apply(s.t.Context(), noticed, func(int64) {})
		s.must(err)
		s.sweepOn(20)
		s.holds("a")
	})
}

func TestAGuestsRulesAreRefusedAndNeverCarriedOut(t *testing.T) {
	inStreet(t, func(s *street) {
		ctx := s.t.Context()
		s.put("a", "a")
		guest := s.device("friend", 0)
		offer, err := s.owner.Share(ctx, bucket, s.Member("friend").Key(), true)
		s.must(err)
		shared, err := guest.Accept(ctx, offer)
		s.must(err)
		rules := document(everything + expire(1))
		if err := guest.Configure(ctx, shared, object.RulesSetting, rules); !errors.Is(err, object.ErrDenied) {
			s.t.Fatal(err)
		}
		b, err := guest.OpenBucket(ctx, shared)
		s.must(err)
		forged := format.Content{Detail: format.Detail{Attributes: object.Attributes{object.RulesSetting: rules}}}
		s.must(b.Store(ctx, format.KindSetting+object.RulesSetting, forged))
		shown, err := s.owner.Setting(ctx, bucket, object.RulesSetting)
		if shown != "" || err != nil { // an owner who edited them would make them their own
			s.t.Fatalf("the owner is shown the rules %q, %v", shown, err)
		}
		s.sweepOn(9)
		s.holds("a")
	})
}

func TestADeviceSweepsSoonAfterItStartsAndAtOnceForItsOwnRules(t *testing.T) {
	inStreet(t, func(s *street) {
		s.put("a", "a")
		s.put("b", "b")
		s.rule("<Prefix>a</Prefix>" + expire(1))
		s.setClocks(2 * day)
		<-s.ruler.RulesChanged() // as after a restart
		go func() { _ = s.sweeper.Run(s.t.Context()) }()
		time.Sleep(8 * time.Minute)
		s.holds("b")
		s.rule(everything + expire(1))
		time.Sleep(time.Second)
		s.holds("")
	})
}

func TestARuleDeletesInBatches(t *testing.T) {
	inStreet(t, func(s *street) {
		const objects = 1500
		var puts errgroup.Group
		puts.SetLimit(64)
		for n := range objects {
			puts.Go(func() error {
				_, err := s.owner.Put(s.t.Context(), bucket, fmt.Sprint(n), nil, object.Body{Reader: strings.NewReader("")})
				return err
			})
		}
		s.must(puts.Wait())
		s.put("spared", "x")
		s.rule("<Filter><ObjectSizeLessThan>1</ObjectSizeLessThan></Filter>" + expire(1))
		began := time.Now()
		s.sweepOn(3)
		// Four at a time, each would take five round trips.
		if took := time.Since(began); took > objects/4*10*delay/8 {
			s.t.Errorf("it took %v", took)
		}
		s.holds("x")
	})
}
