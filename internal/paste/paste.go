// Package paste writes structures as codes that survive chat and email, and finds them again in
// whatever was pasted.
//
// A code is "keyroute-KIND-VERSION-", five hexadecimal digits that count the characters to come, and then
// the structure and a checksum in base 32. Reading looks only at ASCII letters and digits, in either
// case, so line breaks, spaces, quotes and "> " change nothing, and the count ends the code before
// any text that follows it.
package paste

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/codec"
)

const (
	// MaxText is the most text that is searched for codes.
	MaxText = 1 << 20

	// LatestVersion is the highest that this program reads. Of a higher one it says that the code is from a newer release.
	LatestVersion = 3

	countDigits  = 5
	checksumSize = 6
)

// Errors that Find wraps.
var (
	ErrNone = errors.New("that is no Keyroute code, or its start is damaged: " +
		"copy all of it, from \"keyroute-\" to its end")
	ErrShort   = errors.New("damaged: part of it is missing")
	ErrDamaged = errors.New("damaged: some of its characters have changed")
)

var (
	alphabet = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
	// marker takes in the first digit of the count, which is zero, so that prose is not taken for a code.
	marker = regexp.MustCompile(`keyroute(invitation|approved|request|offer|founder|pledge|charter|share|lasting)([1-9])(?:0|$)`)
)

// Kind says what a code holds.
type Kind string

// The kinds of code.
const (
	Invitation Kind = "invitation"
	Approved   Kind = "approved"
	Request    Kind = "request"
	Offer      Kind = "offer"
	Founder    Kind = "founder"
	Pledge     Kind = "pledge"
	Charter    Kind = "charter"
	Share      Kind = "share"
	// Lasting follows an invitation, with laptops' lasting addresses. Releases up to 0.5 take it for text, and skip it.
	Lasting Kind = "lasting"
)

// Code is an intact code.
type Code struct {
	Kind    Kind
	Version int
	body    []byte
}

// Decode reads the code's structure.
func (c Code) Decode(v any) error {
	if codec.Unmarshal(c.body, v) != nil {
		return fmt.Errorf("the %s code is %w", c.Kind, ErrDamaged)
	}
	return nil
}

// Encode writes v as a code of the first version.
func Encode(kind Kind, v any) string { return EncodeVersion(kind, 1, v) }

// EncodeVersion writes v as a code that earlier releases refuse, unless they know the version.
func EncodeVersion(kind Kind, version int, v any) string {
	return Code{kind, version, codec.Marshal(v)}.String()
}

// String is the code as people send it.
func (c Code) String() string {
	text := alphabet.EncodeToString(slices.Concat(c.body, checksum(c.Kind, c.Version, c.body)))
	return fmt.Sprintf("keyroute-%s-%d-%0*x%s", c.Kind, c.Version, countDigits, len(text), text)
}

func checksum(kind Kind, version int, body []byte) []byte {
	if version > 1 {
		kind += Kind(strconv.Itoa(version))
	}
	sum := sha256.Sum256(append([]byte(kind), body...))
	return sum[:checksumSize]
}

// Find returns every distinct code in text. It fails if there is none, or if any is damaged.
func Find(text string) ([]Code, error) {
	if len(text) > MaxText {
		return nil, errors.New("that text is over 1 MiB: give only the code")
	}
	text = strings.Map(func(r rune) rune {
		switch {
		case 'a' <= r && r <= 'z', '0' <= r && r <= '9':
			return r
		case 'A' <= r && r <= 'Z':
			return r + 'a' - 'A'
		}
		return -1
	}, text)
	var codes []Code
	seen := map[string]bool{} // a reply quotes the message before it
	for found := 0; ; found++ {
		at := marker.FindStringSubmatchIndex(text)
		if at == nil {
			break
		}
		kind, rest := Kind(text[at[2]:at[3]]), text[at[5]:]
		version := int(text[at[4]] - '0')
		if version > LatestVersion {
			return nil, fmt.Errorf("the %s code is damaged, or from a newer Keyroute than this one", kind)
		}
		body, rest, err := cut(kind, version, rest)
		if err != nil {
			if found > 0 {
				return nil, fmt.Errorf("code number %d, a %s, is %w; ask for it again, and copy all of it",
					found+1, kind, err)
			}
			return nil, fmt.Errorf("the %s code is %w; ask for it again, and copy all of it", kind, err)
		}
		text = rest
		if !seen[string(body)] {
			codes, seen[string(body)] = append(codes, Code{kind, version, body}), true
		}
	}
	if len(codes) == 0 {
		return nil, ErrNone
	}
	return codes, nil
}

func cut(kind Kind, version int, text string) (body []byte, rest string, err error) {
	if len(text) < countDigits {
		return nil, "", ErrShort
	}
	count, err := strconv.ParseUint(text[:countDigits], 16, 20)
	text = text[countDigits:]
	if err != nil {
		return nil, "", ErrDamaged
	} else if int(count) > len(text) {
		return nil, "", ErrShort
	}
	raw, err := alphabet.DecodeString(text[:count])
	body = raw[:max(0, len(raw)-checksumSize)]
	if err != nil || !bytes.Equal(raw[len(body):], checksum(kind, version, body)) {
		return nil, "", ErrDamaged
	}
	return body, text[count:], nil
}
