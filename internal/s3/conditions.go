package s3

import (
	"net/http"
	"net/mail"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// answerConditions ends a read whose conditional headers call for that.
func (r *request) answerConditions(o object.Object) (answered bool, err error) {
	switch evaluate(r.Header, "", o) {
	case http.StatusPreconditionFailed:
		return true, refusal.Precondition
	case http.StatusNotModified:
		r.writeValidators(o)
		r.writeAttributes(o.Attributes) // a cache renews its copy's Cache-Control and Expires from these
		r.w.WriteHeader(http.StatusNotModified)
		return true, nil
	}
	return false, nil
}

// evaluate applies the conditional headers with a prefix, in the order of RFC 9110, and returns the status
// that they call for.
func evaluate(header http.Header, prefix string, o object.Object) int {
	changedSince := func(name string) (changed, asked bool) {
		value := header.Get(prefix + name)
		if value == "" {
			return false, false
		}
		since, err := parseDate(value)
		// A client can hold a later date than this version's, if its upload took long, or an earlier version came through a faster clock.
		return since.Unix() != o.Modified.Unix() && since.Unix() <= max(o.Modified.Unix(), o.Earlier.Unix()), err == nil
	}
	if tags := header.Get(prefix + "If-Match"); tags != "" {
		if !matchesETag(tags, o.ETag) {
			return http.StatusPreconditionFailed
		}
	} else if changed, asked := changedSince("If-Unmodified-Since"); asked && changed {
		return http.StatusPreconditionFailed
	}
	if tags := header.Get(prefix + "If-None-Match"); tags != "" {
		if matchesETag(strings.ReplaceAll(tags, `W/"`, `"`), o.ETag) {
			return http.StatusNotModified
		}
	} else if changed, asked := changedSince("If-Modified-Since"); asked && !changed {
		return http.StatusNotModified
	}
	return http.StatusOK
}

func matchesETag(list, etag string) bool {
	for tag := range strings.SplitSeq(list, ",") {
		if tag = strings.TrimSpace(tag); tag == "*" || strings.Trim(tag, `"`) == etag {
			return true
		}
	}
	return false
}

// parseDate also reads the forms of RFC 5322, as Java's formatter writes a day with one digit.
func parseDate(value string) (time.Time, error) {
	if t, err := http.ParseTime(value); err == nil {
		return t, nil
	}
	return mail.ParseDate(value)
}
