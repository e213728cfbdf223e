package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// corsSetting names the bucket's setting that holds its rules, as XML. A bucket without it answers no other site.
const corsSetting = "cors"

// S3's limits.
const (
	maxCORSRules = 100
	maxCORSBytes = 64 << 10
)

var (
	corsMethods = []string{"GET", "PUT", "HEAD", "POST", "DELETE"}
	errNoCORS   = refusal.New(404, "NoSuchCORSConfiguration", "the bucket has no CORS rules")
	errCORS     = refusal.New(403, "AccessForbidden", "no CORS rule of this bucket allows the request")
)

type corsRules struct {
	XMLName xml.Name   `xml:"CORSConfiguration"`
	Rules   []corsRule `xml:"CORSRule"`
}

type corsRule struct {
	ID      string   `xml:",omitempty"`
	Origins []string `xml:"AllowedOrigin"`
	Methods []string `xml:"AllowedMethod"`
	Headers []string `xml:"AllowedHeader"`
	Expose  []string `xml:"ExposeHeader"`
	MaxAge  *uint32  `xml:"MaxAgeSeconds"`
}

func (c corsRules) check() error {
	if len(c.Rules) == 0 || len(c.Rules) > maxCORSRules {
		return refusal.MalformedXML.Because("a bucket has from 1 to %d CORS rules", maxCORSRules)
	}
	for _, rule := range c.Rules {
		switch {
		case len(rule.Origins) == 0 || len(rule.Methods) == 0:
			return refusal.MalformedXML.Because("a CORS rule needs an AllowedOrigin and an AllowedMethod")
		case slices.ContainsFunc(rule.Methods, func(m string) bool { return !slices.Contains(corsMethods, m) }):
			return refusal.InvalidRequest.Because("an AllowedMethod is one of %s", strings.Join(corsMethods, ", "))
		case slices.ContainsFunc(slices.Concat(rule.Origins, rule.Headers), func(p string) bool {
			return strings.Count(p, "*") > 1
		}):
			return refusal.InvalidRequest.Because("an AllowedOrigin or AllowedHeader has at most one *")
		}
	}
	return nil
}

func (rule corsRule) allows(origin, method string, headers []string) bool {
	return matchesAny(rule.Origins, origin) && slices.Contains(rule.Methods, method) &&
		!slices.ContainsFunc(headers, func(name string) bool { return !matchesAny(rule.Headers, name) })
}

func matchesAny(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, wild := strings.Cut(strings.ToLower(pattern), "*")
		rest, begins := strings.CutPrefix(text, prefix)
		return begins && (rest == "" && !wild || wild && strings.HasSuffix(rest, suffix))
	})
}

func (r *request) putCORS(ctx context.Context) error {
	var rules corsRules
	if err := r.decodeDocument(&rules, true); err != nil {
		return err
	}
	if err := rules.check(); err != nil {
		return err
	}
	text, err := xml.Marshal(rules)
	if err != nil || len(text) > maxCORSBytes {
		return refusal.TooLarge.Because("a bucket's CORS rules are at most 64 KiB")
	}
	return r.bare(http.StatusOK, r.store.Configure(ctx, r.bucket, corsSetting, string(text)))
}

func (r *request) deleteCORS(ctx context.Context) error {
	return r.noContent(r.store.Configure(ctx, r.bucket, corsSetting, ""))
}

func (r *request) readCORS(ctx context.Context) (rules corsRules, err error) {
	text, err := r.store.Setting(ctx, r.bucket, corsSetting)
	if err == nil && xml.Unmarshal([]byte(text), &rules) != nil {
		err = errNoCORS
	}
	return rules, err
}

func (r *request) getCORS(ctx context.Context) error {
	rules, err := r.readCORS(ctx)
	if err != nil {
		return err
	}
	d := newDocument("CORSConfiguration")
	for _, rule := range rules.Rules {
		var text strings.Builder
		if err := xml.NewEncoder(&text).EncodeElement(rule,
			xml.StartElement{Name: xml.Name{Local: "CORSRule"}}); err != nil {
			return err
		}
		d.raw(text.String())
	}
	return r.ok(d)
}

// preflight answers a browser's unsigned question. Any site can ask, so an absent bucket looks like one without rules.
func (r *request) preflight(ctx context.Context) error {
	method := r.Header.Get("Access-Control-Request-Method")
	if r.Header.Get("Origin") == "" || method == "" {
		return refusal.New(400, "BadRequest", "a preflight needs Origin and Access-Control-Request-Method")
	}
	headers := commaList(r.Header, "Access-Control-Request-Headers")
	err := r.allowOrigin(ctx, r.Header.Get("Origin"), method, headers)
	if errors.Is(err, errNoCORS) || errors.Is(err, object.ErrNoBucket) || errors.Is(err, object.ErrDenied) {
		return errCORS
	}
	return r.bare(http.StatusOK, err)
}

// varies is the headers on which it depends whether an answer allows its origin.
const varies = "Origin, Access-Control-Request-Headers, Access-Control-Request-Method"

// allowOrigin sets the headers of the first rule that allows the request.
func (r *request) allowOrigin(ctx context.Context, origin, method string, headers []string) error {
	out := r.w.Header()
	if !bucketName.MatchString(r.bucket) {
		return errCORS
	}
	rules, err := r.readCORS(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(rules.Rules, func(rule corsRule) bool { return rule.allows(origin, method, headers) })
	if i < 0 {
		return errCORS
	}
	rule := rules.Rules[i]
	if slices.Contains(rule.Origins, "*") {
		origin = "*"
	} else {
		out.Set("Access-Control-Allow-Credentials", "true")
	}
	out.Set("Access-Control-Allow-Origin", origin)
	out.Set("Vary", varies)
	for name, values := range map[string][]string{
		"Allow-Methods": rule.Methods, "Allow-Headers": headers, "Expose-Headers": rule.Expose,
	} {
		if len(values) > 0 {
			out.Set("Access-Control-"+name, strings.Join(values, ", "))
		}
	}
	if rule.MaxAge != nil {
		out.Set("Access-Control-Max-Age", strconv.FormatUint(uint64(*rule.MaxAge), 10))
	}
	return nil
}

func commaList(header http.Header, name string) []string {
	return strings.FieldsFunc(strings.Join(header.Values(name), ","), func(c rune) bool { return c == ',' || c == ' ' })
}
