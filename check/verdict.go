//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Verdict collects what broke which promise, and counts what was checked.
type Verdict struct {
	mu     sync.Mutex
	broken map[string][]string
	counts map[string]int
}

func newVerdict() *Verdict { return &Verdict{broken: map[string][]string{}, counts: map[string]int{}} }

func (v *Verdict) fail(promise, detail string, ops ...*Op) {
	for _, o := range ops {
		if o != nil {
			detail = strings.TrimSpace(detail + "\n        " + o.String())
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.broken[promise] = append(v.broken[promise], detail)
}

func (v *Verdict) count(what string, n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.counts[what] += n
}

func (v *Verdict) print() {
	for _, what := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Printf("  %8d %s\n", v.counts[what], what)
	}
	for _, promise := range slices.Sorted(maps.Keys(v.broken)) {
		cases := v.broken[promise]
		shown := cases[:min(4, len(cases))]
		fmt.Printf("BROKEN %s (%d times)\n    %s\n", promise, len(cases), strings.Join(shown, "\n    "))
	}
}
