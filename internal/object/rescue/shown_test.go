package rescue_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object/rescue"
)

func TestARestoreIsRefusedIfMoreIsFoundThanItsPlanShowed(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		lost := w.loseAfter(func() { w.owner.put("photos", contents{"late": "2"}) })
		w.succeed()
		shown := func() rescue.RestoreRequest {
			q := rescue.RestoreRequest{Anyway: true, Steps: new(consent.Steps)}
			_, err := w.owner.PlanRestore(w.t.Context(), q)
			want(w.t, err, nil)
			q.Steps.Close()
			return q
		}
		outdated := shown()
		each(lost[:1], (*indextest.Host).Start)
		time.Sleep(time.Minute)
		_, err := w.owner.Restore(w.t.Context(), outdated)
		want(w.t, err, consent.ErrChanged)
		if out, err := w.owner.Restore(w.t.Context(), shown()); err != nil || !out.Done {
			w.t.Fatalf("%+v, %v", out, err)
		}
		w.owner.holds("photos", contents{"a": "1", "late": "2"})
	})
}

func TestCopyingBackReplacesNothingThatWasWrittenSinceItsPlan(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1", "b": "1"})
		lost := w.loseAfter(func() { w.owner.put("photos", contents{"a": "late", "b": "late"}) })
		w.succeed()
		w.owner.restore()
		w.comeBack(lost[:1])
		q := rescue.LackRequest{Steps: new(consent.Steps)}
		_, err := w.owner.Lacking(w.t.Context(), q)
		want(w.t, err, nil)
		q.Steps.Close()
		_, err = w.owner.Copy(w.t.Context(), w.owner.stat("photos", "b"), "photos", "b", map[string]string{"kept": "yes"})
		want(w.t, err, nil)

		q.Treatment = rescue.CopyBack
		lacks, err := w.owner.Lacking(w.t.Context(), q)
		if err != nil || len(lacks) != 1 || lacks[0].Copied != 1 || lacks[0].Unshown != 1 {
			w.t.Fatalf("%+v, %v", lacks, err)
		}
		w.owner.holds("photos", contents{"a": "late", "b": "1"})

		q.Treatment = rescue.Ignore
		_, err = w.owner.Lacking(w.t.Context(), q)
		want(w.t, err, nil)
		w.owner.lacks("photos", rescue.Ignore, "b")
	})
}

func TestRestoringUnderANewNameCopiesOnlyWhatItsPlanShowed(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "1"})
		q := rescue.AsRequest{Bucket: "photos", As: "copy", Steps: new(consent.Steps)}
		_, err := w.owner.RestoreAs(w.t.Context(), q)
		want(w.t, err, nil)
		q.Steps.Close()
		w.owner.put("photos", contents{"b": "2"})
		q.Apply = true
		if done, err := w.owner.RestoreAs(w.t.Context(), q); err != nil || done.Unshown != 1 {
			w.t.Fatalf("%+v, %v", done, err)
		}
		w.owner.holds("copy", contents{"a": "1"})
	})
}
