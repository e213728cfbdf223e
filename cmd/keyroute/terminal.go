package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/term"

	"keyroute.example/keyroute/internal/paste"
)

const (
	keyInterrupt, keyEnd = 'C' & 0x1f, 'D' & 0x1f
	keyKill, keyKillWord = 'U' & 0x1f, 'W' & 0x1f
	keyDelete            = 0x7f
)

var errNothingDone = errors.New("nothing was done")

// keyboard is shared by all of a command's questions, so that none loses what another has buffered.
var keyboard = bufio.NewReader(os.Stdin)

// ask reads all of a piped input. From a terminal it reads lines until they are enough.
func ask(ctx context.Context, prompt string, enough func(text string) bool) (string, error) {
	fd := int(os.Stdin.Fd())
	// Reading cannot be cancelled, and a signal must end the command all the same.
	if !term.IsTerminal(fd) {
		defer context.AfterFunc(ctx, func() { os.Exit(1) })()
		return readText(keyboard)
	}
	// A terminal that edits lines itself drops what is past 1,024 or 4,096 bytes, as term.Terminal does. Codes are
	// longer.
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
		case key == '\n' || key == '\r':
			if key == '\r' || last != '\r' {
				fmt.Fprint(echo, "\r\n")
				text, line = strings.TrimLeft(text+strings.TrimSpace(string(line))+"\n", "\n"), nil
			}
			if enough(text) {
				return text, nil
			}
		case key == '\b' || key == keyDelete || key == keyKill || key == keyKillWord:
			left := erase(line, key)
			fmt.Fprint(echo, strings.Repeat("\b \b", utf8.RuneCount(line[len(left):])))
			line = left
		case key >= ' ' || key == '\t':
			line = utf8.AppendRune(line, key)
			fmt.Fprint(echo, string(key))
		}
		last = key
	}
	return text + string(line), nil
}

// erase returns what a key leaves of the line.
func erase(line []byte, key rune) []byte {
	switch key {
	case keyKill:
		return nil
	case keyKillWord:
		return line[:bytes.LastIndexByte(bytes.TrimRight(line, " "), ' ')+1]
	}
	_, size := utf8.DecodeLastRune(line)
	return line[:len(line)-size]
}

// pasting is a paste at a terminal. A terminal may pause anywhere in one, so no line or silence shows that it has
// ended. Instead each empty line lists the codes so far, and the person says when those are all.
type pasting struct {
	shown  string // the latest list
	answer string
}

// isOver is called after each line.
func (p *pasting) isOver(text string) bool {
	if keyboard.Buffered() > 0 {
		return false
	}
	if strings.HasSuffix(text, "\n\n") {
		if list := listCodes(text); list != p.shown {
			p.shown = list
			fmt.Fprint(os.Stderr, list, "\r\nType yes to go on, or no to stop, or paste more:\r\n")
		}
		return false
	}
	for _, answer := range []string{"yes", "no"} {
		before, answered := strings.CutSuffix(strings.ToLower(text), "\n\n"+answer+"\n")
		if answered && listCodes(before) == p.shown {
			p.answer = answer
			return true
		}
	}
	return false
}

func listCodes(text string) string {
	codes, err := paste.Find(text)
	if err != nil {
		return "So far " + err.Error() + "."
	}
	list := "Read " + english.Plural(len(codes), "code", "") + ":"
	for _, code := range codes {
		whole := code.String()
		list += fmt.Sprintf("\r\n  %s, ending in %s", code.Kind, whole[len(whole)-8:])
	}
	return list
}

// askForCodes returns the text that was pasted, without the answer that ended it.
func askForCodes(ctx context.Context, what string) (string, error) {
	var p pasting
	text, err := ask(ctx, "Paste "+what+", then press Enter on an empty line:", p.isOver)
	if p.answer == "no" {
		return "", errNothingDone
	}
	if p.answer == "yes" {
		text = text[:len(text)-len("yes\n")]
	}
	return text, err
}

func confirm(ctx context.Context) error {
	if !askYesOrNo(ctx, "Go on?") {
		return errNothingDone
	}
	return nil
}

// askYesOrNo takes no answer for no. An empty line at a terminal may be left over from a paste, so it asks again.
func askYesOrNo(ctx context.Context, question string) bool {
	defer context.AfterFunc(ctx, func() { os.Exit(1) })()
	for {
		fmt.Fprint(os.Stderr, question, " Type yes or no: ")
		answer, err := readAnswer(keyboard)
		if answer != "" || err != nil || !term.IsTerminal(int(os.Stdin.Fd())) {
			return answer == "yes" || answer == "y"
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
