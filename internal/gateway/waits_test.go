package gateway

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/object"
)

var (
	waitHomes = flag.Int("homes", 0, "how many homes TestWaits has")
	waitSeed  = flag.Uint64("sizes", 1, "the seed of its objects' sizes")
)

func (s *street) put(ctx context.Context, key string, data []byte) error {
	_, err := s.gateways[0].Put(ctx, "photos", key, nil, object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))})
	return err
}

// folder makes files whose sizes are spread around a median. Their names sort as their numbers do.
func folder(name string, count int, median, sigma float64) (keys []string, files [][]byte) {
	random := rand.New(rand.NewPCG(*waitSeed, uint64(count)))
	for n := range count {
		keys = append(keys, fmt.Sprintf("%s/%05d", name, n))
		files = append(files, fixture.RandomBytes(n, int(median*math.Exp(sigma*random.NormFloat64()))))
	}
	return keys, files
}

// job does something count times, width at once, and logs what that took.
func (s *street) job(name string, count, width int, do func(n int) error) {
	time.Sleep(2 * time.Second)
	var all errgroup.Group
	all.SetLimit(width)
	times := make([]time.Duration, count)
	began, sent, served := time.Now(), s.sent(s.members...), s.sent(s.laptops...)
	for n := range count {
		all.Go(func() error {
			defer func(began time.Time) { times[n] = time.Since(began) }(time.Now())
			return do(n)
		})
	}
	fixture.Must(s, all.Wait())
	slices.Sort(times)
	s.Logf("%-28s %6.2f s; each %4d ms, p90 %4d; members send %6d B for each, hosts %7d", name, time.Since(began).Seconds(),
		times[count/2].Milliseconds(), times[count*9/10].Milliseconds(), (s.sent(s.members...)-sent)/count, (s.sent(s.laptops...)-served)/count)
}

// download lists a folder through the second gateway, and fetches its files.
func (s *street) download(ctx context.Context, name, prefix string, width int, keys []string, files [][]byte) {
	_, err := s.gateways[1].List(ctx, "photos", object.Query{Prefix: prefix, Max: 1000})
	fixture.Must(s, err)
	s.job(name, len(keys), width, func(n int) error { return fetch(ctx, s.gateways[1], keys[n], files[n]) })
}

var errEnough = errors.New("the player has what it wants")

// impatient takes so many bytes, and no more.
type impatient int

func (w *impatient) Write(p []byte) (int, error) {
	if *w -= impatient(len(p)); *w <= 0 {
		return 0, errEnough
	}
	return len(p), nil
}

// With -homes 150 -v, this gives the simulated figures in journal/small-jobs-and-seeks.md.
func TestWaits(t *testing.T) {
	if *waitHomes == 0 {
		t.Skip("it only measures")
	}
	scene := func(name string, play func(context.Context, *street)) {
		t.Run(name, func(t *testing.T) {
			inStreet(t, *waitHomes, *waitHomes, 2, func(ctx context.Context, s *street) {
				time.Sleep(time.Minute) // the bucket's seats settle
				play(ctx, s)
			})
		})
	}
	scene("previews", func(ctx context.Context, s *street) {
		keys, files := folder("previews", 100, 140_000, 0.3)
		s.job("previews up, 1 at once", len(keys), 1, func(n int) error { return s.put(ctx, keys[n], files[n]) })
		s.download(ctx, "a gallery, 6 at once", "previews/", 6, keys, files)
	})
	scene("small", func(ctx context.Context, s *street) {
		for _, width := range []int{10, 64} {
			keys, files := folder(fmt.Sprint(width), 300+10*width, 5600, 1)
			s.job(fmt.Sprintf("%d files up, %d at once", len(keys), width), len(keys), width, func(n int) error { return s.put(ctx, keys[n], files[n]) })
			s.download(ctx, "and down", fmt.Sprint(width, "/"), width, keys, files)
		}
	})
	scene("film", func(ctx context.Context, s *street) {
		film := fixture.RandomBytes(0, 64<<20)
		fixture.Must(s, s.put(ctx, "film", film))
		time.Sleep(time.Minute)
		s.job("a seek's first MB", 4, 1, func(n int) error {
			from, player := int64(3-n)*13_000_000+1_234_567, impatient(1e6)
			o, err := s.gateways[1].Open(ctx, "photos", "film", func(o object.Object) (int64, int64) { return from, o.Size - from })
			if err == nil {
				err = o.WriteRange(ctx, &player, from, o.Size-from)
			}
			if errors.Is(err, errEnough) {
				return nil
			}
			return err
		})
		s.job("the whole film", 1, 1, func(int) error { return fetch(ctx, s.gateways[0], "film", film) })
	})
}
