package backup

// Besides whole paths, the Skipped list has patterns such as *.iso or **/node_modules. Each leaves out whatever has a name
// that fits, at any depth in the chosen folders.

import (
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// anyDepth makes a pattern of a plain name.
const anyDepth = "**/"

// IsPattern tells a pattern from a path.
func IsPattern(entry string) bool {
	return strings.ContainsAny(entry, "*?") && !strings.ContainsAny(strings.TrimPrefix(entry, anyDepth), `/\`)
}

// strayMarks matches quotes or blanks around a pattern, and several patterns in one. Such a pattern would quietly fit
// nothing. Windows's cmd passes single quotes on.
var strayMarks = regexp.MustCompile(`^['"\pZ\pC\p{Pi}]|['"\pZ\pC\p{Pf}]$|\*\..*[,; ]\*\.|\{.*,.*\}`)

func noPattern(entry string) error {
	return fmt.Errorf("%q is no pattern of names, such as *.iso or %snode_modules", entry, anyDepth)
}

func checkPattern(entry string) error {
	name := strings.TrimPrefix(entry, anyDepth)
	if _, err := path.Match(name, ""); err != nil || name == "" || name == "." || name == ".." {
		return noPattern(entry)
	}
	if strayMarks.MatchString(entry) {
		return fmt.Errorf("%q has quotes or blanks around it, or is a list. Give each pattern by itself, "+
			"with ? for any such mark that the names do have", entry)
	}
	if strings.Trim(name, "*") == "" {
		return fmt.Errorf("%q would leave everything out", entry)
	}
	return nil
}

// splitSkipped tells the paths in a list from the patterns, which it gives without anyDepth.
func splitSkipped(entries []string) (paths []string, names namePatterns) {
	for _, entry := range entries {
		if IsPattern(entry) {
			names = append(names, strings.TrimPrefix(entry, anyDepth))
		} else {
			paths = append(paths, entry)
		}
	}
	return paths, names
}

type namePatterns []string

func (all namePatterns) fit(name string) bool {
	return slices.ContainsFunc(all, func(pattern string) bool {
		fits, _ := filepath.Match(pattern, name) // as restic does; checkPattern has refused any that is malformed
		return fits
	})
}

// below gives restic the patterns. It would match a bare one against the names above a folder too.
func (all namePatterns) below(folder string) (args []string) {
	for _, pattern := range all {
		args = append(args, "--exclude="+path.Join(literal(folder), anyDepth, pattern))
	}
	return args
}
