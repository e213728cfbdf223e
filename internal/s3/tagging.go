package s3

import (
	"context"
	"encoding/xml"
	"maps"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/tags"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// tagsSetting names the bucket's setting that holds its tags.
const tagsSetting = "tags"

// S3's limits. Lengths are in characters.
const (
	maxObjectTags = 10
	maxBucketTags = 50
	maxTagKey     = 128
	maxTagValue   = 256
)

var errTag = refusal.New(400, "InvalidTag", "")

// tagList is tags as XML has them.
type tagList struct {
	Tags []struct{ Key, Value *string } `xml:"Tag"`
}

// encode checks the tags, and returns the text to store.
func (l tagList) encode(most int) (string, error) {
	set := tags.Set{}
	for _, tag := range l.Tags {
		if tag.Key == nil || tag.Value == nil {
			return "", refusal.MalformedXML.Because("a tag has a Key and a Value")
		}
		if _, repeated := set[*tag.Key]; repeated {
			return "", errTag.Because("two tags have the same key")
		}
		set[*tag.Key] = *tag.Value
	}
	return encodeTags(set, most)
}

func encodeTags(set tags.Set, most int) (string, error) {
	if len(set) > most {
		return "", errTag.Because("there can be at most %d tags", most)
	}
	for key, value := range set {
		switch {
		case key == "" || utf8.RuneCountInString(key) > maxTagKey:
			return "", errTag.Because("a tag's key has from 1 to %d characters", maxTagKey)
		case utf8.RuneCountInString(value) > maxTagValue:
			return "", errTag.Because("a tag's value has at most %d characters", maxTagValue)
		case !fitsXML(key) || !fitsXML(value):
			return "", errTag.Because("a tag is UTF-8, with no control characters")
		case strings.HasPrefix(key, "aws:"):
			return "", errTag.Because("a tag's key cannot start with aws:")
		}
	}
	return set.Encode(), nil
}

// tagsInHeader returns the text to store for the tags that a write asks for.
func tagsInHeader(header http.Header) (string, error) {
	set, wellFormed := tags.Decode(strings.Join(header.Values("X-Amz-Tagging"), "&"))
	if !wellFormed {
		return "", refusal.InvalidArgument.Because("x-amz-tagging has the form of a URL's query, and repeats no key")
	}
	return encodeTags(set, maxObjectTags)
}

// tagsInDocument does the same for a Tagging element.
func tagsInDocument(data []byte, most int) (string, error) {
	var tagging struct {
		XMLName xml.Name `xml:"Tagging"`
		TagSet  *tagList
	}
	if unmarshal(data, &tagging) != nil || tagging.TagSet == nil {
		return "", refusal.MalformedXML.Because("tags come in a Tagging element that has a TagSet")
	}
	return tagging.TagSet.encode(most)
}

func (r *request) readTags(most int) (string, error) {
	data, err := r.readDocument(true)
	if err != nil {
		return "", err
	}
	return tagsInDocument(data, most)
}

func (r *request) answerTags(text string) error {
	set, _ := tags.Decode(text) // only an altered gateway stores any that are malformed
	d := newDocument("Tagging")
	d.open("TagSet")
	for _, key := range slices.Sorted(maps.Keys(set)) {
		d.open("Tag")
		d.text("Key", key)
		d.text("Value", set[key])
		d.close("Tag")
	}
	d.close("TagSet")
	return r.ok(d)
}

func (r *request) getBucketTags(ctx context.Context) error {
	text, err := r.store.Setting(ctx, r.bucket, tagsSetting)
	if err != nil {
		return err
	}
	if text == "" {
		return refusal.New(404, "NoSuchTagSet", "the bucket has no tags")
	}
	return r.answerTags(text)
}

func (r *request) putBucketTags(ctx context.Context) error {
	text, err := r.readTags(maxBucketTags)
	if err != nil {
		return err
	}
	return r.noContent(r.store.Configure(ctx, r.bucket, tagsSetting, text))
}

func (r *request) deleteBucketTags(ctx context.Context) error {
	return r.noContent(r.store.Configure(ctx, r.bucket, tagsSetting, ""))
}

func (r *request) getObjectTags(ctx context.Context) error {
	o, err := r.statVersion(ctx)
	if err != nil {
		return r.refuseMarker(err)
	}
	nameVersion(r.w.Header(), o.Summary)
	return r.answerTags(o.Attributes[object.TagsAttribute])
}

func (r *request) putObjectTags(ctx context.Context) error {
	text, err := r.readTags(maxObjectTags)
	if err != nil {
		return err
	}
	return r.bare(http.StatusOK, r.retag(ctx, text))
}

func (r *request) deleteObjectTags(ctx context.Context) error { return r.noContent(r.retag(ctx, "")) }

func (r *request) retag(ctx context.Context, text string) error {
	tagged, err := r.store.SetTags(ctx, r.bucket, r.key, r.query["versionId"], text)
	if err != nil {
		return r.refuseMarker(err)
	}
	nameVersion(r.w.Header(), tagged)
	return nil
}

// tagCopy gives a copy its source's tags or the request's, whichever way its metadata goes.
func (r *request) tagCopy(attributes object.Attributes, source object.Object) (err error) {
	text := source.Attributes[object.TagsAttribute]
	switch r.Header.Get("X-Amz-Tagging-Directive") {
	case "", "COPY":
	case "REPLACE":
		text, err = tagsInHeader(r.Header)
	default:
		err = refusal.InvalidArgument.Because("x-amz-tagging-directive is COPY or REPLACE")
	}
	setTags(attributes, text)
	return err
}

func setTags(attributes object.Attributes, text string) {
	delete(attributes, object.TagsAttribute)
	if text != "" {
		attributes[object.TagsAttribute] = text
	}
}
