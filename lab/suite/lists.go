//go:build unix

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	timesFile = "lab/suite/times.txt"
	seedsFile = "lab/suite/seeds.txt"

	timesHeading = "# How long each test takes, if over a second. `scripts/test --all --record` writes this.\n"
	// unmeasured is what is expected of a test of real processes that has no time yet.
	unmeasured = time.Minute
)

// rows reads a file whose lines have so many words each. A # begins a comment.
func rows(path string, words int) ([][]string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var rows [][]string
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		switch row := strings.Fields(line); len(row) {
		case 0:
		case words:
			rows = append(rows, row)
		default:
			return nil, fmt.Errorf("%s:%d has %d words, and needs %d", path, i+1, len(row), words)
		}
	}
	return rows, nil
}

// loadSeeds returns the seeds that have found a bug, by package and test.
func loadSeeds() (map[string][]string, error) {
	lines, err := rows(seedsFile, 3)
	seeds := map[string][]string{}
	for _, row := range lines {
		name := row[0] + " " + row[1]
		seeds[name] = append(seeds[name], row[2])
	}
	return seeds, err
}

// times says how long jobs take, by their keys.
type times map[string]time.Duration

func loadTimes() (times, error) {
	lines, err := rows(timesFile, 4)
	if err != nil {
		return nil, err
	}
	t := times{}
	for _, row := range lines {
		if t[strings.Join(row[:3], " ")], err = time.ParseDuration(row[3]); err != nil {
			return nil, fmt.Errorf("%s: %w", timesFile, err)
		}
	}
	return t, nil
}

func (t times) expected(j job) time.Duration {
	took, known := t[j.key()]
	if !known && !j.short && strings.HasPrefix(j.pkg, "e2e") {
		return unmeasured
	}
	return took
}

func (t times) save(measured times) error {
	maps.Copy(t, measured)
	text := []byte(timesHeading)
	for _, key := range slices.Sorted(maps.Keys(t)) {
		if t[key] > time.Second {
			text = fmt.Appendf(text, "%s %.1fs\n", key, t[key].Seconds())
		}
	}
	return os.WriteFile(timesFile, text, 0o644)
}
