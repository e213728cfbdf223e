package phrase

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func typed(sheets ...[]string) string { return strings.Join(slices.Concat(sheets...), " ") }

func TestAnyTwoSheetsGiveThePhraseAndOneDoesNot(t *testing.T) {
	for range 200 {
		p := New()
		sheets := p.SplitIntoSheets()
		for i, first := range sheets {
			if _, err := Parse(typed(first)); !errors.Is(err, ErrOneSheet) || IsComplete(typed(first)) {
				t.Fatalf("one sheet gives %v", err)
			}
			for j, second := range sheets {
				got, err := Parse(typed(first, second))
				if i == j && !errors.Is(err, ErrOneSheet) || i != j && (got != p || !IsComplete(typed(first, second))) {
					t.Fatalf("sheets %d and %d give another phrase, or %v", i+1, j+1, err)
				}
			}
		}
		if got, err := Parse(typed(sheets[:]...)); got != p {
			t.Fatalf("all three give another phrase, or %v", err)
		}
	}
}

// Each bit of a sheet is then as likely to be set as not, whatever the phrase.
func TestEverySheetIsMaskedAnew(t *testing.T) {
	var always, ever [Sheets][32]byte
	for round := range 100 {
		for i, words := range (Phrase{1, 2, 3}).SplitIntoSheets() {
			s, _ := parseSheet(words)
			if round == 0 {
				always[i] = s.share
			}
			for at, b := range s.share {
				always[i][at] &= b
				ever[i][at] |= b
			}
		}
	}
	for i := range Sheets {
		if always[i] != [32]byte{} || slices.Min(ever[i][:]) != 0xff {
			t.Errorf("sheet %d always has the bits %x, and never others than %x", i+1, always[i], ever[i])
		}
	}
}

// Sheets lie in drawers for years, so these must open in every later release.
func TestSheetsNeverChange(t *testing.T) {
	sheets := []string{
		"salute catalog sad trial deal orange thunder donate hello minimum orphan clinic oyster left " +
			"adapt december athlete cricket vessel true amused cram rice frozen submit athlete decade",
		"save catalog sad trial deal orange thunder donate hello minimum orphan connect purpose left " +
			"adapt december athlete cricket vessel true amused cram rice tank submit benefit addict",
		"saddle catalog sad trial deal orange thunder donate hello minimum orphan case salmon left " +
			"adapt december athlete cricket vessel true amused cram rice oval submit blue hungry",
	}
	for _, pair := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
		if got, err := Parse(sheets[pair[0]] + "\n" + sheets[pair[1]]); got != (Phrase{0: 1, 15: 2, 16: 3, 31: 4}) {
			t.Errorf("%v give %x, %v", pair, got, err)
		}
	}
}

func TestMistakesOnSheetsAreNamed(t *testing.T) {
	p := New()
	sheets := p.SplitIntoSheets()
	other, _ := parseSheet(sheets[1])
	other.tag[0]++
	misspelt, lastBit := slices.Clone(sheets[1]), slices.Clone(sheets[1])
	misspelt[4] = "xyzzy"
	lastBit[SheetLength-1] = "zoo" // no sheet ends with an odd word
	for want, second := range map[string][]string{
		"not printed together": other.words(), "second sheet that you have given, word 5": misspelt,
		"a word is wrong": lastBit, "this has 53": sheets[1][1:],
	} {
		if _, err := Parse(typed(sheets[0], second)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v, want %s", err, want)
		}
	}
	var text strings.Builder
	for i, sheet := range sheets[1:] {
		fmt.Fprintf(&text, "Keyroute recovery sheet %d of 3\r\n", i+2)
		for n, word := range sheet {
			fmt.Fprintf(&text, "%d. %s\r\n", n+1, strings.ToUpper(word))
		}
	}
	if got, err := Parse(text.String()); got != p {
		t.Errorf("sheets with their titles and numbers give %v", err)
	}
}

func TestASheetWithAMisspeltWordIsNotTakenForANote(t *testing.T) {
	sheets := New().SplitIntoSheets()
	sheets[2][4] = "xylophon"
	_, err := Parse("My own:\n" + typed(sheets[0]) + "\nFrom my sister:\n" + typed(sheets[2]))
	if err == nil || !strings.Contains(err.Error(), "second sheet that you have given, word 5 is misspelt") {
		t.Error(err)
	}
}
