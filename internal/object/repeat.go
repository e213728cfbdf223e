package object

// A client that has had no answer sends its request again. Each write therefore has an ID that is the same in all attempts,
// and the seats are asked about that ID before the write's edit can refuse it. A refusal that comes sooner, such as that of
// the blocks for want of room, is held back until recall has asked them too.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
)

var (
	errNotMade = errors.New("no earlier attempt at the write has taken effect")
	errUnshown = fmt.Errorf("%w: an earlier attempt at this request may have taken effect, but the laptops do not show what it made",
		ErrConflict)
)

// writeID names one of the request's writes. It is nil for one that may simply be made again.
//
// The description tells the write from the request's others. It has all that the client has asked for, so a client that
// reuses a request's name for another write loses nothing.
func (b *objects) writeID(description string) (*attempt.Write, error) {
	request := b.g.Caller.Attempt
	if !request.IsNamed() && !b.g.looksBack() {
		return nil, nil
	}
	id, err := request.Write(description)
	return id, bucket.Explain(err)
}

// writeOf is the writeID of a change. A copy's leaves the content out, as its source may have changed between the attempts.
func (b *objects) writeOf(c change) (*attempt.Write, error) {
	switch summary := c.content.Summary; {
	case c.write != nil:
		return c.write, nil
	case c.copies:
		id, err := b.g.Caller.Attempt.Write("copy") // it may have a condition on its source alone
		return id, bucket.Explain(err)
	default:
		attributes := c.content.Detail.Attributes
		return b.writeID(fmt.Sprintf("%q %t %d %x %q", c.name, c.content.Deleted, summary.Size, summary.MD5, attributes))
	}
}

// recall returns what an earlier attempt at a change has stored. It writes nothing new, and fails with errNotMade if there is none.
func (b *objects) recall(ctx context.Context, c change) (format.Content, error) {
	id, err := b.writeOf(c)
	if err != nil {
		return format.Content{}, err
	}
	if !id.WasSent() {
		return format.Content{}, errNotMade
	}
	var result bucket.Result
	if strings.HasPrefix(c.name, format.KindPart) {
		refuse := func(*bucket.Slot, *bucket.Record) (format.Content, uint64, error) {
			return format.Content{}, 0, errNotMade
		}
		result, err = b.Commit(ctx, bucket.Write{Name: c.name, ID: id, Edit: refuse})
	} else {
		key, _ := format.KeyOf(c.name)
		result, err = b.editHead(ctx, key, id, func(*draft) error { return errNotMade })
	}
	if err != nil {
		return format.Content{}, err
	}
	return b.storedBy(ctx, result, c)
}

// storedBy returns what a change has stored. If the seats no longer show the record of the attempt that made it, only an
// answer that follows from the request itself can be given. A version's ID does not, and nor does the ETag of a copy.
func (b *objects) storedBy(ctx context.Context, result bucket.Result, c change) (format.Content, error) {
	switch {
	case result.HasContent():
		return result.Content, nil
	case !result.Repeated: // a version that was to be reinstated has gone straight to its own record
		return c.content, nil
	}
	if err := b.CheckWritable(ctx); err != nil { // this fetches the policy, in case versioning has begun unheard
		return format.Content{}, err
	}
	contentKnown := c.content.Deleted || !c.copies && c.content.Summary.MD5 != [16]byte{}
	if !contentKnown || makesVersion(c.name, b.VersioningAtHand()) {
		return format.Content{}, errUnshown
	}
	c.content.Summary.Modified = cmp.Or(c.started, c.began, b.g.Now()).UnixMilli()
	return c.content, nil
}

// EarlierCopy implements Store.
func (g *Gateway) EarlierCopy(ctx context.Context, bucketName, key string) (*Object, error) {
	stored, err := g.recallCopy(ctx, bucketName, format.KindObject+key)
	if stored == nil {
		return nil, err
	}
	return &Object{Summary: public(stored.Summary, key), Attributes: stored.Detail.Attributes}, nil
}

// EarlierPart implements Store.
func (g *Gateway) EarlierPart(ctx context.Context, bucketName, id string, number int) (*Part, error) {
	stored, err := g.recallCopy(ctx, bucketName, partName(id, number))
	if stored == nil {
		return nil, err
	}
	return new(partOf(*stored)), nil
}

// recallCopy returns nil unless an earlier attempt at the caller's request has copied something to the name.
func (g *Gateway) recallCopy(ctx context.Context, bucketName, name string) (_ *format.Content, err error) {
	if !g.Caller.Attempt.MayRepeat() {
		return nil, nil
	}
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	stored, err := b.recall(ctx, change{name: name, copies: true})
	if errors.Is(err, errNotMade) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &stored, nil
}
