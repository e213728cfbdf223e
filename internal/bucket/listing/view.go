package listing

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/sorted"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/seal"
)

const (
	manifestFormat = 1
	manifestSalt   = 16
	// confirmBatch is how many doubtful names are read at once, when a listing comes to the first of them.
	confirmBatch = 32
)

// manifest is the sealed part of a snapshot's root.
type manifest struct {
	Format int    `cbor:"1,keyasint"`
	Series uint64 `cbor:"2,keyasint"` // drawn when a snapshot is made from the records, and kept by its successors
	Set    []byte `cbor:"3,keyasint"`
	// Hidden are the hashes of names that the set shows and that are gone, but whose deletion has no readable name.
	Hidden []index.Name `cbor:"4,keyasint,omitempty"`
	// Guests says that a guest wrote part of the series, as releases up to 0.4 allowed. It is then not believed.
	Guests bool `cbor:"5,keyasint,omitzero"`
	// Key 6 was used by those releases.
	// Floor is that of the bucket's life in which the series began. A deletion ends records without changing them.
	Floor uint64 `cbor:"7,keyasint,omitzero"`
}

// view is a bucket as one quorum saw it: a snapshot, and the changes since.
type view struct {
	*index.Delta
	manifest
	bucket *Bucket
	access Access
	sound  bool // the snapshot opens and is to be believed, or the bucket is small and has none
	set    sorted.Set
	pages  *sorted.Pages
}

// look asks the seats how the bucket stands. partial is as for index.Listings.Since.
func (b *Bucket) look(ctx context.Context, partial bool) (*view, error) {
	fetched := b.source.Prefetch(ctx)
	d, err := b.shared.index.Since(ctx, b.id, b.last.Load(), partial)
	fetched()
	if err != nil {
		return nil, err
	}
	v, err := b.viewOf(ctx, d)
	if err == nil {
		b.noteSnapshot(b.last.Swap(d), d)
	}
	return v, err
}

func (b *Bucket) viewOf(ctx context.Context, d *index.Delta) (*view, error) {
	access, err := b.source.Access(ctx, d.Policy)
	if err != nil {
		return nil, err
	}
	v := &view{Delta: d, bucket: b, access: access}
	v.pages = &sorted.Pages{
		Bucket: b.id.ID(), Keys: access.Keys, KeyID: access.KeyID, Cache: b.shared.pages,
		Fetch: func(ctx context.Context, spans []snapshot.Span, accept func([]byte) bool) error {
			return b.shared.index.Pages(ctx, d, spans, true, accept)
		},
	}
	v.sound = d.Standing >= index.Behind && (d.Snapshot.Signed == nil || v.openManifest())
	return v, nil
}

func (v *view) openManifest() bool {
	s := v.Snapshot
	if len(s.Sealed) < manifestSalt || format.OpenField(v.access.Keys, manifestPlace(s.Sealed), s.Sealed[manifestSalt:],
		&v.manifest) != nil {
		return false
	}
	var err error
	v.set, err = sorted.Decode(v.Set, s.Packs)
	return err == nil && v.Format == manifestFormat && v.Floor == v.access.Floor &&
		!v.bucket.lost(v.Series) && v.byOwner()
}

// byOwner reports whether only the owner's devices had a hand in the snapshot, and none that has been revoked since.
// Anybody else could have hidden objects or made some up.
func (v *view) byOwner() bool {
	s := v.Snapshot
	return s.Writer == v.Bucket.Owner && !v.Guests && seal.IDOf(s.Sealed[manifestSalt:]).Era() >= v.access.KeyID.Era()
}

func manifestPlace(salted []byte) []byte {
	return append([]byte("listing manifest "), salted[:manifestSalt]...)
}

// root seals a set, with the rest of m, as the next snapshot.
func (v *view) root(m manifest, set sorted.Set) (root snapshot.Root, err error) {
	m.Format = manifestFormat
	m.Set, root.Packs = set.Encode()
	salt := make([]byte, manifestSalt)
	rand.Read(salt)
	sealed, err := v.access.Keys.Seal(v.access.KeyID, manifestPlace(salt), codec.Marshal(m))
	root.Number, root.Sealed = v.Highest+1, append(salt, sealed...)
	return root, err
}

// complete reports whether the view can answer a listing.
func (v *view) complete() bool { return v.sound && v.Standing == index.Complete }

// needsRecords reports whether waiting for the seats would not help.
func (v *view) needsRecords() bool { return !v.sound && v.Standing != index.Split }

// update is a change, opened.
type update struct {
	index.Change
	sorted.Entry // with no name if the record is absent or void
	// certain says that the entry is that of Now, and that Now is on a majority.
	certain bool
	// overtaken says that Now is no longer the stamp that the view had.
	overtaken bool
}

func entryOf(s format.Summary, deleted bool) sorted.Entry {
	e := sorted.Entry{Name: s.Name}
	s.Name = ""
	if !deleted {
		e.Value = s.Encode()
	}
	return e
}

func summaryOf(e sorted.Entry) (s format.Summary, err error) {
	if s, err = format.DecodeSummary(e.Value); err != nil {
		return s, fmt.Errorf("%w: %w", sorted.ErrDamaged, err)
	}
	s.Name = e.Name
	return s, nil
}

