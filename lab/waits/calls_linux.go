package waits

// These are the tasks that make their own requests, in place of a client's.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/lab/run"
)

const (
	clipRange = 1 << 20
	// albumPage is the keys in a page of an album, and in one folder of the files.
	albumPage = 100
	// fillWidth is how many PUTs fill a bucket at once.
	fillWidth = 64
)

var errWrongAnswer = errors.New("other bytes or names came back")

// watch asks for the rest of a file, as a player does: from its start, or from anywhere in its first nine tenths.
// It hangs up after so many bytes.
func watch(seek bool, length int64) func(context.Context, *member) error {
	return func(ctx context.Context, m *member) error {
		var offset int64
		if seek {
			offset = rand.Int64N(m.bytes - m.bytes/10)
		}
		return m.compare(ctx, fmt.Sprintf("bytes=%d-", offset), offset, length)
	}
}

func fetchRange(ctx context.Context, m *member) error {
	offset := rand.Int64N(max(1, m.bytes/clipRange)) * clipRange
	return m.compare(ctx, fmt.Sprintf("bytes=%d-%d", offset, offset+clipRange-1), offset, clipRange)
}

// compare asks for a range of the first file, and compares so many bytes of the answer with it.
func (m *member) compare(ctx context.Context, asked string, offset, length int64) error {
	file, err := os.Open(filepath.Join(m.dir, "files", first))
	if err != nil {
		return err
	}
	defer file.Close()
	want, err := io.ReadAll(io.NewSectionReader(file, offset, length))
	if err != nil {
		return err
	}
	request := &s3.GetObjectInput{Bucket: new(m.bucket()), Key: new(first), Range: &asked}
	reply, err := m.gateway.S3().GetObject(ctx, request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	got := make([]byte, len(want))
	_, err = io.ReadFull(reply.Body, got)
	if err == nil && !bytes.Equal(got, want) {
		return errWrongAnswer
	}
	return err
}

func putFirst(ctx context.Context, m *member) error {
	data, err := os.ReadFile(filepath.Join(m.dir, "files", first))
	if err != nil {
		return err
	}
	request := &s3.PutObjectInput{Bucket: new(m.bucket()), Key: new(first), Body: bytes.NewReader(data)}
	_, err = m.gateway.S3().PutObject(ctx, request)
	return err
}

func fill(ctx context.Context, m *member) error {
	client := m.gateway.S3()
	return run.Each(m.names, fillWidth, func(name string) error {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(m.bucket()), Key: &name}, insist)
		return err
	})
}

// shareWithAll also has another member with the same kind of line accept the bucket.
func shareWithAll(ctx context.Context, m *member) (err error) {
	i := slices.IndexFunc(m.lab.Nodes, func(n *run.Node) bool { return isGatewayOf(n, m.group) && n != m.gateway })
	if i < 0 {
		return fmt.Errorf("the workload has no second gateway of the group %q", m.group)
	}
	m.guest = m.lab.Nodes[i]
	m.guestsBucket, err = m.gateway.Share(ctx, m.bucket(), m.guest)
	return err
}

// listAlbum has the guest list a page that begins anywhere.
func listAlbum(ctx context.Context, m *member) error {
	after := rand.IntN(max(1, len(m.names)-albumPage))
	request := &s3.ListObjectsV2Input{Bucket: &m.guestsBucket, StartAfter: &m.names[after], MaxKeys: new(int32(albumPage))}
	page, err := m.guest.S3().ListObjectsV2(ctx, request)
	if err != nil {
		return err
	}
	want := m.names[after+1:]
	if !slices.Equal(namesOf(page), want[:min(len(want), albumPage)]) {
		return errWrongAnswer
	}
	return nil
}

func namesOf(page *s3.ListObjectsV2Output) (names []string) {
	for _, object := range page.Contents {
		names = append(names, *object.Key)
	}
	return names
}

// empty deletes each page of a listing before it asks for the next, as boto3 does.
func empty(ctx context.Context, m *member) error {
	var listed []string
	pages := s3.NewListObjectsV2Paginator(m.gateway.S3(), &s3.ListObjectsV2Input{Bucket: new(m.bucket())})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return err
		}
		names := namesOf(page)
		listed = append(listed, names...)
		if err := m.delete(ctx, names); err != nil {
			return err
		}
	}
	if !slices.Equal(listed, slices.Sorted(slices.Values(m.names))) {
		return errWrongAnswer
	}
	return nil
}

func deleteAll(ctx context.Context, m *member) error { return m.delete(ctx, m.names) }

func (m *member) delete(ctx context.Context, names []string) error {
	for page := range slices.Chunk(names, pageKeys) {
		var batch types.Delete
		for _, name := range page {
			batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: &name})
		}
		reply, err := m.gateway.S3().DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: new(m.bucket()), Delete: &batch})
		if err != nil {
			return err
		}
		if len(reply.Deleted) < len(page) {
			return fmt.Errorf("%d of %d keys were deleted", len(reply.Deleted), len(page))
		}
	}
	return nil
}
