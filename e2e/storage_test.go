//go:build unix

package e2e

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/e2e/coop"
)

func TestMain(m *testing.M) { coop.Main(m) }

var objectSizes = []int{0, 1, 1000, 70_000, 300_000, 2_500_000}

// fill stores objects of assorted sizes, and returns them by key.
func fill(t *testing.T, b *coop.Bucket, prefix string, count int) map[string][]byte {
	t.Helper()
	objects := map[string][]byte{}
	var puts errgroup.Group
	puts.SetLimit(4)
	for i := range count {
		key := fmt.Sprintf("%s/%d", prefix, i)
		content := coop.Random(b.Name+key, objectSizes[i%len(objectSizes)])
		objects[key] = content
		puts.Go(func() error { return b.Put(key, content) })
	}
	coop.Must(t, puts.Wait())
	return objects
}

func holdsAll(t *testing.T, b *coop.Bucket, objects map[string][]byte) {
	t.Helper()
	for key, content := range objects {
		b.Holds(key, content)
	}
}

// The home goes straight after the last acknowledgement, before third copies need exist, and nothing waits
// for the cooperative to notice.
func TestLosingAnyHome(t *testing.T) {
	t.Parallel()
	for home := 1; home <= 7; home++ {
		t.Run(fmt.Sprint("home", home), func(t *testing.T) {
			c := coop.Start(t)
			stored := map[string]map[string][]byte{}
			for _, name := range []string{"first", "second", "third"} {
				stored[name] = fill(t, c.Gateway(0).CreateBucket(name), "before", 12)
			}
			for _, laptop := range c.Home(fmt.Sprint("home", home)) {
				laptop.Destroy()
			}
			coop.Must(t, c.Gateway(0).Control().Post(t.Context(), "/v1/cache/drop", nil, nil))
			for name, objects := range stored {
				b := c.Gateway(0).Bucket(name)
				holdsAll(t, b, objects)
				holdsAll(t, b, fill(t, b, "after", 6))
				listed, err := b.List()
				if err != nil || len(listed) != 18 {
					t.Errorf("listed %d of 18 objects: %v", len(listed), err)
				}
			}
		})
	}
}

func TestOneHomeAwakeRefusesWritesAndRecovers(t *testing.T) {
	t.Parallel()
	c := coop.Start(t)
	b := c.Gateway(0).CreateBucket("night")
	before := fill(t, b, "before", 6)
	for _, laptop := range c.Hosts() {
		if laptop.Home != "home1" {
			laptop.Pause()
		}
	}
	var puts errgroup.Group
	for _, size := range []int{0, 1000, 20 << 20} {
		puts.Go(func() error {
			start := time.Now()
			err := b.Put(fmt.Sprint("refused", size), coop.Random("refused", size))
			took := time.Since(start)
			refusal, ok := errors.AsType[*http.ResponseError](err)
			if !ok || refusal.HTTPStatusCode() != 503 || took > 15*time.Second || !strings.Contains(err.Error(), "homes") {
				return fmt.Errorf("a PUT of %d bytes ended after %v with %v; want 503 within 15 s, about homes", size, took, err)
			}
			t.Logf("%d bytes, %v: %v", size, took.Round(time.Millisecond), refusal.Err)
			return nil
		})
	}
	coop.Must(t, puts.Wait())

	for _, laptop := range c.Hosts() {
		laptop.Resume()
	}
	coop.Eventually(t, time.Minute, func() error { return b.Put("morning", []byte("awake")) })
	holdsAll(t, b, before)
}

func etag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

func TestGatewaysAgree(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--gateways", "3")
	views := []*coop.Bucket{c.Gateway(0).CreateBucket("shared"), c.Gateway(1).Bucket("shared"), c.Gateway(2).Bucket("shared")}
	lists := func(t *testing.T, b *coop.Bucket, key, want string) {
		t.Helper()
		listed, err := b.List()
		if err != nil || listed[key] != want {
			t.Fatalf("%s is listed as %q, want %q: %v", key, listed[key], want, err)
		}
	}

	for i := range 30 { // each change is seen at once elsewhere
		writer, reader := views[i%3], views[(i+1)%3]
		if i%5 == 4 {
			coop.Must(t, writer.Delete("turns"))
			if _, err := reader.Get("turns"); !errors.As(err, new(*types.NoSuchKey)) {
				t.Fatalf("reading a deleted object: %v", err)
			}
			lists(t, reader, "turns", "")
			continue
		}
		content := coop.Random(fmt.Sprint(i), 50_000)
		coop.Must(t, writer.Put("turns", content))
		reader.Holds("turns", content)
		lists(t, reader, "turns", etag(content))
	}

	for round := range 10 { // a race has one winner
		written := map[string]bool{}
		var puts errgroup.Group
		for i := range 6 {
			content := coop.Random(fmt.Sprint(round, "-", i), 50_000)
			written[etag(content)] = true
			puts.Go(func() error { return views[i%3].Put("race", content) })
		}
		coop.Must(t, puts.Wait())
		winner, err := views[round%3].Get("race")
		if err != nil || !written[etag(winner)] {
			t.Fatalf("round %d: the winner is none of its writes: %v", round, err)
		}
		for _, view := range views {
			view.Holds("race", winner)
			lists(t, view, "race", etag(winner))
		}
	}
}

func TestHostsHoldNoPlaintext(t *testing.T) {
	t.Parallel()
	const bucket, key, value, content = "telltale-bucket", "telltale-name", "telltale-metadata", "telltale-content"
	c := coop.Start(t)
	b := c.Gateway(0).CreateBucket(bucket)
	metadata := map[string]string{"telltale-field": value}
	big := bytes.Repeat([]byte(content), 200_000)
	for i, body := range [][]byte{[]byte(content), big} {
		_, err := b.Client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &b.Name, Key: aws.String(fmt.Sprint(key, i)), Body: bytes.NewReader(body), Metadata: metadata, ContentType: aws.String(value),
		})
		coop.Must(t, err)
	}
	upload, err := b.Client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &b.Name, Key: aws.String(key), Metadata: metadata})
	coop.Must(t, err)
	_, err = b.Client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: &b.Name, Key: aws.String(key), UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(big),
	})
	coop.Must(t, err)
	coop.Must(t, b.Delete(key+"0"))

	digest := md5.Sum(big) // which would tell a host whether it holds a known file
	needles := [][]byte{digest[:], []byte(hex.EncodeToString(digest[:]))}
	for _, text := range []string{"telltale", hex.EncodeToString([]byte("telltale")), base64.StdEncoding.EncodeToString([]byte("telltale-"))} {
		needles = append(needles, []byte(text))
	}
	places := []string{filepath.Join(c.Dir, "logs")}
	for _, laptop := range c.Hosts() {
		laptop.Kill()
		places = append(places, laptop.Dir)
	}
	var searched int
	for _, place := range places {
		coop.Must(t, filepath.WalkDir(place, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			data, err := os.ReadFile(path)
			searched += len(data)
			data = append(data, strings.TrimPrefix(path, place)...)
			for _, needle := range needles {
				if bytes.Contains(data, needle) {
					t.Errorf("%s holds %q", path, needle)
				}
			}
			return err
		}))
	}
	if searched < 4*len(big) {
		t.Errorf("searched %d bytes, which is less than two copies of what was stored", searched)
	}
}
