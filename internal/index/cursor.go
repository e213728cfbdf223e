package index

import (
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/scratch"
)

// Cursor says which of a bucket's entries a follower wants, and marks how many of those it has seen. The zero value
// wants all, and has seen none. It belongs to one follower of one bucket, and to one call at a time.
//
// It keeps a digest in memory for each range of up to wire.MaxScanned names, and up to 100 bytes on the disk for each name.
type Cursor struct {
	// Since, if set, leaves out the names that are as they were in that snapshot.
	Since snapshot.Rank
	// Within, if set, leaves out the names in other ranges.
	Within []record.Range
	// Dir is as for scratch.In.
	Dir string

	ranges map[record.Range]seenRange
	stamps *scratch.File
	sum    record.Tally
	marks  map[Name]snapshot.Entry // see Freeze
	rounds int                     // changes the lead, in case the last one sent a damaged entry
}

// seenRange is what a follower has of one range.
type seenRange struct {
	sum    *record.Sum   // if set, the follower has all that a seat with this digest has
	split  bool          // its names are in its children
	stamps scratch.Place // otherwise
}

// Freeze returns the digest of all the stamps seen so far. Until Thaw, Marks says how those differ from the present ones.
func (c *Cursor) Freeze() record.Sum {
	c.marks = map[Name]snapshot.Entry{}
	return c.sum.Sum()
}

// Marks says how each name that has changed stood at Freeze. It calls every record live, which at worst has a listing
// hide a name that is gone anyway.
func (c *Cursor) Marks() []snapshot.Entry { return slices.Collect(maps.Values(c.marks)) }

// Thaw ends a Freeze.
func (c *Cursor) Thaw() { c.marks = nil }

// load returns a range's stamps, in the order of their names.
func (c *Cursor) load(span record.Range) (stamps []record.NameStamp, err error) {
	data, err := c.stamps.Read(c.ranges[span].stamps)
	if err == nil && len(data) > 0 {
		err = codec.Unmarshal(data, &stamps)
	}
	return stamps, err
}

func (c *Cursor) save(span record.Range, sum *record.Sum, stamps []record.NameStamp) error {
	place, err := c.stamps.Replace(c.ranges[span].stamps, codec.Marshal(stamps))
	if err == nil {
		c.ranges[span] = seenRange{sum: sum, stamps: place}
	}
	return err
}

// advance notes that a range has gone from one set of stamps to another.
func (c *Cursor) advance(span record.Range, sum *record.Sum, was, now map[Name]Stamp) error {
	var stamps []record.NameStamp
	for _, name := range slices.SortedFunc(maps.Keys(now), compareNames) {
		stamps = append(stamps, record.NameStamp{Name: name, Stamp: now[name]})
	}
	if err := c.save(span, sum, stamps); err != nil {
		return err
	}
	either := maps.Clone(now)
	maps.Copy(either, was)
	for name := range either {
		if was[name] == now[name] {
			continue
		}
		c.sum.Change(record.Key{Bucket: span.Bucket, Name: name}, was[name], now[name])
		if _, marked := c.marks[name]; c.marks != nil && !marked {
			c.marks[name] = snapshot.Entry{Name: name, Stamp: was[name], Live: !was[name].IsZero()}
		}
	}
	return nil
}

// split hands a range's stamps to its children. It also forgets the range's digest, as they are about to move on.
func (c *Cursor) split(span record.Range) error {
	stamps, err := c.load(span)
	if err != nil {
		return err
	}
	divided := map[int][]record.NameStamp{}
	for _, s := range stamps {
		divided[span.Branch(s.Name)] = append(divided[span.Branch(s.Name)], s)
	}
	for i, some := range divided {
		if err := c.save(span.Child(i), nil, some); err != nil {
			for i := range divided { // the range keeps its stamps, and may move on without them
				delete(c.ranges, span.Child(i))
			}
			return err
		}
	}
	c.ranges[span] = seenRange{split: true}
	return nil
}
