package object

import "keyroute.example/keyroute/internal/bucket"

// What the users of a Gateway's methods for sharing and restoring need of package bucket.
type (
	Offer   = bucket.Offer
	Sharing = bucket.Sharing
	Life    = bucket.Life
	Restore = bucket.Restore
)

// MaxGrants is bucket.MaxGrants.
const MaxGrants = bucket.MaxGrants

// Likewise.
var (
	ErrOpen    = bucket.ErrOpen
	BucketIn   = bucket.BucketIn
	IsShared   = bucket.IsShared
	LifeOf     = bucket.LifeOf
	OpenPolicy = bucket.OpenPolicy
)
