package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/scratch"
	"keyroute.example/keyroute/mesh/identity"
)

// A block's file is fileMagic, the key of the member that it is charged to, its header and its data. The
// header's tail, if it has one, comes last, so that the data begins in the same place in every file.
const (
	fileMagic  = "KRB1"
	prefixSize = len(fileMagic) + len(identity.Key{}) + block.HeaderSize
)

// failedWriteMemory is how long a disk that failed a write is reported as full. It steers writers
// away without hiding for long that the owner has freed some space.
const failedWriteMemory = 10 * time.Second

// roomPatience keeps a stalled disk from delaying the answer to a writer.
const roomPatience = 100 * time.Millisecond

// Config configures a Store.
type Config struct {
	Dir      string // belongs to the store alone
	Capacity int64  // bytes that blocks may take on disk
	// Disks, if set, is a directory outside Dir, in which the store notes each disk that has held its blocks.
	Disks string
	// RanBefore means that a store has been opened here before, so that an empty Dir is a disk that has gone.
	RanBefore bool
	// Expendable means that Dir may be deleted at any time, and is then simply made again.
	Expendable bool
	// Beside, if set, is how much of Capacity other files take now. It must be quick.
	Beside func() int64
	// Sync, if set, takes the place of (*os.File).Sync, so that a test can have a disk stall or fail.
	Sync func(*os.File) error
	Log  *slog.Logger
}

// Store keeps a host's blocks, one file each, named by its Ref. It holds nothing per block in memory.
// It is safe for concurrent use.
type Store struct {
	dir      string
	log      *slog.Logger
	beside   func() int64
	sync     func(*os.File) error
	syncData func(*os.File) error
	journal  journal
	health   *Health
	disk     disk
	onBad    atomic.Pointer[func(block.Ref)]
	shards   [shardCount]shard
	names    [64]chan struct{} // by a hash of the Ref: one change to a block at a time

	loaded   chan struct{}   // closed once usage is known
	running  context.Context // ends at Close
	stop     context.CancelFunc
	warming  chan struct{} // held to read a directory into the page cache
	swept    chan struct{}
	onChange atomic.Pointer[func(block.Volume)]
	settling singleflight.Group
	reads    atomic.Int64 // in progress
	readLag  atomic.Int64 // recent mean duration of one

	mu       sync.Mutex
	capacity int64
	used     int64 // by catalogued blocks
	reserved int64 // by blocks being written
	free     int64 // that blocks may still take on the real disk; see SetFree
	blocks   int64
	members  map[account]int64
	failedAt time.Time
}

// Usage is how full a store is.
type Usage struct {
	Blocks, Bytes int64
	Capacity      int64 // by the offer, or by the real disk if that has less
}

// Open opens or creates a store. It serves reads at once, while it adds up what it holds.
func Open(cfg Config) (*Store, error) {
	s := &Store{
		dir: cfg.Dir, log: orDiscard(cfg.Log), capacity: cfg.Capacity, beside: cfg.Beside, members: map[account]int64{},
		disk: disk{notes: cfg.Disks, expendable: cfg.Expendable}, loaded: make(chan struct{}),
		swept: make(chan struct{}), warming: make(chan struct{}, 1),
	}
	for i := range s.names {
		s.names[i] = make(chan struct{}, 1)
	}
	s.health, s.journal = newHealth(s.log), newJournal()
	s.sync, s.syncData = cfg.Sync, cfg.Sync
	if s.sync == nil {
		s.sync, s.syncData = (*os.File).Sync, safefile.SyncData
	}
	s.free = math.MaxInt64 / 2
	s.running, s.stop = context.WithCancel(context.Background())
	s.beginNotes(cfg.RanBefore)
	// A disk that takes no writes still has blocks to serve, and the proofs will report it.
	if err := s.clearScratch(); err != nil {
		s.log.Warn("cannot prepare the block store for writing", "err", err)
	}
	go s.load()
	return s, nil
}

