package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"math"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// defaultRegion is the region that S3 spells as an empty location.
const defaultRegion = "us-east-1"

var (
	bucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	// SDKs take these names for something other than a bucket, or cannot put them in a host name.
	reservedName = regexp.MustCompile(`\.[.-]|-\.|^(xn--|sthree-|amzn-s3-demo-)|(-s3alias|--ol-s3|\.mrap|--x-s3|--table-s3)$`)
)

func (r *request) listBuckets(ctx context.Context) error {
	limit, err := r.count("max-buckets", math.MaxInt32)
	if err != nil {
		return err
	}
	buckets, err := r.store.Buckets(ctx)
	if unchecked, ok := errors.AsType[*object.UncheckedBucket](err); ok && r.permit(unchecked.Name, false) == nil {
		r.bucket = unchecked.Name // for the answer alone
	}
	if err != nil {
		return err
	}
	buckets = slices.DeleteFunc(slices.Clone(buckets), func(b object.Bucket) bool {
		return r.permit(b.Name, false) != nil || !strings.HasPrefix(b.Name, r.query["prefix"]) ||
			b.Name <= r.query["continuation-token"]
	})
	slices.SortFunc(buckets, func(a, b object.Bucket) int { return strings.Compare(a.Name, b.Name) })
	d := newDocument("ListAllMyBucketsResult")
	d.owner("Owner")
	if 0 < limit && limit < len(buckets) {
		buckets = buckets[:limit]
		d.text("ContinuationToken", buckets[limit-1].Name)
	}
	d.open("Buckets")
	for _, b := range buckets {
		d.open("Bucket")
		d.text("Name", b.Name)
		d.time("CreationDate", b.Created)
		d.close("Bucket")
	}
	d.close("Buckets")
	return r.ok(d)
}

// IsBucketName reports whether a new bucket may have the name.
func IsBucketName(name string) bool {
	_, notAddress := netip.ParseAddr(name)
	return notAddress != nil && bucketName.MatchString(name) && !reservedName.MatchString(name)
}

func (r *request) createBucket(ctx context.Context) error {
	if !IsBucketName(r.bucket) {
		return refusal.BucketName
	}
	tagged, err := r.readConfiguration()
	if err != nil {
		return err
	}
	locked := strings.EqualFold(r.Header.Get("X-Amz-Bucket-Object-Lock-Enabled"), "true")
	if locked {
		err = r.store.CreateLockedBucket(ctx, r.bucket)
	} else {
		err = r.store.CreateBucket(ctx, r.bucket)
	}
	plain := !locked && tagged == "" // a bucket that exists has been given neither
	switch {
	case err == nil && tagged != "":
		err = r.store.Configure(ctx, r.bucket, tagsSetting, tagged)
	case errors.Is(err, object.ErrBucketExists) && r.signer.Region == defaultRegion && plain:
		err = nil // as on S3, in that region alone
	}
	if err == nil {
		r.w.Header().Set("Location", "/"+r.bucket)
	}
	return r.bare(http.StatusOK, err)
}

// readConfiguration returns the tags in the body of a CreateBucket. It may name a region, and any will do.
func (r *request) readConfiguration() (string, error) {
	body, err := r.readDocument(true)
	if err != nil || len(body) == 0 {
		return "", err
	}
	var configuration struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Tags               tagList
		Others             []struct {
			Content string `xml:",innerxml"`
		} `xml:",any"`
	}
	if unmarshal(body, &configuration) != nil {
		return "", refusal.MalformedXML.Because("the body is not a CreateBucketConfiguration. " + pathStyleHint)
	}
	for _, other := range configuration.Others {
		if strings.TrimSpace(other.Content) != "" {
			return "", refusal.NotImplemented.Because("a bucket's configuration can name only its region and tags")
		}
	}
	return configuration.Tags.encode(maxBucketTags)
}

func (r *request) headBucket(ctx context.Context) error {
	r.w.Header().Set("X-Amz-Bucket-Region", r.signer.Region)
	return r.bare(http.StatusOK, r.store.StatBucket(ctx, r.bucket))
}

func (r *request) deleteBucket(ctx context.Context) error {
	return r.noContent(r.store.DeleteBucket(ctx, r.bucket))
}
