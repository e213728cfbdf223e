// Command index writes the journal's two pages of contents, from the first line of each entry.
// Run it at the top of the repository:
//
//	go run ./journal/index
package main

import (
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
)

const (
	decisionsPage = "journal/README.md"
	bugsPage      = "journal/bugs.md"
)

const decisionsPreface = `# Journal

Why Keyroute is as it is: one file for each decision, with the problem, the options, their numbers and what failed. An entry
describes the code of its day, in the words of its day. [The manual](../README.md#manual) describes today's. Start with [the baseline](baseline.md).

A design that lost is not in the product. Where one was built, its entry names the commit that holds it. "The starting design" is
the plan from which the work began, which is not in the repository. Earlier entries say *seal* for freeze, *witness* for monitor, and *keeper* for lender.

## Adding an entry

Begin the file with a line like this one, then an empty line, then its title:

    ` + exampleLine + `

| Field | Says |
|---|---|
| Packages | Folders of internal/, or of the top of the repository. The entry is listed under each. |
| Release | The first release that had the entry |
| Status | *current* if its decision or fix stands, though details may have changed. *open* if its problem remains. *replaced by* and a link, if its mechanism or its figures have a successor. |

Then run ` + "`go run ./journal/index`" + `, which writes this page and that of the bugs. Edit neither by hand.

## Bugs

[Bugs](bugs.md) have a page of their own. Their files' names begin with "bug-".
`

const bugsPreface = `# Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test. A *current* entry's fix stands.
An *open* one is among the [known issues](../docs/known-issues.md) or the [limits](../docs/limits.md). [This page is generated](README.md#adding-an-entry).
`

func main() {
	log.SetFlags(0)
	written, err := pages(os.DirFS("."))
	if err != nil {
		log.Fatal(err)
	}
	for path, text := range written {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

// pages gives the text of each page of contents, by its path.
func pages(root fs.FS) (map[string]string, error) {
	entries, err := readEntries(root)
	if err != nil {
		return nil, err
	}
	var decisions, bugs []entry
	for _, e := range entries {
		if e.isBug() {
			bugs = append(bugs, e)
		} else {
			decisions = append(decisions, e)
		}
	}
	return map[string]string{
		decisionsPage: decisionsPreface + tables(decisions),
		bugsPage:      bugsPreface + tables(bugs),
	}, nil
}

// tables lists entries by package. Within a package the open ones come first, and the replaced ones last.
func tables(entries []entry) string {
	byPackage := map[string][]entry{}
	for _, status := range []string{"open", "current", "replaced"} {
		for _, e := range entries {
			if !strings.HasPrefix(e.status, status) {
				continue
			}
			for _, name := range e.packages {
				byPackage[name] = append(byPackage[name], e)
			}
		}
	}
	var page strings.Builder
	for _, name := range slices.Sorted(maps.Keys(byPackage)) {
		fmt.Fprintf(&page, "\n## %s\n\n| Entry | Release | Status |\n|---|---|---|\n", name)
		for _, e := range byPackage[name] {
			fmt.Fprintf(&page, "| [%s](%s) | %s | %s |\n", strings.ReplaceAll(e.title, "|", `\|`), e.file, e.release, e.status)
		}
	}
	return page.String()
}
