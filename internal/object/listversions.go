package object

import (
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/listing"
)

// VersionQuery selects a page of versions. Its After is a key, and AfterVersion may be one of that key's ids.
type VersionQuery struct {
	Query
	AfterVersion string
}

// VersionPage is part of a listing of versions. Keys ascend, and each key's newest version comes first.
type VersionPage struct {
	Versions          []ListedVersion
	Prefixes          []string
	Truncated         bool
	Next, NextVersion string // the After and AfterVersion of the following page
}

// ListedVersion is a version or a delete marker.
type ListedVersion struct {
	Summary
	Latest bool
}

// endOfVersions is above the name of every version.
var endOfVersions = listing.Beyond(format.KindVersion, "")

// position is a place in a listing of versions.
type position struct {
	key   string
	after *format.VersionID // nil for the key's newest
	past  bool              // it lies beyond all keys that start with key
	// resumed says that an earlier batch of this page has begun the key. head is what that one listed, if anything.
	resumed bool
	head    []listing.Row
}

// names returns the least names of the heads and of the versions that follow.
func (p position) names() (head, version string) {
	switch {
	case p.past:
		return listing.Beyond(format.KindObject, p.key), listing.Beyond(format.KindVersion, p.key)
	case p.after != nil:
		return format.KindObject + p.key, format.VersionName(p.key, *p.after) + "\x00"
	}
	return format.KindObject + p.key, format.VersionsUnder(p.key)
}

func (p position) isHead(row listing.Row) bool { return !row.Grouped && row.Key == p.key }

// following is the position just after a row of either kind.
func following(row listing.Row) position {
	p := position{key: row.Key, past: row.Grouped, after: new(format.VersionID)}
	if format.IsVersion(row.Summary.Name) {
		p.after = &row.Summary.Label.ID
	}
	return p
}

// ListVersions implements Versions.
func (g *Gateway) ListVersions(ctx context.Context, name string, q VersionQuery) (page VersionPage, _ error) {
	b, err := g.open(ctx, name)
	if err != nil {
		return page, err
	}
	start, err := b.startOf(ctx, q)
	if err != nil {
		return page, err
	}
	batch := q.Query
	batch.Max = q.Max + 2 // the first head may have no version left, and one more row shows that the page is cut
	for at := &start; at != nil; {
		var rows []versionRow
		rows, at, err = b.versionRows(ctx, *at, batch)
		if err != nil || q.Max <= 0 {
			return VersionPage{}, err
		}
		for _, row := range rows {
			if len(page.Versions)+len(page.Prefixes) == q.Max {
				page.Truncated = true
				return page, nil
			}
			b.addRow(&page, row)
		}
	}
	return page, nil
}

func (b *objects) addRow(page *VersionPage, row versionRow) {
	page.Next, page.NextVersion = row.Key, ""
	if row.Grouped {
		page.Prefixes = append(page.Prefixes, row.Key)
		return
	}
	listed := ListedVersion{Summary: b.listed(row.Summary, row.Key), Latest: row.latest}
	page.Versions, page.NextVersion = append(page.Versions, listed), listed.VersionID
	if b.VersioningAtHand().Status != Unversioned { // "null" may name a later version by the next page
		page.NextVersion = hex.EncodeToString(row.Summary.Label.ID[:])
	}
}

func (b *objects) startOf(ctx context.Context, q VersionQuery) (position, error) {
	group, grouped := listing.GroupOf(q.After, q.Query)
	switch {
	case q.After == "":
		return position{}, nil
	case grouped:
		return position{key: group, past: true}, nil
	case q.AfterVersion == "":
		return position{key: q.After, after: new(format.VersionID)}, nil
	}
	var head format.Head
	if q.AfterVersion == NullVersion { // a head remembers where that was, even once it has been deleted
		record, err := b.Read(ctx, format.KindObject+q.After)
		if err != nil {
			return position{}, err
		}
		head = headOf(record)
	}
	id, err := parseID(q.AfterVersion, head)
	return position{key: q.After, after: &id}, err
}

// versionRow is a version or a common prefix.
type versionRow struct {
	listing.Row
	latest bool
}

