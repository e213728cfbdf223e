package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"net/http"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

const (
	lockModeHeader  = "X-Amz-Object-Lock-Mode"
	lockUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	holdHeader      = "X-Amz-Object-Lock-Legal-Hold"

	untilLayout = "2006-01-02T15:04:05.000Z"
	// maxRetentionYears is S3's limit on a bucket's default.
	maxRetentionYears = 100
)

var (
	modeWords = words[object.LockMode]{object.Governance: "GOVERNANCE", object.Compliance: "COMPLIANCE"}
	holdWords = words[bool]{true: "ON", false: "OFF"}

	errMode = refusal.MalformedXML.Because("a Mode is GOVERNANCE or COMPLIANCE")
	// An empty document lifts a lock or a default. One that is misspelt must not pass for that.
	errUnknownElement = refusal.MalformedXML.Because("an element is unknown or out of place")

	// lastUntil is the latest date that clients can read. Locks are rounded up to a millisecond, and "for ever" is
	// often written as the last instant of the year 9999.
	lastUntil = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).Add(-time.Millisecond)
)

func (r *request) bypassesGovernance() bool {
	return strings.EqualFold(r.Header.Get("X-Amz-Bypass-Governance-Retention"), "true")
}

// withLock adds to a new object's attributes the lock that the request's headers ask for.
func (r *request) withLock(attributes object.Attributes) (_ object.Attributes, err error) {
	mode := r.Header.Get(lockModeHeader)
	until := r.Header.Get(lockUntilHeader)
	var lock object.Lock
	var known bool
	lock.Hold, known = holdWords.read(cmp.Or(r.Header.Get(holdHeader), "OFF"))
	if !known {
		return nil, refusal.InvalidArgument.Because("%s is ON or OFF", holdHeader)
	}
	if mode != "" || until != "" {
		lock.Mode, known = modeWords.read(mode)
		if !known {
			return nil, refusal.InvalidArgument.Because("%s must be GOVERNANCE or COMPLIANCE", lockModeHeader)
		}
		lock.Until, err = r.parseUntil(until)
	}
	if err != nil || lock == (object.Lock{}) {
		return attributes, err
	}
	return object.WithLock(attributes, lock), nil
}

func (r *request) parseUntil(text string) (time.Time, error) {
	until, err := time.Parse(time.RFC3339, strings.TrimSpace(text))
	if err != nil {
		return until, refusal.InvalidArgument.Because("a retention needs a date, such as 2030-01-01T12:00:00Z")
	}
	if !until.After(r.now()) {
		return until, refusal.InvalidArgument.Because("the retain until date must be in the future")
	}
	if until.After(lastUntil) {
		return lastUntil, nil
	}
	return until, nil
}

func writeLock(header http.Header, lock object.Lock) {
	if lock.Mode != object.NoRetention {
		header.Set(lockModeHeader, modeWords[lock.Mode])
		header.Set(lockUntilHeader, lock.Until.UTC().Format(untilLayout))
	}
	if lock.Hold {
		header.Set(holdHeader, holdWords[true])
	}
}

func (r *request) getLocking(ctx context.Context) error {
	versioning, err := r.store.Versioning(ctx, r.bucket)
	if err != nil {
		return err
	}
	if !versioning.Locking {
		return refusal.New(404, "ObjectLockConfigurationNotFoundError", "the bucket has no object lock")
	}
	d := newDocument("ObjectLockConfiguration")
	d.text("ObjectLockEnabled", "Enabled")
	if rule := versioning.Default; rule.Mode != object.NoRetention {
		d.raw("<Rule><DefaultRetention>")
		d.text("Mode", modeWords[rule.Mode])
		if rule.Years > 0 {
			d.number("Years", int64(rule.Years))
		} else {
			d.number("Days", int64(rule.Days))
		}
		d.raw("</DefaultRetention></Rule>")
	}
	return r.ok(d)
}

// lockRule is a bucket's default retention, as XML has it.
type lockRule struct {
	Mode  string `xml:"DefaultRetention>Mode"`
	Days  []int  `xml:"DefaultRetention>Days"`
	Years []int  `xml:"DefaultRetention>Years"`
}

