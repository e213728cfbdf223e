package rescue_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object/rescue"
)

func TestARestoreFetchesAgainWhatHasRottedOnTheDevice(t *testing.T) {
	for name, at := range map[string]func(int) int{
		"in its middle":  func(size int) int { return size / 2 },
		"in its framing": func(int) int { return 0 },
	} {
		t.Run(name, func(t *testing.T) {
			inTown(t, 5, func(w *town) {
				w.owner.put("photos", contents{"a": "draft"})
				w.owner.put("photos", contents{"a": "final"})
				time.Sleep(time.Minute)
				w.lose(original, 3)
				w.owner.read(rescue.ReadRequest{})
				want(w.t, w.owner.Rot(w.Bucket, at), nil)
				w.succeed()
				w.owner.restore()
				w.owner.holds("photos", contents{"a": "final"})
			})
		})
	}
}
