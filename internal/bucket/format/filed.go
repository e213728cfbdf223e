package format

// Seats let a locked record be followed only by one with the same summary and detail. So in a version's own record
// those are not bound to the stamp. Each begins with a keyed hash of its plaintext, which takes the stamp's place in
// the nonce. Two gateways that file one version so write the same bytes. The lock and the tags can change, and lie
// outside. So does a Binding that has come after the lock.

import (
	"maps"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// TagsAttribute is the one attribute of a version that can change.
const TagsAttribute = "x-amz-tagging"

// kindSalt keeps those hashes apart from the hashes of names.
const kindSalt = "#"

const saltSize = len(index.Name{})

// sealField seals a record's summary or detail.
func sealField(keys *seal.Bucket, id seal.KeyID, entry index.Entry, field string, plain []byte) ([]byte, error) {
	if !entry.Name.IsLockable() {
		return keys.Seal(id, place(entry, field), plain)
	}
	salt := keys.Name(kindSalt + string(plain))
	entry.Stamp = index.Stamp{}
	sealed, err := keys.Seal(id, place(entry, field+string(salt[:])), plain)
	return append(append([]byte{saltedFormat}, salt[:]...), sealed...), err
}

// saltedFormat starts such a field. Package seal's own formats count up from 1.
const saltedFormat = 0x80

// unsalt returns the place and the ciphertext of a field that sealField has made.
func unsalt(entry index.Entry, field string, sealed []byte) (at, rest []byte) {
	if !entry.Name.IsLockable() || len(sealed) <= saltSize || sealed[0] != saltedFormat {
		return place(entry, field), sealed
	}
	entry.Stamp = index.Stamp{}
	return place(entry, field+string(sealed[1:1+saltSize])), sealed[1+saltSize:]
}

// protect moves what can change from a version's contents to its record.
func protect(keys *seal.Bucket, id seal.KeyID, c *Content, record *index.Record) (err error) {
	record.Lock, record.Waiver = c.Detail.Lock, c.Waiver
	c.Detail.Lock = index.Lock{}
	if !c.Deleted { // whoever files a version need not have made it
		c.Detail.AccessKey = ""
	}
	tags := c.Detail.Attributes[TagsAttribute]
	c.Detail.Attributes = c.Detail.Attributes.WithTags("")
	plain, late := codec.Marshal(tags), BindingOf(c.Detail.Segments)
	if late != nil && late.Locked == c.Summary.Name {
		plain = append(plain, codec.Marshal(late)...)
		c.Detail.Segments = WithBinding(c.Detail.Segments, nil)
	} else if tags == "" {
		return nil
	}
	record.Tags, err = keys.Seal(id, place(record.Entry, "tags"), plain)
	return err
}

// unprotect reverses protect. Tags that do not open count as none, as a thief can replace them on a locked record.
func unprotect(keys *seal.Bucket, record index.Record, c *Content) {
	c.Detail.Lock = record.Lock
	plain, err := keys.Open(place(record.Entry, "tags"), record.Tags)
	if err != nil {
		return
	}
	var tags string
	rest, err := codec.UnmarshalFirst(plain, &tags)
	if err != nil {
		return
	}
	c.Detail.Attributes = c.Detail.Attributes.WithTags(tags)
	var late Binding
	_, err = codec.UnmarshalFirst(rest, &late)
	if err == nil && late.Locked == c.Summary.Name && BindingOf(c.Detail.Segments) == nil {
		c.Detail.Segments = WithBinding(c.Detail.Segments, &late)
	}
}

// WithTags returns a copy with these tags, or with none if they are empty.
func (a Attributes) WithTags(tags string) Attributes {
	changed := Attributes{}
	maps.Copy(changed, a)
	delete(changed, TagsAttribute)
	if tags != "" {
		changed[TagsAttribute] = tags
	}
	return changed
}
