//go:build unix

package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/lab/history"
)

func TestABucketIsSharedWithEveryoneByOneCommand(t *testing.T) {
	v := found(t)
	ann, bob, cat := v.people[0], v.people[1], v.people[2]
	ann.store("album", "first", []byte("ann's"))
	code := ann.run("bucket", "share", "album", "--all", "--write")
	var shared string
	for _, m := range []*machine{bob, cat} {
		words := strings.Fields(m.run("bucket", "accept", code))
		shared = words[len(words)-1]
		m.holds(shared, "first", []byte("ann's"))
	}
	coop.Must(t, bob.put(shared, "second", []byte("bob's")))
	cat.holds(shared, "second", []byte("bob's"))
	ann.prints("Every member", "bucket", "access", "album")
	ann.prints("shared with nobody", "bucket", "unshare", "album", "--all")
	if bob.put(shared, "third", nil) == nil {
		t.Error("a member still writes")
	}
	ann.holds("album", "second", []byte("bob's"))
}

// Three devices make, fill, empty and delete one bucket, while one of them is stopped now and then.
func TestBucketsAreMadeAndDeletedAtomically(t *testing.T) {
	c := coop.Start(t, "--homes", "3", "--laptops-per-home", "1", "--gateways", "3")
	verbs := []history.Verb{history.CreateBucket, history.DeleteBucket, history.Put, history.Delete, history.Delete, history.Get}
	var (
		clock    atomic.Int64
		mu       sync.Mutex
		requests []history.BucketRequest
		devices  sync.WaitGroup
	)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range 3 {
		b, random := c.Gateway(i).Bucket("contested"), rand.New(rand.NewPCG(1, uint64(i)))
		devices.Go(func() {
			for ctx.Err() == nil {
				r := history.BucketRequest{Verb: verbs[random.IntN(len(verbs))], Began: clock.Add(1)}
				r.Answer = answerOf(perform(t, b, &r))
				r.Ended = clock.Add(1)
				mu.Lock()
				requests = append(requests, r)
				mu.Unlock()
			}
		})
	}
	for range 3 {
		time.Sleep(1500 * time.Millisecond)
		c.Gateway(0).Pause()
		time.Sleep(2500 * time.Millisecond)
		c.Gateway(0).Resume()
	}
	stop()
	devices.Wait()
	done := map[history.Verb]int{}
	for _, r := range requests {
		if r.Answer == history.Done {
			done[r.Verb]++
		}
	}
	if decided, err := history.CheckBucket(requests, time.Minute); err != nil || !decided || done[history.DeleteBucket] == 0 || done[history.Put] == 0 {
		t.Fatalf("decided: %v; acknowledged: %v; %v", decided, done, err)
	}
	t.Logf("%d requests; acknowledged: %v", len(requests), done)
}

func perform(t *testing.T, b *coop.Bucket, r *history.BucketRequest) (err error) {
	switch r.Verb {
	case history.CreateBucket:
		_, err = b.Client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &b.Name})
	case history.DeleteBucket:
		_, err = b.Client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &b.Name})
	case history.Put:
		r.Value = uint64(r.Began)
		err = b.Put("k", fmt.Append(nil, r.Value))
	case history.Delete:
		err = b.Delete("k")
	default:
		var content []byte
		content, err = b.Get("k")
		r.Value, _ = strconv.ParseUint(string(content), 10, 64) // zero if the key is absent
	}
	return err
}

func answerOf(err error) history.Answer {
	code := ""
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		code = refusal.ErrorCode()
	}
	switch {
	case err == nil, code == "NoSuchKey":
		return history.Done
	case code == "NoSuchBucket":
		return history.NoBucket
	case code == "BucketAlreadyOwnedByYou":
		return history.Exists
	case code == "BucketNotEmpty":
		return history.NotEmpty
	}
	return history.Unknown
}
