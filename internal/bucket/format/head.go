package format

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// Pending is the part of a Change that a listing needs.
type Pending struct {
	_       struct{} `cbor:",toarray"`
	Deleted bool
	Summary []byte // with no name; empty if it is the head's own
}

// pendingDetail is the rest of it.
type pendingDetail struct {
	Token  uint64  `cbor:"1,keyasint"`
	Waiver []byte  `cbor:"2,keyasint,omitempty"`
	Detail *Detail `cbor:"3,keyasint,omitempty"` // nil if it is the head's own
}

// Change is what a head has decided for one version, and what that version's own record may not yet say.
type Change struct {
	Content // under the version's name
	// Token is random. By it a gateway remembers that the change has been filed.
	Token uint64
}

// ID is that of the version.
func (c Content) ID() VersionID { return c.Summary.Label.ID }

// IsVersioned reports whether the record of an object or a version was written with versioning.
func (c Content) IsVersioned() bool { return c.Summary.Label.Serial != 0 || IsVersion(c.Summary.Name) }

// HasContentsOf reports whether two records have the same bytes in the same blocks. An equal MD5 would not do, as that
// is only what their writers say. A Binding changes no contents.
func (c Content) HasContentsOf(other Content) bool {
	a, b := c.Summary, other.Summary
	return c.Deleted == other.Deleted && a.IsMarker() == b.IsMarker() &&
		a.Size == b.Size && a.MD5 == b.MD5 && a.Parts == b.Parts &&
		reflect.DeepEqual(WithBinding(c.Detail.Segments, nil), WithBinding(other.Detail.Segments, nil))
}

// Repeats reports whether they have the same attributes too.
func (c Content) Repeats(other Content) bool {
	return c.HasContentsOf(other) && maps.Equal(c.Detail.Attributes, other.Detail.Attributes)
}

// Versions lists those in the record of an object or a version.
func (c Content) Versions() []Content {
	key, _ := KeyOf(c.Summary.Name)
	switch {
	case !IsVersion(c.Summary.Name):
		return HeadOf(c).Versions()
	case c.Deleted:
		return nil
	}
	return []Content{AsVersion(key, c)}
}

// Gone is a version that has been deleted.
func Gone(key string, id VersionID) Content {
	return AsVersion(key, Content{Summary: Summary{Label: Label{ID: id}}, Deleted: true})
}

// Head is an object's record, taken apart. Each change to the object's versions is one compare-and-swap of that
// record.
type Head struct {
	Key     string
	Current Content // under the version's name; Deleted if there is none
	// Filed says that Current has a record of its own, or will have once the changes are filed.
	Filed   bool
	Serial  uint64     // as in a Label
	Null    *VersionID // likewise
	Changes []Change   // at most one for each version
}

// HeadOf takes apart an object's record that has opened. One that is absent must have its name, and be Deleted.
func HeadOf(c Content) Head {
	h := ListedHead(c.Summary)
	h.Current, h.Filed = AsVersion(h.Key, c), c.Detail.Filed
	for i, rest := range c.Detail.Pending {
		version := h.Changes[i].Content
		version.Detail = *cmp.Or(rest.Detail, &c.Detail)
		h.Changes[i] = Change{Content: AsVersion(h.Key, version), Token: rest.Token}
		h.Changes[i].Waiver = rest.Waiver
	}
	return h
}

// ListedHead is as much of a live head as its summary tells.
func ListedHead(s Summary) Head {
	h := Head{Key: strings.TrimPrefix(s.Name, KindObject), Serial: s.Label.Serial, Null: s.Label.Null}
	h.Current = AsVersion(h.Key, Content{Summary: s})
	for _, pending := range s.Label.Pending {
		listed, err := DecodeSummary(pending.Summary)
		if err != nil { // as it is if it is empty
			listed = s
		}
		version := AsVersion(h.Key, Content{Summary: listed, Deleted: pending.Deleted})
		h.Changes = append(h.Changes, Change{Content: version})
	}
	return h
}

// AsVersion returns only what belongs to a record's version, under the name that this has among the key's.
func AsVersion(key string, c Content) Content {
	s, d := c.Summary, c.Detail
	return Content{
		Summary: Summary{
			Name: VersionName(key, c.ID()), Label: Label{ID: c.ID(), Marker: s.IsMarker()},
			Size: s.Size, MD5: s.MD5, Parts: s.Parts, Modified: s.Modified, Guest: s.Guest,
		},
		Detail:  Detail{Attributes: d.Attributes, Segments: d.Segments, Taken: d.Taken, Lock: d.Lock},
		Deleted: c.Deleted,
	}
}