// place sorts it among the others.
func (r versionRow) place() string {
	if r.Grouped {
		return format.VersionsUnder(r.Key)
	}
	return r.Summary.Name
}

// versionRows returns the rows from a position on, and where they end. That is nil if there are no more.
//
// The heads are listed first. A change that is not in its head by then has been filed, and so is in the second
// listing.
func (b *objects) versionRows(
	ctx context.Context, from position, q Query,
) (rows []versionRow, next *position, _ error) {
	firstHead, first := from.names()
	if first >= endOfVersions {
		return nil, nil, nil
	}
	heads, err := b.Rows(ctx, format.KindObject, firstHead, q)
	if err != nil {
		return nil, nil, err
	}
	filed, err := b.Rows(ctx, format.KindVersion, first, q)
	if err != nil {
		return nil, nil, err
	}
	limit := endOfVersions // as far as both listings reach
	for _, listed := range [][]listing.Row{heads, filed} {
		if len(listed) < q.Max {
			continue
		}
		end := following(listed[len(listed)-1])
		if _, name := end.names(); name < limit {
			limit, next = name, &end
		}
	}
	// A batch leaves out the versions that were made after it listed the heads. A later head would call one of those
	// the latest, so a key keeps its first head for the whole page.
	if from.resumed {
		heads = append(slices.DeleteFunc(heads, from.isHead), from.head...)
	}
	if next != nil && !next.past {
		next.resumed = true
		if i := slices.IndexFunc(heads, next.isHead); i >= 0 {
			next.head = heads[i : i+1]
		}
	}
	m := &merger{in: b, heads: map[string]format.Head{}, rows: map[string]versionRow{}}
	for _, head := range heads {
		m.addHead(head)
	}
	for _, row := range filed {
		if (versionRow{Row: row}).place() >= limit {
			break
		}
		if err := m.addFiled(ctx, row); err != nil {
			return nil, nil, err
		}
	}
	for _, place := range slices.SortedFunc(maps.Keys(m.rows), strings.Compare) {
		if first <= place && place < limit {
			rows = append(rows, m.rows[place])
		}
	}
	return rows, next, nil
}

// merger joins what the heads say with the versions' own records.
type merger struct {
	in    *objects
	heads map[string]format.Head // by key; they have no details
	rows  map[string]versionRow  // by place
}

func (m *merger) add(row versionRow) { m.rows[row.place()] = row }

func (m *merger) addVersion(head format.Head, s format.Summary) {
	s.Label.Null = head.Null
	m.add(versionRow{Row: listing.Row{Key: head.Key, Summary: s}, latest: head.IsCurrent(s.Label.ID)})
}

func (m *merger) addHead(row listing.Row) {
	if row.Grouped {
		m.add(versionRow{Row: row})
		return
	}
	head := format.ListedHead(row.Summary)
	m.heads[row.Key] = head
	for _, version := range head.Versions() {
		m.addVersion(head, version.Summary)
	}
}

func (m *merger) addFiled(ctx context.Context, row listing.Row) error {
	if row.Grouped {
		m.add(versionRow{Row: row})
		return nil
	}
	id := row.Summary.Label.ID
	head, listed := m.heads[row.Key]
	if !listed {
		head = format.Head{Key: row.Key, Current: format.Content{Deleted: true}}
	}
	change := head.Change(id)
	deleted := change != nil && change.Deleted
	if listed && !deleted && id.Compare(head.Current.ID()) <= 0 {
		m.addVersion(head, row.Summary)
		return nil
	}
	// The head has no such version. Mostly that is because it is being deleted, or has been made during this listing.
	// But a thief can forge a head, and must not hide a version so.
	record, err := m.in.Read(ctx, format.KindObject+row.Key)
	if err != nil {
		return err
	}
	now := headOf(record)
	version, err := m.in.lookUp(ctx, now, id)
	if err != nil || version.Deleted {
		return m.in.UnlessJunk(err)
	}
	madeSince := id.Serial() > head.Serial && id.Serial() <= now.Serial && !now.Current.Deleted
	if !madeSince {
		head.Null = cmp.Or(head.Null, now.Null)
		m.addVersion(head, row.Summary)
	}
	return nil
}
