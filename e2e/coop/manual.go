//go:build unix

package coop

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Sources reads the files that have an extension, by their paths from the root.
func Sources(t *testing.T, root fs.FS, extension string) map[string]string {
	files := map[string]string{}
	Must(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (strings.HasPrefix(entry.Name(), ".") || name == "keyroute-demo"):
			return fs.SkipDir
		case path.Ext(name) == extension:
			text, err := fs.ReadFile(root, name)
			files[name] = string(text)
			return err
		}
		return nil
	}))
	return files
}

// Matches lists what the first group of a pattern matches in a text.
func Matches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

// CheckLinks fails the test for each link in a manual that leads nowhere.
func CheckLinks(t *testing.T, root fs.FS) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	pages := Sources(t, root, ".md")
	for name, text := range pages {
		for _, link := range Matches(`\]\(([^):\s]+)\)`, text) {
			file, anchor, _ := strings.Cut(link, "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			isAnchor := func(heading string) bool {
				words := punctuation.ReplaceAllString(strings.ToLower(heading), "")
				return strings.ReplaceAll(words, " ", "-") == anchor
			}
			_, err := fs.Stat(root, target)
			if err != nil || anchor != "" && !slices.ContainsFunc(Matches(`(?m)^#+ (.*)`, pages[target]), isAnchor) {
				t.Errorf("%s links to %s, which is not there", name, link)
			}
		}
	}
}
