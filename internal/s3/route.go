package s3

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// level is what a URL names.
type level int

const (
	onService level = iota
	onBucket
	onObject
)

// operation is a row of the routing table. A request matches a row only if the row knows every one of its
// parameters, so PUT /bucket/key?retention can never be taken for PUT /bucket/key.
type operation struct {
	name     string
	method   string
	level    level
	selector string   // a parameter that must be present
	params   []string // others that may be
	copies   bool     // whether x-amz-copy-source is present
	run      func(*request, context.Context) error
}

func (op *operation) writes() bool {
	return op.method != http.MethodGet && op.method != http.MethodHead
}

// makesKey reports whether the operation can bring a key into a listing. Others take any bytes, so that whatever is
// stored can be read and deleted.
func (op *operation) makesKey() bool {
	switch op.name {
	case "PutObject", "PostObject", "CopyObject", "CreateMultipartUpload":
		return true
	}
	return false
}

var (
	versionParams = []string{"versionId"}
	readParams    = []string{
		"partNumber", "versionId", "response-cache-control", "response-content-disposition",
		"response-content-encoding", "response-content-language", "response-content-type", "response-expires",
	}
	listParams = []string{"prefix", "delimiter", "max-keys", "encoding-type", "marker"}
	// MinIO's client adds "metadata", and does without what that asks for. If it is refused, `mc mirror` exits with 0.
	listV2Params = []string{
		"prefix", "delimiter", "max-keys", "encoding-type", "start-after", "continuation-token",
		"fetch-owner", "metadata",
	}
	uploadsParams  = []string{"prefix", "delimiter", "max-uploads", "encoding-type", "key-marker", "upload-id-marker"}
	partsParams    = []string{"max-parts", "part-number-marker", "encoding-type"}
	versionsParams = []string{"prefix", "delimiter", "max-keys", "encoding-type", "key-marker", "version-id-marker"}
	bucketsParams  = []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}
)

