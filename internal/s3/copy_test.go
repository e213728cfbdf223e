package s3

import (
	"context"
	"crypto/md5"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/s3/s3test"
)

const mib = 1 << 20

// traffic counts the blocks that a gateway reads, sends and has cloned.
type traffic struct {
	block.Blocks
	read, sent, cloned atomic.Int64
}

func (d *desk) countTraffic() *traffic {
	c := &traffic{Blocks: d.gateway.Blocks}
	d.gateway.Blocks = c
	return c
}

func (c *traffic) String() string {
	return fmt.Sprintf("read %d, sent %d, cloned %d", c.read.Load(), c.sent.Load(), c.cloned.Load())
}

func (c *traffic) Read(ctx context.Context, read block.Read) ([]byte, error) {
	if read.Offset != 2*block.ChunkSize { // which is the rest of a block that a long read has opened with
		c.read.Add(1)
	}
	return c.Blocks.Read(ctx, read)
}

func (c *traffic) Clone(ctx context.Context, twin block.Twin) error {
	err := c.Blocks.Clone(ctx, twin)
	if err == nil {
		c.cloned.Add(1)
	}
	return err
}

type countedUpload struct {
	block.Upload
	*traffic
}

func (u countedUpload) Put(ctx context.Context, seq uint32, generation uint64, data []byte) (block.Volume, error) {
	u.sent.Add(1)
	return u.Upload.Put(ctx, seq, generation, data)
}

func (u countedUpload) PutIn(ctx context.Context, v block.Volume, seq uint32, generation uint64, data []byte) error {
	u.sent.Add(1)
	return u.Upload.PutIn(ctx, v, seq, generation, data)
}

func (c *traffic) NewUpload(ctx context.Context, p uint16, k block.UploadKey, a block.UploadID, n int64) block.Upload {
	return countedUpload{c.Blocks.NewUpload(ctx, p, k, a, n), c}
}

func (c *traffic) NewPrivateUpload(
	ctx context.Context, p uint16, k block.UploadKey, a block.UploadID, n int64,
) block.Upload {
	return c.NewUpload(ctx, p, k, a, n)
}

// inParts stores content in parts of a size. It copies them from source, unless that is empty.
func (d *desk) inParts(target, source, content string, size int, headers ...string) {
	d.t.Helper()
	url := target + "?uploadId=" + field(d.expect(200, "POST", target+"?uploads", "", headers...), "UploadId")
	var listed strings.Builder
	for from, number := 0, 1; from < len(content); from, number = from+size, number+1 {
		part := content[from:min(from+size, len(content))]
		at, sum := fmt.Sprint(url, "&partNumber=", number), fmt.Sprintf("%x", md5.Sum([]byte(part)))
		fmt.Fprintf(&listed, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, sum)
		if source == "" {
			d.expect(200, "PUT", at, part)
			continue
		}
		span := fmt.Sprintf("bytes=%d-%d", from, from+len(part)-1)
		w := d.expect(200, "PUT", at, "", "X-Amz-Copy-Source", source, "X-Amz-Copy-Source-Range", span)
		if len(headers) > 0 {
			equal(d.t, "checksum", field(w, "ChecksumCRC32"), s3test.ChecksumOf("CRC32", part))
		}
	}
	// This fails unless each part's ETag is the MD5 of its bytes.
	d.expect(200, "POST", url, "<CompleteMultipartUpload>"+listed.String()+"</CompleteMultipartUpload>")
}

func (d *desk) holdsLong(target, content string) {
	d.t.Helper()
	if d.expect(200, "GET", target, "").Body.String() != content {
		d.t.Fatalf("%s has other bytes", target)
	}
}

func TestACopyMovesOnlyTheBytesThatItMust(t *testing.T) {
	t.Parallel()
	const shared, cloned, moved = "read 0, sent 0, cloned 0", "read 0, sent 0, cloned 10", "read 10, sent 10, cloned 0"
	content := random(9*mib + 5)
	owner, _, _ := ownerAndGuest(t)
	owner.expect(200, "PUT", "/own", "")
	owner.expect(200, "PUT", "/other", "")
	owner.expect(200, "PUT", "/own/whole", content)
	owner.inParts("/own/eights", "", content, 8*mib)
	owner.inParts("/own/long", "", content, 16*mib)
	owner.inParts("/box/eights", "", content, 8*mib)
	for _, c := range []struct {
		source, target string
		part           int
		want           string
		headers        []string
	}{
		{"own/eights", "/own/a", 8 * mib, shared, nil},
		{"own/a", "/own/a", 8 * mib, shared, nil},
		{"own/whole", "/own/b", 16 * mib, shared, nil},
		{"own/whole", "/own/c", 8 * mib, cloned, nil},
		{"own/long", "/own/d", 8 * mib, cloned, nil},
		{"own/eights", "/own/e", 5 * mib, moved, nil},
		{"own/eights", "/own/f", 8 * mib, "read 10, sent 0, cloned 0", []string{"X-Amz-Checksum-Algorithm", "CRC32"}},
		{"own/eights", "/other/a", 8 * mib, cloned, nil},
		{"own/eights", "/other/b", 0, cloned, nil},
		{"own/whole", "/other/c", 0, cloned, nil},
		{"other/c", "/own/g", 8 * mib, cloned, nil},
		// The bucket box has a guest.
		{"box/eights", "/box/a", 8 * mib, shared, nil},
		{"own/eights", "/box/b", 8 * mib, moved, nil},
		{"own/whole", "/box/c", 0, moved, nil},
		{"box/eights", "/own/h", 0, moved, nil},
	} {
		counted := owner.countTraffic()
		if c.part == 0 {
			owner.expect(200, "PUT", c.target, "", "X-Amz-Copy-Source", c.source)
		} else {
			owner.inParts(c.target, c.source, content, c.part, c.headers...)
		}
		equal(t, c.source+" to "+c.target, counted.String(), c.want)
		owner.holdsLong(c.target, content)
		owner.gateway.Blocks = counted.Blocks
	}
}

