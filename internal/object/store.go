// Package object turns objects into blocks, and into the records that package bucket seals.
package object

import (
	"context"
	"errors"
	"io"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/listing"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/lifecycle"
)

// Limits, which are S3's.
const (
	MaxKey      = format.MaxKey
	MaxParts    = format.MaxParts
	MinPartSize = 5 << 20
	MaxPutSize  = format.MaxPartSize
)

// PartChecksumsAttribute is left out of an object whose record has no room for it.
const PartChecksumsAttribute = format.PartChecksumsAttribute

// BatchWidth is explained at Store.InBatches.
const BatchWidth = index.BatchWidth

// Errors with a meaning in S3. Store returns them wrapped, with the cause in the message.
var (
	ErrNoBucket     = bucket.ErrNoBucket
	ErrBucketExists = bucket.ErrBucketExists
	ErrNotEmpty     = bucket.ErrNotEmpty
	ErrNoKey        = errors.New("the key does not exist")
	ErrChanged      = bucket.ErrChanged
	ErrConflict     = bucket.ErrConflict
	ErrSuperseded   = bucket.ErrSuperseded
	ErrNoUpload     = errors.New("the upload does not exist")
	ErrInvalidPart  = errors.New("a part is missing or has another ETag")
	ErrPartOrder    = errors.New("the parts are not in ascending order")
	ErrPartTooSmall = errors.New("a part other than the last is smaller than 5 MiB")
	ErrTooManyParts = errors.New("the parts lie in more places than one record can list: upload larger parts")
	ErrDenied       = bucket.ErrDenied
	ErrNoSpace      = bucket.ErrNoSpace
	ErrUnavailable  = bucket.ErrUnavailable
	ErrOverloaded   = bucket.ErrOverloaded
)

// LacksRoom reports whether a write has failed for want of room. Unless it is an ErrNoSpace, it may still take effect.
func LacksRoom(err error) bool {
	return errors.Is(err, ErrNoSpace) || errors.Is(err, index.ErrPartlyRefused)
}

// A write that fails has one of three kinds of error. An Unknown says that it may have taken effect. A Refusal says that
// no attempt at it has, or will. Any other says so only of the present attempt.
type (
	Unknown = bucket.Unknown
	Refusal = bucket.Refusal
)

// The outcomes of a write.
const (
	OutcomeUnknown = index.Unknown
	OutcomeApplied = index.Applied
	OutcomeRefused = index.Refused
)

// OutcomeOf returns the outcome that a write's error stands for.
var OutcomeOf = bucket.OutcomeOf

// What package s3 needs of package bucket, as it reaches storage only through this one.
type (
	Bucket          = bucket.Info
	UncheckedBucket = bucket.Unchecked
	Caller          = bucket.Caller
	Origin          = bucket.Origin
)

// Stores gives each request its own view of one Store.
type Stores interface {
	For(Caller) Store
}

// Summary is what a listing says of an object.
type Summary struct {
	Key      string
	Size     int64
	ETag     string // without quotes
	Modified time.Time
	// VersionID is empty if the object was stored while its bucket had no versioning, and is not a listed version.
	VersionID string
	Marker    bool      // it is a delete marker
	Taken     time.Time // when the seats took the write that made the version; set only in an Object
	Others    bool      // in a listing: it takes another member's quota
	// OwnDate is the date of the file that it was made from, or zero. A listing has it only from level.Fourth.
	OwnDate time.Time
}

// Attributes are headers kept with an object, by lower-case name: content-type, x-amz-meta-* and so on.
type Attributes = format.Attributes

// Object is one version of an object.
type Object struct {
	Summary
	Attributes Attributes
	Lock       Lock
	PartSizes  []int64 // nil unless it was a multipart upload
	// Earlier is the latest time at which a client can have fetched a version before this one. It is zero if that was
	// in an earlier second than Modified.
	Earlier time.Time
	// SharesDate is set if an earlier version may have had the same Modified, to the second.
	SharesDate bool
	// Unsigned says that release 0.4 or earlier stored some of the bytes. A Copy onto itself signs them.
	Unsigned bool
	// WriteRange streams length bytes of this version from offset. It writes only authenticated bytes,
	// and nothing at all if the first block cannot be had.
	WriteRange func(ctx context.Context, w io.Writer, offset, length int64) error

	stored *found
}

// Body is the content of a write.
type Body struct {
	// Reader is read to io.EOF, as fast as its bytes replicate. Any other error abandons the write and is
	// returned wrapped, so a reader that checks a checksum reports a mismatch in place of io.EOF.
	Reader io.Reader
	Size   int64
	// AtMost says that Size is only a bound, and the content ends where Reader does.
	AtMost bool
	// Copied says that Reader is of another object, which may change between the attempts at a part.
	Copied bool
	// Join, if set, is given the attributes of a part's upload before the first read.
	Join func(upload Attributes)
	// Finish, if set, runs after io.EOF with the MD5 of the content. An error abandons the write. The
	// attributes that it returns, such as a trailing checksum, are added to the object's or part's.
	Finish func(md5 [16]byte) (Attributes, error)
}

