package lifecycle

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object/tags"
)

const inADay = "<Expiration><Days>1</Days></Expiration>"

func document(rules ...string) string {
	const start, end = "<Rule><Status>Enabled</Status>", "</Rule>"
	return "<LifecycleConfiguration>" + start + strings.Join(rules, end+start) + end + "</LifecycleConfiguration>"
}

func TestARuleThatCouldDeleteMoreThanWasMeantIsRefused(t *testing.T) {
	const tag = "<Tag><Key>a</Key><Value>b</Value></Tag>"
	for rule, want := range map[string]error{
		inADay:                            ErrMalformed,
		"<Filter>logs/</Filter>" + inADay: ErrMalformed,
		"<Filter><prefix>logs/</prefix></Filter>" + inADay:                                   ErrMalformed,
		"<Filter><Prefix><Value>logs/</Value></Prefix></Filter>" + inADay:                    ErrMalformed,
		"<Filter><And><Prefix/><Suffix>.tmp</Suffix></And></Filter>" + inADay:                ErrMalformed,
		"<Prefix>logs/</Prefix><Prefix/>" + inADay:                                           ErrMalformed,
		"<Prefix>logs/</Prefix><Filter/>" + inADay:                                           ErrMalformed,
		"<Filter><Prefix>logs/</Prefix><And>" + tag + "</And></Filter>" + inADay:             ErrMalformed,
		"<Filter><And>" + tag + tag + "</And></Filter>" + inADay:                             ErrConflict,
		"<Filter/><Expiration><Days>0</Days></Expiration>":                                   ErrValue,
		"<Filter/><Expiration><Days>4294967297</Days></Expiration>":                          ErrMalformed,
		"<Filter/><Expiration><Date>1970-01-01T00:00:00Z</Date></Expiration>":                ErrValue,
		"<Filter/><Expiration><Date>2040-01-01T00:00:00+01:00</Date></Expiration>":           ErrValue,
		"<Filter/><NoncurrentVersionExpiration><Days>9</Days></NoncurrentVersionExpiration>": ErrMalformed,
		"<Filter/><AbortIncompleteMultipartUpload/>":                                         ErrValue,
		"<Filter/><Transition><Days>1</Days></Transition>" + inADay:                          ErrUnsupported,
	} {
		if _, err := Parse(document(rule)); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", rule, err, want)
		}
	}
}

func TestTheEarliestRuleThatMatchesDecides(t *testing.T) {
	saved := "\ufeff<?xml version=\"1.0\"?>\r\n" + strings.ReplaceAll(document(
		"<ID>logs</ID><Prefix>logs/</Prefix><Expiration><Days>30</Days></Expiration>",
		"<ID>tagged</ID><Filter><And><Prefix>logs/x</Prefix><Tag><Key>temp</Key><Value/></Tag></And></Filter>"+inADay,
		"<ID>sized</ID><Filter><And><Prefix>s</Prefix><ObjectSizeGreaterThan>5</ObjectSizeGreaterThan>"+
			"<ObjectSizeLessThan>7</ObjectSizeLessThan></And></Filter>"+inADay,
		"<ID>long</ID><Prefix>z</Prefix><Expiration><Days>2147483647</Days></Expiration>",
	), "<Rule>", "\r\n  <Rule> <!-- note -->\r\n")
	c, err := Parse(saved)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []struct {
		Subject
		due string
	}{
		{Subject{Key: "logs/x"}, "logs 2027-02-01"},
		{Subject{Key: "logs/x", Tags: tags.Set{"temp": "no"}}, "logs 2027-02-01"},
		{Subject{Key: "logs/x", Tags: tags.Set{"temp": ""}}, "tagged 2027-01-03"},
		{Subject{Key: "logs/x", AnyTags: true}, "tagged 2027-01-03"},
		{Subject{Key: "logs"}, " 0001-01-01"},
		{Subject{Key: "s", Size: 5}, " 0001-01-01"},
		{Subject{Key: "s", Size: 6}, "sized 2027-01-03"},
		{Subject{Key: "s", Size: 7}, " 0001-01-01"},
		{Subject{Key: "z"}, "long 4764-11-29"},
	} {
		want.Since = time.Date(2027, 1, 1, 10, 30, 0, 0, time.UTC)
		due := c.Current(want.Subject)
		if got := due.Rule + " " + due.At.Format(time.DateTime); got != want.due+" 00:00:00" {
			t.Errorf("%+v: got %s", want, got)
		}
	}
	if got := fmt.Sprint(c.Prefixes()); got != "[logs/ s z]" {
		t.Errorf("the prefixes are %s", got)
	}
}

func FuzzRulesThatAreTakenReadBackAndCanBeApplied(f *testing.F) {
	f.Add(document("<Filter><Tag><Key>a</Key><Value> </Value></Tag></Filter>"+inADay, "<Prefix>&#13;</Prefix>"+
		"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"+
		"<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"+
		"<Expiration><Date>2040-01-01T00:00:00.000Z</Date></Expiration>"))
	f.Fuzz(func(t *testing.T, text string) {
		c, err := Parse(text)
		if err != nil {
			return
		}
		again, err := Parse(c.Encode())
		if err != nil {
			t.Fatal(err)
		}
		dues := func(c Config) [4]Due {
			s := Subject{Key: "\r", AnyTags: true, Since: time.Unix(1e9, 0)}
			return [4]Due{c.Current(s), c.Noncurrent(s, 1), c.Marker(s), c.Upload(s)}
		}
		if dues(c) != dues(again) {
			t.Fatalf("%v became %v", dues(c), dues(again))
		}
	})
}