func (rule *lockRule) read() (retention object.DefaultRetention, _ error) {
	if rule == nil {
		return retention, nil
	}
	var known, inRange bool
	retention.Mode, known = modeWords.read(rule.Mode)
	switch {
	case !known:
		return retention, errMode
	case len(rule.Days)+len(rule.Years) != 1:
		return retention, refusal.MalformedXML.Because("a default retention has either Days or Years")
	case len(rule.Days) == 1:
		retention.Days = rule.Days[0]
		inRange = retention.Days > 0 && retention.Days <= 365*maxRetentionYears
	default:
		retention.Years = rule.Years[0]
		inRange = retention.Years > 0 && retention.Years <= maxRetentionYears
	}
	if !inRange {
		return retention, refusal.New(400, "InvalidRetentionPeriod", "a default retention is from a day to 100 years")
	}
	return retention, nil
}

func (r *request) putLocking(ctx context.Context) error {
	var asked struct {
		XMLName           xml.Name `xml:"ObjectLockConfiguration"`
		ObjectLockEnabled string
		Rule              *lockRule
		Others            []xml.Name `xml:",any"`
	}
	if err := r.decodeDocument(&asked, true); err != nil {
		return err
	}
	if len(asked.Others) > 0 {
		return errUnknownElement
	}
	if asked.ObjectLockEnabled != "Enabled" {
		return refusal.MalformedXML.Because("ObjectLockEnabled must be Enabled: object lock cannot be turned off")
	}
	retention, err := asked.Rule.read()
	if err != nil {
		return err
	}
	return r.bare(http.StatusOK, r.store.SetLocking(ctx, r.bucket, retention))
}

// readLock finds the lock of the version that the URL names.
func (r *request) readLock(ctx context.Context) (object.Lock, error) {
	versioning, err := r.store.Versioning(ctx, r.bucket)
	if err != nil || !versioning.Locking {
		return object.Lock{}, cmp.Or(err, object.ErrNoLocking)
	}
	o, err := r.statVersion(ctx)
	return o.Lock, r.refuseMarker(err)
}

func (r *request) getRetention(ctx context.Context) error {
	lock, err := r.readLock(ctx)
	if err != nil {
		return err
	}
	if lock.Mode == object.NoRetention {
		return refusal.New(404, "NoSuchObjectLockConfiguration", "this version has no retention")
	}
	d := newDocument("Retention")
	d.text("Mode", modeWords[lock.Mode])
	d.text("RetainUntilDate", lock.Until.UTC().Format(untilLayout))
	return r.ok(d)
}

func (r *request) putRetention(ctx context.Context) error {
	var asked struct {
		XMLName         xml.Name `xml:"Retention"`
		Mode            string
		RetainUntilDate string
		Others          []xml.Name `xml:",any"`
	}
	err := r.decodeDocument(&asked, true)
	if err != nil {
		return err
	}
	mode, known := modeWords.read(asked.Mode)
	var until time.Time
	switch {
	case len(asked.Others) > 0:
		return errUnknownElement
	case asked.Mode == "" && asked.RetainUntilDate == "": // which lifts the retention
	case !known:
		return errMode
	case asked.RetainUntilDate == "":
		return refusal.MalformedXML.Because("a retention needs a RetainUntilDate")
	default:
		until, err = r.parseUntil(asked.RetainUntilDate)
	}
	if err != nil {
		return err
	}
	err = r.store.SetRetention(ctx, r.bucket, r.key, r.query["versionId"], mode, until, r.bypassesGovernance())
	return r.bare(http.StatusOK, r.refuseMarker(err))
}

func (r *request) getHold(ctx context.Context) error {
	lock, err := r.readLock(ctx)
	if err != nil {
		return err
	}
	d := newDocument("LegalHold")
	d.text("Status", holdWords[lock.Hold])
	return r.ok(d)
}

func (r *request) putHold(ctx context.Context) error {
	var asked struct {
		XMLName xml.Name `xml:"LegalHold"`
		Status  string
	}
	if err := r.decodeDocument(&asked, true); err != nil {
		return err
	}
	on, known := holdWords.read(asked.Status)
	if !known {
		return refusal.MalformedXML.Because("a legal hold's Status is ON or OFF")
	}
	err := r.store.SetHold(ctx, r.bucket, r.key, r.query["versionId"], on)
	return r.bare(http.StatusOK, r.refuseMarker(err))
}
