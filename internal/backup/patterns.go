package backup

import (
	"os"
	"path/filepath"
	"strings"
)

// literal is a pattern of restic's that matches just one path. Where a listing has replaced a byte that is not UTF-8,
// it matches any such byte.
func literal(path string) string { return escapes.Replace(filepath.ToSlash(path)) }

var escapes = strings.NewReplacer("[", "[[]", "*", "[*]", "?", "[?]", `\`, `\\`, "\uFFFD", "[\uFFFD]")

// writePatterns makes a file for --exclude-file. Patterns may be too many for a command line.
func writePatterns(file string, patterns []string) error {
	// In such a list restic expands variables, and trims each line. It ignores a slash at the end.
	escape := strings.NewReplacer("$", "$$", "\n", "[^\x01-\t\v-\U0010FFFF]")
	var list strings.Builder
	for _, pattern := range patterns {
		list.WriteString(escape.Replace(pattern) + "/\n")
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	return os.WriteFile(file, []byte(list.String()), 0o600)
}
