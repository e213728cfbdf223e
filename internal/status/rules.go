package status

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster/ledger"
)

// maxStopped buckets are named. One key may have set the rules of hundreds.
const maxStopped = 3

// checkRules returns nil unless some lifecycle rules have stopped. If buckets cannot be read, the check of the data
// says so.
func (s *Service) checkRules(ctx context.Context) *Answer {
	if s.cfg.IgnoredRules == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	ignored, _ := s.cfg.IgnoredRules(ctx)
	var sentences []string
	for _, rules := range ignored {
		why := s.whyStopped(rules.SetBy)
		if why != "" {
			sentences = append(sentences, fmt.Sprintf("Those of %s have stopped: %s.", rules.Bucket, why))
		}
	}
	if len(sentences) == 0 {
		return nil
	}
	more := len(sentences) - maxStopped
	if more > 0 {
		sentences = append(sentences[:maxStopped], fmt.Sprintf("So have those of %s.", plural(more, "more bucket")))
	}
	sentences = append(sentences, "Nothing expires there. Read the rules with your S3 client, "+
		"and set them again if you want them, or else delete them. `keyroute history` shows what they have deleted.")
	return &Answer{Notice, strings.Join(sentences, " ")}
}

// whyStopped is empty for rules that are left to another device. Only that one knows whether it still has their key.
func (s *Service) whyStopped(setBy object.Author) string {
	stillActs := func(d ledger.Enrolled) bool { return index.TagOf(d.Key) == setBy.Device && !d.Revoked }
	switch {
	case setBy.AccessKey == "" || setBy.AccessKey == bucket.ByRestore:
		return "an undo or a restore put them back"
	case setBy.Device == index.TagOf(s.cfg.Endpoint.Self()):
		return "the S3 key that set them has been removed, or may no longer write there"
	case !slices.ContainsFunc(s.cfg.Roster().DevicesOf(setBy.Member), stillActs):
		return "the device that set them has been revoked"
	}
	return ""
}
