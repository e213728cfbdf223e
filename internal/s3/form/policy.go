package form

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

var errPolicy = refusal.New(400, "InvalidPolicyDocument", "")

// exempt are the fields that a policy need not mention.
var exempt = []string{"policy", "x-amz-signature", "signature", "awsaccesskeyid"}

// policy is what a form's maker has allowed its holder to send.
type policy struct {
	expires    time.Time
	conditions []condition
	sizes      sizeRange
}

type sizeRange struct{ least, most int64 }

func (s sizeRange) exceeded() error {
	return refusal.TooLarge.Because("the file is over the limit of %d bytes", s.most)
}

// condition limits one field. A field that is absent counts as empty.
type condition struct {
	field, value string
	isPrefix     bool
}

// Check refuses a form that its policy does not allow. The caller has checked the policy's signature. length is that
// of the whole form.
func (f *Form) Check(bucket string, now time.Time, length int64) error {
	p := policy{sizes: sizeRange{most: min(length, object.MaxPutSize)}}
	if err := p.parse(f.Fields["policy"]); err != nil {
		return err
	}
	if now.After(p.expires) {
		return refusal.AccessDenied.Because("Invalid according to Policy: Policy expired.")
	}
	f.Fields["bucket"] = bucket // the URL says where the object goes, whatever the form claims
	for _, c := range p.conditions {
		if !c.allows(f.Fields[c.field]) {
			return refusal.AccessDenied.Because("Invalid according to Policy: a condition on %q fails", c.field)
		}
	}
	// The signature covers only the policy, so a field that the policy does not mention is anybody's word.
	for field := range f.Fields {
		if !p.mentions(field) {
			return refusal.AccessDenied.Because("Invalid according to Policy: Extra input fields: %q", field)
		}
	}
	if length > p.sizes.most+3*maxFields { // so that it is not first sent over a home's line
		return p.sizes.exceeded()
	}
	f.sizes = p.sizes
	return nil
}

func (p *policy) mentions(field string) bool {
	if slices.Contains(exempt, field) || strings.HasPrefix(field, "x-ignore-") {
		return true
	}
	return slices.ContainsFunc(p.conditions, func(c condition) bool { return c.field == field })
}

func (c condition) allows(value string) bool {
	if !c.isPrefix {
		return value == c.value
	}
	if c.field != "content-type" {
		return strings.HasPrefix(value, c.value)
	}
	// Given a list of types, a browser takes the last.
	for kind := range strings.SplitSeq(value, ",") {
		if !strings.HasPrefix(strings.TrimSpace(kind), c.value) {
			return false
		}
	}
	return true
}

func (p *policy) parse(encoded string) error {
	text, err := base64.StdEncoding.DecodeString(encoded)
	var members map[string]json.RawMessage // a struct would match their names in any case
	if err != nil || json.Unmarshal(text, &members) != nil {
		return errPolicy.Because("a policy is a JSON object, in base64")
	}
	if json.Unmarshal(members["expiration"], &p.expires) != nil {
		return errPolicy.Because(`a policy needs an "expiration", such as "2030-01-01T12:00:00Z"`)
	}
	var conditions []json.RawMessage
	if json.Unmarshal(members["conditions"], &conditions) != nil {
		return errPolicy.Because(`a policy needs a list of "conditions"`)
	}
	for _, c := range conditions {
		if !p.add(wordsOf(c)) {
			return errPolicy.Because("the policy's condition %.200q is not understood", c)
		}
	}
	return nil
}

// word is a string, or the spelling of any other JSON value.
type word string

func (w *word) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, (*string)(w)) != nil {
		*w = word(data)
	}
	return nil
}

// wordsOf reads a condition. {"key": "a"} is short for ["eq", "$key", "a"].
func wordsOf(condition json.RawMessage) (words []word) {
	if json.Unmarshal(condition, &words) == nil {
		return words
	}
	var pairs map[word]word
	_ = json.Unmarshal(condition, &pairs) // anything else has no words
	for field, value := range pairs {
		words = append(words, "eq", "$"+field, value)
	}
	return words
}

// add reports whether it has understood the condition.
func (p *policy) add(words []word) bool {
	if len(words) != 3 {
		return false
	}
	operator := strings.ToLower(string(words[0]))
	if operator == "content-length-range" {
		least, leastErr := strconv.ParseUint(string(words[1]), 10, 63)
		most, mostErr := strconv.ParseUint(string(words[2]), 10, 63)
		p.sizes = sizeRange{least: max(p.sizes.least, int64(least)), most: min(p.sizes.most, int64(most))}
		return leastErr == nil && mostErr == nil
	}
	field, isField := strings.CutPrefix(strings.ToLower(string(words[1])), "$")
	c := condition{field: field, value: string(words[2]), isPrefix: operator == "starts-with"}
	p.conditions = append(p.conditions, c)
	return isField && (c.isPrefix || operator == "eq")
}
