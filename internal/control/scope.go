package control

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"net/http"
)

// Scope is how much a token may do. Each includes those before it.
// The zero value is no scope, so that one which was left out opens nothing.
type Scope int

const (
	// Anyone needs no token. It is for the pages' own files, which say nothing of the node.
	Anyone Scope = iota + 1
	// Metrics reads the metrics. Beside its token here it has one that lasts, in MetricsTokenFile.
	Metrics
	// Files uses the member's files and shares, and reads the status. It has no power over devices, votes or the undo
	// period. It cannot read or make an S3 key either, as that would outlive the token.
	Files
	// Everything is what the node's owner may do.
	Everything
)

var scopeNames = map[Scope]string{
	Anyone: "anyone", Metrics: "metrics", Files: "files", Everything: "everything",
}

func (s Scope) String() string { return scopeNames[s] }

// TokenFor is the token that opens a scope until the node restarts. A lesser token is a hash of the owner's, so no
// greater one can be worked out from it.
func (a Address) TokenFor(scope Scope) string {
	if scope == Everything {
		return a.Token
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "keyroute %s token\x00%s", scope, a.Token))
	return hex.EncodeToString(sum[:16])
}

// scopeOf is what a request's token allows.
func (a Address) scopeOf(r *http.Request) Scope {
	for scope := Everything; scope > Anyone; scope-- {
		if bears(r, a.TokenFor(scope)) {
			return scope
		}
	}
	return Anyone
}

func bears(r *http.Request, token string) bool {
	return subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) == 1
}

// refusal tells a caller whose token does not reach this scope where to get one.
func (s Scope) refusal() string {
	if s == Metrics {
		return "this needs the token in the node's " + MetricsTokenFile + ", which must have 16 characters or more"
	}
	return "this needs the token in the node's " + AddressFile
}
