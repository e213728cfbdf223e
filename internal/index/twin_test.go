package index_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// One seat has the body from before the seats moved. The write is doubted, as its device has been revoked since.
func TestAWriteThatWasSignedTwiceIsReadFromAnyTwoSeats(t *testing.T) {
	for _, size := range []int{1, wire.SmallRecord} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				r, generation := s.next(s.gw, "a", "1")
				r.Detail = []byte(strings.Repeat("x", size))
				_, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation)
				s.want(err, nil)
				stored, err := s.gw.Get(s.t.Context(), s.Bucket, name("a"))
				s.want(err, nil)
				stored.Record.Taken -= time.Minute.Milliseconds()
				first, err := record.Sign(s.gw.Member, s.Bucket, stored.Record, generation, nil)
				s.want(err, nil)
				seats := s.Seats()
				s.want(seats[0].Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error {
					tx.Replace(record.Item{Key: first.Key})
					tx.Replace(first)
					return nil
				}), nil)
				s.replaceGateway()
				seats[1].Sleep()
				for range 3 {
					s.expect(s.gw, "a", "1")
					time.Sleep(time.Minute)
				}
			})
		})
	}
}
