package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"net/http"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

var (
	statusWords = words[object.VersioningStatus]{object.Enabled: "Enabled", object.Suspended: "Suspended"}
	errMarker   = refusal.Method.Because("this version is a delete marker")
)

// words are S3's spellings of some values.
type words[T comparable] map[T]string

func (w words[T]) read(text string) (value T, known bool) {
	for candidate, word := range w {
		if word == text {
			return candidate, true
		}
	}
	return value, false
}

func (r *request) getVersioning(ctx context.Context) error {
	versioning, err := r.store.Versioning(ctx, r.bucket)
	if err != nil {
		return err
	}
	d := newDocument("VersioningConfiguration")
	if versioning.Status != object.Unversioned {
		d.text("Status", statusWords[versioning.Status])
	}
	return r.ok(d)
}

func (r *request) putVersioning(ctx context.Context) error {
	var asked struct {
		XMLName   xml.Name `xml:"VersioningConfiguration"`
		Status    string
		MfaDelete string
	}
	if err := r.decodeDocument(&asked, true); err != nil {
		return err
	}
	status, known := statusWords.read(asked.Status)
	switch {
	case asked.MfaDelete != "" && asked.MfaDelete != "Disabled":
		return refusal.NotImplemented.Because("Keyroute has no MFA delete: every delete can be undone for 30 days")
	case asked.Status == "":
		return refusal.New(400, "IllegalVersioningConfigurationException", "versioning needs a Status")
	case !known:
		return refusal.MalformedXML.Because("versioning is Enabled or Suspended")
	}
	return r.bare(http.StatusOK, r.store.SetVersioning(ctx, r.bucket, status))
}

// nameVersion says which version an answer is about.
func nameVersion(header http.Header, v object.Summary) {
	if v.VersionID != "" {
		header.Set("X-Amz-Version-Id", v.VersionID)
	}
	if v.Marker {
		header.Set("X-Amz-Delete-Marker", "true")
	}
}

// nameNewVersion is nameVersion for the answer to an upload, in which S3 leaves the id "null" out.
func nameNewVersion(header http.Header, v object.Summary) {
	if v.VersionID != object.NullVersion {
		nameVersion(header, v)
	}
}

// statVersion finds the version that the URL names, or else the current one.
func (r *request) statVersion(ctx context.Context) (object.Object, error) {
	id := r.query["versionId"]
	o, err := r.store.StatVersion(ctx, r.bucket, r.key, id)
	if id != "" {
		return o, r.refuseMarker(err)
	}
	r.nameMarker(err)
	return o, err
}

// nameMarker reports whether a failure is due to a delete marker, and has the answer say so.
func (r *request) nameMarker(err error) bool {
	hidden, isMarker := errors.AsType[object.Hidden](err)
	if isMarker {
		nameVersion(r.w.Header(), hidden.Marker)
		r.w.Header().Set("Last-Modified", hidden.Marker.Modified.UTC().Format(http.TimeFormat))
	}
	return isMarker
}

// refuseMarker is for a request that is aimed at a version, whatever that is. A marker is then not absent, but unfit.
func (r *request) refuseMarker(err error) error {
	if !r.nameMarker(err) {
		return err
	}
	r.w.Header().Set("Allow", http.MethodDelete)
	return errMarker
}

func (r *request) listVersions(ctx context.Context) error {
	query, encoded, err := r.listQuery(r.query["key-marker"])
	if err != nil {
		return err
	}
	after := r.query["version-id-marker"]
	if after != "" && query.After == "" {
		return refusal.InvalidArgument.Because("a version-id-marker needs a key-marker")
	}
	var page object.VersionPage
	if query.Max == 0 {
		err = r.store.StatBucket(ctx, r.bucket)
	} else {
		page, err = r.store.ListVersions(ctx, r.bucket, object.VersionQuery{Query: query, AfterVersion: after})
	}
	if err != nil {
		return err
	}
	d := r.aboutListing("ListVersionsResult", query, encoded, page.Truncated)
	d.key("KeyMarker", query.After, encoded)
	d.text("VersionIdMarker", after)
	if page.Truncated {
		d.key("NextKeyMarker", page.Next, encoded)
		d.text("NextVersionIdMarker", page.NextVersion)
	}
	for _, v := range page.Versions {
		d.version(v, encoded)
	}
	d.commonPrefixes(page.Prefixes, encoded)
	return r.ok(d)
}

func (d *document) version(v object.ListedVersion, encoded bool) {
	element := "Version"
	if v.Marker {
		element = "DeleteMarker"
	}
	d.open(element)
	d.summary(v.Summary, encoded)
	d.text("VersionId", cmp.Or(v.VersionID, object.NullVersion))
	d.flag("IsLatest", v.Latest)
	d.owner("Owner")
	d.close(element)
}
