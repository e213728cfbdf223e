package s3

import (
	"net/http"
	"net/mail"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// takesCondition reports whether the operation, which is a write, can make itself depend on an If- header.
func (op *operation) takesCondition(header string) bool {
	switch op.name {
	case "PutObject", "CopyObject", "CompleteMultipartUpload":
		return header == "If-Match" || header == "If-None-Match"
	case "DeleteObject":
		return header == "If-Match"
	}
	return false
}

// writeConditions are in the order of RFC 9110.
var writeConditions = []struct {
	header    string
	condition func(etags string) object.Condition
}{{"If-Match", ifMatch}, {"If-None-Match", ifNoneMatch}}

// imposeConditions has the request's store write only under the conditions in its headers.
func (r *request) imposeConditions(op *operation) error {
	for _, c := range writeConditions {
		values := r.Header.Values(c.header)
		if len(values) == 0 || !op.takesCondition(c.header) {
			continue
		}
		etags := strings.Join(values, ",")
		if strings.Trim(etags, ", ") == "" { // a script whose variable is empty must not overwrite the object
			return refusal.InvalidArgument.Because("%s must be an ETag or *", c.header)
		}
		r.store = r.store.If(c.condition(etags))
	}
	return nil
}

// ifMatch lets a write replace only an object with one of the ETags. As on S3, it gives 404 if there is no object.
func ifMatch(etags string) object.Condition {
	return func(current *object.Object) error {
		if current == nil {
			return object.ErrNoKey
		}
		if !matchesETag(etags, current.ETag) {
			return refusal.Precondition
		}
		return nil
	}
}

// ifNoneMatch keeps a write from replacing an object with one of the ETags.
func ifNoneMatch(etags string) object.Condition {
	etags = strings.NewReplacer(`W/"`, `"`, `"*"`, "*").Replace(etags) // some programs quote whatever they send
	return func(current *object.Object) error {
		if current != nil && matchesETag(etags, current.ETag) {
			return refusal.Precondition
		}
		return nil
	}
}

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
	if tags := header.Get(prefix + "If-Match"); tags != "" {
		if !matchesETag(tags, o.ETag) {
			return http.StatusPreconditionFailed
		}
	} else if since, asked := dateIn(header, prefix+"If-Unmodified-Since"); asked && isOutdated(since, o) {
		return http.StatusPreconditionFailed
	}
	if tags := header.Get(prefix + "If-None-Match"); tags != "" {
		if matchesETag(strings.ReplaceAll(tags, `W/"`, `"`), o.ETag) {
			return http.StatusNotModified
		}
	} else if since, asked := dateIn(header, prefix+"If-Modified-Since"); asked && isCurrent(since, o) {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// dateIn gives a header's date in Unix seconds. As RFC 9110 says, one that cannot be read is ignored.
func dateIn(header http.Header, name string) (seconds int64, asked bool) {
	value := header.Get(name)
	if value == "" {
		return 0, false
	}
	date, err := parseDate(value)
	return date.Unix(), err == nil
}

// isCurrent reports whether a client that holds this date must hold this version. The date is either the
// Last-Modified that it was given, or the time of its fetch. An earlier version was served until this one's upload
// ended, and so after its date. If in doubt the client is sent the object, which costs only a download.
func isCurrent(since int64, o object.Object) bool {
	return since >= o.Modified.Unix() && since > o.Earlier.Unix()
}

// isOutdated reports whether a client that holds this date is to be refused. Trying again would not help it, so the
// version's own date passes unless an earlier version may have had it too.
func isOutdated(since int64, o object.Object) bool {
	if since == o.Modified.Unix() {
		return o.SharesDate
	}
	return !isCurrent(since, o)
}

// resumes reports whether an If-Range names this version, and no other.
func resumes(validator string, o object.Object) bool {
	if validator == `"`+o.ETag+`"` {
		return true
	}
	return validator == o.Modified.UTC().Format(http.TimeFormat) && !o.SharesDate
}

func matchesETag(list, etag string) bool {
	for tag := range strings.SplitSeq(list, ",") {
		tag = strings.TrimSpace(tag)
		if tag == "*" || strings.Trim(tag, `"`) == etag {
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