// Close stops the store's background work, and makes listings fail with fs.ErrClosed. Everything stored is already
// durable.
func (s *Store) Close() error {
	s.stop()
	_ = s.health.do(listing, func() error { // a stalled disk is left behind, and the next start replays the journal
		<-s.swept
		return s.checkpoint(false)
	})
	return nil
}

// SetCapacity changes the space offered. Lowering it deletes nothing.
func (s *Store) SetCapacity(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.capacity = bytes
}

// Usage reports what the store holds, counting each file in whole disk pages.
func (s *Store) Usage() Usage {
	s.settle(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	return Usage{Blocks: s.blocks, Bytes: s.used, Capacity: s.limit()}
}

// Path is the file that holds a block, or would.
func (s *Store) Path(ref block.Ref) string {
	return filepath.Join(s.shardDir(shardOf(ref.Volume)), ref.String())
}

// lock excludes other changes to a block, and any comparison of its shard with the catalogue.
func (s *Store) lock(ref block.Ref) (unlock func()) {
	shard, name := &s.shards[shardOf(ref.Volume)], s.names[(uint32(ref.ID.Upload[0])+ref.ID.Seq)%uint32(len(s.names))]
	shard.RLock()
	name <- struct{}{}
	return func() { <-name; shard.RUnlock() }
}

// Put verifies a block and returns once it is durable, charged to member. It replaces a damaged copy,
// or the same bytes of an earlier generation, and nothing else.
func (s *Store) Put(b block.Block, member identity.Key) error {
	if err := b.Verify(); err != nil {
		return err
	}
	return s.PutVerified(b, member)
}

// PutVerified is Put for a block that the caller has verified.
func (s *Store) PutVerified(b block.Block, member identity.Key) error {
	return s.putRetrying(b, member, false)
}

// PutAwaited is PutVerified for a block that its writer waits for. A small one is durable sooner, and written twice.
func (s *Store) PutAwaited(b block.Block, member identity.Key) error {
	return s.putRetrying(b, member, b.Size < block.MaxSize)
}

func (s *Store) putRetrying(b block.Block, member identity.Key, journalled bool) error {
	put := func() error { return s.put(b, member, journalled) }
	err := s.health.do(writing, put)
	if errors.Is(err, block.ErrFull) && !s.Failing() { // deletions may have made room
		s.settle(nil)
		err = s.health.do(writing, put)
	}
	return err
}

func (s *Store) put(b block.Block, member identity.Key, journalled bool) error {
	<-s.loaded
	defer s.lock(b.Ref)()
	old, charged, err := s.get(b.Ref)
	changes := err != nil || !old.Covers(b.Header)
	if changes && s.journal.mayHave(b.Ref) {
		if err := s.checkpoint(false); err != nil {
			return err
		}
		old, charged, err = s.get(b.Ref)
	}
	switch {
	case old.Header != (block.Header{}) && !old.SameBytes(b.Header) && old.Signed():
		return fmt.Errorf("%w: %s", block.ErrConflict, b.Ref)
	case err == nil && old.Covers(b.Header):
		return s.secure(old, charged)
	}
	replacing := !errors.Is(err, block.ErrNotHeld)
	need := Footprint(b.Size)
	if replacing {
		need = 0 // a full store must still be able to mend itself
	}
	s.mu.Lock()
	if need > 0 && s.used+s.reserved+need > s.limit() {
		s.mu.Unlock()
		return block.ErrFull
	}
	s.reserved += need
	s.mu.Unlock()

	err = s.write(b, member, replacing, journalled)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.reserved -= need
	if err == nil {
		s.free -= need
		return nil
	}
	s.failedAt = time.Now()
	if DiskFull(err) {
		err = fmt.Errorf("%w: %w", block.ErrFull, err)
	}
	return err
}

// write puts a block in place and catalogues it.
//
// A new file is renamed before it is synced, so that one commit of the file system's journal covers
// data and name. A power cut between the two can leave a torn file, but not one that anybody counts:
// the receipt and the catalogue record both come after the sync, and a file without a record is
// verified and written again before it is listed. A file is synced first if it replaces another, or
// if the record of a deleted one might pass for its own. An entry in the journal stands for the second sync.
func (s *Store) write(b block.Block, member identity.Key, replacing, journalled bool) error {
	n := shardOf(b.Volume)
	if err := s.makeShard(n); err != nil {
		return err
	}
	f, err := scratch.Create(s.scratch())
	if err != nil {
		return err
	}
	if err = writeBlock(f, b, member); err == nil && (replacing || !s.shards[n].agrees()) {
		err = s.sync(f)
	}
	if err = cmp.Or(err, f.Close()); err == nil {
		err = safefile.Rename(f.Name(), s.Path(b.Ref))
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	if !journalled || replacing || !s.enter(b, member) {
		err = s.flush(b.Ref, nil)
	}
	if err == nil {
		err = s.catalogue(n, Info{
			Ref: b.Ref, Generation: b.Generation, Size: b.Size, Stored: time.Now(), account: accountOf(member),
		})
	}
	if replacing {
		s.shards[n].stale.Store(true)
	} else if err != nil {
		return errors.Join(err, os.Remove(s.Path(b.Ref)))
	}
	return err
}

// makeShard makes sure that a shard has a directory.
func (s *Store) makeShard(n int) error {
	shard := &s.shards[n]
	if _, err := os.Stat(s.shardDir(n)); err == nil && shard.durable.Load() {
		return nil
	}
	// Blocks must not go to whichever disk holds the mount point of one that is gone.
	if _, err := s.lookTo(true); err != nil {
		return err
	}
	shard.durable.Store(false)
	err := os.Mkdir(s.shardDir(n), 0o700)
	if err == nil {
		shard.synced.Store(true)
		shard.exact.Store(true)
	} else if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	shard.exists.Store(true)
	return err
}

// syncShard makes sure that the directories above a shard's blocks are durable.
func (s *Store) syncShard(n int) error {
	shard := &s.shards[n]
	if shard.durable.Load() {
		return nil
	}
	err := safefile.SyncDir(s.dir)
	if err == nil {
		err = safefile.SyncDir(filepath.Dir(s.dir))
	}
	shard.durable.Store(err == nil)
	return err
}

// DiskFull reports whether a write failed for lack of room.
func DiskFull(err error) bool {
	const windowsDiskFull = syscall.Errno(112)
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) ||
		runtime.GOOS == "windows" && errors.Is(err, windowsDiskFull)
}

// Get reads a whole block and verifies it. It fails with ErrNotHeld or ErrDamaged.
func (s *Store) Get(ref block.Ref) (block.Block, error) {
	return attempt(s.health, reading, func() (block.Block, error) {
		b, _, err := s.get(ref)
		if err != nil {
			return block.Block{}, err
		}
		return b, nil
	})
}

// get returns what it could read of the block even when that is damaged.
func (s *Store) get(ref block.Ref) (b block.Block, member identity.Key, err error) {
	f, err := s.open(ref)
	if err != nil {
		return b, member, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return b, member, err
	}
	// One read takes one seek. The header alone would take two, as it lies at both ends.
	contents := make([]byte, min(info.Size(), int64(prefixSize+ref.ID.MaxSize()+block.TailSize)))
	if _, err := io.ReadFull(f, contents); err != nil {
		b.Header, member, _ = readHeaderOf(f, ref) // which still holds the block's name for its writer
		return b, member, fmt.Errorf("%w: %s: %w", block.ErrDamaged, ref, err)
	}
	b, member, err = decodeBlock(contents)
	if b.Header != (block.Header{}) && b.Ref != ref {
		b, err = block.Block{}, errBadHeader
	}
	if err != nil {
		return b, member, fmt.Errorf("%w: %s: %w", block.ErrDamaged, ref, err)
	}
	return b, member, b.Verify()
}

var errBadHeader = errors.New("it has a bad header")

// decodeBlock reads the contents of a block's file, and does not verify them.
func decodeBlock(contents []byte) (b block.Block, member identity.Key, err error) {
	b.Header, member, err = readHeader(bytes.NewReader(contents))
	if err != nil {
		return b, member, err
	}
	if len(contents) < prefixSize+b.Size {
		return b, member, io.ErrUnexpectedEOF
	}
	b.Data = contents[prefixSize:][:b.Size:b.Size]
	return b, member, nil
}

// Header reads a block's header and checks its signature, but not the data.
func (s *Store) Header(ref block.Ref) (block.Header, error) {
	return attempt(s.health, reading, func() (block.Header, error) { return s.header(ref) })
}

func (s *Store) header(ref block.Ref) (block.Header, error) {
	f, err := s.open(ref)
	if err != nil {
		return block.Header{}, err
	}
	defer f.Close()
	h, _, err := readHeaderOf(f, ref)
	if err == nil && !h.Signed() {
		err = fmt.Errorf("%w: %s", block.ErrDamaged, ref)
	}
	return h, err
}

func readHeaderOf(f *os.File, ref block.Ref) (block.Header, identity.Key, error) {
	h, member, err := readHeader(f)
	if err == nil && h.Ref != ref {
		err = errBadHeader
	}
	if err != nil {
		return block.Header{}, identity.Key{}, fmt.Errorf("%w: %s: %w", block.ErrDamaged, ref, err)
	}
	return h, member, nil
}

func readHeader(f io.ReaderAt) (h block.Header, member identity.Key, err error) {
	var prefix [prefixSize]byte
	if _, err := f.ReadAt(prefix[:], 0); err != nil {
		return h, member, err
	}
	start := [block.HeaderSize]byte(prefix[prefixSize-block.HeaderSize:])
	size, tailSize := block.Rest(start)
	tail := make([]byte, tailSize)
	if _, err := f.ReadAt(tail, int64(prefixSize)+size); err != nil && tailSize > 0 {
		return h, member, err
	}
	err = h.UnmarshalBinary(append(start[:], tail...))
	if err != nil || string(prefix[:len(fileMagic)]) != fileMagic {
		return block.Header{}, member, errBadHeader
	}
	return h, identity.Key(prefix[len(fileMagic):]), nil
}

func (s *Store) open(ref block.Ref) (*os.File, error) {
	f, err := os.Open(s.Path(ref))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, block.ErrNotHeld
	}
	return f, err
}

