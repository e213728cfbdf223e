package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// writeAhead keeps the uplink busy while earlier blocks are passed on and fsynced.
	writeAhead = 6
	// writeCost is in blocks: one on its way out is held sealed, and again in the message that carries it.
	writeCost = 2
	// freshVersion is how long a write may take after its body has ended, before it reserves a new version. Without
	// that, a save that finishes in the morning could lose to a deletion of the night before. See admit.Client.
	freshVersion = 2 * time.Second
)

// write is an object or a part to store.
type write struct {
	name       string
	upload     string // the record of the multipart upload that must be live, if any
	refusable  bool   // overload may refuse it
	copies     bool   // see change
	affinity   block.UploadID
	attributes Attributes
	body       Body
}

// write stores the blocks and then the record. Nothing is visible until the whole body has been checked.
func (b *objects) write(ctx context.Context, w write) (format.Content, error) {
	key := block.NewUploadKey(b.g.Device)
	s := format.Segment{Upload: key.ID, Key: seal.NewKey(), Size: w.body.Size}
	s.Stretched = s.Size > format.Stretch
	signer := identity.Generate()
	s.Signer, s.Mark = signer.Key(), b.g.mark(signer.Key())
	u := &writing{in: b, write: w, segment: s, signer: signer, uploadKey: key, digests: newDigester()}
	u.destination, u.blocksEnded = make(chan block.Volume, 1), make(chan struct{})
	u.began = time.Now().Add(-b.g.Caller.Place.Age())
	stored, err := u.run(ctx)
	if LacksRoom(err) { // parts that were left behind may be taking the room
		b.HasUploads.Store(true)
		wake.Signal(b.g.crowded)
	}
	if errors.Is(err, block.ErrQuota) && b.VersioningAtHand().Status != Unversioned {
		err = fmt.Errorf("%w. This bucket's old versions count too, until they are deleted by their ids", err)
	}
	if u.mayBeRefusedForItself(err) {
		return u.recall(ctx, err)
	}
	return stored, err
}

// mayBeRefusedForItself reports whether a PUT or a part has been refused before anybody looked for an earlier attempt at it.
func (u *writing) mayBeRefusedForItself(err error) bool {
	refusals := []error{ErrNoSpace, ErrDenied, ErrNoBucket, ErrNoLocking, ErrLockTooLong, ErrNoUpload}
	refused := slices.ContainsFunc(refusals, func(r error) bool { return errors.Is(err, r) })
	isSent := u.refusable || u.upload != "" && !u.copies // a copy has looked already
	return refused && !errors.As(err, new(Refusal)) && isSent && u.in.g.Caller.Attempt.MayRepeat()
}

// recall returns what an earlier attempt has stored, or else the refusal. The write's ID depends on its whole body.
func (u *writing) recall(ctx context.Context, refusal error) (format.Content, error) {
	if !u.described {
		if _, err := io.Copy(u.digests, u.body.Reader); err != nil {
			return format.Content{}, refusal
		}
		if err := u.describe(); err != nil {
			return format.Content{}, refusal
		}
	}
	stored, err := u.in.recall(ctx, change{name: u.name, content: u.content, began: u.began}.withoutLock())
	if errors.Is(err, errNotMade) {
		return format.Content{}, refusal
	}
	return stored, err
}

func (u *writing) run(ctx context.Context) (_ format.Content, err error) {
	ctx, u.abandon = context.WithCancel(ctx)
	defer u.abandon()
	b := u.in
	if err := b.checkAsked(ctx, u.attributes); err != nil {
		return format.Content{}, err
	}
	if err := u.begin(ctx); err != nil {
		return format.Content{}, err
	}
	err = u.storeBlocks(ctx)
	close(u.blocksEnded)
	if err = cmp.Or(u.reserving.Wait(), err); err != nil { // a refusal is why the blocks were cancelled
		return format.Content{}, err
	}
	if current := u.present; u.only != nil && u.generation != current && u.generation != current-1 {
		if err := u.storeAgain(ctx, current); err != nil {
			return format.Content{}, err
		}
	}
	if u.slot != nil && u.slot.Age() > freshVersion {
		if err := u.reserve(ctx); err != nil {
			return format.Content{}, err
		}
	}
	c := u.change(u.segment)
	if u.upload != "" {
		return b.commitPart(ctx, c)
	}
	return b.commit(ctx, c)
}