// open finds the names of changes, and returns them in that order.
func (v *view) open(ctx context.Context, changes []index.Change) ([]*update, error) {
	var (
		updates []*update
		wanted  []index.Change
	)
	opened, id, unknown := v.bucket.shared.opened, v.pages.Bucket, map[index.Name]*update{}
	for _, c := range changes {
		u := &update{Change: c, certain: c.Settled}
		updates = append(updates, u)
		if c.Was.Name.Guarded() { // it is about the bucket itself
			u.Was.Live = false
			continue
		}
		var known bool
		u.Entry, known = opened.Get(openedKey{id, c.Was.Name, c.Now})
		if !known && !c.Settled {
			u.Entry, known = v.bucket.shared.named.Get(openedKey{id, c.Was.Name, c.Now})
		}
		if !known && !(c.Settled && c.Now.IsZero()) {
			wanted, unknown[c.Was.Name] = append(wanted, c), u
		}
	}
	entries, err := v.bucket.shared.index.Entries(ctx, v.Delta, wanted)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if s, err := format.OpenSummary(v.access.Keys, entry); err == nil && unknown[entry.Name] != nil {
			u := unknown[entry.Name]
			u.Entry, u.certain = entryOf(s, entry.Deleted), u.certain && entry.Stamp == u.Now
			// Of an unsettled change only the name is sure, by its hash. The rest is read if a listing comes to it.
			v.bucket.shared.openedLike(u.Change).Add(openedKey{id, entry.Name, entry.Stamp}, u.Entry)
			delete(unknown, entry.Name)
		}
	}
	for _, u := range updates {
		if mayOutlast(u.Entry, u.Now, v.access.Floor) {
			unknown[u.Was.Name] = u
		} else if u.Now.Counter < v.access.Floor { // it ended when the bucket was deleted
			u.Value = nil
		}
	}
	// An entry is one seat's word, so leaving out one that does not open would let that seat hide an object.
	if err := v.confirm(ctx, slices.Collect(maps.Values(unknown))); err != nil {
		return nil, err
	}
	slices.SortFunc(updates, func(a, b *update) int { return strings.Compare(a.Name, b.Name) })
	return updates, nil
}

// mayOutlast reports whether the entry is of an object below the floor. Only its record says whether that has ended.
func mayOutlast(e sorted.Entry, stamp index.Stamp, floor uint64) bool {
	isObject := strings.HasPrefix(e.Name, format.KindObject) || format.IsVersion(e.Name)
	return stamp.Counter < floor && len(e.Value) > 0 && isObject
}

// confirm reads the updates' records from a quorum, with their signatures.
func (v *view) confirm(ctx context.Context, updates []*update) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for _, u := range updates {
		group.Go(func() error {
			r, err := v.bucket.source.Read(ctx, u.Was.Name)
			if err != nil {
				return err
			}
			u.overtaken = r.Stamp != u.Now
			u.Now, u.Value, u.certain = r.Stamp, nil, true
			if r.Summary.Name != "" {
				u.Entry = entryOf(r.Summary, !r.Live)
			}
			return nil
		})
	}
	return group.Wait()
}

// cover splits updates into the entries that go over the snapshot's, and the hashes that are then hidden.
func (v *view) cover(updates []*update) (entries []sorted.Entry, hidden map[index.Name]bool) {
	hidden = map[index.Name]bool{}
	for _, name := range v.Hidden {
		hidden[name] = true
	}
	for _, u := range updates {
		if u.Name != "" {
			entries = append(entries, u.Entry)
			delete(hidden, u.Was.Name)
		} else if u.Was.Live {
			hidden[u.Was.Name] = true
		}
	}
	return entries, hidden
}

// seeker walks the view. It reads a doubtful name from a quorum only if the walk comes to it.
func (v *view) seeker(ctx context.Context, kind string, q Query) (seeker, error) {
	scan := v.pages.Scan(v.set.Runs(), planOf(kind, q))
	var fetching errgroup.Group
	fetching.Go(func() error {
		_, _, err := scan.Next(ctx, startOf(kind, q))
		return err
	})
	updates, err := v.open(ctx, v.Changes)
	if err := cmp.Or(fetching.Wait(), err); err != nil {
		return nil, err
	}
	entries, hidden := v.cover(updates)
	scan.Cover(entries)
	doubts := slices.DeleteFunc(updates, func(u *update) bool {
		return u.certain || !strings.HasPrefix(u.Name, kind+q.Prefix)
	})
	return func(ctx context.Context, from string) (format.Summary, bool, error) {
		for {
			e, found, err := scan.Next(ctx, from)
			if err != nil || !found || !strings.HasPrefix(e.Name, kind+q.Prefix) {
				return format.Summary{}, false, err
			}
			doubts = doubts[sort.Search(len(doubts), func(i int) bool { return doubts[i].Name >= e.Name }):]
			if len(doubts) > 0 && doubts[0].Name == e.Name {
				if !doubts[0].certain {
					if err := v.confirm(ctx, doubts[:min(len(doubts), confirmBatch)]); err != nil {
						return format.Summary{}, false, err
					}
				}
				e.Value = doubts[0].Value
			}
			if v.access.shows(e, hidden) {
				s, err := summaryOf(e)
				return s, err == nil, err
			}
			from = e.Name + "\x00"
		}
	}, nil
}

// shows reports whether an entry is live, and not among the hidden.
func (a Access) shows(e sorted.Entry, hidden map[index.Name]bool) bool {
	return len(e.Value) > 0 && (len(hidden) == 0 || !hidden[format.Hash(a.Keys.NameKey(), e.Name)])
}
