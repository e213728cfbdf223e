package read

// A read of a stripe takes the quickest 16 of its slices and rows. Slices come first, as they need no decoding and have
// three sources each. A row takes the place of one that is asleep, refused or late.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/cache"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// A band's last mostLate slices are late once nothing has come for leastQuiet, or for a third of its time so far.
	// Before anything has come that is firstQuiet, which covers a first contact.
	mostLate               = 6
	leastQuiet, firstQuiet = 100 * time.Millisecond, 600 * time.Millisecond
)

// band is one read of a stripe: the same columns of its slices and rows. One goroutine owns it.
type band struct {
	*Reader
	stripe.Stripe
	whole    block.Read
	use      cache.Use
	from, to int // the columns, as offsets in a row
	began    time.Time
	news     chan func()

	slices  [block.Slices]slice
	failure error // of the first slice that has failed

	bearers *bearers
	rows    []row
	asked   map[identity.Key]*rowPull
	probes  int  // questions to bearers that are under way
	probed  bool // all have been put
	doubts  int  // how many more rows it takes, as some have proved false
	triedAt int  // how many slices and rows the last attempt to decode had
}

// slice is a band's part of one. The read wants only its core. Decoding takes its edges too, which fill up the band's
// first and last columns.
type slice struct {
	before, core, after run
	// passed says that a row should take its place. It may still come.
	passed bool
}

// run is some chunks of a slice.
type run struct {
	from, to int
	started  bool
	failed   bool
	data     []byte
}

func (r *run) done() bool    { return r.from == r.to || r.data != nil }
func (r *run) pending() bool { return r.started && !r.failed && !r.done() }

func (s *slice) runs() []*run { return []*run{&s.before, &s.core, &s.after} }

func (s *slice) done() bool { return s.before.done() && s.core.done() && s.after.done() }

func (s *slice) failed() bool { return s.before.failed || s.core.failed || s.after.failed }

// readStripe is read for a whole stripe's ID.
func (r *Reader) readStripe(ctx context.Context, read block.Read, use cache.Use) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	b := r.newBand(read, use)
	b.begin(ctx)
	quiet := time.NewTimer(firstQuiet)
	defer quiet.Stop()
	for {
		if data := b.result(); data != nil {
			return data, nil
		}
		if !b.order(ctx) {
			return nil, cmp.Or(b.failure, block.ErrMissing)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case apply := <-b.news:
			apply()
		case <-quiet.C:
			b.passLate()
		}
		quiet.Reset(max(leastQuiet, time.Since(b.began)/3))
	}
}

func (r *Reader) newBand(read block.Read, use cache.Use) *band {
	b := &band{
		Reader: r, Stripe: stripe.Of(read), whole: read, use: use, began: time.Now(), news: make(chan func()),
		asked: map[identity.Key]*rowPull{},
	}
	end := read.Offset + read.Length
	b.from = read.Offset / stripe.ColumnSize * block.ChunkSize
	b.to = stripe.InSlice(0, end)
	for i := range b.slices {
		size := b.SliceSize(i)
		from, to := stripe.InSlice(i, read.Offset), stripe.InSlice(i, end)
		b.slices[i] = slice{
			before: run{from: min(b.from, size), to: from}, core: run{from: from, to: to},
			after: run{from: to, to: min(b.to, size)},
		}
	}
	return b
}

// begin passes over the slices whose holders sleep, and those whose volumes have fallen behind this gateway's reads.
func (b *band) begin(ctx context.Context) {
	behind := b.backlog.behind(b.Group)
	for i := range b.slices {
		s := &b.slices[i]
		_, dark := b.Asleep(b.Slice(i).Volume)
		if s.passed = dark || behind[i]; !s.passed {
			b.start(ctx, i, &s.core)
			b.hedges.Earn()
			continue
		}
		if !s.core.done() { // another read may have left it in the cache
			if data := b.cached(b.sliceRead(i, &s.core), b.use); data != nil {
				s.core.data, s.passed = data, dark
			}
		}
	}
}

// tell has the band's goroutine take in some news.
func (b *band) tell(ctx context.Context, apply func()) {
	select {
	case b.news <- apply:
	case <-ctx.Done():
	}
}

