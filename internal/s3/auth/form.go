package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"

	"keyroute.example/keyroute/internal/s3/form"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// VerifyForm checks the signature of a form's policy, in either version. The policy says how long that lasts.
func (a *Verifier) VerifyForm(f *form.Form) (Signer, error) {
	if f.Fields["awsaccesskeyid"] != "" || f.Fields["signature"] != "" {
		return a.verifyV2Form(f)
	}
	if f.Fields["x-amz-credential"] == "" && f.Fields["x-amz-signature"] == "" {
		return Signer{}, refusal.AccessDenied.Because("the form is not signed")
	}
	err := requireFields(f, "policy", "x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-signature")
	if err != nil {
		return Signer{}, err
	}
	if f.Fields["x-amz-algorithm"] != sigV4 {
		return Signer{}, refusal.InvalidArgument.Because("a form's x-amz-algorithm is %s", sigV4)
	}
	c := claim{credential: f.Fields["x-amz-credential"], stamp: f.Fields["x-amz-date"], payload: UnsignedPayload}
	s, _, err := a.signerOf(c)
	if err != nil {
		return Signer{}, err
	}
	mac := hmac.New(sha256.New, s.signingKey)
	mac.Write([]byte(f.Fields["policy"]))
	if !hmac.Equal(hex.AppendEncode(nil, mac.Sum(nil)), []byte(f.Fields["x-amz-signature"])) {
		return Signer{}, refusal.Signature
	}
	return s, nil
}

func (a *Verifier) verifyV2Form(f *form.Form) (Signer, error) {
	if err := requireFields(f, "policy", "awsaccesskeyid", "signature"); err != nil {
		return Signer{}, err
	}
	return a.checkV2(f.Fields["awsaccesskeyid"], f.Fields["signature"], f.Fields["policy"])
}

func requireFields(f *form.Form, names ...string) error {
	for _, name := range names {
		if f.Fields[name] == "" {
			return form.Missing(name)
		}
	}
	return nil
}
