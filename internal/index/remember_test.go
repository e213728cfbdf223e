package index_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
)

func TestAFewLargeRecordsAreRemembered(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		for i := range 5 {
			reserved, err := s.gw.Reserve(s.t.Context(), s.Bucket, name(fmt.Sprint(i)))
			s.want(err, nil)
			r := index.Record{Entry: index.Entry{Name: name(fmt.Sprint(i)), Stamp: reserved.Stamp}}
			r.Detail = []byte(strings.Repeat("x", 1<<20))
			_, err = s.gw.Put(s.t.Context(), s.Bucket, r, s.Latest().Generation)
			s.want(err, nil)
		}
		remembered := func(key string) (atOnce bool) {
			began := time.Now()
			hint := func(index.Record) { atOnce = atOnce || time.Since(began) == 0 }
			_, err := s.gw.GetHinted(s.t.Context(), s.Bucket, name(key), hint)
			s.want(err, nil)
			return atOnce
		}
		if !remembered("4") || remembered("0") {
			s.t.Error("want the last record in memory, and not the first")
		}
	})
}
