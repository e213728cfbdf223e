package sweep

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle"
	"keyroute.example/keyroute/internal/wake"
)

const (
	pageSize = 1000
	// Up to width keys are dealt with at once, so that their reads and deletes share rounds. A pass begins with firstWidth,
	// and adds one for every widenAfter that it has done. So a mistaken rule that is removed at once has deleted little.
	width, firstWidth, widenAfter = object.BatchWidth, 4, 2
	// It narrows again for each that takes slowKey, so that the member's own requests do not queue behind it.
	slowKey = 2 * time.Second
	// A key with old versions, or an upload, takes many rounds of its own.
	heavyWidth = 16
	// The keys that may be due are gathered until they have gatheredVersions, and taken in the index's order. The seats'
	// disks then read their records in order, and each commit changes few pages.
	gatheredVersions = 128 << 10
)

var errNewRules = errors.New("the rules have changed, or lost the key that set them")

// pass applies one text of a bucket's rules, as of one time.
type pass struct {
	*Sweeper
	bucket string
	set    object.Configured
	rules  lifecycle.Config
	now    time.Time

	due      []key // that have been gathered
	gathered int   // their versions

	room, heavy chan struct{}  // a token for each piece of work that may begin
	checks      wake.Rounds    // of the rules
	work        errgroup.Group // one key's failure does not keep the others from their turn
	stop        context.CancelCauseFunc

	mu            sync.Mutex
	done, widened int
}

func (p *pass) run(ctx context.Context) (err error) {
	ctx, p.stop = context.WithCancelCause(ctx)
	defer p.stop(nil)
	p.room, p.heavy = make(chan struct{}, width), make(chan struct{}, heavyWidth)
	for range firstWidth {
		p.room <- struct{}{}
	}
	for range heavyWidth {
		p.heavy <- struct{}{}
	}
	for _, prefix := range p.rules.Prefixes() {
		if err == nil {
			err = p.visitKeys(ctx, prefix)
		}
	}
	swept := p.sweepGathered(ctx) // what was gathered before a failure is due all the same
	if err = cmp.Or(err, swept); err == nil {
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
		if k := (key{pass: p, versions: versions}); len(versions) > 0 && k.mayBeDue() {
			k.name = versions[0].Key
			p.due, p.gathered = append(p.due, k), p.gathered+len(versions)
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
		if p.gathered >= gatheredVersions {
			if err := p.sweepGathered(ctx); err != nil {
				return err
			}
		}
		query.After = page.Next
		query.AfterVersion = page.NextVersion
	}
}

// sweepGathered returns once the work on each of the gathered keys has begun.
func (p *pass) sweepGathered(ctx context.Context) error {
	due := p.due
	if p.due, p.gathered = nil, 0; len(due) == 0 {
		return nil
	}
	past, err := p.objects.Past(ctx, p.bucket)
	if err != nil {
		return err
	}
	for i, k := range due {
		due[i].hashed = past.NameOf(k.name)
	}
	slices.SortFunc(due, func(a, b key) int { return bytes.Compare(a.hashed[:], b.hashed[:]) })
	for _, k := range due {
		if err := p.begin(ctx, len(k.versions) > 1, func() error { return k.sweep(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// begin waits for room, and then starts a piece of work.
func (p *pass) begin(ctx context.Context, heavy bool, do func() error) error {
	needed := []chan struct{}{p.room}
	if heavy {
		needed = append(needed, p.heavy)
	}
	for _, tokens := range needed {
		select {
		case <-tokens:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	p.work.Go(func() error {
		began := time.Now()
		err := do()
		if heavy {
			p.heavy <- struct{}{}
		}
		for range 1 + p.widening(!heavy && time.Since(began) >= slowKey) {
			p.room <- struct{}{}
		}
		return err
	})
	return nil
}

// widening notes a piece of work that has ended, and returns by how much the pass widens: -1, 0 or 1.
func (p *pass) widening(slow bool) (by int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done++
	if slow && p.widened > 0 {
		by = -1
	} else if !slow && p.done%widenAfter == 0 && firstWidth+p.widened < width {
		by = 1
	}
	p.widened += by
	return by
}

func (p *pass) visitUploads(ctx context.Context) error {
	uploads, err := p.objects.Uploads(ctx, p.bucket, "")
	if err != nil {
		return err
	}
	for _, u := range uploads {
		if !p.rules.Upload(lifecycle.Subject{Key: u.Key, Since: u.Started}).By(p.now) {
			continue
		}
		if err := p.begin(ctx, true, func() error { return ignoring(p.abort(ctx, u), object.ErrNoUpload) }); err != nil {
			return err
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
// be able to stop it, from any device. The deletes that wait together share one read.
func (p *pass) checkRules(ctx context.Context) error {
	return p.checks.Join(ctx, func() error { return p.readRules(ctx) })
}

func (p *pass) readRules(ctx context.Context) error {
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
