package transfer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/fade"
	"keyroute.example/keyroute/internal/repair/queue"
)

const (
	// useMemory is the time over which members' reads are averaged, and after which their use counts as over.
	useMemory = 15 * time.Second
	// mostReads, in reads a second, bounds the rests that reads cause.
	mostReads = 8
	// diskWidth is how many blocks are read or written at once on a disk that members are not using.
	diskWidth = 8
	// On one that they are, each is followed by a rest diskRest times as long, but no longer than longestRest.
	diskRest, longestRest = 3, 2 * time.Second
)

// Disk keeps the replicator out of members' way. A spinning disk knows no classes: it does about 60 things a second,
// in the order in which they come. So while members use it, the replicator has one block at a time on it, and
// for a quarter of the time. A block's time includes its wait behind theirs, so a busy disk gets longer rests.
type Disk struct {
	waiting atomic.Int64
	next    chan struct{} // held by the block whose turn is next
	turns   *semaphore.Weighted

	mu     sync.Mutex
	reads  fade.Sum
	usedAt time.Time
	turn   time.Duration // what the latest block took of the disk, with its rest
}

func newDisk() *Disk {
	return &Disk{next: make(chan struct{}, 1), turns: semaphore.NewWeighted(diskWidth)}
}

// NoteRead says that a member is reading.
func (d *Disk) NoteRead() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reads.Add(1, useMemory)
	d.usedAt = time.Now()
}

// NoteWrite says that a member is writing.
func (d *Disk) NoteWrite() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.usedAt = time.Now()
}

// woke assumes the worst of a host that has seen no reads because it slept. It has the most to catch up on.
func (d *Disk) woke() {
	more := (mostReads - d.Reads()) * useMemory.Seconds()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reads.Add(more, useMemory)
}

// Reads is members' reads a second.
func (d *Disk) Reads() float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.reads.Idle() > useMemory {
		return 0
	}
	return min(d.reads.Value(useMemory)/useMemory.Seconds(), mostReads)
}

// Use waits for a turn on the disk, and then reads or writes one block of a rank. Third copies are part of
// members' writes, and do not wait.
func (d *Disk) Use(ctx context.Context, rank queue.Rank, use func() error) error {
	if rank == queue.Third {
		return use()
	}
	return d.use(ctx, 1, use)
}

// UseGently is Use for work that nobody waits for, and that would keep the disk busy for hours. It rests as if members
// were using the disk.
func (d *Disk) UseGently(ctx context.Context, _ queue.Rank, use func() error) error {
	return d.use(ctx, diskWidth, use)
}

func (d *Disk) use(ctx context.Context, width int64, use func() error) error {
	width, err := d.await(ctx, width)
	if err != nil {
		return err
	}

	began := time.Now()
	err = use()
	took := time.Since(began)
	var rest time.Duration
	if width == diskWidth {
		rest = min(diskRest*took, longestRest)
	}
	if rest > 0 {
		time.AfterFunc(rest, func() { d.turns.Release(width) })
	} else {
		d.turns.Release(width)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.turn = (took + rest) * time.Duration(width) / diskWidth
	return err
}

// await takes some places on the disk, or all of them if members are using it by the time that its turn comes.
func (d *Disk) await(ctx context.Context, width int64) (int64, error) {
	d.waiting.Add(1)
	defer d.waiting.Add(-1)
	select {
	case d.next <- struct{}{}:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	defer func() { <-d.next }()
	d.mu.Lock()
	if time.Since(d.usedAt) < useMemory {
		width = diskWidth
	}
	d.mu.Unlock()
	return width, d.turns.Acquire(ctx, width)
}

// Backlog estimates how long a block of a rank would wait for its turn.
func (d *Disk) Backlog(rank queue.Rank) time.Duration {
	if rank == queue.Third {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Duration(d.waiting.Load()) * d.turn
}
