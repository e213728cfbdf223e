package node

import (
	"bytes"
	"io"
	"strings"
	"testing"
)

func TestAStalledLogHoldsNobodyUp(t *testing.T) {
	r, w := io.Pipe()
	q := NewLogQueue(w)
	for range 2 * queuedLines {
		q.Write([]byte("line\n"))
	}
	go func() { q.Flush(); w.Close() }()
	var got bytes.Buffer
	got.ReadFrom(r)
	if n := strings.Count(got.String(), "line\n"); n == 0 || n > queuedLines+1 || !strings.Contains(got.String(), "lines_dropped") {
		t.Fatalf("%d lines were kept, and the log ends %q", n, got.String()[max(0, got.Len()-100):])
	}
}
