package disk

import (
	"context"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Model is how slow a disk is.
type Model struct {
	// Seek is the cost of any read or write that does not follow on from the last.
	Seek time.Duration
	// Flush is the cost of emptying the disk's own cache. The request after it pays a seek.
	Flush time.Duration
	// Rate is the bytes a second that pass between seeks.
	Rate float64
}

var (
	// Laptop turns at 5,400 rpm. A seek is 12 ms and half a turn, which makes 57 a second. A flush is one turn.
	Laptop = Model{Seek: 17500 * time.Microsecond, Flush: 11 * time.Millisecond, Rate: 80e6}
	// Brisk is the disk of the drills, which does 100 seeks a second.
	Brisk = Model{Seek: 10 * time.Millisecond, Flush: 10 * time.Millisecond, Rate: 80e6}
)

// Work is what a disk has done while it was slow.
type Work struct {
	Busy           time.Duration
	Seeks, Flushes int64
	Read, Written  int64 // bytes
}

// Since is the work that came after an earlier total.
func (w Work) Since(before Work) Work {
	return Work{
		Busy: w.Busy - before.Busy, Seeks: w.Seeks - before.Seeks, Flushes: w.Flushes - before.Flushes,
		Read: w.Read - before.Read, Written: w.Written - before.Written,
	}
}

// platter is a file that serves one request at a time, in the order of arrival.
type platter struct {
	fs.Inode
	image *os.File
	model Model

	arm  sync.Mutex    // held for as long as a request takes
	head int64         // where the last request ended
	owed time.Duration // sleep; less than zero after oversleeping

	mu   sync.Mutex
	slow bool
	work Work
}

// setSlow returns what the platter was before.
func (p *platter) setSlow(slow bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	was := p.slow
	p.slow = slow
	return was
}

// transfer takes as long as reading or writing so many bytes would.
func (p *platter) transfer(offset int64, w Work) {
	p.arm.Lock()
	defer p.arm.Unlock()
	length := w.Read + w.Written
	w.Busy = time.Duration(float64(length) / p.model.Rate * float64(time.Second))
	if offset != p.head {
		w.Seeks = 1
		w.Busy += p.model.Seek
	}
	p.head = offset + length
	p.spend(w)
}

// spend needs p.arm.
func (p *platter) spend(w Work) {
	if !p.count(w) {
		return
	}
	p.owed += w.Busy
	start := time.Now()
	time.Sleep(p.owed)
	p.owed = max(p.owed-time.Since(start), -p.model.Seek)
}

// count adds to the total if the platter is slow, and reports whether it is.
func (p *platter) count(w Work) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.slow {
		p.work.Busy += w.Busy
		p.work.Seeks += w.Seeks
		p.work.Flushes += w.Flushes
		p.work.Read += w.Read
		p.work.Written += w.Written
	}
	return p.slow
}

func (*platter) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (*platter) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, size
	return 0
}

func (p *platter) Read(_ context.Context, _ fs.FileHandle, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	p.transfer(offset, Work{Read: int64(len(into))})
	n, err := p.image.ReadAt(into, offset)
	return fuse.ReadResultData(into[:n]), fs.ToErrno(err)
}

func (p *platter) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	p.transfer(offset, Work{Written: int64(len(data))})
	n, err := p.image.WriteAt(data, offset)
	return uint32(n), fs.ToErrno(err)
}

func (p *platter) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	const nowhere = -1
	p.arm.Lock()
	defer p.arm.Unlock()
	p.head = nowhere
	p.spend(Work{Busy: p.model.Flush, Flushes: 1})
	return 0
}
