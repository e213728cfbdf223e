package node

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// queuedLines is how many lines may wait for the log's disk. Further ones are dropped and counted.
	queuedLines = 4096
	// flushPatience is how long a node that is stopping waits for them.
	flushPatience = time.Second
)

// LogQueue writes a node's log in the background. The log is often on the disk that has stalled, and whoever
// waited to report that, perhaps holding a lock, would stall the rest of the node.
type LogQueue struct {
	lines   chan queuedLine
	dropped atomic.Int64
}

type queuedLine struct {
	text    []byte
	written chan struct{} // may be nil
}

// NewLogQueue starts writing to w.
func NewLogQueue(w io.Writer) *LogQueue {
	q := &LogQueue{lines: make(chan queuedLine, queuedLines)}
	go func() {
		for line := range q.lines {
			if n := q.dropped.Swap(0); n > 0 {
				fmt.Fprintf(w, `{"level":"WARN","msg":"the log could not keep up","lines_dropped":%d}`+"\n", n)
			}
			_, _ = w.Write(line.text) // there is nowhere to report a failure
			if line.written != nil {
				close(line.written)
			}
		}
	}()
	return q
}

// Write queues one line. It never blocks.
func (q *LogQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- queuedLine{text: bytes.Clone(line)}:
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}

// Flush waits briefly for the queued lines to be written.
func (q *LogQueue) Flush() {
	last, giveUp := queuedLine{written: make(chan struct{})}, time.After(flushPatience)
	select {
	case q.lines <- last:
	case <-giveUp:
		return
	}
	select {
	case <-last.written:
	case <-giveUp:
	}
}
