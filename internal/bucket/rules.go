package bucket

// A bucket's lifecycle rules are a sealed setting. Every answer about an object says when they will delete it, and that
// must cost no round trip. So the policy, whose stamp comes with each of the index's replies, has a mark of the rules.
// Hosts learn from it only whether there are rules, and when they change. No delete rests on it.

import (
	"context"
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// RulesMark is a keyed hash of the rules' text, or zero if there are none.
type RulesMark uint64

// MarkOf gives the mark of some rules.
func (b *Bucket) MarkOf(ctx context.Context, rules string) (RulesMark, error) {
	if rules == "" {
		return 0, nil
	}
	hash, err := b.Hash(ctx, format.KindSetting+rules)
	return RulesMark(binary.BigEndian.Uint64(hash[len(hash)-8:])), err
}

// PrefetchPolicy is for a caller that is about to read a record, and will then ask for Marked.
func (b *Bucket) PrefetchPolicy(ctx context.Context) (wait func()) { return b.prefetchPolicy(ctx) }

// Marked gives the mark in a policy that is no older than the stamp.
func (b *Bucket) Marked(ctx context.Context, policy index.Stamp) (RulesMark, error) {
	p, err := b.existing(ctx, policy)
	if err != nil {
		return 0, err
	}
	return p.rules, nil
}

// Mark puts a mark in the policy.
func (b *Bucket) Mark(ctx context.Context, mark RulesMark) error {
	_, err := b.changePolicy(ctx, func(p *policy) error {
		if err := p.usable(); err != nil {
			return err
		}
		p.rules = mark
		return nil
	})
	return err
}

// OwnNames lists the member's own buckets, and perhaps some that have been deleted. Unlike Buckets, it does not fail
// because one of them is out of reach.
func (set *Set) OwnNames(ctx context.Context) (names []string, _ error) {
	entries, err := set.Catalog().Under(ctx, format.KindBucket)
	for _, entry := range entries {
		if name := bucketOf(entry.Name); !IsShared(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
