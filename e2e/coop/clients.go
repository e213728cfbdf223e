//go:build unix

package coop

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/internal/need"
)

// Bucket is a bucket as seen through one gateway. Nothing is retried, so a test sees every refusal.
type Bucket struct {
	Name   string
	Client *s3.Client
	t      testing.TB
}

// Bucket names a bucket, which need not exist.
func (n *Node) Bucket(name string) *Bucket {
	env := n.coop.Env
	return &Bucket{Name: name, t: n.coop.t, Client: s3.New(s3.Options{
		BaseEndpoint: &n.S3Endpoint, Region: env["AWS_REGION"], UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"], ""),
	})}
}

// CreateBucket makes a bucket.
func (n *Node) CreateBucket(name string) *Bucket {
	n.coop.t.Helper()
	b := n.Bucket(name)
	_, err := b.Client.CreateBucket(b.t.Context(), &s3.CreateBucketInput{Bucket: &name})
	Must(b.t, err)
	return b
}

// Put stores an object.
func (b *Bucket) Put(key string, content []byte) error {
	_, err := b.Client.PutObject(b.t.Context(), &s3.PutObjectInput{Bucket: &b.Name, Key: &key, Body: bytes.NewReader(content)})
	return err
}

// Publish stores an object and returns a presigned URL of it.
func (b *Bucket) Publish(key, contentType, content string) string {
	b.t.Helper()
	Must(b.t, b.Put(key, []byte(content)))
	link, err := s3.NewPresignClient(b.Client).PresignGetObject(b.t.Context(), &s3.GetObjectInput{Bucket: &b.Name, Key: &key, ResponseContentType: &contentType})
	Must(b.t, err)
	return link.URL
}

// Get fetches an object.
func (b *Bucket) Get(key string) ([]byte, error) {
	o, err := b.Client.GetObject(b.t.Context(), &s3.GetObjectInput{Bucket: &b.Name, Key: &key})
	if err != nil {
		return nil, err
	}
	defer o.Body.Close()
	return io.ReadAll(o.Body)
}

// Holds ends the test unless the object has this content.
func (b *Bucket) Holds(key string, want []byte) {
	b.t.Helper()
	if got, err := b.Get(key); err != nil {
		b.t.Fatalf("reading %s: %v", key, err)
	} else if !bytes.Equal(got, want) {
		b.t.Fatalf("%s holds %d bytes %.20q, want %d bytes %.20q", key, len(got), got, len(want), want)
	}
}

// Delete removes an object.
func (b *Bucket) Delete(key string) error {
	_, err := b.Client.DeleteObject(b.t.Context(), &s3.DeleteObjectInput{Bucket: &b.Name, Key: &key})
	return err
}

// List returns the ETag of every object, by key.
func (b *Bucket) List() (map[string]string, error) {
	etags := map[string]string{}
	for pages := s3.NewListObjectsV2Paginator(b.Client, &s3.ListObjectsV2Input{Bucket: &b.Name}); pages.HasMorePages(); {
		page, err := pages.NextPage(b.t.Context())
		if err != nil {
			return nil, err
		}
		for _, o := range page.Contents {
			etags[*o.Key] = *o.ETag
		}
	}
	return etags, nil
}

// Stream returns endless random bytes that follow from the seed.
func Stream(seed string) io.Reader { return rand.NewChaCha8(sha256.Sum256([]byte(seed))) }

// Random returns the start of Stream.
func Random(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = Stream(seed).Read(data) // it never fails
	return data
}

// Need skips the test unless the programs are on PATH.
func Need(t testing.TB, programs ...string) {
	t.Helper()
	need.Programs(t, programs...)
}

// Command prepares an S3 client program. Its environment has the demo's exports and a home of its own, and
// none of the user's, so that it can reach no other service.
func (c *Coop) Command(program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), program, args...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + c.Dir, "TMPDIR=" + os.TempDir(), "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
	}
	for name, value := range c.Env {
		command.Env = append(command.Env, name+"="+value)
	}
	return command
}

// Run runs a command, which must succeed, and returns its standard output.
func Run(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	command.Stderr = &stderr
	out, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", command.Args, err, out, stderr.Bytes())
	}
	return string(out)
}