// Content puts the head together again.
func (h Head) Content() Content {
	c := h.Current
	if c.Deleted {
		c = Content{Deleted: true}
	}
	c.Waiver = nil
	c.Summary.Name = KindObject + h.Key
	c.Summary.Label.Serial, c.Summary.Label.Null = h.Serial, h.Null
	c.Detail.Filed = h.Filed
	for _, change := range h.Changes {
		listed := Pending{Deleted: change.Deleted}
		rest := pendingDetail{Token: change.Token, Waiver: change.Waiver}
		if !h.IsCurrent(change.ID()) {
			change.Summary.Name = ""
			listed.Summary, rest.Detail = change.Summary.Encode(), &change.Detail
		}
		c.Summary.Label.Pending = append(c.Summary.Label.Pending, listed)
		c.Detail.Pending = append(c.Detail.Pending, rest)
	}
	return c
}

// IsCurrent reports whether the version is the current one.
func (h Head) IsCurrent(id VersionID) bool { return !h.Current.Deleted && h.Current.ID() == id }

// NullID is the version that "null" means.
func (h Head) NullID() VersionID { return Label{Null: h.Null}.NullID() }

// Change returns the change that the head has for a version, or nil.
func (h Head) Change(id VersionID) *Change {
	i := slices.IndexFunc(h.Changes, func(c Change) bool { return c.ID() == id })
	if i < 0 {
		return nil
	}
	return &h.Changes[i]
}

// Word is what the head says of a version, if it says anything.
func (h Head) Word(id VersionID) (version Content, said bool) {
	if h.IsCurrent(id) {
		return h.Current, true
	}
	if change := h.Change(id); change != nil {
		return AsVersion(h.Key, change.Content), true
	}
	return Content{}, false
}

// Versions lists the versions that the head itself holds, the current one first.
func (h Head) Versions() (versions []Content) {
	if !h.Current.Deleted {
		versions = append(versions, h.Current)
	}
	for _, change := range h.Changes {
		if !change.Deleted && !h.IsCurrent(change.ID()) {
			versions = append(versions, change.Content)
		}
	}
	return versions
}

// maxDetails leaves a quarter of a record for the list of its uploads, its summary and its signatures.
const maxDetails = index.MaxRecord / 4 * 3

// PartChecksumsAttribute holds the checksums of an object's parts. It is the one attribute that may be left out.
const PartChecksumsAttribute = "part-checksums"

// maxVersion bounds one version's detail and its list of uploads. It leaves room for the most tags, for a head's
// summary and deletions, and for signatures.
const maxVersion = index.MaxRecord - 80<<10

// Fitted returns the detail as a record can hold it, if any can.
func (d Detail) Fitted() (_ Detail, fits bool) {
	if d.fits() {
		return d, true
	}
	d.Attributes = maps.Clone(d.Attributes)
	delete(d.Attributes, PartChecksumsAttribute)
	return d, d.fits()
}

func (d Detail) fits() bool {
	const listedUpload = 1 + len(block.UploadID{})
	return len(codec.Marshal(d))+len(d.Segments)*listedUpload <= maxVersion
}

// Fits reports whether one record can hold all those versions, and name their blocks. A single version always does, as
// it has been Fitted.
func (h Head) Fits() bool {
	versions := h.Versions()
	if len(versions) < 2 {
		return true
	}
	segments, size := 0, 0
	for _, version := range versions {
		segments += len(version.Detail.Segments)
		size += len(codec.Marshal(version.Detail))
	}
	return segments <= MaxParts && size <= maxDetails
}

// allSegments adds those of a head's changes, whose blocks nothing else may keep.
func (c Content) allSegments() []Segment {
	all := slices.Clip(c.Detail.Segments)
	for _, rest := range c.Detail.Pending {
		if rest.Detail != nil {
			all = append(all, rest.Detail.Segments...)
		}
	}
	return all
}

// checkChanges is check for what a head has yet to file.
func (c Content) checkChanges() error {
	if len(c.Summary.Label.Pending) != len(c.Detail.Pending) {
		return errInconsistent
	}
	if len(c.Detail.Pending) == 0 {
		return nil
	}
	for _, change := range HeadOf(c).Changes {
		if err := change.check(); err != nil {
			return err
		}
	}
	return nil
}

// kin is as in index.Record. A live head needs none, as it does not expire.
func (c Content) kin(key seal.NameKey) (kin []index.Name) {
	object, _, isVersion := SplitVersionName(c.Summary.Name)
	if isVersion && !c.Deleted {
		return []index.Name{Hash(key, KindObject+object)}
	}
	if !c.Deleted || len(c.Detail.Pending) == 0 {
		return nil
	}
	for _, change := range HeadOf(c).Changes {
		kin = append(kin, Hash(key, change.Summary.Name))
	}
	return kin
}
