//go:build unix

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"keyroute.example/keyroute/e2e/coop"
)

// eachRelease runs a test on a village that a program of an earlier protocol has founded.
func eachRelease(t *testing.T, timers map[string]string, test func(v *village)) {
	coop.Program(t)
	t.Parallel()
	// Parallel subtests would queue behind every other test, and these take longest.
	var running sync.WaitGroup
	defer running.Wait()
	run := func(name string, test func(*testing.T)) { running.Go(func() { t.Run(name, test) }) }
	for name, commit := range coop.Releases {
		if name < "0.5" {
			run(name, func(t *testing.T) { test(foundedBy(t, commit, timers)) })
		}
	}
}

// foundedBy builds a release, and has it found a village.
func foundedBy(t *testing.T, commit string, timers map[string]string) *village {
	v := (&village{t: t, release: coop.Released(t, commit)}).agree()
	for _, laptop := range v.laptops {
		laptop.set(map[string]any{"timers": timers})
	}
	v.meet()
	// On a busy machine, a released program can take longer to find the laptops than one of its requests waits.
	for _, person := range v.people {
		coop.Eventually(t, time.Minute, func() error {
			_, err := person.s3().ListBuckets(t.Context(), &s3.ListBucketsInput{})
			return err
		})
	}
	return v
}

// upgrade kills a node and starts this checkout's program on its directory.
func (m *machine) upgrade() {
	m.kill()
	m.program = ""
	m.start()
}

// withMostLaptops reports whether most laptops run the same program as this machine.
func (m *machine) withMostLaptops() bool {
	same := 0
	for _, laptop := range m.laptops {
		if laptop.program == m.program {
			same++
		}
	}
	return 2*same > len(m.laptops)
}

// isRefused checks that a machine that is cut off from most laptops neither stores nor answers, not even "no such key".
func (m *machine) isRefused(bucket, key string, content []byte) {
	m.t.Helper()
	stored := make(chan error)
	go func() { stored <- m.put(bucket, key, content) }() // each refusal takes many seconds
	_, err := m.s3().HeadObject(m.t.Context(), &s3.HeadObjectInput{Bucket: &bucket, Key: aws.String("note")})
	if <-stored == nil {
		m.t.Fatalf("%s stored %q without most laptops", m.name, key)
	}
	if answer, ok := errors.AsType[*smithyhttp.ResponseError](err); !ok || answer.HTTPStatusCode() != http.StatusServiceUnavailable {
		m.t.Fatalf("%s answered a HEAD without most laptops: %v", m.name, err)
	}
}

// holdsExactly waits for the bucket to answer, and compares its listing and every object with want.
func (m *machine) holdsExactly(bucket string, want map[string][]byte) {
	m.t.Helper()
	var listed *s3.ListObjectsV2Output
	coop.Eventually(m.t, time.Minute, func() (err error) {
		listed, err = m.s3().ListObjectsV2(m.t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket})
		return err
	})
	var keys []string
	for _, o := range listed.Contents {
		keys = append(keys, *o.Key)
	}
	if wantKeys := slices.Sorted(maps.Keys(want)); !slices.Equal(keys, wantKeys) {
		m.t.Fatalf("%s lists %q in %s, want %q", m.name, keys, bucket, wantKeys)
	}
	for key, content := range want {
		m.holds(bucket, key, content)
	}
}

// beginUpload stores the parts of a multipart upload, and returns the request that completes it.
func (m *machine) beginUpload(bucket, key string, parts ...[]byte) *s3.CompleteMultipartUploadInput {
	m.t.Helper()
	upload, err := m.s3().CreateMultipartUpload(m.t.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key})
	coop.Must(m.t, err)
	stored := &types.CompletedMultipartUpload{}
	for i, content := range parts {
		number := aws.Int32(int32(i + 1))
		part, err := m.s3().UploadPart(m.t.Context(), &s3.UploadPartInput{
			Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(content),
		})
		coop.Must(m.t, err)
		stored.Parts = append(stored.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	return &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: stored}
}

