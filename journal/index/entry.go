package main

import (
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
)

// An entry is what the index says of one file of the journal.
type entry struct {
	file     string
	title    string
	packages []string
	release  string
	status   string // "current", "open", or "replaced by" and what replaced it
}

const exampleLine = "Packages: index, object. Release: 0.7. Status: current."

var opening = regexp.MustCompile(`^Packages: ([a-z0-9]+(?:, [a-z0-9]+)*)\. Release: (\d+\.\d+)\. Status: (current|open|replaced by .+)\.\n\n# (.+)`)

func (e entry) isBug() bool { return strings.HasPrefix(e.file, "bug-") }

// readEntries reads every entry of the repository at root, in the order of their files' names.
func readEntries(root fs.FS) ([]entry, error) {
	paths, err := fs.Glob(root, "journal/*.md")
	if err != nil {
		return nil, err
	}
	var entries []entry
	for _, path := range paths {
		if path == decisionsPage || path == bugsPage {
			continue
		}
		e, err := readEntry(root, path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func readEntry(root fs.FS, path string) (entry, error) {
	text, err := fs.ReadFile(root, path)
	if err != nil {
		return entry{}, err
	}
	// Git on Windows and some editors end lines with CR LF, or begin a file with a byte order mark.
	plain := strings.TrimPrefix(strings.ReplaceAll(string(text), "\r\n", "\n"), "\ufeff")
	match := opening.FindStringSubmatch(plain)
	if match == nil {
		return entry{}, fmt.Errorf("begin it with a line like %q, then an empty line, then its title. The status is current, open, or replaced by something", exampleLine)
	}
	e := entry{file: strings.TrimPrefix(path, "journal/"), packages: strings.Split(match[1], ", "), release: match[2], status: match[3], title: match[4]}
	for _, name := range e.packages {
		isFolder := func(path string) bool {
			info, err := fs.Stat(root, path)
			return err == nil && info.IsDir()
		}
		if !slices.ContainsFunc([]string{name, "internal/" + name}, isFolder) {
			return entry{}, fmt.Errorf("%q is not a folder at the top of the repository, nor one in internal/", name)
		}
	}
	return e, nil
}
