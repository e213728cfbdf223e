package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/term"

	"keyroute.example/keyroute/internal/paste"
)

const (
	keyInterrupt, keyEnd, keyKill = 'C' & 0x1f, 'D' & 0x1f, 'U' & 0x1f
	keyDelete                     = 0x7f
)

var errNothingDone = errors.New("nothing was done")

// keyboard is shared by all of a command's questions, so that none loses what another has buffered.
var keyboard = bufio.NewReader(os.Stdin)

// ask reads all of a piped input. From a terminal it reads lines until they are enough, or two are empty.
func ask(ctx context.Context, prompt string, enough func(text string) bool) (string, error) {
	fd := int(os.Stdin.Fd())
	// Reading cannot be cancelled, and a signal must end the command all the same.
	if !term.IsTerminal(fd) {
		defer context.AfterFunc(ctx, func() { os.Exit(1) })()
		return readText(keyboard)
	}
	// A terminal that edits lines itself drops what is past 1,024 or 4,096 bytes, as term.Terminal does. Codes are longer.
	before, err := term.MakeRaw(fd)
	if err != nil {
		return "", err
	}
	restore := func() { _ = term.Restore(fd, before) } // it fails only if the terminal has gone
	defer restore()
	defer context.AfterFunc(ctx, func() { restore(); os.Exit(1) })()
	fmt.Fprint(os.Stderr, prompt, "\r\n")
	return readTyped(keyboard, os.Stderr, enough)
}

// readTyped edits and echoes lines, as a terminal does that is not raw.
func readTyped(keys io.RuneReader, echo io.Writer, enough func(text string) bool) (string, error) {
	var text string
	var line []byte
	for last := rune(0); len(text)+len(line) <= paste.MaxText; {
		key, _, err := keys.ReadRune()
		switch {
		case errors.Is(err, io.EOF) || key == keyEnd:
			return text + string(line), nil
		case err != nil:
			return "", err
		case key == keyInterrupt:
			return "", errNothingDone
		case key == '\n' && last == '\r':
		case key == '\n' || key == '\r':
			fmt.Fprint(echo, "\r\n")
			text, line = text+strings.TrimSpace(string(line))+"\n", nil
			if text = strings.TrimLeft(text, "\n"); enough(text) || strings.HasSuffix(text, "\n\n\n") {
				return text, nil
			}
		case key == '\b' || key == keyDelete || key == keyKill:
			for more := true; more && len(line) > 0; more = key == keyKill {
				_, size := utf8.DecodeLastRune(line)
				line = line[:len(line)-size]
				fmt.Fprint(echo, "\b \b")
			}
		case key >= ' ' || key == '\t':
			line = utf8.AppendRune(line, key)
			fmt.Fprint(echo, string(key))
		}
		last = key
	}
	return text + string(line), nil
}

// endsWithCode reports whether an empty line follows one that has completed a code. Other empty lines are part of a message.
func endsWithCode(text string) bool {
	text, ended := strings.CutSuffix(text, "\n\n")
	if !ended {
		return false
	}
	all, _ := paste.Find(text) // a damaged code is reported once the text has ended
	earlier, _ := paste.Find(text[:strings.LastIndex(text, "\n")+1])
	return len(all) > len(earlier)
}

// confirm takes no answer for no. An empty line at a terminal may be left over from a paste, so it asks again.
func confirm(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { os.Exit(1) })()
	for {
		fmt.Fprint(os.Stderr, "Go on? Type yes or no: ")
		answer, err := readAnswer(keyboard)
		switch {
		case answer == "yes" || answer == "y":
			return nil
		case answer != "" || err != nil || !term.IsTerminal(int(os.Stdin.Fd())):
			return errNothingDone
		}
	}
}

// readAnswer reads one line. What was typed ahead while the terminal was raw ends with a carriage return.
func readAnswer(keys io.ByteReader) (string, error) {
	var line []byte
	key, err := keys.ReadByte()
	for ; err == nil && key != '\n' && key != '\r'; key, err = keys.ReadByte() {
		line = append(line, key)
	}
	return strings.ToLower(strings.TrimSpace(string(line))), err
}
