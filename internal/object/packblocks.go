package object

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/snapshot"
)

// This is a trial of keeping packs as ordinary blocks, in place of files on the seats. It never deletes them.

const kindPack = "l"

func (v *view) storeAsBlocks(ctx context.Context, pack []byte) error {
	hash := snapshot.HashOf(pack)
	c, err := v.bucket.write(ctx, write{name: kindPack + string(hash[:]), body: Body{Reader: bytes.NewReader(pack), Size: int64(len(pack))}})
	if err == nil {
		v.Packs, v.Where = append(v.Packs, hash), append(v.Where, c.detail.Segments[0])
	}
	return err
}

func (v *view) fetchFromBlocks(ctx context.Context, spans []snapshot.Span, accept func([]byte) bool) error {
	var joined []snapshot.Span
	for _, s := range spans {
		if n := len(joined) - 1; n >= 0 && joined[n].Pack == s.Pack && joined[n].Offset+joined[n].Length == s.Offset {
			joined[n].Length += s.Length
		} else {
			joined = append(joined, s)
		}
	}
	data := make([][]byte, len(joined))
	group, ctx := errgroup.WithContext(ctx)
	for i, s := range joined {
		group.Go(func() (err error) {
			at := slices.Index(v.Packs, s.Pack)
			if at < 0 {
				return index.ErrLost
			}
			data[i], err = v.Where[at].piece(v.Bucket.Partition(), int64(s.Offset), int64(s.Length)).fetch(ctx, v.bucket.g.Blocks)
			return err
		})
	}
	if err := group.Wait(); err != nil || accept(slices.Concat(data...)) {
		return err
	}
	return index.ErrLost
}
