// Package lifecycle reads a bucket's lifecycle rules, and says when they make something due. It has no clock and makes
// no calls. Package sweep acts on what it says.
package lifecycle

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
)

// S3's limits.
const (
	maxRules = 1000
	maxID    = 255
)

// maxText bounds the rules as they are stored, since they are read again before each delete.
const maxText = 256 << 10

// Why rules are refused. Parse returns these wrapped.
var (
	ErrMalformed   = errors.New("malformed lifecycle rules")
	ErrValue       = errors.New("a lifecycle rule has a wrong value")
	ErrConflict    = errors.New("a lifecycle rule makes no sense")
	ErrUnsupported = errors.New("there is one storage class here, so a lifecycle rule can have no transition")
)

// Config is a bucket's rules, in the shape of S3's XML. The zero value has none.
type Config struct {
	XMLName xml.Name `xml:"LifecycleConfiguration"`
	// TransitionSize has no effect. Terraform sets it, and waits until it reads it back.
	TransitionSize string `xml:"transitionSize,attr,omitempty"`
	Rules          []Rule `xml:"Rule"`
}

// Rule is a filter, and what is to become of all that it matches.
type Rule struct {
	ID         *string
	Prefix     *string // the older form of a filter
	Filter     *filter
	Status     string
	Expiration *expiration
	Noncurrent *noncurrent `xml:"NoncurrentVersionExpiration"`
	Abort      *abort      `xml:"AbortIncompleteMultipartUpload"`

	Transition                  *struct{}
	NoncurrentVersionTransition *struct{}
}

// filter has one condition, or several in an And.
type filter struct {
	conditions
	And *conditions
}

type conditions struct {
	Prefix      *string
	Tags        []tag  `xml:"Tag"`
	LargerThan  *int64 `xml:"ObjectSizeGreaterThan"`
	SmallerThan *int64 `xml:"ObjectSizeLessThan"`
}

type tag struct{ Key, Value *string }

type expiration struct {
	Date   *time.Time
	Days   *int32
	Marker *bool `xml:"ExpiredObjectDeleteMarker"`
}

type noncurrent struct {
	Days *int32 `xml:"NoncurrentDays"`
	Keep *int32 `xml:"NewerNoncurrentVersions"`
}

type abort struct {
	Days *int32 `xml:"DaysAfterInitiation"`
}

// Parse reads and checks rules. It makes up an ID for each that has none.
func Parse(text string) (Config, error) {
	var c Config
	if err := xml.Unmarshal([]byte(text), &c); err != nil {
		return Config{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if len(c.Rules) == 0 || len(c.Rules) > maxRules {
		return Config{}, fmt.Errorf("%w: a bucket has from 1 to %d", ErrMalformed, maxRules)
	}
	for i, rule := range c.Rules {
		if err := rule.check(); err != nil {
			return Config{}, fmt.Errorf("%w (rule %d)", err, i+1)
		}
	}
	// A filter that had lost a condition would delete more than was meant. So nothing may be dropped in the reading.
	if sizeOf(text) != sizeOf(c.Encode()) {
		return Config{}, fmt.Errorf("%w: something in them is unknown, repeated or out of place", ErrMalformed)
	}
	if err := c.name(); err != nil {
		return Config{}, err
	}
	if len(Config{Rules: c.Rules}.Encode()) > maxText {
		return Config{}, fmt.Errorf("%w: they take at most 256 KiB", ErrMalformed)
	}
	return c, nil
}

// Encode gives a text that Parse reads as the same rules.
func (c Config) Encode() string {
	text, _ := xml.Marshal(c) // whatever has been read can be written
	return string(text)
}

// size counts a document's elements, and those among them that have text.
type size struct{ elements, texts int }

func sizeOf(document string) (s size) {
	decoder := xml.NewDecoder(strings.NewReader(document))
	for inText := false; ; {
		token, err := decoder.RawToken()
		if err != nil {
			return s
		}
		switch token := token.(type) {
		case xml.StartElement:
			s.elements++
			inText = false
		case xml.EndElement:
			inText = false
		case xml.CharData:
			// Before the first element there may be a byte order mark.
			if s.elements > 0 && !inText && len(bytes.TrimSpace(token)) > 0 {
				s.texts++
				inText = true
			}
		}
	}
}

func (c Config) name() error {
	taken := map[string]bool{}
	for i := range c.Rules {
		id := cmp.Or(value(c.Rules[i].ID), rand.Text())
		if taken[id] || utf8.RuneCountInString(id) > maxID {
			return fmt.Errorf("%w: each has an ID of its own, of at most %d characters", ErrValue, maxID)
		}
		taken[id] = true
		c.Rules[i].ID = &id
	}
	return nil
}

// value reads an element that may be absent.
func value[T any](element *T) (v T) {
	if element != nil {
		v = *element
	}
	return v
}
