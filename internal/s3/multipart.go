package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/auth"
	"keyroute.example/keyroute/internal/s3/checksum"
	"keyroute.example/keyroute/internal/s3/conn"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// The attributes in which an upload remembers the checksum that its object is to have.
const (
	algorithmAttribute = "x-amz-checksum-algorithm"
	typeAttribute      = "x-amz-checksum-type"
)

func (r *request) partNumber() (int, error) {
	number, err := strconv.Atoi(r.query["partNumber"])
	if err != nil || number < 1 || number > object.MaxParts {
		return 0, refusal.InvalidArgument.Because("partNumber must be from 1 to %d", object.MaxParts)
	}
	return number, nil
}

func (r *request) createUpload(ctx context.Context) error {
	attributes, err := r.newAttributes()
	if err != nil {
		return err
	}
	if err := r.expectNoBody(); err != nil {
		return err
	}
	if name := r.Header.Get(algorithmAttribute); name != "" {
		a := checksum.Named(name)
		if a == nil {
			return refusal.NotImplemented.Because("Keyroute does not support the checksum %s", name)
		}
		kind := cmp.Or(r.Header.Get(typeAttribute), defaultType(a))
		if kind == checksum.FullObject && a.Polynomial == 0 {
			return refusal.InvalidRequest.Because("only a CRC can be a multipart upload's %s checksum",
				checksum.FullObject)
		}
		attributes[algorithmAttribute], attributes[typeAttribute] = a.Name, kind
		r.w.Header().Set(algorithmAttribute, a.Name)
		r.w.Header().Set(typeAttribute, kind)
	}
	id, err := r.store.CreateUpload(ctx, r.bucket, r.key, attributes)
	if err != nil {
		return err
	}
	r.sayEncrypted()
	d := r.aboutObject("InitiateMultipartUploadResult", false)
	d.text("UploadId", id)
	return r.ok(d)
}

func defaultType(a *checksum.Algorithm) string {
	if a.Name == "CRC64NVME" {
		return checksum.FullObject
	}
	return checksum.Composite
}

func (r *request) aboutObject(root string, encoded bool) *document {
	d := newDocument(root)
	r.nameObject(d, encoded)
	return d
}

func (r *request) nameObject(d *document, encoded bool) {
	d.text("Bucket", r.bucket)
	if encoded || fitsXML(r.key) {
		d.key("Key", r.key, encoded)
	}
}

// location is the object's URL.
func (r *request) location() string {
	at := url.URL{Scheme: "http", Host: r.Host, Path: "/" + r.bucket + "/" + r.key}
	if conn.IsSecure(r.Request) {
		at.Scheme = "https"
	}
	if _, virtual := r.virtualHost(); virtual {
		at.Path = "/" + r.key
	}
	at.RawPath = string(auth.AppendEscaped(nil, at.Path, true))
	return at.String()
}

func (r *request) uploadPart(ctx context.Context) error {
	number, err := r.partNumber()
	if err != nil {
		return err
	}
	p, body, err := r.openContent()
	if err != nil {
		return err
	}
	body.Join = p.alsoSum
	part, err := r.store.PutPart(ctx, r.bucket, r.key, r.query["uploadId"], number, body)
	if err != nil {
		return err
	}
	r.acknowledge(p, part.ETag)
	if a := p.uploadAlgorithm; a != nil {
		r.w.Header().Set(a.Header, part.Attributes[a.Header])
	}
	return r.bare(http.StatusOK, nil)
}

// completion is the client's list of parts.
type completion struct {
	XMLName xml.Name `xml:"CompleteMultipartUpload"`
	Parts   []struct {
		PartNumber int
		ETag       string
		Others     []struct {
			XMLName xml.Name
			Value   string `xml:",chardata"`
		} `xml:",any"`
	} `xml:"Part"`
}

// parts returns the list, with each part's claimed checksums as its attributes.
func (c *completion) parts() ([]object.Part, error) {
	if len(c.Parts) == 0 || len(c.Parts) > object.MaxParts {
		return nil, refusal.MalformedXML.Because("an upload has from 1 to %d parts", object.MaxParts)
	}
	parts := make([]object.Part, len(c.Parts))
	for i, listed := range c.Parts {
		parts[i] = object.Part{
			Number: listed.PartNumber, ETag: strings.Trim(listed.ETag, `" `), Attributes: object.Attributes{},
		}
		for _, other := range listed.Others {
			name, isChecksum := strings.CutPrefix(other.XMLName.Local, "Checksum")
			if !isChecksum || other.Value == "" {
				continue
			}
			a := checksum.Named(name)
			if a == nil {
				return nil, refusal.NotImplemented.Because("Keyroute does not support the checksum %s", name)
			}
			parts[i].Attributes[a.Header] = other.Value
		}
	}
	return parts, nil
}

