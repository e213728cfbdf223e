//go:build unix

package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"sync"
	"time"
)

const (
	shownOutput  = 40 << 10 // of each end of a failed test's output
	shownSlowest = 10
	gistLines    = 6
)

type result struct {
	job
	again  string
	took   time.Duration
	output []byte
	gist   [][]byte // of a failure
	err    error
	passed bool // false with no error if the test has skipped itself
}

// results prints each failure as it comes.
type results struct {
	out   io.Writer
	start time.Time

	mu       sync.Mutex
	expected int
	all      []result
}

func newResults(out io.Writer) *results { return &results{out: out, start: time.Now()} }

func (rs *results) elapsed() time.Duration { return time.Since(rs.start).Round(time.Second) }

func (rs *results) expect(jobs int) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.expected += jobs
}

var chatter = regexp.MustCompile(`(?m)^(=== (RUN|PAUSE|CONT) .*|\s*--- (PASS|SKIP): .*)\n`)

// ownLine matches the start of what a test itself has said, as against the logs that its helpers print after it.
var ownLine = regexp.MustCompile(`(?m)^(\s+\w+_test\.go:\d+: |panic: ).{0,300}`)

// gistOf is for the summary, since a long log is often shown only by its end. It leaves out the headings of nodes' logs.
func gistOf(output []byte) [][]byte {
	lines := slices.DeleteFunc(ownLine.FindAll(output, -1), func(line []byte) bool { return bytes.HasSuffix(line, []byte(" ends:")) })
	return lines[max(len(lines)-gistLines, 0):]
}

func (rs *results) add(r result) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.passed = r.err == nil && bytes.Contains(r.output, []byte("--- PASS: "+r.test+" "))
	if r.err != nil {
		r.gist = gistOf(r.output)
		text := chatter.ReplaceAll(r.output, nil)
		if len(text) > 2*shownOutput {
			text = slices.Concat(text[:shownOutput], []byte("\n[...]\n"), text[len(text)-shownOutput:])
		}
		fmt.Fprintf(rs.out, "FAILED after %v: %s\n%s%v\n\n", rs.elapsed(), r.again, text, r.err)
	}
	r.output = nil
	rs.all = append(rs.all, r)
	if len(rs.all)%500 == 0 {
		fmt.Fprintf(rs.out, "%d of %d after %v\n", len(rs.all), rs.expected, rs.elapsed())
	}
}

func (rs *results) counts() (passed, failed, skipped int) {
	for _, r := range rs.all {
		switch {
		case r.err != nil:
			failed++
		case r.passed:
			passed++
		default:
			skipped++
		}
	}
	return passed, failed, skipped
}

func (rs *results) summarise(out io.Writer) {
	slices.SortFunc(rs.all, func(a, b result) int { return cmp.Compare(b.took, a.took) })
	fmt.Fprintf(out, "The tests took %v. The slowest were:\n", rs.elapsed())
	for _, r := range rs.all[:min(shownSlowest, len(rs.all))] {
		fmt.Fprintf(out, "%7.1f s  %s\n", r.took.Seconds(), r.key())
	}
	for _, r := range rs.all {
		if r.err != nil {
			fmt.Fprintln(out, "FAIL", r.again)
			for _, line := range r.gist {
				fmt.Fprintf(out, "%s\n", line)
			}
		}
	}
	passed, failed, skipped := rs.counts()
	fmt.Fprintf(out, "%d passed, %d failed, %d skipped\n", passed, failed, skipped)
}

func (rs *results) verdict() error {
	switch _, failed, _ := rs.counts(); {
	case failed > 0:
		return errors.New("some tests failed")
	case len(rs.all) == 0:
		return errors.New("no test was run")
	}
	return nil
}

// measured has the time of each test that did not fail.
func (rs *results) measured() times {
	measured := times{}
	for _, r := range rs.all {
		if r.err == nil {
			measured[r.key()] = r.took
		}
	}
	return measured
}
