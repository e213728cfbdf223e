package versioning

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

const racingDevices, racingClients, racingWrites = 6, 3, 3

// race has every client of every device make its writes, on lines whose delays vary.
func (s street) race(write func(d device, value string) error) {
	s.Net.SetDelayFunc(func(_, _ identity.Key) time.Duration { return delay + rand.N(5*delay) })
	var clients sync.WaitGroup
	for i := range racingDevices {
		d := s.device("owner", nil)
		for j := range racingClients {
			clients.Go(func() {
				for k := range racingWrites {
					if err := write(d, fmt.Sprint(i, j, k)); err != nil {
						s.t.Error(err)
					}
				}
			})
		}
	}
	clients.Wait()
}

func TestWritesThatRaceEachMakeOneVersion(t *testing.T) {
	long(t)
	inStreet(t, 5, versioned, func(s street) {
		ctx := s.t.Context()
		s.race(func(d device, value string) error {
			_, err := d.Put(ctx, bucket, "k", nil, body(value))
			return err
		})
		page, err := s.owner.ListVersions(ctx, bucket, object.VersionQuery{Query: object.Query{Max: 1000}})
		s.must(err)
		if wanted := racingDevices * racingClients * racingWrites; len(page.Versions) != wanted {
			s.t.Fatalf("%d writes made %d versions", wanted, len(page.Versions))
		}
	})
}

func TestOnlyAConditionalWriteIsRefusedForARace(t *testing.T) {
	long(t)
	inStreet(t, 5, plain, func(s street) {
		ctx := s.t.Context()
		s.put("k", "first")
		s.race(func(d device, value string) (err error) {
			switch rand.IntN(3) {
			case 0:
				_, err = d.Put(ctx, bucket, "k", nil, body(value))
			case 1:
				_, err = d.SetTags(ctx, bucket, "k", "", "a=b")
			default:
				_, err = d.If(func(*object.Object) error { return nil }).Put(ctx, bucket, "k", nil, body(value))
				if errors.Is(err, object.ErrConflict) {
					return nil
				}
			}
			return err
		})
	})
}
