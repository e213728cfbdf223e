package s3

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/checksum"
	"keyroute.example/keyroute/internal/s3/refusal"
)

var objectAttributes = []string{"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"}

func (r *request) getObjectAttributes(ctx context.Context) error {
	wanted := commaList(r.Header, "X-Amz-Object-Attributes")
	if len(wanted) == 0 ||
		slices.ContainsFunc(wanted, func(name string) bool { return !slices.Contains(objectAttributes, name) }) {
		return refusal.InvalidArgument.Because("x-amz-object-attributes names some of %s",
			strings.Join(objectAttributes, ", "))
	}
	o, err := r.statVersion(ctx)
	if err != nil {
		return err
	}
	if answered, err := r.answerConditions(o); answered {
		return err
	}
	r.w.Header().Set("Last-Modified", o.Modified.UTC().Format(http.TimeFormat))
	nameVersion(r.w.Header(), o.Summary)
	d := newDocument("GetObjectAttributesResponse")
	a, sum := checksum.Stored(o.Attributes)
	for _, name := range objectAttributes {
		switch {
		case !slices.Contains(wanted, name):
		case name == "ETag":
			d.text(name, o.ETag)
		case name == "Checksum" && a != nil:
			d.open(name)
			withoutCount, _, _ := strings.Cut(sum, "-")
			d.text(a.Element(), withoutCount)
			d.text("ChecksumType", checksum.TypeOf(sum))
			d.close(name)
		case name == "ObjectParts" && o.PartSizes != nil:
			d.parts(o, r.Header)
		case name == "StorageClass":
			d.text(name, "STANDARD")
		case name == "ObjectSize":
			d.number(name, o.Size)
		}
	}
	return r.ok(d)
}

// parts writes the page of an object's parts that the request's headers ask for.
func (d *document) parts(o object.Object, header http.Header) {
	marker, _ := parseOffset(header.Get("X-Amz-Part-Number-Marker"))
	limit, limited := parseOffset(header.Get("X-Amz-Max-Parts"))
	if !limited || limit > maxPage {
		limit = maxPage
	}
	count := int64(len(o.PartSizes))
	first := min(marker, count)
	end := min(first+limit, count)
	d.open("ObjectParts")
	d.number("PartsCount", count)
	d.number("PartNumberMarker", marker)
	d.number("NextPartNumberMarker", end)
	d.number("MaxParts", limit)
	d.flag("IsTruncated", limit > 0 && end < count)
	for i := first; i < end; i++ {
		d.open("Part")
		d.number("PartNumber", i+1)
		d.number("Size", o.PartSizes[i])
		if a, sum := checksum.OfPart(o, int(i+1)); a != nil {
			d.text(a.Element(), sum)
		}
		d.close("Part")
	}
	d.close("ObjectParts")
}
