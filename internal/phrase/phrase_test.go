package phrase

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestPhrasesReadBackAsPeopleWriteThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := Phrase(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "phrase"))
		form, text := rapid.SampledFrom([]string{"%[2]s ", "%d. %s\r\n", "%d)%s,", "> “%[2]s”\u00a0"}).Draw(t, "form"), ""
		for i, word := range p.Words() {
			text += fmt.Sprintf(form, i+1, strings.ToUpper(word[:1])+word[1:])
		}
		if got, err := Parse(text); err != nil || got != p {
			t.Fatalf("%q: %v", text, err)
		}
	})
}

func TestMistakesAreNamed(t *testing.T) {
	zero := strings.Repeat("abandon ", 23)
	for text, want := range map[string]string{
		zero:                "this has 23",
		"my phrase " + zero: "this has 25",
		zero + "arrt":       "word 24",
		"art " + zero:       "damaged",
		zero + "abandon":    "damaged",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %q", text, err, want)
		}
	}
}

// A change to these keys would lock every member out of their data.
func TestKeysNeverChange(t *testing.T) {
	p, err := Parse(strings.Repeat("abandon ", 23) + "art")
	if got := p.Member().Key().Short() + " " + p.Recovery().Key().Short(); err != nil || got != "9920397f f4627f03" {
		t.Errorf("%s, %v", got, err)
	}
}

func TestAPhraseIsFoundAmongNotes(t *testing.T) {
	p := Phrase{1, 2, 3}
	first, rest := strings.Join(p.Words()[:12], " "), strings.Join(p.Words()[12:], " ")
	for _, text := range []string{
		"Write this recovery phrase on paper now.\n\n    " + first + "\n    " + rest + "\n\nZoë, März 2027\n",
		"My Keyroute phrase: " + first + " " + rest,
	} {
		if got, err := Parse(text); err != nil || got != p {
			t.Errorf("%q: %v", text, err)
		}
	}
	if _, err := Parse("Keyroute\n" + first + "\n" + rest + "x"); err == nil {
		t.Error("a misspelt phrase passed")
	}
}
