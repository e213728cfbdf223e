// Package claim lets a keeper's computer talk to an unclaimed laptop on their home's network. All that the two share is
// a short code, which the laptop shows. Nobody without it can make the laptop answer, or answer in its place.
package claim

import (
	"crypto/cipher"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// alphabet is Crockford's base 32, which lacks the letters that are taken for digits.
	alphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	// codeLength gives 60 bits. Whoever overhears a call can try codes at leisure, at the cost of one Argon2 hash each.
	codeLength  = 12
	groupLength = 4
	// MostCodes bounds the hashing that one request can cause.
	MostCodes = 16

	hashSalt                       = "keyroute claim v1"
	hashPasses, hashKiB, hashLanes = 2, 64 << 10, 1
)

// ErrNoCode is for text that is not a list of codes.
var ErrNoCode = fmt.Errorf("an unclaimed laptop's code has %d letters and digits, like 7K2M-X9QD-4TWB", codeLength)

// Code is what an unclaimed laptop shows, without its dashes.
type Code string

// NewCode draws a code.
func NewCode() Code {
	code := make([]byte, codeLength)
	rand.Read(code)
	for i, b := range code {
		code[i] = alphabet[int(b)%len(alphabet)]
	}
	return Code(code)
}

func (c Code) String() string {
	var groups []string
	for group := range slices.Chunk([]byte(c), groupLength) {
		groups = append(groups, string(group))
	}
	return strings.Join(groups, "-")
}

// ParseCodes reads the distinct codes of a text that holds nothing else. It ignores case, spaces and punctuation.
func ParseCodes(text string) (codes []Code, _ error) {
	var typed []byte
	for _, r := range strings.NewReplacer("O", "0", "I", "1", "L", "1").Replace(strings.ToUpper(text)) {
		switch {
		case strings.ContainsRune(alphabet, r):
			typed = append(typed, byte(r))
		case unicode.IsLetter(r) || unicode.IsDigit(r):
			return nil, ErrNoCode
		}
	}
	if len(typed) == 0 || len(typed)%codeLength != 0 {
		return nil, ErrNoCode
	}
	for code := range slices.Chunk(typed, codeLength) {
		if !slices.Contains(codes, Code(code)) {
			codes = append(codes, Code(code))
		}
		if len(codes) > MostCodes {
			return nil, fmt.Errorf("give at most %d laptops' codes at once", MostCodes)
		}
	}
	return codes, nil
}

// Key seals the calls to one laptop, and its answers.
type Key struct{ aead cipher.AEAD }

// Key takes about a tenth of a second and 64 MiB.
func (c Code) Key() Key {
	secret := argon2.IDKey([]byte(c), []byte(hashSalt), hashPasses, hashKiB, hashLanes, chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.NewX(secret) // it fails only for a key of another size
	return Key{aead}
}

// seal makes a packet: a random nonce, and the body. It opens only in reply to the same packet, which is nil for a call.
// So no call passes for an answer, and no answer for that of another call.
func (k Key) seal(body, inReplyTo []byte) []byte {
	nonce := make([]byte, k.aead.NonceSize())
	rand.Read(nonce)
	return k.aead.Seal(nonce, nonce, body, inReplyTo)
}

func (k Key) open(packet, inReplyTo []byte) (body []byte, ok bool) {
	size := k.aead.NonceSize()
	if len(packet) < size {
		return nil, false
	}
	body, err := k.aead.Open(nil, packet[:size], packet[size:], inReplyTo)
	return body, err == nil
}
