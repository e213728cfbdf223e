package s3

import (
	"context"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/object"
)

func (r *request) listParts(ctx context.Context) error {
	limit, err := r.count("max-parts", maxPage)
	if err != nil {
		return err
	}
	marker := 0
	if r.query["part-number-marker"] != "" {
		if marker, err = r.count("part-number-marker", object.MaxParts); err != nil {
			return err
		}
	}
	encoded, err := r.urlEncoded()
	if err != nil {
		return err
	}
	upload, parts, err := r.store.Parts(ctx, r.bucket, r.key, r.query["uploadId"], marker, limit+1)
	if err != nil {
		return err
	}
	d := r.aboutObject("ListPartsResult", encoded)
	d.aboutUpload(upload)
	if name := upload.Attributes[algorithmAttribute]; name != "" {
		d.text("ChecksumAlgorithm", name)
		d.text("ChecksumType", upload.Attributes[typeAttribute])
	}
	d.number("PartNumberMarker", int64(marker))
	d.number("MaxParts", int64(limit))
	d.flag("IsTruncated", 0 < limit && limit < len(parts))
	for _, part := range parts[:min(limit, len(parts))] {
		d.open("Part")
		d.number("PartNumber", int64(part.Number))
		d.time("LastModified", part.Modified)
		d.etag(part.ETag)
		d.number("Size", part.Size)
		d.checksum(part.Attributes)
		d.close("Part")
		marker = part.Number
	}
	d.number("NextPartNumberMarker", int64(marker))
	return r.ok(d)
}

func (d *document) aboutUpload(upload object.Upload) {
	d.text("UploadId", upload.ID)
	d.owner("Initiator")
	d.owner("Owner")
	d.text("StorageClass", "STANDARD")
}

func (r *request) listUploads(ctx context.Context) error {
	limit, err := r.count("max-uploads", maxPage)
	if err != nil {
		return err
	}
	encoded, err := r.urlEncoded()
	if err != nil {
		return err
	}
	query := object.Query{
		Prefix: r.query["prefix"], Delimiter: r.query["delimiter"], After: r.query["key-marker"], Max: limit,
	}
	all, err := r.store.Uploads(ctx, r.bucket, query.Prefix)
	if err != nil {
		return err
	}
	page := pageUploads(all, query, r.query["upload-id-marker"])
	d := newDocument("ListMultipartUploadsResult")
	d.text("Bucket", r.bucket)
	d.scope(query.Prefix, query.Delimiter, encoded)
	d.key("KeyMarker", query.After, encoded)
	d.text("UploadIdMarker", r.query["upload-id-marker"])
	d.key("NextKeyMarker", page.nextKey, encoded)
	d.text("NextUploadIdMarker", page.nextID)
	d.number("MaxUploads", int64(limit))
	d.flag("IsTruncated", page.truncated)
	for _, upload := range page.uploads {
		d.open("Upload")
		d.key("Key", upload.Key, encoded)
		d.aboutUpload(upload)
		d.time("Initiated", upload.Started)
		d.close("Upload")
	}
	d.commonPrefixes(page.prefixes, encoded)
	return r.ok(d)
}

type uploadPage struct {
	uploads         []object.Upload
	prefixes        []string
	truncated       bool
	nextKey, nextID string
}

// pageUploads cuts a page from all the uploads under a prefix. If the upload that afterID names has ended
// since, its key's other uploads are listed again rather than missed.
func pageUploads(all []object.Upload, q object.Query, afterID string) (page uploadPage) {
	all = all[1+slices.IndexFunc(all, func(u object.Upload) bool { return u.Key == q.After && u.ID == afterID }):]
	for _, upload := range all {
		name, grouped := upload.Key, false
		if at := strings.Index(strings.TrimPrefix(name, q.Prefix), q.Delimiter); q.Delimiter != "" && at >= 0 {
			name, grouped = name[:len(q.Prefix)+at+len(q.Delimiter)], true
		}
		if name < q.After || name == q.After && (grouped || afterID == "") || grouped && name == page.nextKey {
			continue
		}
		if len(page.uploads)+len(page.prefixes) == q.Max {
			page.truncated = q.Max > 0
			break
		}
		if grouped {
			page.prefixes, page.nextKey, page.nextID = append(page.prefixes, name), name, ""
		} else {
			page.uploads, page.nextKey, page.nextID = append(page.uploads, upload), name, upload.ID
		}
	}
	return page
}
