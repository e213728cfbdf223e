package main

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/phrase"
)

func (f dirFlag) site() control.Site { return control.Site{Dir: f.Dir, Group: f.group} }

// codeArg is embedded by every command that takes a code.
type codeArg struct {
	Code []string `arg:"" optional:"" help:"The code, or a file that holds it. Left out, it is asked for."`
}

// text is the arguments joined, as a shell splits a wrapped code into several.
func (c codeArg) text(ctx context.Context, what string) (string, error) {
	if len(c.Code) == 0 {
		return askForCodes(ctx, what)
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
			text, err = ask(ctx, "Type your recovery phrase:", func(text string) bool {
				return phrase.IsComplete(text) || strings.HasSuffix(text, "\n\n")
			})
		}
		if err != nil {
			return p, err
		}
		return phrase.Parse(text)
	}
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