// Range is what a part is copied from.
type Range struct {
	Of             Object // a version that Stat returned
	Offset, Length int64
	// Checksums is given the attributes of the part's upload, and returns those of the part.
	Checksums func(upload Attributes) (Attributes, error)
}

// Query selects a page of a listing.
type Query = listing.Query

// Page is part of a listing, in byte order.
type Page struct {
	Objects   []Summary
	Prefixes  []string
	Truncated bool
	Next      string // the After of the following page
	Inside    bool   // likewise
}

// Upload names a multipart upload.
type Upload struct {
	Key, ID    string
	Started    time.Time
	Attributes Attributes // nil in listings
}

// Part is a part of a multipart upload.
type Part struct {
	Number     int
	Size       int64
	ETag       string
	Modified   time.Time
	Attributes Attributes
}

// Store is a member's buckets. Every read sees every write acknowledged before it began, through any
// gateway.
type Store interface {
	Versions
	Tiles
	Buckets(ctx context.Context) ([]Bucket, error)
	CreateBucket(ctx context.Context, name string) error
	StatBucket(ctx context.Context, name string) error
	DeleteBucket(ctx context.Context, name string) error
	// Setting returns one of a bucket's settings, which is empty until it is set.
	Setting(ctx context.Context, bucket, name string) (string, error)
	// Configure sets it. It ends with the bucket, and does not count as an object in it.
	Configure(ctx context.Context, bucket, name, value string) error
	// Expiry comes before a read or after a write. Its result says when the bucket's lifecycle rules will delete the
	// object. That costs a round trip only if the policy has changed, and it gives no date rather than hold a read up.
	Expiry(ctx context.Context, bucket string) func(Object) lifecycle.Due

	// If returns a Store whose Put, Copy, Delete and CompleteUpload test the condition and write in one step. They return
	// its error only if they have had no effect, and never will.
	If(Condition) Store
	// InBatches returns a Store for a caller that runs up to BatchWidth writes at once. Even the first share their rounds.
	InBatches() Store

	// Arrive comes before a relayed plain write waits for anything. It can then be overtaken without being refused.
	Arrive(ctx context.Context, bucket, key string)

	// Stat finds the current version.
	Stat(ctx context.Context, bucket, key string) (Object, error)
	// Open is Stat for a caller that will go on to WriteRange. wanted says which range it would ask of a version,
	// or a length of zero. It is called with versions that may not be current, whose bytes are fetched meanwhile.
	Open(ctx context.Context, bucket, key string, wanted func(Object) (offset, length int64)) (Object, error)
	Put(ctx context.Context, bucket, key string, attributes Attributes, body Body) (Summary, error)
	// Copy stores a version that Stat returned under another name, or the same one. Under the same one, it fails
	// with ErrChanged unless the id by which the source was found still names that version.
	Copy(ctx context.Context, source Object, bucket, key string, attributes Attributes) (Summary, error)
	// EarlierCopy returns what an earlier attempt at the caller's request has made by Copy, or nil. It needs no source.
	EarlierCopy(ctx context.Context, bucket, key string) (*Object, error)
	// Delete succeeds if the key is absent.
	Delete(ctx context.Context, bucket, key string) error
	List(ctx context.Context, bucket string, query Query) (Page, error)
	// Sample returns an even sample of a bucket's objects, and about how many each stands for.
	Sample(ctx context.Context, bucket string) (objects []Summary, weight float64, err error)

	CreateUpload(ctx context.Context, bucket, key string, attributes Attributes) (id string, err error)
	PutPart(ctx context.Context, bucket, key, id string, number int, body Body) (Part, error)
	// CopyPart is PutPart for a range whose bytes need not be sent again. If they must be, it does nothing, and
	// returns false.
	CopyPart(ctx context.Context, bucket, key, id string, number int, source Range) (_ Part, copied bool, _ error)
	// EarlierPart is EarlierCopy for a part.
	EarlierPart(ctx context.Context, bucket, id string, number int) (*Part, error)
	// Parts returns an upload and the first of its parts whose numbers are above after, in order.
	Parts(ctx context.Context, bucket, key, id string, after, most int) (Upload, []Part, error)
	// Uploads returns all unfinished uploads under a prefix, by key and then by start.
	Uploads(ctx context.Context, bucket, prefix string) ([]Upload, error)
	// CompleteUpload joins the parts named by Number and ETag. finish, if set, sees the stored parts before
	// the commit, as Body.Finish does. Repeating a successful call returns the same result and writes nothing.
	CompleteUpload(ctx context.Context, bucket, key, id string, parts []Part, finish func(Upload, []Part) (Attributes, error)) (Completed, error)
	// AbortUpload ends an upload. It and CompleteUpload never both succeed.
	AbortUpload(ctx context.Context, bucket, key, id string) error
}

// What package attempt knows of retries.
type (
	Attempt  = attempt.Attempt
	Attempts = attempt.Log
)

// NewAttempts keeps its notes in a directory, unless that is empty.
var NewAttempts = attempt.NewLog