// A release stores one of everything. Then the nodes upgrade one by one, as a cooperative's do. Meanwhile those of
// each protocol take the others for silent: the old side works while it has most laptops, and a side with few refuses.
func TestUpgradeOneNodeAtATime(t *testing.T) {
	// With these, each step is days of silence to the hosts that judge, collect and repair.
	days := map[string]string{"repair_wait": "6s", "reconcile": "10s", "generation": "20s", "collect_grace": "5s"}
	eachRelease(t, days, func(v *village) {
		t, ctx := v.t, v.t.Context()
		ann, bob, cat := v.people[0], v.people[1], v.people[2]
		album, film := aws.String("album"), coop.Random("film", 6<<20)
		want := map[string][]byte{"empty": nil, "note": []byte("second"), "photo": coop.Random("photo", 1_500_000)}
		ann.store(*album, "note", []byte("first"))
		for key, content := range want {
			coop.Must(t, ann.put(*album, key, content))
		}
		coop.Must(t, ann.put(*album, "source", film[:300_000]))
		_, err := ann.s3().CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: album, Key: aws.String("copy"), CopySource: aws.String("album/source"),
			MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"place": "beach"},
		})
		coop.Must(t, err)
		_, err = ann.s3().DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: album, Key: aws.String("source")})
		coop.Must(t, err)
		_, err = ann.s3().CompleteMultipartUpload(ctx, ann.beginUpload(*album, "film", film[:5<<20], film[5<<20:]))
		coop.Must(t, err)
		unfinished := ann.beginUpload(*album, "unfinished", film[:200_000])
		want["copy"], want["film"] = film[:300_000], film

		share := func(m *machine) string {
			return lastWord(m.run("bucket", "accept", ann.run("bucket", "share", *album, m.name, "--write")))
		}
		bobs, cats := share(bob), share(cat)
		want["from cat"] = []byte("under the first key")
		coop.Must(t, cat.put(cats, "from cat", want["from cat"]))
		ann.run("bucket", "unshare", *album, "cat")
		ann.run("key", "add", "editor", "--bucket", *album)
		dan := v.machine("dan")
		v.vote(v.people, "vouch", lastCode(dan.setUp("join", "--name", "Dan", "--s3", "127.0.0.1:0", ann.run("invite"))))

		// Ann is ahead of most laptops for a while, and Bob is behind them.
		buckets := map[*machine]string{ann: *album, bob: bobs}
		var unsure []string // keys whose writes failed, and so may or may not be there
		for _, next := range []*machine{v.laptops[0], ann, v.laptops[1], cat, v.laptops[2], bob} {
			next.upgrade()
			for _, laptop := range v.laptops { // its port is new
				if laptop != next {
					next.swapTickets(laptop)
				}
			}
			for writer, bucket := range buckets {
				key := fmt.Sprintf("by %s after %s", writer.name, next.name)
				content := coop.Random(key, 100_000)
				if !writer.withMostLaptops() {
					writer.isRefused(bucket, key, content)
					continue
				}
				if writer.program == "" && v.laptops[2].program != "" {
					// The upgraded laptops have restarted, so they may wait for the last one before they trust their disks.
					if writer.put(bucket, key, content) != nil {
						unsure = append(unsure, key)
						continue
					}
				}
				want[key] = content
				coop.Eventually(t, time.Minute, func() error { return writer.put(bucket, key, content) })
				for _, key := range unsure {
					_, err = writer.s3().DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
					coop.Must(t, err)
				}
				writer.holdsExactly(bucket, want)
			}
			if next == ann {
				for _, command := range []string{"status", "doctor"} {
					ann.sees("older Keyroute, and exchange no data with this device: bob-laptop, cat-laptop. Upgrade them.", command)
				}
				ann.refuses("Upgrade instead of rescuing", "rescue")
			}
			if cat.put(cats, "revoked", nil) == nil {
				t.Fatalf("Cat writes again after %s's upgrade", next.name)
			}
		}
		for writer, bucket := range buckets {
			writer.holdsExactly(bucket, want)
		}

		_, err = ann.s3().CompleteMultipartUpload(ctx, unfinished)
		coop.Must(t, err)
		want["unfinished"] = film[:200_000]
		head, err := ann.s3().HeadObject(ctx, &s3.HeadObjectInput{Bucket: album, Key: aws.String("copy")})
		if err != nil || head.Metadata["place"] != "beach" {
			t.Errorf("the copy's metadata: %v, %v", head, err)
		}
		ann.prints("editor", "key", "list")
		bob.prints("Dan", "members")

		v.release = ""
		again := v.machine("ann-again")
		again.setUp("recover", "--phrase-file", ann.phrase, "--s3", "127.0.0.1:0", v.laptops[1].run("ticket"))
		again.start()
		again.holdsExactly(*album, want)

		// Ann's first device is stolen in the middle of an upload. The release's policy and records are of era 0.
		want["across"], want["era 1"] = film[:100_000], []byte("under the new key")
		across := ann.beginUpload(*album, "across", want["across"])
		again.prints("may read and write album", "device", "revoke", "--yes", ann.name, "--phrase-file", ann.phrase)
		ann.kill()
		_, err = again.s3().CompleteMultipartUpload(ctx, across)
		coop.Must(t, err)
		coop.Eventually(t, refusalLimit, func() error { return bob.put(bobs, "era 1", want["era 1"]) })
		bob.holdsExactly(bobs, want)
		again.kill()
		ann.recovered("from-the-phrase").holdsExactly(*album, want)
	})
}

// Here no old node is left running, so everything comes from the old disks, whose partitions were rescued.
func TestUpgradeAllAtOnceAfterARescue(t *testing.T) {
	eachRelease(t, map[string]string{}, func(v *village) {
		t, ann := v.t, v.people[0]
		want := map[string][]byte{"before": coop.Random("before", 300_000), "after": coop.Random("after", 300_000)}
		ann.store("photos", "before", want["before"])
		ann.sees("1 confirmed in three homes", "status")
		v.laptops[2].kill()
		restartAll := func(restart func(*machine)) {
			for _, m := range slices.Clone(v.running) {
				m.kill()
			}
			for i, m := range slices.Concat(v.laptops[:2], v.people) {
				if restart(m); i > 0 {
					m.swapTickets(v.laptops[0])
				}
			}
		}
		restartAll((*machine).start)
		ann.sees("cat-laptop", "rescue")
		v.signRescue()
		coop.Eventually(t, time.Minute, func() error { return ann.put("photos", "after", want["after"]) })

		restartAll((*machine).upgrade)
		// For all that the others know, the laptop that is off holds a later rescue.
		ann.isRefused("photos", "refused", nil)
		time.Sleep(30 * time.Second) // for which laptops wait before they say so
		ann.sees("revoke any that are gone for good", "status")
		cat := v.people[2]
		cat.run("device", "revoke", "--yes", "cat-laptop", "--phrase-file", cat.phrase)
		ann.holdsExactly("photos", want)
		upgraded := time.Now().Format(time.RFC3339Nano)
		coop.Must(t, ann.put("photos", "upgraded", nil))

		// The release's records say nothing of when they were taken, and are kept like any others.
		coop.Must(t, ann.put("photos", "before", []byte("encrypted")))
		ann.prints("before release 0.5", "history", "photos/before")
		ann.run("undo", "photos", "--to", upgraded)
		ann.holdsExactly("photos", want)
	})
}