// halfAsleep clones only every other block.
type halfAsleep struct{ block.Blocks }

func (h halfAsleep) Clone(ctx context.Context, twin block.Twin) error {
	if twin.Source.ID.Seq%2 == 0 {
		return block.ErrAsleep
	}
	return h.Blocks.Clone(ctx, twin)
}

// straying leaves some twins on one holder, and notes their uploads.
type straying struct {
	block.Blocks
	strays  func(block.Twin) bool
	uploads *sync.Map
}

func (s straying) Clone(ctx context.Context, twin block.Twin) error {
	if !s.strays(twin) {
		return s.Blocks.Clone(ctx, twin)
	}
	s.uploads.Store(twin.ID.Upload, true)
	return block.ErrHalfCloned
}

// Read fails for those uploads, as it would once they had been collected.
func (s straying) Read(ctx context.Context, read block.Read) ([]byte, error) {
	if _, strayed := s.uploads.Load(read.Block.Upload); strayed {
		return nil, block.ErrMissing
	}
	return s.Blocks.Read(ctx, read)
}

func TestACopyNamesNoUploadThatHasStrayBlocks(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	for name, strays := range map[string]func(block.Twin) bool{
		"every block":       func(block.Twin) bool { return true },
		"one block":         func(twin block.Twin) bool { return twin.ID.Seq == 3 },
		"ever other blocks": func(block.Twin) bool { return calls.Add(1)%5 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			content := random(9*mib + 5)
			a, _ := twoDesks(t)
			a.expect(200, "PUT", "/other", "")
			a.expect(200, "PUT", "/box/k", content)
			a.gateway.Blocks = straying{a.gateway.Blocks, strays, new(sync.Map)}
			a.expect(200, "PUT", "/other/whole", "", "X-Amz-Copy-Source", "box/k")
			a.holdsLong("/other/whole", content)
		})
	}
}

func TestALongCopyIsNotStoredAgainForOneStrayBlock(t *testing.T) {
	t.Parallel()
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/other", "")
	a.expect(200, "PUT", "/box/k", random(20*mib))
	a.gateway.Blocks = straying{a.gateway.Blocks, func(twin block.Twin) bool { return twin.ID.Seq == 19 }, new(sync.Map)}
	counted := a.countTraffic()
	a.expect(200, "PUT", "/other/whole", "", "X-Amz-Copy-Source", "box/k")
	equal(t, "blocks", counted.String(), "read 1, sent 1, cloned 19")
}

// unmoving has uploads that cannot choose a new volume.
type unmoving struct{ block.Blocks }

type unmovingUpload struct{ block.Upload }

func (unmovingUpload) Put(context.Context, uint32, uint64, []byte) (block.Volume, error) {
	return 0, block.ErrNoVolume
}

func (u unmoving) NewPrivateUpload(
	ctx context.Context, p uint16, k block.UploadKey, a block.UploadID, n int64,
) block.Upload {
	return unmovingUpload{u.Blocks.NewPrivateUpload(ctx, p, k, a, n)}
}

func TestAFaultLateInACopyLeavesNoStrayBlock(t *testing.T) {
	t.Parallel()
	content := random(20 * mib)
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/other", "")
	a.expect(200, "PUT", "/box/k", content)
	hosts := a.gateway.Blocks
	a.gateway.Blocks = straying{unmoving{hosts}, func(twin block.Twin) bool { return twin.ID.Seq == 19 }, new(sync.Map)}
	a.expect(200, "PUT", "/other/whole", "", "X-Amz-Copy-Source", "box/k")
	a.gateway.Blocks = hosts
	a.holdsLong("/other/whole", content)
}

func TestBlocksThatCannotBeClonedAreCarried(t *testing.T) {
	t.Parallel()
	content := random(9*mib + 5)
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/other", "")
	a.expect(200, "PUT", "/box/k", content)
	a.gateway.Blocks = halfAsleep{a.gateway.Blocks}
	counted := a.countTraffic()
	a.expect(200, "PUT", "/other/whole", "", "X-Amz-Copy-Source", "box/k")
	a.inParts("/other/parts", "box/k", content, 8*mib)
	equal(t, "blocks", counted.String(), "read 10, sent 10, cloned 10")
	a.holdsLong("/other/whole", content)
	a.holdsLong("/other/parts", content)
}
