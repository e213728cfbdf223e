package api

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index"
)

// After a change of keys, a shared bucket takes no writes until its guests have new ones. A thief may have added a
// guest, so the owner sees them first.
var (
	// FindGuests is the plan: who would get new keys.
	FindGuests = question("/v1/guests/plan", control.Everything, admitted((*desk).findGuests))
	// RenewGuests takes the plan's buckets back, and gives the new keys to just the guests in them. It does not plan
	// again, as other actions do: the owner's list must replace a thief's, and not be refused because of it.
	RenewGuests = question("/v1/guests/confirm", control.Everything, (*desk).renewGuests)
	// ExposedCodes lists the buckets of others that a revoked device can still open, which only their owners can end.
	ExposedCodes = question("/v1/guests/exposed", control.Everything, (*desk).exposedCodes)
)

// confirmWait bounds the confirmation of one bucket, as the homes that keep it may be asleep.
const confirmWait = time.Minute

// Guests is the shared buckets that wait for their owner's word.
type Guests struct {
	Buckets []SharedBucket `json:"buckets"`
	Failure string         `json:"failure,omitempty"` // why there may be more
}

// SharedBucket is one of this member's buckets, and who else may use it.
type SharedBucket struct {
	Bucket string   `json:"bucket"`
	Access []Access `json:"access"`
	Spoilt bool     `json:"spoilt,omitempty"` // a revoked device has made its settings unusable
}

func (d *desk) findGuests(ctx context.Context, _ None) (Guests, error) {
	found, err := control.FindUnconfirmed.At(ctx, d.site, None{})
	guests := Guests{Failure: found.Failure}
	for _, s := range found.Shared {
		shared := SharedBucket{Bucket: s.Bucket, Access: d.accessOf(s.Grants), Spoilt: s.Spoilt}
		guests.Buckets = append(guests.Buckets, shared)
	}
	return guests, err
}

func (d *desk) renewGuests(ctx context.Context, seen []SharedBucket) (None, error) {
	var failures []error
	for _, one := range seen {
		failures = append(failures, d.renewGuestsOf(ctx, one))
	}
	return None{}, errors.Join(failures...)
}

func (d *desk) renewGuestsOf(ctx context.Context, seen SharedBucket) error {
	sharing := bucket.Sharing{Bucket: seen.Bucket, Spoilt: seen.Spoilt}
	for _, access := range seen.Access {
		sharing.Grants = append(sharing.Grants, index.Grant{Member: access.grantee(), Write: access.Write})
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	_, err := control.ConfirmSharing.At(ctx, d.site, sharing)
	return err
}

func (d *desk) exposedCodes(ctx context.Context, _ None) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	buckets, err := control.SharedWithAll.At(ctx, d.site, None{})
	for _, b := range buckets {
		if b.Shared {
			names = append(names, b.Name)
		}
	}
	return names, err
}
