package object

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/seal"
)

const (
	chunksPerBlock = block.MaxSize / block.ChunkSize
	plainBlock     = chunksPerBlock * seal.PlainChunk

	// writeAhead keeps the uplink busy while earlier blocks are passed on and fsynced.
	writeAhead = 6
	// writeCost is in blocks: one on its way out is held sealed, and again in the message that carries it.
	writeCost = 2
	// freshVersion is how long an upload may take before it reads the version again. Without that, a
	// delete or overwrite made during a long upload could win over it although it finished first.
	freshVersion = 2 * time.Second
)

// write is an object or a part to store.
type write struct {
	name       string
	upload     string // the record of the multipart upload that must be live, if any
	refusable  bool   // overload may refuse it
	affinity   block.UploadID
	attributes Attributes
	body       Body
}

// write stores the blocks and then the record. Nothing is visible until the whole body has been checked.
func (b *bucket) write(ctx context.Context, w write) (content, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := segment{Upload: block.NewUploadID(b.g.Device), Key: seal.NewKey(), Size: w.body.Size}
	var upload block.Upload
	if s.Size > 0 {
		start := b.g.Blocks.NewUpload
		if p := b.policy.Load(); b.ownKeys != nil && (p == nil || len(p.grants) == 0) {
			start = b.g.Blocks.NewPrivateUpload
		}
		upload = start(ctx, b.id.Partition(), s.Upload, cmp.Or(w.affinity, s.Upload), s.Size)
	}
	early := b.lookUpEarly(ctx, w, cancel)
	generation, err := early.generation(s.Size)
	if err != nil {
		return content{}, err
	}
	if upload != nil && w.refusable && !IsRetry(ctx) {
		if err := upload.Admit(ctx); err != nil {
			return content{}, cmp.Or(early.wait(), explain(err))
		}
	}
	sum := md5.New()
	s.Volumes, err = b.g.storeBlocks(ctx, upload, s, generation, io.TeeReader(w.body.Reader, sum))
	if err = cmp.Or(early.wait(), err); err != nil { // a refusal is why the blocks were cancelled
		return content{}, err
	}
	c := content{summary: summary{Size: s.Size, MD5: [16]byte(sum.Sum(nil))}, detail: detail{Segments: []segment{s}}}
	var more Attributes
	if w.body.Finish != nil {
		if more, err = w.body.Finish(c.summary.MD5); err != nil {
			return content{}, err
		}
	}
	c.detail.Attributes = merged(w.attributes, more)
	target, err := early.fresh(ctx)
	if err != nil {
		return content{}, err
	}
	c.summary, err = target.commit(ctx, c, generation)
	return c, err
}

// earlyLookup reads the version that a write replaces, while the write's bytes flow.
type earlyLookup struct {
	bucket *bucket
	write  write
	began  time.Time
	wait   func() error
	target *found // set once wait has returned nil
}

// lookUpEarly starts the lookup. It calls abandon if the write cannot succeed.
func (b *bucket) lookUpEarly(ctx context.Context, w write, abandon func()) *earlyLookup {
	var running errgroup.Group
	l := &earlyLookup{bucket: b, write: w, began: time.Now(), wait: running.Wait}
	running.Go(func() (err error) {
		if l.target, err = b.target(ctx, w); err != nil {
			abandon()
		}
		return err
	})
	return l
}

// generation is what the blocks of a body of this size are stored under. One block may leave before
// the version is known. More would be too much to waste on a refusal, so they wait for the lookup.
func (l *earlyLookup) generation(size int64) (uint64, error) {
	if generation, known := l.bucket.recentGeneration(); known && size <= plainBlock {
		return generation, nil
	}
	if err := l.wait(); err != nil {
		return 0, err
	}
	return l.target.lookup.Generation, nil
}

// fresh is the version to commit over: the early one, unless the upload has outlasted freshVersion.
func (l *earlyLookup) fresh(ctx context.Context) (*found, error) {
	if err := l.wait(); err != nil || time.Since(l.began) <= freshVersion {
		return l.target, err
	}
	return l.bucket.target(ctx, l.write)
}

// target reads the version that a write replaces, and refuses early what the commit would refuse.
func (b *bucket) target(ctx context.Context, w write) (*found, error) {
	names := []string{w.name}
	if w.upload != "" {
		names = append(names, w.upload)
	}
	results, err := b.prepare(ctx, names...)
	if err != nil {
		return nil, err
	}
	if w.upload != "" && !results[1].live {
		return nil, ErrNoUpload
	}
	_, err = b.writable(ctx, results[0].lookup.Policy)
	return results[0], err
}

// storeBlocks reads the body only as fast as its blocks are acknowledged.
func (g *Gateway) storeBlocks(ctx context.Context, upload block.Upload, s segment, generation uint64, body io.Reader) ([]volumeRun, error) {
	var runs []volumeRun
	ahead := newWindow(ctx, g.spare, writeAhead, writeCost, func(run volumeRun) error {
		if len(runs) == 0 || runs[len(runs)-1].Volume != run.Volume {
			runs = append(runs, run)
		}
		return nil
	})
	defer ahead.close()
	cipher := seal.NewContent(s.Key)
	for seq, left := uint32(0), s.Size; left > 0; seq, left = seq+1, left-plainBlock {
		if err := ahead.reserve(); err != nil {
			return nil, err
		}
		data, err := sealBlock(cipher, seq, body, int(min(left, plainBlock)))
		if err != nil {
			return nil, fmt.Errorf("reading the body: %w", err)
		}
		ahead.start(func(ctx context.Context) (volumeRun, error) {
			volume, err := upload.Put(ctx, seq, generation, data)
			return volumeRun{First: seq, Volume: volume}, explain(err)
		})
	}
	if n, err := io.ReadFull(body, make([]byte, 1)); n > 0 || !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("reading the body: %w", cmp.Or(err, errors.New("it is longer than declared")))
	}
	err := ahead.finish()
	return runs, err
}

func sealBlock(cipher seal.Content, seq uint32, body io.Reader, size int) ([]byte, error) {
	data := make([]byte, seal.SealedSize(size))
	for i, rest := int64(seq)*chunksPerBlock, data; len(rest) > 0; i++ {
		chunk := rest[:min(len(rest), seal.SealedChunk)]
		if _, err := io.ReadFull(body, chunk[:len(chunk)-seal.Overhead]); errors.Is(err, io.EOF) {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
		cipher.Seal(i, chunk)
		rest = rest[len(chunk):]
	}
	return data, nil
}

func merged(base, more Attributes) Attributes {
	all := Attributes{}
	maps.Copy(all, base)
	maps.Copy(all, more)
	return all
}
