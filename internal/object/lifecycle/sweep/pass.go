package sweep

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle"
)

const (
	pageSize = 1000
	// width keys are dealt with at once. Nobody waits for a pass, and the seats have members' requests to serve.
	width = 4
)

var errNewRules = errors.New("the rules have changed, or lost the key that set them")

// pass applies one text of a bucket's rules, as of one time.
type pass struct {
	*Sweeper
	bucket string
	set    object.Configured
	rules  lifecycle.Config
	now    time.Time

	work errgroup.Group // one key's failure does not keep the others from their turn
	stop context.CancelCauseFunc
}

func (p *pass) run(ctx context.Context) (err error) {
	ctx, p.stop = context.WithCancelCause(ctx)
	defer p.stop(nil)
	p.work.SetLimit(width)
	for _, prefix := range p.rules.Prefixes() {
		if err == nil {
			err = p.visitKeys(ctx, prefix)
		}
	}
	if err == nil {
		err = p.visitUploads(ctx)
	}
	failure := p.work.Wait()
	return cmp.Or(context.Cause(ctx), err, failure)
}

// visitKeys deals with a key once all its versions have been listed. So it never deletes the one that the next page
// starts from.
func (p *pass) visitKeys(ctx context.Context, prefix string) error {
	query := object.VersionQuery{Query: object.Query{Prefix: prefix, Max: pageSize}}
	var versions []object.ListedVersion
	flush := func() {
		if len(versions) > 0 {
			k := key{pass: p, name: versions[0].Key, versions: versions}
			p.work.Go(func() error { return k.sweep(ctx) })
		}
		versions = nil
	}
	for {
		page, err := p.objects.ListVersions(ctx, p.bucket, query)
		if err != nil {
			return err
		}
		for _, v := range page.Versions {
			if len(versions) > 0 && versions[0].Key != v.Key {
				flush()
			}
			versions = append(versions, v)
		}
		if !page.Truncated {
			flush()
			return nil
		}
		query.After = page.Next
		query.AfterVersion = page.NextVersion
	}
}

func (p *pass) visitUploads(ctx context.Context) error {
	uploads, err := p.objects.Uploads(ctx, p.bucket, "")
	if err != nil {
		return err
	}
	for _, u := range uploads {
		if p.rules.Upload(lifecycle.Subject{Key: u.Key, Since: u.Started}).By(p.now) {
			p.work.Go(func() error { return ignoring(p.abort(ctx, u), object.ErrNoUpload) })
		}
	}
	return nil
}

func (p *pass) abort(ctx context.Context, u object.Upload) error {
	taken, err := p.objects.UploadTakenBy(ctx, p.bucket, u, p.now)
	if err != nil || !p.rules.Upload(lifecycle.Subject{Key: u.Key, Since: taken}).By(p.now) {
		return err
	}
	if err := p.checkRules(ctx); err != nil {
		return err
	}
	return p.objects.AbortUpload(ctx, p.bucket, u.Key, u.ID)
}

// checkRules comes before each delete. A pass can last for hours, and a member who sees that a rule is a mistake must
// be able to stop it, from any device.
func (p *pass) checkRules(ctx context.Context) error {
	set, err := p.objects.Configured(ctx, p.bucket, object.RulesSetting)
	if err == nil && (set != p.set || !p.obeys(p.bucket, set)) {
		err = errNewRules
	}
	if err != nil {
		p.stop(err)
	}
	return err
}

func ignoring(err error, harmless ...error) error {
	if slices.ContainsFunc(harmless, func(h error) bool { return errors.Is(err, h) }) {
		return nil
	}
	return err
}
