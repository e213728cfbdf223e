package s3

import (
	"context"
	"net/http"
	"slices"
	"strings"
)

var objectAttributes = []string{"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"}

func (r *request) getObjectAttributes(ctx context.Context) error {
	wanted := commaList(r.Header, "X-Amz-Object-Attributes")
	if len(wanted) == 0 || slices.ContainsFunc(wanted, func(name string) bool { return !slices.Contains(objectAttributes, name) }) {
		return errInvalidArgument.because("x-amz-object-attributes names some of %s", strings.Join(objectAttributes, ", "))
	}
	o, err := r.store.Stat(ctx, r.bucket, r.key)
	if err != nil {
		return err
	}
	r.w.Header().Set("Last-Modified", o.Modified.UTC().Format(http.TimeFormat))
	d := newDocument("GetObjectAttributesResponse")
	a, checksum := storedChecksum(o.Attributes)
	for _, name := range objectAttributes {
		switch {
		case !slices.Contains(wanted, name):
		case name == "ETag":
			d.text(name, o.ETag)
		case name == "Checksum" && a != nil:
			d.open(name)
			withoutCount, _, _ := strings.Cut(checksum, "-")
			d.text(a.element(), withoutCount)
			d.text("ChecksumType", checksumType(checksum))
			d.close(name)
		case name == "ObjectParts" && o.PartSizes != nil:
			d.open(name) // the parts' own checksums are not kept, and S3 lists no parts without them
			d.number("PartsCount", int64(len(o.PartSizes)))
			d.close(name)
		case name == "StorageClass":
			d.text(name, "STANDARD")
		case name == "ObjectSize":
			d.number(name, o.Size)
		}
	}
	return r.ok(d)
}
