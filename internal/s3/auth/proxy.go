package auth

import "keyroute.example/keyroute/internal/s3/refusal"

// renamed lists the spellings with each of the gateway's other names. There are none if the host names the bucket, as
// the signature must then cover it.
func (a *Verifier) renamed(r *Request) []spelling {
	if r.HostBucket != "" {
		return nil
	}
	var all []spelling
	for _, name := range a.Names {
		for _, as := range spellings {
			as.host = name
			all = append(all, as)
		}
	}
	return all
}

// mismatch is the refusal of a wrong signature, with what a proxy may have done to cause it.
func mismatch(r *Request, signed []string) error {
	for _, name := range signed {
		if headerValues(r, name) == nil {
			return refusal.Signature.Because("the signed header %q has not arrived: a proxy may have dropped it", name)
		}
	}
	return refusal.Signature.Because("the signature does not match: check the secret key. If your endpoint's host "+
		`is not %q, add it to "s3_names" in the gateway's config.json`, r.Host)
}