// Confirm returns nil if the store has a good, durable copy of the block that h describes.
func (s *Store) Confirm(h block.Header) error {
	return s.health.do(writing, func() error { return s.confirm(h) })
}

func (s *Store) confirm(h block.Header) error {
	defer s.lock(h.Ref)()
	b, member, err := s.get(h.Ref)
	switch {
	case err != nil:
		return err
	case !b.Covers(h):
		return block.ErrNotHeld
	}
	return s.secure(b, member)
}

// ConfirmAll is Confirm for many blocks, and tells found what it has read of each. Those count only if it returns nil.
// A catalogued file has been synced before, so the directories are synced once for them all.
func (s *Store) ConfirmAll(headers []block.Header, found func(i int, b block.Block, err error)) error {
	last := map[int]block.Ref{}
	for i, h := range headers {
		b, err := attempt(s.health, writing, func() (block.Block, error) { return s.getDurable(h) })
		if errors.Is(err, ErrSick) {
			return err
		}
		if err == nil {
			last[shardOf(h.Volume)] = h.Ref
		}
		found(i, b, err)
	}
	for _, ref := range last {
		if err := s.health.do(writing, func() error { defer s.lock(ref)(); return s.flush(ref, nil) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) getDurable(h block.Header) (block.Block, error) {
	defer s.lock(h.Ref)()
	b, member, err := s.get(h.Ref)
	switch {
	case err != nil:
		return block.Block{}, err
	case !b.Covers(h):
		return block.Block{}, block.ErrNotHeld
	case !s.shards[shardOf(h.Volume)].synced.Load() || s.journal.mayHave(h.Ref):
		return b, s.secure(b, member)
	}
	return b, nil
}

// ReadAt fills p with a block's data from offset on, unverified. After ErrSick, p may still be written to.
func (s *Store) ReadAt(ref block.Ref, p []byte, offset int) error {
	err := s.health.do(reading, func() error { return s.readAt(ref, p, offset) })
	if f := s.onBad.Load(); f != nil && err != nil && !errors.Is(err, block.ErrNotHeld) && !errors.Is(err, ErrSick) {
		(*f)(ref)
	}
	return err
}

// OnBadRead sets a function to call, without blocking, when ReadAt cannot read a block that is held.
func (s *Store) OnBadRead(f func(block.Ref)) { s.onBad.Store(&f) }

func (s *Store) readAt(ref block.Ref, p []byte, offset int) error {
	start := time.Now()
	others := s.reads.Add(1)
	defer func() {
		s.reads.Add(-1)
		s.readLag.Add((int64(time.Since(start))/others - s.readLag.Load()) / 8)
	}()
	f, err := s.open(ref)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.ReadAt(p, int64(prefixSize+offset)); err != nil {
		return fmt.Errorf("%w: %s: %w", block.ErrDamaged, ref, err)
	}
	return nil
}

// Has reports whether the block's file is there and reaches end.
func (s *Store) Has(ref block.Ref, end int) bool {
	size, held := s.Size(ref)
	return held && size >= end
}

// Size is the length of a block's data, going by its file. It includes the header's tail.
func (s *Store) Size(ref block.Ref) (size int, held bool) {
	info, err := attempt(s.health, reading, func() (fs.FileInfo, error) { return os.Stat(s.Path(ref)) })
	if err != nil {
		return 0, false
	}
	return int(info.Size()) - prefixSize, true
}

// Delay estimates how long a read would take if it started now.
func (s *Store) Delay() time.Duration {
	return max(time.Duration((s.reads.Load()+1)*s.readLag.Load()), s.health.waiting(reading))
}

// WriteDelay is how long the oldest write in progress has waited for the disk.
func (s *Store) WriteDelay() time.Duration { return s.health.waiting(writing) }

// Delete removes a block if it is held. After a power cut the block may be back.
func (s *Store) Delete(ref block.Ref) error {
	return s.health.do(writing, func() error {
		defer s.lock(ref)()
		return s.remove(ref)
	})
}

// DeleteBelow is Delete for garbage: it spares a block that has been stored again, with a generation
// of at least floor, since the caller listed it.
func (s *Store) DeleteBelow(ref block.Ref, floor uint64) error {
	return s.health.do(writing, func() error {
		defer s.lock(ref)()
		generation, err := s.generationOf(ref)
		if errors.Is(err, block.ErrNotHeld) || err == nil && generation < floor {
			return s.remove(ref)
		}
		return err
	})
}

// generationOf goes by the catalogue if the block's header cannot be read. It needs the block's lock.
func (s *Store) generationOf(ref block.Ref) (uint64, error) {
	h, err := s.header(ref)
	if err == nil || errors.Is(err, block.ErrNotHeld) {
		return h.Generation, err
	}
	records, whole := s.readCatalogue(shardOf(ref.Volume))
	for _, record := range slices.Backward(records) {
		if whole && record.Ref == ref {
			return record.Generation, nil
		}
	}
	return 0, err
}

// DeleteIf deletes a block if ok, which is called while nothing can change the block or confirm it.
func (s *Store) DeleteIf(ref block.Ref, ok func(block.Header) bool) (deleted bool, err error) {
	return attempt(s.health, writing, func() (bool, error) {
		defer s.lock(ref)()
		h, err := s.header(ref)
		if err != nil || !ok(h) {
			return false, err
		}
		err = s.remove(ref)
		return err == nil, err
	})
}

func (s *Store) remove(ref block.Ref) error {
	<-s.loaded
	if s.journal.mayHave(ref) {
		if err := s.checkpoint(false); err != nil {
			return err
		}
	}
	defer s.changed(ref.Volume)
	s.shards[shardOf(ref.Volume)].stale.Store(true)
	if err := safefile.Remove(s.Path(ref)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
