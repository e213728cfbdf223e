// Package tags has the tags of objects and buckets, and the text in which they are stored.
package tags

import "net/url"

// Set is tags, by key.
type Set map[string]string

// Encode gives the form of the header x-amz-tagging, with the keys in order. No tags give the empty text.
func (s Set) Encode() string {
	values := url.Values{}
	for key, value := range s {
		values.Set(key, value)
	}
	return values.Encode()
}

// Decode reverses Encode. It reports whether the text is well formed and repeats no key, and gives no tags otherwise.
func Decode(text string) (Set, bool) {
	values, err := url.ParseQuery(text)
	if err != nil {
		return nil, false
	}
	s := Set{}
	for key, all := range values {
		if len(all) != 1 {
			return nil, false
		}
		s[key] = all[0]
	}
	return s, true
}