func (r *request) completeUpload(ctx context.Context) error {
	var c completion
	if err := r.decodeDocument(&c, false); err != nil {
		return err
	}
	listed, err := c.parts()
	if err != nil {
		return err
	}
	r.x.Place.Pause() // each of its many index calls gives up by itself
	return r.answerPatiently(ctx, func(h http.Header) (*document, error) { return r.joinParts(ctx, listed, h) })
}

func (r *request) joinParts(ctx context.Context, listed []object.Part, header http.Header) (*document, error) {
	stored, err := r.store.CompleteUpload(ctx, r.bucket, r.key, r.query["uploadId"], listed,
		func(upload object.Upload, held []object.Part) (object.Attributes, error) {
			parts, err := r.matchParts(listed, held)
			if err != nil {
				return nil, err
			}
			return r.objectChecksum(upload, parts)
		})
	if err != nil {
		return nil, err
	}
	kept := stored.Attributes
	if kept == nil { // an earlier release left them only with the object
		if o, err := r.store.StatVersion(ctx, r.bucket, r.key, stored.VersionID); err == nil && o.ETag == stored.ETag {
			kept = o.Attributes
		}
	}
	r.aboutNew(ctx, header, stored.Summary, kept)
	d := r.aboutObject("CompleteMultipartUploadResult", false)
	d.text("Location", r.location())
	d.etag(stored.ETag)
	if a, value := checksum.Stored(kept); a != nil {
		d.text(a.Element(), value)
		d.text("ChecksumType", checksum.TypeOf(value))
	}
	return d, nil
}

// matchParts returns the stored parts that the client listed, if they are as it says.
func (r *request) matchParts(listed, held []object.Part) ([]object.Part, error) {
	parts := make([]object.Part, len(listed))
	var size int64
	for i, claimed := range listed {
		at, found := findPart(held, claimed.Number)
		if !found {
			return nil, object.ErrInvalidPart
		}
		parts[i] = held[at]
		size += parts[i].Size
		for name, value := range claimed.Attributes {
			if parts[i].Attributes[name] != value {
				return nil, refusal.InvalidPart.Because("part %d was not stored with this %s", claimed.Number, name)
			}
		}
	}
	if declared := r.Header.Get("X-Amz-Mp-Object-Size"); declared != "" && declared != strconv.FormatInt(size, 10) {
		return nil, refusal.InvalidRequest.Because("the parts add up to %d bytes, which is not x-amz-mp-object-size",
			size)
	}
	return parts, nil
}

func findPart(parts []object.Part, number int) (int, bool) {
	return slices.BinarySearchFunc(parts, number, func(p object.Part, n int) int { return cmp.Compare(p.Number, n) })
}

// objectChecksum works out the finished object's checksum, and checks it against the client's if it gave one.
func (r *request) objectChecksum(upload object.Upload, parts []object.Part) (object.Attributes, error) {
	a, claimed, err := checksum.InHeader(r.Header)
	if err != nil {
		return nil, err
	}
	if a == nil {
		a = checksum.Named(upload.Attributes[algorithmAttribute])
		if a == nil {
			return nil, nil
		}
	}
	kind := cmp.Or(r.Header.Get(typeAttribute), upload.Attributes[typeAttribute], checksum.TypeOf(claimed))
	if begun := upload.Attributes[typeAttribute]; begun != "" && begun != kind {
		return nil, refusal.BadDigest.Because("the upload was begun with a checksum of the type %s", begun)
	}
	value, known := a.Join(kind, parts)
	withoutCount, _, _ := strings.Cut(value, "-")
	switch {
	case !known && claimed == "":
		return nil, nil
	case !known:
		return nil, refusal.NotImplemented.Because("the object's %s cannot be checked unless every part was "+
			"uploaded with one", a.Name)
	case claimed != "" && claimed != value && claimed != withoutCount:
		return nil, refusal.BadDigest.Because("the parts do not match the object's %s checksum", a.Name)
	}
	kept := object.Attributes{a.Header: value}
	if kind == checksum.Composite {
		a.KeepParts(kept, parts)
	}
	return kept, nil
}

func (r *request) abortUpload(ctx context.Context) error {
	return r.noContent(r.store.AbortUpload(ctx, r.bucket, r.key, r.query["uploadId"]))
}
