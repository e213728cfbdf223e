package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/term"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/phrase"
)

// codeArg is embedded by every command that takes a code.
type codeArg struct {
	Code []string `arg:"" optional:"" help:"The code, or a file that holds it. Left out, it is asked for."`
}

// text is the arguments joined, as a shell splits a wrapped code into several.
func (c codeArg) text(ctx context.Context, what string) (string, error) {
	if len(c.Code) == 0 {
		return ask(ctx, "Paste "+what+", then press Enter on an empty line:", func(string) bool { return false })
	}
	// A mistyped file among several would otherwise pass for text around the codes, and leave somebody out.
	files := isFile(c.Code[0]) || isFile(c.Code[len(c.Code)-1])
	parts := slices.Clone(c.Code)
	for i, arg := range parts {
		named := files && !strings.Contains(arg, "keyroute-") || strings.HasSuffix(arg, ".txt")
		if isFile(arg) || named && !strings.Contains(arg, "\n") {
			var err error
			if parts[i], err = readFile(arg); err != nil {
				return "", err
			}
		}
	}
	return strings.Join(parts, " "), nil
}

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.IsDir()
}

// phraseFlag is embedded by every command that needs the recovery phrase. The phrase is never an
// argument, which other users could see and the shell would remember.
type phraseFlag struct {
	PhraseFile string `help:"A file that holds the recovery phrase. Left out, the phrase is asked for." type:"existingfile" placeholder:"FILE"`
}

func (f phraseFlag) asker(ctx context.Context) func() (phrase.Phrase, error) {
	return func() (p phrase.Phrase, err error) {
		var text string
		if f.PhraseFile != "" {
			text, err = readFile(f.PhraseFile)
		} else {
			text, err = ask(ctx, "Type your recovery phrase:", func(text string) bool { return len(phrase.Split(text)) >= phrase.Length })
		}
		if err != nil {
			return p, err
		}
		return phrase.Parse(text)
	}
}

// ask reads all of a piped input. From a terminal it reads lines until they are enough or one is empty.
func ask(ctx context.Context, prompt string, enough func(string) bool) (string, error) {
	// Reading cannot be cancelled, and Ctrl-C must end the command all the same.
	defer context.AfterFunc(ctx, func() { os.Exit(1) })()
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return readText(os.Stdin)
	}
	fmt.Fprintln(os.Stderr, prompt)
	text, lines := "", bufio.NewScanner(os.Stdin)
	for !enough(text) && lines.Scan() && (lines.Text() != "" || strings.TrimSpace(text) == "") {
		text += lines.Text() + "\n"
	}
	return text, lines.Err()
}

func confirm(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { os.Exit(1) })()
	fmt.Fprint(os.Stderr, "Go on? Type yes or no: ")
	answer, _ := bufio.NewReader(os.Stdin).ReadString('\n') // no answer is no
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "yes" && answer != "y" {
		return errors.New("nothing was done")
	}
	return nil
}

func readFile(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	text, err := readText(f)
	return text, errors.Join(err, f.Close())
}

func readText(r io.Reader) (string, error) {
	data, err := io.ReadAll(io.LimitReader(r, paste.MaxText+1))
	if err != nil {
		return "", err
	}
	data, err = config.Text(data)
	return string(data), err
}
