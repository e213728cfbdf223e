package versioning

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The listing is held up after each of its calls in turn, while more versions are made than its page can hold.
func TestAPageOfVersionsBeginsWithTheLatestWhileMoreAreMade(t *testing.T) {
	const mostCalls, madeMeanwhile = 7, 6
	inStreet(t, 3, versioned, func(s street) {
		reader := s.device("owner", nil)
		for passed := range int64(mostCalls) {
			key := fmt.Sprint("k", passed, "/")
			s.put(key, "first")
			query := object.VersionQuery{Query: object.Query{Prefix: key, Max: 2}}
			time.Sleep(time.Second)
			_, err := reader.ListVersions(s.t.Context(), bucket, query) // so that the next makes only the calls that it must
			s.must(err)
			time.Sleep(10 * delay)
			var calls atomic.Int64
			made := make(chan struct{})
			hold := func(from identity.Key, _ rpc.Call) error {
				if from == reader.seats.Key && calls.Add(1) > passed {
					<-made
				}
				return nil
			}
			s.intercept.Store(&hold)
			var page object.VersionPage
			var listing sync.WaitGroup
			listing.Go(func() { page, err = reader.ListVersions(s.t.Context(), bucket, query) })
			time.Sleep(10 * delay)
			for i := range madeMeanwhile {
				s.put(key, fmt.Sprint(i))
			}
			close(made)
			listing.Wait()
			s.must(err)
			if len(page.Versions) == 0 {
				s.t.Errorf("held after %d calls: no version is listed", passed)
			}
			for i, version := range page.Versions {
				if version.Latest != (i == 0) {
					s.t.Errorf("held after %d calls: version %d has Latest %t", passed, i, version.Latest)
				}
			}
		}
	})
}
