// Package shell makes text safe in the commands that Keyroute prints for people to run.
package shell

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var plainWord = regexp.MustCompile(`^[\w./:-]+$`)

// Quote makes text one word to a POSIX shell.
func Quote(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// QuoteVisibly is Quote for a word that is copied from a terminal, which would obey or lose unprintable characters.
// It spells those out, in a form that bash and zsh read.
func QuoteVisibly(text string) string {
	if !strings.ContainsFunc(text, unprintable) {
		return Quote(text)
	}
	var word strings.Builder
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' || b == '\'' || b == '\\' || b == '!' {
			fmt.Fprintf(&word, `\%03o`, b)
		} else {
			word.WriteByte(b)
		}
	}
	return "$'" + word.String() + "'"
}

func unprintable(r rune) bool {
	return !strconv.IsPrint(r)
}