// writing is a write under way. Its version is reserved once its body has ended, while its last blocks are
// still on their way. So it outranks whatever was written while its client was sending.
type writing struct {
	write
	in      *objects
	abandon func()
	began   time.Time

	segment    format.Segment
	signer     identity.Secret
	digests    *digester
	uploadKey  block.UploadKey
	blocks     block.Upload       // nil for an empty body
	stripes    chan block.Stripes // gives their group once it is found, or nil
	generation uint64             // that the blocks are stored under
	only       []byte             // the sealed body, if it is one block

	destination chan block.Volume // see prepare
	blocksEnded chan struct{}

	content   format.Content // set once the body has ended
	described bool           // it has been set
	reserving errgroup.Group
	// These are set once reserving has ended well.
	slot    *bucket.Slot // see reserveAhead
	ahead   *ahead       // in its place, in a bucket with versioning
	present uint64       // the generation
}

// begin prepares to send the blocks. An object of one block may be sent at once, relying on the policy and
// generation that earlier requests have seen. A larger one first reads the index, since a refusal or an outdated
// generation would waste too much.
func (u *writing) begin(ctx context.Context) error {
	b := u.in
	if u.segment.Size == 0 {
		return u.join(ctx)
	}
	u.open(ctx)
	u.stripes = make(chan block.Stripes, 1)
	if blocks := u.blocks; u.segment.Size > format.PlainBlock {
		go func() { u.stripes <- blocks.Stripes(ctx) }()
	}
	if place := b.g.Caller.Place; place != nil {
		go u.watchForOutage(ctx, u.blocks, place.Doubts())
	}
	if err := u.join(ctx); err != nil {
		return err
	}
	if u.upload == "" && (u.segment.Size > format.PlainBlock || !b.SeemsWritable()) {
		if err := u.check(ctx); err != nil {
			return err
		}
	}
	u.generation = b.Generation()
	if !u.refusable || b.g.Caller.Retry {
		return nil
	}
	return bucket.Explain(u.blocks.Admit(ctx))
}

func (u *writing) open(ctx context.Context) {
	b, s := u.in, u.segment
	start := b.g.Blocks.NewUpload
	if b.SeemsPrivate() {
		start = b.g.Blocks.NewPrivateUpload
	}
	u.blocks = start(ctx, b.ID.Partition(), u.uploadKey, cmp.Or(u.affinity, s.Upload), s.Size)
	u.blocks.TakeTurns(b.g.Caller.Place)
	u.blocks.WhenSending(u.noteDestination)
}

// watchForOutage refuses the write while it is queued, if others have failed and its own laptops are out of reach too.
func (u *writing) watchForOutage(ctx context.Context, blocks block.Upload, doubts <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-doubts:
		}
		checks, checking := errgroup.WithContext(ctx)
		checks.Go(func() error { return bucket.Explain(blocks.Reachable(checking)) })
		checks.Go(func() error {
			if err := u.check(checking); errors.Is(err, ErrUnavailable) {
				return err
			}
			return nil // any other refusal is for the commit to make
		})
		if err := checks.Wait(); err != nil && ctx.Err() == nil {
			u.in.g.Caller.Place.Refuse(err)
		}
	}
}

// check refuses early what the commit would refuse, and learns the generation.
func (u *writing) check(ctx context.Context) error {
	b := u.in
	if u.upload != "" {
		_, err := b.stillOpen(ctx, u.upload)
		return err
	}
	return b.CheckWritable(ctx)
}

// join is a part's first check, which also tells its body of the upload.
func (u *writing) join(ctx context.Context) error {
	if u.upload == "" {
		return nil
	}
	f, err := u.in.stillOpen(ctx, u.upload)
	if err == nil && u.body.Join != nil {
		u.body.Join(f.Detail.Attributes)
	}
	return err
}

// reserve also checks that the multipart upload, if any, is still live.
func (u *writing) reserve(ctx context.Context) (err error) {
	if makesVersion(u.name, u.in.VersioningAtHand()) {
		u.ahead, u.present, err = u.in.beginAhead(ctx, change{name: u.name, content: u.content, copies: u.copies})
		return err
	}
	var checking errgroup.Group
	if u.upload != "" {
		checking.Go(func() error { return u.check(ctx) })
		u.slot, err = u.in.Reserve(ctx, u.name) // a condition is about the object, so a part takes no notice of it
	} else {
		u.slot, err = u.in.reserveAhead(ctx, u.name)
	}
	if err == nil && u.slot != nil {
		u.present = u.slot.Generation
	} else if err == nil {
		err = u.check(ctx)
		u.present = u.in.Generation()
	}
	return cmp.Or(checking.Wait(), err)
}

