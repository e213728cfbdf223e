package phrase

// A phrase can be split into three sheets, of which any two give it back, and one alone tells nothing.
//
// That is Shamir's scheme over the field of four elements, where it needs only XOR. Let the phrase have the halves a and
// b, and let r and s be random. The sheets are (r, s), (r^a, s^b) and (r^b, s^a^b). Each is random by itself, and the
// difference of any two gives both halves.

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/cosmos/go-bip39"
)

const (
	// Sheets is how many a phrase is split into.
	Sheets = 3
	// SheetLength is the number of words on one. It differs from Length, so that no sheet can pass for a phrase.
	SheetLength = 27
	wordBits    = 11
)

// ErrOneSheet asks for a second.
var ErrOneSheet = errors.New("that is one of three sheets, and it takes two: give the words of another after these")

// sheet is spelt in 296 of its words' 297 bits: its share, its tag, its number, and two bytes of checksum.
type sheet struct {
	share [32]byte
	// tag is the same on all three. It tells them from those of another splitting, with which they would give a wrong
	// phrase.
	tag    [2]byte
	number byte // from 1
}

const sheetBytes = 37

// SplitIntoSheets draws a new set each time. Sheets of different sets do not work together.
func (p Phrase) SplitIntoSheets() (words [Sheets][]string) {
	var s sheet
	var mask [32]byte
	rand.Read(mask[:])
	rand.Read(s.tag[:])
	for s.number = 1; s.number <= Sheets; s.number++ {
		s.share = xor(mask, offset(p, s.number))
		words[s.number-1] = s.words()
	}
	return words
}

// offset is what a sheet adds to the mask.
func offset(p Phrase, number byte) [32]byte {
	switch number {
	case 1:
		return [32]byte{}
	case 2:
		return p
	}
	return turn(p)
}

// turn takes (a, b) to (b, a^b). Three turns give what they began with, and x^turn(x) is turn(turn(x)).
func turn(x [32]byte) (turned [32]byte) {
	copy(turned[:16], x[16:])
	subtle.XORBytes(turned[16:], x[:16], x[16:])
	return turned
}

func xor(a, b [32]byte) (sum [32]byte) {
	subtle.XORBytes(sum[:], a[:], b[:])
	return sum
}

func (s sheet) bytes() []byte {
	raw := slices.Concat(s.share[:], s.tag[:], []byte{s.number})
	sum := sha256.Sum256(append([]byte("keyroute sheet v1\x00"), raw...))
	return append(raw, sum[:2]...)
}

func (s sheet) words() []string {
	rest, words := new(big.Int).SetBytes(s.bytes()), make([]string, SheetLength)
	rest.Lsh(rest, 1)
	for i := SheetLength - 1; i >= 0; i-- {
		_, index := rest.DivMod(rest, big.NewInt(1<<wordBits), new(big.Int))
		words[i] = bip39.WordList[index.Int64()]
	}
	return words
}

// parseSheet takes SheetLength words.
func parseSheet(words []string) (s sheet, _ error) {
	all := new(big.Int)
	for i, word := range words {
		index, ok := bip39.ReverseWordMap[word]
		if !ok {
			return s, fmt.Errorf("word %d is misspelt", i+1)
		}
		all.Lsh(all, wordBits).Add(all, big.NewInt(int64(index)))
	}
	raw := all.Rsh(all, 1).FillBytes(make([]byte, sheetBytes))
	s = sheet{share: [32]byte(raw), tag: [2]byte(raw[32:]), number: raw[34]}
	if s.number < 1 || s.number > Sheets || !slices.Equal(s.words(), words) {
		return s, errors.New("a word is wrong, or the words are out of order")
	}
	return s, nil
}

// isSheets reports whether there are just so many words as some sheets have.
func isSheets(words []string) bool {
	return len(words) > 0 && len(words)%SheetLength == 0 && len(words) <= Sheets*SheetLength
}

// joinSheets takes the words of one, two or three.
func joinSheets(words []string) (Phrase, error) {
	var all []sheet
	for one := range slices.Chunk(words, SheetLength) {
		s, err := parseSheet(one)
		switch {
		case err != nil && len(words) == SheetLength:
			return Phrase{}, fmt.Errorf("a recovery phrase has %d words, and this has %d. If it is a sheet, %w",
				Length, SheetLength, err)
		case err != nil:
			return Phrase{}, fmt.Errorf("on the %s sheet that you have given, %w", [...]string{"first", "second", "third"}[len(all)], err)
		case len(all) > 0 && s.tag != all[0].tag:
			return Phrase{}, errors.New("those sheets were not printed together, and work only with others of their own set")
		}
		all = append(all, s)
	}
	slices.SortFunc(all, func(a, b sheet) int { return int(a.number) - int(b.number) })
	first, last := all[0], all[len(all)-1]
	difference := xor(first.share, last.share)
	switch [2]byte{first.number, last.number} {
	case [2]byte{1, 2}:
		return difference, nil
	case [2]byte{1, 3}:
		return turn(turn(difference)), nil
	case [2]byte{2, 3}:
		return turn(difference), nil
	}
	return Phrase{}, ErrOneSheet
}

// IsComplete reports whether somebody who is typing a phrase or two sheets has nothing more to type.
func IsComplete(text string) bool {
	_, err := Parse(text)
	typed := len(Split(text))
	lacksASheet := typed >= SheetLength && typed < 2*SheetLength
	return err == nil || typed >= Length && !lacksASheet && !errors.Is(err, ErrOneSheet)
}