var operations = []operation{
	{"GetObject", "GET", onObject, "", readParams, false, (*request).getObject},
	{"HeadObject", "HEAD", onObject, "", readParams, false, (*request).getObject},
	{"PutObject", "PUT", onObject, "", nil, false, (*request).putObject},
	{"CopyObject", "PUT", onObject, "", nil, true, (*request).copyObject},
	{"DeleteObject", "DELETE", onObject, "", versionParams, false, (*request).deleteObject},
	{"DeleteObjects", "POST", onBucket, "delete", nil, false, (*request).deleteObjects},
	{"ListObjectsV2", "GET", onBucket, "list-type", listV2Params, false, (*request).listObjectsV2},
	{"ListObjects", "GET", onBucket, "", listParams, false, (*request).listObjects},
	{"ListObjectVersions", "GET", onBucket, "versions", versionsParams, false, (*request).listVersions},
	{"GetObjectAttributes", "GET", onObject, "attributes", versionParams, false, (*request).getObjectAttributes},

	{"CreateMultipartUpload", "POST", onObject, "uploads", nil, false, (*request).createUpload},
	{"UploadPart", "PUT", onObject, "uploadId", []string{"partNumber"}, false, (*request).uploadPart},
	{"UploadPartCopy", "PUT", onObject, "uploadId", []string{"partNumber"}, true, (*request).copyPart},
	{"CompleteMultipartUpload", "POST", onObject, "uploadId", nil, false, (*request).completeUpload},
	{"AbortMultipartUpload", "DELETE", onObject, "uploadId", nil, false, (*request).abortUpload},
	{"ListParts", "GET", onObject, "uploadId", partsParams, false, (*request).listParts},
	{"ListMultipartUploads", "GET", onBucket, "uploads", uploadsParams, false, (*request).listUploads},

	{"ListBuckets", "GET", onService, "", bucketsParams, false, (*request).listBuckets},
	{"CreateBucket", "PUT", onBucket, "", nil, false, (*request).createBucket},
	{"HeadBucket", "HEAD", onBucket, "", nil, false, (*request).headBucket},
	{"DeleteBucket", "DELETE", onBucket, "", nil, false, (*request).deleteBucket},
	{"GetBucketCors", "GET", onBucket, "cors", nil, false, (*request).getCORS},
	{"PutBucketCors", "PUT", onBucket, "cors", nil, false, (*request).putCORS},
	{"DeleteBucketCors", "DELETE", onBucket, "cors", nil, false, (*request).deleteCORS},

	{"GetBucketTagging", "GET", onBucket, "tagging", nil, false, (*request).getBucketTags},
	{"PutBucketTagging", "PUT", onBucket, "tagging", nil, false, (*request).putBucketTags},
	{"DeleteBucketTagging", "DELETE", onBucket, "tagging", nil, false, (*request).deleteBucketTags},
	{"GetObjectTagging", "GET", onObject, "tagging", versionParams, false, (*request).getObjectTags},
	{"PutObjectTagging", "PUT", onObject, "tagging", versionParams, false, (*request).putObjectTags},
	{"DeleteObjectTagging", "DELETE", onObject, "tagging", versionParams, false, (*request).deleteObjectTags},

	{"GetBucketLifecycleConfiguration", "GET", onBucket, "lifecycle", nil, false, (*request).getLifecycle},
	{"PutBucketLifecycleConfiguration", "PUT", onBucket, "lifecycle", nil, false, (*request).putLifecycle},
	{"DeleteBucketLifecycle", "DELETE", onBucket, "lifecycle", nil, false, (*request).deleteLifecycle},

	{"GetBucketVersioning", "GET", onBucket, "versioning", nil, false, (*request).getVersioning},
	{"PutBucketVersioning", "PUT", onBucket, "versioning", nil, false, (*request).putVersioning},
	{"GetObjectLockConfiguration", "GET", onBucket, "object-lock", nil, false, (*request).getLocking},
	{"PutObjectLockConfiguration", "PUT", onBucket, "object-lock", nil, false, (*request).putLocking},
	{"GetObjectRetention", "GET", onObject, "retention", versionParams, false, (*request).getRetention},
	{"PutObjectRetention", "PUT", onObject, "retention", versionParams, false, (*request).putRetention},
	{"GetObjectLegalHold", "GET", onObject, "legal-hold", versionParams, false, (*request).getHold},
	{"PutObjectLegalHold", "PUT", onObject, "legal-hold", versionParams, false, (*request).putHold},

	// Settings that cannot be changed here, which clients read in passing.
	{"GetBucketLocation", "GET", onBucket, "location", nil, false, (*request).getLocation},
	{"GetBucketAcl", "GET", onBucket, "acl", nil, false, fixed("AccessControlPolicy", privateACL)},
	{"GetObjectAcl", "GET", onObject, "acl", versionParams, false, fixed("AccessControlPolicy", privateACL)},
	{"PutBucketAcl", "PUT", onBucket, "acl", nil, false, (*request).putACL},
	{"PutObjectAcl", "PUT", onObject, "acl", versionParams, false, (*request).putACL},
	{"GetBucketPolicy", "GET", onBucket, "policy", nil, false, unset("NoSuchBucketPolicy")},
	{"DeleteBucketPolicy", "DELETE", onBucket, "policy", nil, false, (*request).reset},
	{"GetBucketPolicyStatus", "GET", onBucket, "policyStatus", nil, false, fixed("PolicyStatus", notPublic)},
	{"GetBucketEncryption", "GET", onBucket, "encryption", nil, false, (*request).getEncryption},
	{"PutBucketEncryption", "PUT", onBucket, "encryption", nil, false, (*request).putEncryption},
	{"DeleteBucketEncryption", "DELETE", onBucket, "encryption", nil, false, (*request).reset},
	{"GetPublicAccessBlock", "GET", onBucket, "publicAccessBlock", nil, false, publicAccess.get},
	{"PutPublicAccessBlock", "PUT", onBucket, "publicAccessBlock", nil, false, publicAccess.put},
	{"GetBucketOwnershipControls", "GET", onBucket, "ownershipControls", nil, false, ownership.get},
	{"PutBucketOwnershipControls", "PUT", onBucket, "ownershipControls", nil, false, ownership.put},
	{"GetBucketRequestPayment", "GET", onBucket, "requestPayment", nil, false, payment.get},
	{"PutBucketRequestPayment", "PUT", onBucket, "requestPayment", nil, false, payment.put},
	{"GetBucketAccelerate", "GET", onBucket, "accelerate", nil, false, fixed("AccelerateConfiguration", "")},
	{"GetBucketLogging", "GET", onBucket, "logging", nil, false, fixed("BucketLoggingStatus", "")},
	{"GetBucketNotification", "GET", onBucket, "notification", nil, false, fixed("NotificationConfiguration", "")},
	{"GetBucketWebsite", "GET", onBucket, "website", nil, false, unset("NoSuchWebsiteConfiguration")},
	{
		"GetBucketReplication", "GET", onBucket, "replication", nil, false,
		unset("ReplicationConfigurationNotFoundError"),
	},
}

