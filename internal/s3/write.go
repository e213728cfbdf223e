package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/checksum"
	"keyroute.example/keyroute/internal/s3/refusal"
)

const (
	// maxBatch is S3's limit on the keys of one DeleteObjects.
	maxBatch = 1000
	// batchWidth deletes run at once: a full batch then takes about 30 times as long as one delete.
	batchWidth = 32
)

func (r *request) putObject(ctx context.Context) error {
	p, body, err := r.openContent()
	if err != nil {
		return err
	}
	_, err = r.storeObject(ctx, p, body)
	return r.bare(http.StatusOK, err)
}

// storeObject stores the object that the request's headers describe, and sets those of the answer.
func (r *request) storeObject(ctx context.Context, p *payload, body object.Body) (object.Summary, error) {
	attributes, err := readAttributes(r.Header)
	if err != nil {
		return object.Summary{}, err
	}
	stored, err := r.store.Put(ctx, r.bucket, r.key, attributes, body)
	if err != nil {
		return object.Summary{}, err
	}
	r.acknowledge(p, stored.ETag)
	if p.algorithm != nil {
		r.w.Header().Set(typeAttribute, checksum.FullObject)
	}
	return stored, nil
}

func (r *request) deleteObject(ctx context.Context) error {
	return r.noContent(r.store.Delete(ctx, r.bucket, r.key))
}

func (r *request) noContent(err error) error { return r.bare(http.StatusNoContent, err) }

// bare answers with a status and no body, unless there is an error.
func (r *request) bare(status int, err error) error {
	if err == nil {
		r.w.WriteHeader(status)
	}
	return err
}

type deleteBatch struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []struct {
		Key        string
		VersionID  *string    `xml:"VersionId"`
		Conditions []xml.Name `xml:",any"`
	} `xml:"Object"`
}

func (b *deleteBatch) check() error {
	if len(b.Objects) == 0 || len(b.Objects) > maxBatch {
		return refusal.MalformedXML.Because("a batch deletes from 1 to %d keys", maxBatch)
	}
	for _, o := range b.Objects {
		switch {
		case len(o.Conditions) > 0:
			return refusal.NotImplemented.Because("Keyroute does not support conditional deletes")
		case o.Key == "":
			return refusal.MalformedXML.Because("an object in the batch has no key")
		case len(o.Key) > object.MaxKey:
			return refusal.KeyTooLong
		}
		if o.VersionID == nil {
			continue
		}
		if err := checkVersion(*o.VersionID, true); err != nil {
			return err
		}
	}
	return nil
}

// deleteObjects fails as a whole if any delete does. Clients retry that, which is harmless, whereas many
// never look for the errors inside a 200.
func (r *request) deleteObjects(ctx context.Context) error {
	var batch deleteBatch
	if err := r.decodeDocument(&batch, true); err != nil {
		return err
	}
	if err := batch.check(); err != nil {
		return err
	}
	if err := r.deleteAll(ctx, batch); err != nil {
		return err
	}
	d := newDocument("DeleteResult")
	if !batch.Quiet {
		for _, o := range batch.Objects {
			d.open("Deleted")
			d.text("Key", o.Key)
			d.close("Deleted")
		}
	}
	return r.ok(d)
}

// deleteAll starts no delete once one has failed. It lets those under way end, to learn whether they had an effect.
func (r *request) deleteAll(ctx context.Context, batch deleteBatch) error {
	var group errgroup.Group
	var failed, effect atomic.Bool
	group.SetLimit(batchWidth)
	for _, o := range batch.Objects {
		done, err := r.x.Place.Fork(ctx)
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error {
			defer done()
			if failed.Load() {
				return nil
			}
			defer r.x.Place.Moved()
			err := r.store.Delete(ctx, r.bucket, o.Key)
			if err != nil {
				failed.Store(true)
			}
			if !errors.Is(err, object.ErrDenied) {
				effect.Store(true)
			}
			return err
		})
	}
	err := group.Wait()
	if errors.Is(err, object.ErrDenied) && effect.Load() {
		return refusal.Overdue.Because("access ended during the batch, and some of its keys may have been deleted")
	}
	return err
}
