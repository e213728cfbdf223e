// Package phrase turns a member's recovery phrase into their keys.
package phrase

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/cosmos/go-bip39"

	"keyroute.example/keyroute/mesh/identity"
)

// Length is the number of words in a phrase.
const Length = 24

// Phrase is the secret behind a member. No device stores it.
type Phrase [32]byte

// New makes a random phrase.
func New() Phrase {
	var p Phrase
	rand.Read(p[:])
	return p
}

// Member is the secret that the member's own devices hold. It opens their buckets and signs their votes.
func (p Phrase) Member() identity.Secret { return p.derive("member") }

// Recovery is the secret that adds and revokes devices. It cannot be computed from Member, so a
// stolen device can do neither.
func (p Phrase) Recovery() identity.Secret { return p.derive("recovery") }

// Eras is the secret from which the keys of all the member's later eras follow. It cannot be computed from
// Member either.
func (p Phrase) Eras() [32]byte { return p.seed("eras") }

func (p Phrase) derive(use string) identity.Secret { return identity.FromSeed(p.seed(use)) }

func (p Phrase) seed(use string) [32]byte {
	return sha256.Sum256(append([]byte("keyroute phrase v1 "+use+"\x00"), p[:]...))
}

// Words spells the phrase with the English word list and checksum of BIP 39.
func (p Phrase) Words() []string {
	text, _ := bip39.NewMnemonic(p[:]) // fails only on other lengths
	return strings.Fields(text)
}

// Split finds the words in text, whatever their case and whatever numbers and punctuation part them.
func Split(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
}

// In reports whether text holds a phrase, even one that mail has wrapped or that lacks a line. The list has
// none of the commonest English words, so prose never comes close.
func In(text string) bool {
	const enough = Length * 3 / 4
	words, found := Split(text), 0
	for i, word := range words {
		if listed(word) {
			found++
		}
		if i >= Length && listed(words[i-Length]) {
			found--
		}
		if found >= enough {
			return true
		}
	}
	return false
}

// withoutNotes is the words of text, less any line, or label before a colon, that has a word which no phrase has. A long
// line with only a few of those is no note, but has been mistyped.
func withoutNotes(text string) (words []string) {
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == '\r' || r == ':' }) {
		line := Split(part)
		strange := len(slices.DeleteFunc(slices.Clone(line), listed))
		if strange == 0 || len(line) >= Length && strange <= len(line)/4 {
			words = append(words, line...)
		}
	}
	return words
}

func listed(word string) bool {
	_, ok := bip39.ReverseWordMap[word]
	return ok
}

// Parse reads a phrase, or two of its sheets. Either may have a title or notes on other lines. Its errors name a word by its place, so
// that none ends up in a log.
func Parse(text string) (Phrase, error) {
	words := Split(text)
	if alone := withoutNotes(text); len(alone) == Length || isSheets(alone) {
		words = alone
	}
	if isSheets(words) {
		return joinSheets(words)
	}
	if len(words) != Length {
		return Phrase{}, fmt.Errorf("a recovery phrase has %d words, and this has %d: give its words and no others, "+
			"or the %d of two sheets", Length, len(words), 2*SheetLength)
	}
	var raw [33]byte // 11 bits a word; the last byte is the checksum
	for i, word := range words {
		index, ok := bip39.ReverseWordMap[word]
		if !ok {
			return Phrase{}, fmt.Errorf("word %d of the recovery phrase is misspelt", i+1)
		}
		for bit := range 11 {
			at := 11*i + bit
			raw[at/8] |= byte(index>>(10-bit)&1) << (7 - at%8)
		}
	}
	p := Phrase(raw[:32])
	if !slices.Equal(p.Words(), words) {
		return Phrase{}, errors.New("the recovery phrase is damaged: a word is wrong, or the words are out of order")
	}
	return p, nil
}
