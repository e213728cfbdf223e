package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle"
	"keyroute.example/keyroute/internal/s3/refusal"
)

const transitionSizeHeader = "X-Amz-Transition-Default-Minimum-Object-Size"

// transitionSizes has S3's default first.
var transitionSizes = []string{"all_storage_classes_128K", "varies_by_storage_class"}

func (r *request) putLifecycle(ctx context.Context) error {
	text, err := r.readDocument(true)
	if err != nil {
		return err
	}
	rules, err := parseRules(text)
	if err != nil {
		return err
	}
	rules.TransitionSize = cmp.Or(r.Header.Get(transitionSizeHeader), transitionSizes[0])
	if !slices.Contains(transitionSizes, rules.TransitionSize) {
		return refusal.InvalidRequest.Because("%s is one of %q", transitionSizeHeader, transitionSizes)
	}
	r.w.Header().Set(transitionSizeHeader, rules.TransitionSize)
	return r.bare(http.StatusOK, r.store.Configure(ctx, r.bucket, object.RulesSetting, rules.Encode()))
}

func parseRules(text []byte) (lifecycle.Config, error) {
	parsing.Lock()
	defer parsing.Unlock()
	return lifecycle.Parse(string(text))
}

func (r *request) getLifecycle(ctx context.Context) error {
	text, err := r.store.Setting(ctx, r.bucket, object.RulesSetting)
	if err != nil {
		return err
	}
	if text == "" {
		return refusal.New(404, "NoSuchLifecycleConfiguration", "the bucket has no lifecycle rules")
	}
	rules, err := lifecycle.Parse(text)
	if err != nil {
		return err
	}
	markup, err := xml.Marshal(rules.Rules)
	if err != nil {
		return err
	}
	r.w.Header().Set(transitionSizeHeader, rules.TransitionSize)
	d := newDocument("LifecycleConfiguration")
	d.raw(string(markup))
	return r.ok(d)
}

func (r *request) deleteLifecycle(ctx context.Context) error {
	return r.noContent(r.store.Configure(ctx, r.bucket, object.RulesSetting, ""))
}

func setExpiry(header http.Header, due lifecycle.Due) {
	if due != (lifecycle.Due{}) {
		date := due.At.Format(http.TimeFormat)
		header.Set("X-Amz-Expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, date, escaped(due.Rule)))
	}
}
