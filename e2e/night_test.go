//go:build unix

package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
)

// This test shows whether three homes serve a night on real processes. It is off because it takes five minutes.
// Run it after a change to parking or seats (journal/index-nights.md).
var nightProgram = flag.String("night", "", "the keyroute program with which to run TestThreeHomesCarryTheNight, which takes five minutes")

// Seven of ten homes fall asleep one by one. Then each sleeper in turn wakes, and relieves the home that has been awake for longest.
func TestThreeHomesCarryTheNight(t *testing.T) {
	if *nightProgram == "" {
		t.Skip("needs -night")
	}
	const lidGap, patience = 12 * time.Second, 5 * time.Second
	c := coop.StartWith(t, *nightProgram, "demo", "--homes", "10", "--laptops-per-home", "1")
	var buckets []*coop.Bucket
	for i := range 8 {
		buckets = append(buckets, c.Gateway(0).CreateBucket(fmt.Sprint("bucket-", i)))
		coop.Must(t, buckets[i].Put("kept", nil))
	}
	time.Sleep(time.Minute)
	var asked, served atomic.Int32
	lid := func(move func()) {
		move()
		next := time.After(lidGap)
		time.Sleep(lidGap - patience)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		var requests sync.WaitGroup
		for _, b := range buckets {
			requests.Go(func() {
				_, err := b.Client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.Name, Key: aws.String("kept")})
				if err == nil {
					_, err = b.Client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.Name, Key: aws.String("written")})
				}
				if asked.Add(1); err == nil {
					served.Add(1)
				}
			})
		}
		requests.Wait()
		<-next
	}
	hosts := c.Hosts()
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	defer func() {
		for _, h := range hosts {
			h.Resume()
		}
	}()
	for _, h := range hosts[:7] {
		lid(h.Pause)
	}
	t.Logf("evening: %d of %d served", served.Swap(0), asked.Swap(0))
	for i, h := range hosts[:7] {
		lid(h.Resume)
		lid(hosts[(7+i)%len(hosts)].Pause)
	}
	if t.Logf("night: %d of %d served", served.Load(), asked.Load()); served.Load() < asked.Load() {
		t.Fail()
	}
}
