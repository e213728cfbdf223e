//go:build unix

package coop

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/level"
)

// LevelFlags are those with which Go builds this checkout as a release that supports another level.
func LevelFlags(t testing.TB, supported level.Level) []string {
	folder := Run(t, exec.Command("go", "list", "-f", "{{.Dir}}", "keyroute.example/keyroute/internal/level"))
	original := filepath.Join(strings.TrimSpace(folder), "level.go")
	source, err := os.ReadFile(original)
	Must(t, err)
	constant := fmt.Append(nil, "const Supported Level = ", supported)
	source = regexp.MustCompile(`const Supported = .*`).ReplaceAll(source, constant)
	dir := t.TempDir()
	changed, overlay := filepath.Join(dir, "level.go"), filepath.Join(dir, "overlay.json")
	replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	Must(t, err)
	Must(t, os.WriteFile(changed, source, 0o600))
	Must(t, os.WriteFile(overlay, replacements, 0o600))
	return []string{"-overlay", overlay}
}
