//go:build unix

package releases

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/lab/process"
)

var (
	homes   = flag.String("homes", "3", "in the cooperative")
	objects = flag.Int("objects", 40, "that the release stores")
	step    = flag.Float64("step", 1.5, "by which each start may last longer than the one before")
)

func TestMain(m *testing.M) { coop.Main(m) }

// interrupt cuts a node's power ever later in its first start, until it has had time to become ready.
func interrupt(t *testing.T, n *coop.Node) (cuts int) {
	log := filepath.Join(t.TempDir(), "log")
	for life := 10 * time.Millisecond; life < 5*time.Second; life = time.Duration(float64(life) * *step) {
		p, err := process.Start(exec.Command(n.Argv[0], n.Argv[1:]...), log, (*exec.Cmd).Start)
		coop.Must(t, err)
		time.Sleep(life)
		client, err := control.Dial(n.Dir)
		ready := err == nil && client.Ready(t.Context()) == nil
		if crash := p.Crash(); crash != "" {
			t.Fatalf("after %d cuts, %s %s", cuts, n.Name, crash)
		}
		p.End(syscall.SIGKILL)
		coop.Must(t, lineage.Reboot(lineage.Memory(), filepath.Join(n.Dir, "index")))
		cuts++
		if ready {
			break
		}
	}
	return cuts
}

// beginUpload stores the parts of a multipart upload, and returns the request that completes it.
func beginUpload(t *testing.T, b *coop.Bucket, key string, content []byte) *s3.CompleteMultipartUploadInput {
	upload, err := b.Client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: &b.Name, Key: &key, ContentType: aws.String("video/mp4"), Metadata: map[string]string{"place": "beach"},
	})
	coop.Must(t, err)
	stored := &types.CompletedMultipartUpload{}
	for data := range slices.Chunk(content, 5<<20) {
		number := aws.Int32(int32(len(stored.Parts) + 1))
		part, err := b.Client.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: &b.Name, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(data),
		})
		coop.Must(t, err)
		stored.Parts = append(stored.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	return &s3.CompleteMultipartUploadInput{
		Bucket: &b.Name, Key: &key, UploadId: upload.UploadId, MultipartUpload: stored,
	}
}

func holdsExactly(t *testing.T, b *coop.Bucket, want map[string][]byte) {
	t.Helper()
	var listed map[string]string
	coop.Eventually(t, 2*time.Minute, func() (err error) {
		listed, err = b.List()
		return err
	})
	if !slices.Equal(slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(want))) {
		t.Fatalf("%d objects were stored, and the listing is %v", len(want), listed)
	}
	for key, content := range want {
		b.Holds(key, content)
	}
}

// Each node loses power again and again during its first start. The first laptop then sleeps while the others upgrade.
func TestAnInterruptedUpgradeLosesNothing(t *testing.T) {
	program := coop.Program(t)
	for name, commit := range coop.Releases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := coop.StartWith(t, coop.Released(t, commit), "demo", "--homes", *homes, "--laptops-per-home", "1",
				"--gateways", "1")
			b, film := c.Gateway(0).CreateBucket("album"), coop.Random("film", 9<<20)
			want := map[string][]byte{"film": film}
			for i := range *objects {
				key := fmt.Sprintf("photo %d", i)
				want[key] = coop.Random(key, i%40*1000)
				coop.Must(t, b.Put(key, want[key]))
			}
			coop.Must(t, b.Delete("photo 1"))
			delete(want, "photo 1")
			_, err := b.Client.CompleteMultipartUpload(t.Context(), beginUpload(t, b, "film", film))
			coop.Must(t, err)
			unfinished := beginUpload(t, b, "unfinished", film[:6<<20])

			sleeper := c.Hosts()[0]
			for _, n := range append(c.Hosts(), c.Gateway(0)) {
				n.Kill()
				n.Argv[0] = program
				t.Logf("%s lost power %d times", n.Name, interrupt(t, n))
				n.Launch()
				if n == sleeper {
					n.Pause()
					want["meanwhile"] = []byte("stored by the laptops that have yet to upgrade")
					coop.Eventually(t, time.Minute, func() error { return b.Put("meanwhile", want["meanwhile"]) })
				}
			}
			sleeper.Resume()
			holdsExactly(t, b, want)
			_, err = b.Client.CompleteMultipartUpload(t.Context(), unfinished)
			coop.Must(t, err)
			want["unfinished"] = film[:6<<20]
			b.Holds("unfinished", want["unfinished"])

			t.Run("the changelog's step to sign old objects", func(t *testing.T) { signAll(t, c.In(t), want) })
		})
	}
}

func signAll(t *testing.T, c *coop.Coop, want map[string][]byte) {
	coop.Need(t, "aws")
	b := c.Gateway(0).Bucket("album")
	coop.Run(t, c.Command("aws", "--endpoint-url", c.Gateway(0).S3Endpoint,
		"s3", "cp", "s3://album", "s3://album", "--recursive", "--storage-class", "STANDARD"))
	holdsExactly(t, b, want)
	for _, key := range []string{"film", "unfinished", "meanwhile"} {
		var at control.Location
		coop.Must(t, c.Gateway(0).Control().Get(t.Context(), "/v1/locate?bucket=album&key="+key, &at))
		if at.Blocks[0].Size != seal.SealedSize(min(len(want[key]), format.PlainBlock)) {
			t.Errorf("the first block of %s has no room for signatures", key)
		}
	}
	head, err := b.Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &b.Name, Key: aws.String("film")})
	coop.Must(t, err)
	if *head.ContentType != "video/mp4" || head.Metadata["place"] != "beach" {
		t.Errorf("the film's type is %s, and its metadata %v", *head.ContentType, head.Metadata)
	}
}