func (b *band) sliceRead(i int, r *run) block.Read {
	read, ref := b.whole, b.Slice(i)
	read.Block, read.Volume, read.BlockSize = ref.ID, ref.Volume, b.SliceSize(i)
	read.Offset, read.Length, read.Band = r.from, r.to-r.from, b.whole.Length
	read.Verify = func(offset int, sealed []byte) error { return b.verify(i, offset, sealed) }
	return read
}

// verify authenticates chunks of a slice.
func (b *band) verify(slice, offset int, sealed []byte) error {
	for chunk := range slices.Chunk(sealed, block.ChunkSize) {
		if err := b.whole.Verify(stripe.InStripe(slice, offset), chunk); err != nil {
			return err
		}
		offset += len(chunk)
	}
	return nil
}

// start fetches a run of a slice, unless that has been done.
func (b *band) start(ctx context.Context, i int, r *run) {
	if r.started || r.done() {
		return
	}
	r.started = true
	read := b.sliceRead(i, r)
	read.Stranded = sync.OnceFunc(func() { b.tell(ctx, func() { b.slices[i].passed = true }) })
	ended := b.backlog.add(read.Volume)
	go func() {
		data, err := b.read(ctx, read, b.use)
		ended()
		b.tell(ctx, func() {
			if r.data, r.failed = data, err != nil; r.failed {
				b.slices[i].passed = true
				// Only a loss is worth less than another's word, as that slice may wake.
				if b.failure == nil || errors.Is(b.failure, block.ErrMissing) {
					b.failure = err
				}
			}
		})
	}()
}

func (b *band) count(is func(*slice) bool) (n int) {
	for i := range b.slices {
		if is(&b.slices[i]) {
			n++
		}
	}
	return n
}

// decodes reports whether the band counts on rows.
func (b *band) decodes() bool {
	return b.count(func(s *slice) bool { return s.passed && !s.core.done() }) > 0
}

// order asks for whatever else the band needs. It reports false if the band cannot be had.
func (b *band) order(ctx context.Context) bool {
	if !b.decodes() {
		return true
	}
	short := b.count(func(s *slice) bool { return s.passed && !s.done() }) + b.doubts - len(b.rows)
	sure := b.pullRows(ctx, short)
	for i := range b.slices {
		s := &b.slices[i]
		if s.passed && sure { // looking for it would take many calls, and rows are quicker
			continue
		}
		for _, r := range s.runs() {
			b.start(ctx, i, r)
		}
	}
	if b.count(func(s *slice) bool { return s.core.failed }) == 0 || b.probes > 0 {
		return true
	}
	lacking := b.count(func(s *slice) bool { return !s.done() })
	pending := b.count(func(s *slice) bool { return slices.ContainsFunc(s.runs(), (*run).pending) && !s.failed() })
	coming := pending + b.pullsUnderWay(true)
	return coming > 0 && coming+len(b.rows) >= lacking
}

// passLate turns to further rows for all that the band still waits for, if that is little. When everything is slow,
// that would add to the load that made it so. So it is rationed.
func (b *band) passLate() {
	awaited := func(s *slice) bool { return !s.passed && slices.ContainsFunc(s.runs(), (*run).pending) }
	late := b.count(awaited) + b.pullsUnderWay(false)
	if late == 0 || late > mostLate || !b.hedges.Take(time.Now(), float64(late), 0) {
		return
	}
	b.cfg.Events.Count("late_slices")
	for i := range b.slices {
		s := &b.slices[i]
		s.passed = s.passed || awaited(s)
	}
	for _, pull := range b.asked {
		pull.late = true
	}
}

// result is the read's bytes, or nil if too little has come.
func (b *band) result() []byte {
	if b.count(func(s *slice) bool { return !s.core.done() }) > 0 && !b.decode() {
		return nil
	}
	data := make([]byte, 0, b.whole.Length)
	for len(data) < b.whole.Length {
		at := b.whole.Offset + len(data)
		core := &b.slices[at%stripe.ColumnSize/block.ChunkSize].core
		chunk := core.data[at/stripe.ColumnSize*block.ChunkSize-core.from:]
		data = append(data, chunk[:min(len(chunk), block.ChunkSize)]...)
	}
	return data
}