// storeBlocks reads the body only as fast as its blocks are acknowledged.
func (u *writing) storeBlocks(ctx context.Context) error {
	if u.segment.Size > format.PlainBlock {
		if stripes := <-u.stripes; stripes != nil {
			return u.storeStripes(ctx, stripes)
		}
	}
	s := &u.segment
	var volumes []block.Volume
	ahead := newWindow(ctx, u.in.g.spare, u.in.g.up, writeAhead, writeCost, func(v block.Volume) error {
		volumes = append(volumes, v)
		return nil
	})
	defer ahead.close()
	body := io.TeeReader(u.body.Reader, u.digests)
	for seq := uint32(0); seq < s.Blocks(); seq++ {
		if err := ahead.reserve(1); err != nil {
			return err
		}
		data, err := u.nextBlock(seq, body)
		if err != nil {
			return err
		}
		if len(data) == 0 {
			break
		}
		if s.Size <= format.PlainBlock {
			u.only = data
		}
		sent := u.in.g.Caller.Place.Announce()
		ahead.start(1, func(ctx context.Context) (block.Volume, error) {
			defer sent()
			volume, err := u.blocks.Put(ctx, seq, u.generation, data)
			return volume, bucket.Explain(err)
		})
	}
	if err := u.endBody(ctx, body); err != nil {
		return err
	}
	err := ahead.finish()
	s.Volumes = format.RunsOf(volumes)
	return err
}

// describe has the body checked once it has ended, and sets the content.
func (u *writing) describe() (err error) {
	var more Attributes
	md5 := u.digests.sum()
	if u.body.Finish != nil {
		if more, err = u.body.Finish(md5); err != nil {
			return err
		}
	}
	u.content = format.Content{Summary: format.Summary{Size: u.segment.Size, MD5: md5}, Detail: format.Detail{Attributes: merged(u.attributes, more)}}
	if b := u.in; !b.IsOwn() {
		u.content.Summary.Guest = format.TagOf(b.g.member)
	}
	u.described = true
	return nil
}

// endBody starts to reserve the version, if the body is sound.
func (u *writing) endBody(ctx context.Context, body io.Reader) error {
	if n, err := io.ReadFull(body, make([]byte, 1)); n > 0 || !errors.Is(err, io.EOF) {
		return fmt.Errorf("reading the body: %w", cmp.Or(err, errors.New("it is longer than declared")))
	}
	if err := u.describe(); err != nil {
		return err
	}
	segment := u.segment
	u.reserving.Go(func() error {
		if err := u.reserve(ctx); err != nil {
			u.abandon()
			return err
		}
		if segment.Size == 0 {
			u.generation = u.present
		}
		u.prepare(ctx, segment)
		return nil
	})
	return nil
}

// storeAgain sends the only block as a new upload. The first went under an outdated generation, and may be collected.
func (u *writing) storeAgain(ctx context.Context, generation uint64) error {
	u.uploadKey = block.NewUploadKey(u.in.g.Device)
	u.segment.Upload, u.generation = u.uploadKey.ID, generation
	u.open(ctx)
	volume, err := u.blocks.Put(ctx, 0, generation, u.only)
	u.segment.Volumes = []format.VolumeRun{{Volume: volume}}
	return bucket.Explain(err)
}

// nextBlock reads and seals a block. If the body may end before its bound and does, the segment ends there.
func (u *writing) nextBlock(seq uint32, body io.Reader) ([]byte, error) {
	before := int64(seq) * format.PlainBlock
	data, size, err := u.sealBlock(seq, body, int(min(u.segment.Size-before, format.PlainBlock)))
	if u.body.AtMost && errors.Is(err, io.ErrUnexpectedEOF) { // endBody tells an end from a failure
		u.segment.Size = before + size
	} else if err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	return data, nil
}

// sealBlock reads and seals up to most bytes. If the body ends sooner, it returns them with io.ErrUnexpectedEOF.
func (u *writing) sealBlock(seq uint32, body io.Reader, most int) (data []byte, size int64, err error) {
	data = make([]byte, seal.SealedSize(most))
	cipher, firstChunk := u.segment.Cipher(seq)
	for i, rest := firstChunk, data; len(rest) > 0 && err == nil; i++ {
		var n int
		n, err = io.ReadFull(body, rest[:min(len(rest), seal.SealedChunk)-seal.Overhead])
		if n > 0 {
			cipher.Seal(u.signer, i, rest[:n+seal.Overhead])
			rest = rest[n+seal.Overhead:]
			size += int64(n)
		}
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return data[:seal.SealedSize(int(size))], size, err
}

func merged(base, more Attributes) Attributes {
	all := Attributes{}
	maps.Copy(all, base)
	maps.Copy(all, more)
	return all
}
