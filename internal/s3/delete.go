package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

const (
	// maxBatch is S3's limit on the keys of one DeleteObjects.
	maxBatch = 1000
	// batchWidth deletes run at once, unless they share their rounds in the index.
	batchWidth = 32
	// versionsInAStep of one key are deleted in one call.
	versionsInAStep = 64
)

// deletion is one delete, and what became of it.
type deletion struct {
	Key       string
	VersionID *string `xml:"VersionId"`
	ETag      *string
	Others    []xml.Name `xml:",any"`

	result  object.Summary // the version that it removed, or the marker that it made
	refused error
}

func (r *request) deleteObject(ctx context.Context) error {
	d := &deletion{Key: r.key}
	if id, named := r.query["versionId"]; named {
		d.VersionID = &id
	}
	if err := r.deleteStep(ctx, d); err != nil || d.refused != nil {
		return cmp.Or(err, d.refused)
	}
	nameVersion(r.w.Header(), d.result)
	return r.noContent(nil)
}

func (d *deletion) check() error {
	switch {
	case len(d.Others) > 0:
		return refusal.NotImplemented.Because("the only condition on a delete is its ETag")
	case d.Key == "":
		return refusal.MalformedXML.Because("an object in the batch has no key")
	case len(d.Key) > object.MaxKey:
		return refusal.KeyTooLong
	case d.ETag != nil && *d.ETag == "":
		return refusal.InvalidArgument.Because("an ETag in the batch is empty")
	case d.VersionID == nil:
		return nil
	}
	return checkVersion(*d.VersionID, true)
}

// isFinal reports whether a delete has failed for a reason of its own, which a retry would not change.
func (d *deletion) isFinal(err error) bool {
	if object.OutcomeOf(err) == object.OutcomeUnknown {
		return d.ETag != nil && errors.Is(err, object.ErrConflict)
	}
	final := []error{refusal.Precondition, object.ErrNoKey, object.ErrLocked, object.ErrBadVersion}
	return slices.ContainsFunc(final, func(reason error) bool { return errors.Is(err, reason) })
}

// deleteStep makes one delete, or several that name versions and no condition.
func (r *request) deleteStep(ctx context.Context, deletions ...*deletion) (err error) {
	first := deletions[0]
	store := r.store
	if first.ETag != nil {
		store = store.If(ifMatch(*first.ETag))
	}
	if first.VersionID == nil {
		first.result, err = store.Remove(ctx, r.bucket, first.Key)
	} else {
		err = r.deleteVersions(ctx, store, deletions)
	}
	if len(deletions) == 1 && first.isFinal(err) {
		first.refused, err = err, nil
	}
	if err == nil { // the steps of one key take turns, and could fail one after another for hours
		r.x.Place.Moved()
	}
	return err
}

func (r *request) deleteVersions(ctx context.Context, store object.Store, deletions []*deletion) error {
	var ids []string
	for _, d := range deletions {
		ids = append(ids, *d.VersionID)
	}
	results, err := store.DeleteVersions(ctx, r.bucket, deletions[0].Key, ids, r.bypassesGovernance())
	for i, result := range results {
		deletions[i].result = object.Summary{VersionID: ids[i], Marker: result.Marker}
		deletions[i].refused = result.Err
	}
	return err
}

// deleteObjects fails as a whole if any delete fails that a retry could help. Clients retry that, whereas many never
// look for the errors inside a 200. Final refusals are listed there, or one locked version would fail each retry.
func (r *request) deleteObjects(ctx context.Context) error {
	var batch struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Objects []*deletion `xml:"Object"`
	}
	if err := r.decodeDocument(&batch, true); err != nil {
		return err
	}
	if len(batch.Objects) == 0 || len(batch.Objects) > maxBatch {
		return refusal.MalformedXML.Because("a batch deletes from 1 to %d keys", maxBatch)
	}
	for _, o := range batch.Objects {
		if err := o.check(); err != nil {
			return err
		}
	}
	work := func(http.Header) (*document, error) { return r.deleteBatch(ctx, batch.Objects, batch.Quiet) }
	if r.x.HasFewProbes() { // an answer that has begun has spaces to spare
		return r.answerPatiently(ctx, work)
	}
	d, err := work(nil)
	if err != nil {
		return err
	}
	r.sentInTime = r.x.Client.StillWaits() == nil
	return r.ok(d)
}

func (r *request) deleteBatch(ctx context.Context, deletions []*deletion, quiet bool) (*document, error) {
	if err := r.deleteAll(ctx, deletions); err != nil {
		return nil, err
	}
	d := newDocument("DeleteResult")
	for _, o := range deletions {
		if o.refused != nil || !quiet {
			d.deletion(ctx, o)
		}
	}
	return d, nil
}

func (d *document) deletion(ctx context.Context, o *deletion) {
	element := "Deleted"
	if o.refused != nil {
		element = "Error"
	}
	d.open(element)
	d.text("Key", o.Key)
	if o.VersionID != nil {
		d.text("VersionId", *o.VersionID)
	}
	if o.refused != nil {
		why := refusal.Of(ctx, o.refused)
		if object.OutcomeOf(o.refused) == object.OutcomeUnknown {
			why = refusal.Conflict.Because("%v", o.refused)
		}
		d.text("Code", why.Code)
		d.text("Message", why.Message)
	} else if o.result.Marker {
		d.flag("DeleteMarker", true)
		d.text("DeleteMarkerVersionId", o.result.VersionID)
	}
	d.close(element)
}

// steps puts the plain deletes of one key's versions together, as each would otherwise wait for the one before it.
func steps(deletions []*deletion) (all [][]*deletion) {
	filling := map[string]int{}
	for _, d := range deletions {
		at, begun := filling[d.Key]
		switch {
		case d.VersionID == nil || d.ETag != nil:
			all = append(all, []*deletion{d})
		case begun && len(all[at]) < versionsInAStep:
			all[at] = append(all[at], d)
		default:
			filling[d.Key] = len(all)
			all = append(all, []*deletion{d})
		}
	}
	return all
}

// deleteAll starts no delete once one has failed. It lets those under way end, to learn whether they had an effect.
func (r *request) deleteAll(ctx context.Context, deletions []*deletion) error {
	var group errgroup.Group
	var failed, effect atomic.Bool
	all := steps(deletions)
	together := 1              // how many steps count as one of the request's calls
	if len(all) > batchWidth { // so many share their rounds in the index
		r.store = r.store.InBatches()
		together = object.BatchWidth / batchWidth
	}
	run := func(step []*deletion) error {
		if failed.Load() {
			return nil
		}
		err := r.deleteStep(ctx, step...)
		if err != nil && !object.LacksRoom(err) { // only an absent key's delete needs room, and the others free some
			failed.Store(true)
		}
		if object.OutcomeOf(err) != object.OutcomeRefused {
			effect.Store(true)
		}
		return err
	}
	group.SetLimit(batchWidth)
	for some := range slices.Chunk(all, together) {
		done, err := r.x.Place.Fork(ctx)
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error {
			defer done()
			var each errgroup.Group
			for _, step := range some {
				each.Go(func() error { return run(step) })
			}
			return each.Wait()
		})
	}
	err := group.Wait()
	if object.OutcomeOf(err) == object.OutcomeRefused && effect.Load() { // some of its keys may have been deleted
		return object.Unknown{Cause: err}
	}
	return err
}