func (op *operation) matches(r *request, at level, copies bool) bool {
	if op.method != r.Method || op.level != at || op.copies != copies {
		return false
	}
	if _, selected := r.query[op.selector]; op.selector != "" && !selected {
		return false
	}
	for name := range r.query {
		// SDKs add x-id, the operation's name, for their own logs.
		if name != op.selector && name != "x-id" && !slices.Contains(op.params, name) {
			return false
		}
	}
	return true
}

// pathStyleHint is for a client that has put the bucket in the host's name, so that its key is taken for a bucket.
const pathStyleHint = "An object's URL is ENDPOINT/BUCKET/KEY: set the client to path style"

func route(r *request) (*operation, error) {
	at := onService
	if r.key != "" {
		at = onObject
	} else if r.bucket != "" {
		at = onBucket
	}
	if at != onObject && slices.ContainsFunc(operations,
		func(op operation) bool { return op.level == onObject && op.name == r.query["x-id"] }) {
		return nil, refusal.InvalidRequest.Because("the URL names no object. " + pathStyleHint)
	}
	_, copies := r.Header["X-Amz-Copy-Source"]
	for i := range operations {
		if op := &operations[i]; op.matches(r, at, copies) {
			return op, r.check(op)
		}
	}
	if !slices.ContainsFunc(operations, func(op operation) bool { return op.method == r.Method }) {
		return nil, refusal.Method
	}
	return nil, refusal.NotImplemented.Because("Keyroute does not support this operation or one of its parameters")
}

// check refuses what no operation of this kind can honour.
func (r *request) check(op *operation) error {
	id, named := r.query["versionId"]
	if err := checkVersion(id, named); err != nil {
		return err
	}
	if len(r.key) > object.MaxKey {
		return refusal.KeyTooLong
	}
	if op.makesKey() && !utf8.ValidString(r.key) {
		return refusal.InvalidURI.Because("a key must be UTF-8")
	}
	return checkHeaders(r.Header, op)
}

// checkVersion refuses an id that is named but empty. A script that has lost the id would otherwise act on the
// current version, which it did not mean.
func checkVersion(id string, named bool) error {
	if named && id == "" {
		return refusal.InvalidArgument.Because("a version id cannot be empty")
	}
	return nil
}

// virtualHost returns the bucket that the Host header names, if it names one.
func (r *request) virtualHost() (string, bool) {
	host, _, _ := strings.Cut(r.Host, ":")
	return strings.CutSuffix(host, ".localhost")
}

// parseTarget finds the bucket, key and parameters. The key is the path's bytes, uncleaned.
func (r *request) parseTarget() error {
	path, rooted := strings.CutPrefix(r.URL.Path, "/")
	if !rooted {
		return refusal.InvalidURI
	}
	if bucket, virtual := r.virtualHost(); virtual {
		r.bucket, r.key = bucket, path
	} else {
		r.bucket, r.key, _ = strings.Cut(path, "/")
	}
	if r.bucket == "" && path != "" {
		return refusal.BucketName
	}
	if r.URL.RawQuery == "" {
		return nil
	}
	// url.ParseQuery would refuse a semicolon, which a prefix may hold.
	r.query = make(map[string]string)
	for pair := range strings.SplitSeq(r.URL.RawQuery, "&") {
		if pair == "" {
			continue
		}
		rawName, rawValue, _ := strings.Cut(pair, "=")
		name, nameErr := url.QueryUnescape(rawName)
		value, valueErr := url.QueryUnescape(rawValue)
		if _, repeated := r.query[name]; repeated || name == "" || nameErr != nil || valueErr != nil {
			return refusal.InvalidURI
		}
		r.query[name] = value
	}
	return nil
}

// v2Unsigned are the parameters that a version 2 signature leaves out. They only shape a listing.
var v2Unsigned = slices.Concat(listParams, listV2Params, uploadsParams, bucketsParams, partsParams, versionsParams,
	[]string{"list-type", "x-id"})

// v2Omitted are the selectors that boto3 leaves out of a version 2 signature. Each reads facts about an object, or a
// bucket's setting that cannot be changed. A write must sign them, or DeleteBucket's signature would do for another.
var v2Omitted = []string{
	"retention", "legal-hold", "attributes", "encryption", "policyStatus", "publicAccessBlock", "ownershipControls",
}

// v2Signed lists the other parameters that some operation takes.
func v2Signed() (names []string) {
	for _, op := range operations {
		names = append(append(names, op.selector), op.params...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || slices.Contains(v2Unsigned, name) })
}
