package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// Blocks are spread over shards by volume. A shard is a directory of blocks and a catalogue of them:
// a log of fixed-size records, which spares start-up and listings a seek for each block. The files
// are the truth. The catalogue is never synced, and is mended from them whenever the two differ.
// A record is the block's reference, generation, size, time stored in Unix nanoseconds, the start of
// its member's key, and a CRC-32 of those, all big-endian.
const (
	volumesPerShard = 64
	shardCount      = layout.Volumes / volumesPerShard
	catalogueName   = "catalogue.v1"
	recordSize      = block.RefSize + 8 + 4 + 8 + len(account{}) + 4
	pageSize        = 4096
)

// A directory that is not in the page cache costs a seek for every 50 names, which for a full, slow disk
// is minutes. So a listing that has had to wait slowNames for a batch rests for restShare times as long.
const (
	nameBatch = 100
	slowNames = 5 * time.Millisecond
	restShare = 3
	// cachedFor is how long a directory that has been read is taken to be in the page cache.
	cachedFor = time.Minute
)

type shard struct {
	sync.RWMutex             // shared to change a block, exclusive to compare files and catalogue
	appending    sync.Mutex  // orders records
	exists       atomic.Bool // it had a directory when the store last looked
	durable      atomic.Bool // which has been synced since the store was opened
	stale        atomic.Bool // the catalogue counts blocks that have been deleted or replaced
	synced       atomic.Bool // the last survey found or made every good file durable, and no sync has failed since
	exact        atomic.Bool // the last survey left a record for each good file, and no others
	unlistable   atomic.Bool // the last survey could not read its directory
	warmed       time.Time   // guarded by Store.warming
	counted      tally       // its part of the store's usage; guarded by Store.mu
	unlisted     []block.Ref // files that survey could not verify; guarded by Store.mu
}

// tally is what some blocks add to usage.
type tally struct {
	blocks int64
	bytes  map[account]int64
}

// account is enough of a member's key to tell members apart.
type account [16]byte

func accountOf(member identity.Key) account { return account(member[:]) }

// Info describes a held block.
type Info struct {
	block.Ref
	Generation uint64
	Size       int
	Stored     time.Time // by this host's wall clock. It says when to repair and to ask about garbage, never what to delete.
	account    account
}

// Footprint is the disk space that a block of this size takes, with its record and its name.
func Footprint(size int) int64 {
	return int64((prefixSize+size+block.TailSize+pageSize-1)/pageSize*pageSize + 2*recordSize)
}

func shardOf(v block.Volume) int { return int(v) / volumesPerShard % shardCount }

func (s *Store) shardDir(n int) string {
	return filepath.Join(s.dir, hex.EncodeToString([]byte{byte(n)}))
}

func (s *Store) cataloguePath(n int) string { return filepath.Join(s.shardDir(n), catalogueName) }

// List describes the blocks of one volume, in the order of their IDs. It costs as much as listing
// the volume's whole shard, so use All to visit every volume.
func (s *Store) List(v block.Volume) ([]Info, error) {
	held, err := s.listing(shardOf(v))
	return slices.DeleteFunc(held, func(i Info) bool { return i.Volume != v }), err
}

// All describes every block, in the order of volume and ID. It holds one shard in memory at a time,
// and no lock while the caller runs. After an error it goes on with the next shard, unless the store is closed or sick.
func (s *Store) All() iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		if _, err := attempt(s.health, listing, func() ([]string, error) { <-s.loaded; return s.look() }); err != nil {
			yield(Info{}, err)
			return
		}
		for n := range shardCount {
			held, err := s.listing(n)
			if err != nil && (!yield(Info{}, err) || errors.Is(err, fs.ErrClosed) || errors.Is(err, ErrSick)) {
				return
			}
			for _, info := range held {
				if !yield(info, nil) {
					return
				}
			}
		}
	}
}

// Unlistable reports whether the folder for a volume's blocks could not be read at the latest try.
func (s *Store) Unlistable(v block.Volume) bool { return s.shards[shardOf(v)].unlistable.Load() }

// Unlisted returns the blocks whose files the latest listings left out, because they are damaged or cannot be read.
func (s *Store) Unlisted() (refs []block.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for n := range s.shards {
		refs = append(refs, s.shards[n].unlisted...)
	}
	return refs
}

func (s *Store) listing(n int) ([]Info, error) {
	return attempt(s.health, listing, func() ([]Info, error) {
		<-s.loaded
		return s.list(n)
	})
}

// load adds up the catalogues, and then looks for what they missed.
func (s *Store) load() {
	defer close(s.swept)
	if _, err := s.look(); err != nil {
		s.log.Warn("cannot list blocks", "err", err)
	}
	release := hold(s.journal.tending)
	if err := s.replay(); err != nil {
		s.log.Warn("cannot read the journal of new blocks", "err", err)
	}
	release()
	for n := range shardCount {
		if shard := &s.shards[n]; shard.exists.Load() {
			records, _ := s.readCatalogue(n)
			s.recount(n, records, nil)
			shard.stale.Store(false)
		}
	}
	close(s.loaded)
	for n := range shardCount {
		if _, err := s.list(n); err != nil && !errors.Is(err, fs.ErrClosed) {
			s.log.Warn("cannot list blocks", "err", err)
		}
	}
}

// settle brings usage up to date with deletions, and waits for that until giveUp, or until the disk is sick.
// Leaving it until someone needs the figure lets a run of deletions share one rewrite of the catalogue.
func (s *Store) settle(giveUp <-chan time.Time) {
	if s.settled() || s.health.Fault() != nil {
		return
	}
	done := s.settling.DoChan("", func() (any, error) {
		return nil, s.health.do(listing, func() error {
			<-s.loaded
			for n := range s.shards {
				if s.shards[n].stale.Load() {
					if _, err := s.survey(n); err != nil {
						s.log.Warn("cannot list blocks", "err", err)
					}
				}
			}
			return nil
		})
	})
	select {
	case <-done:
	case <-giveUp:
	}
}

func (s *Store) settled() bool {
	select {
	case <-s.loaded:
	default:
		return false
	}
	for n := range s.shards {
		if s.shards[n].stale.Load() {
			return false
		}
	}
	return true
}

// count adds blocks of a shard to usage. It needs s.mu.
func (s *Store) count(n int, blocks ...Info) {
	counted := &s.shards[n].counted
	if counted.bytes == nil {
		counted.bytes = map[account]int64{}
	}
	for _, b := range blocks {
		size := Footprint(b.Size)
		s.blocks, counted.blocks, s.used = s.blocks+1, counted.blocks+1, s.used+size
		s.members[b.account] += size
		counted.bytes[b.account] += size
	}
}

// recount replaces a shard's part of usage, whatever has become of the records that once added to it.
func (s *Store) recount(n int, held []Info, unlisted []block.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	shard := &s.shards[n]
	s.blocks -= shard.counted.blocks
	for member, size := range shard.counted.bytes {
		s.used -= size
		s.members[member] -= size
		if s.members[member] == 0 {
			delete(s.members, member)
		}
	}
	shard.counted, shard.unlisted = tally{}, unlisted
	s.count(n, held...)
}

// catalogue records a block that is durable.
func (s *Store) catalogue(n int, info Info) error {
	s.shards[n].appending.Lock()
	defer s.shards[n].appending.Unlock()
	f, err := os.OpenFile(s.cataloguePath(n), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	end, err := f.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = f.WriteAt(info.appendRecord(nil), end-end%int64(recordSize)) // over any torn record
	}
	if err = cmp.Or(err, f.Close()); err == nil {
		s.mu.Lock()
		s.count(n, info)
		s.mu.Unlock()
		s.changed(info.Volume)
	}
	return err
}

// list is survey for work that can wait. It leaves most of a slow disk's time to readers and writers.
func (s *Store) list(n int) ([]Info, error) {
	s.warm(n)
	if s.running.Err() != nil {
		return nil, fs.ErrClosed
	}
	return s.survey(n)
}

// warm brings a shard's directory into the page cache, without its lock. One shard is read at a time.
func (s *Store) warm(n int) {
	shard := &s.shards[n]
	if !shard.exists.Load() {
		return
	}
	s.warming <- struct{}{}
	defer func() { <-s.warming }()
	if time.Since(shard.warmed) < cachedFor {
		return
	}
	dir, err := os.Open(s.shardDir(n))
	if err != nil {
		return // survey reports it
	}
	defer dir.Close()
	for err == nil && s.running.Err() == nil {
		start := time.Now()
		if _, err = dir.Readdirnames(nameBatch); time.Since(start) > slowNames {
			wake.After(s.running, restShare*time.Since(start))
		}
	}
	shard.warmed = time.Now()
}

// survey lists a shard, and makes its catalogue and the store's usage agree with its files.
func (s *Store) survey(n int) ([]Info, error) {
	shard := &s.shards[n]
	if !shard.exists.Load() && !shard.stale.Load() && !shard.unlistable.Load() {
		return nil, nil
	}
	shard.Lock()
	defer shard.Unlock()
	defer shard.stale.Store(false) // last, so that nobody reads usage before it is right
	shard.exact.Store(false)
	files, err := s.files(n)
	shard.unlistable.Store(err != nil)
	if err != nil {
		return nil, err
	}
	records, clean := s.readCatalogue(n)
	held := make([]Info, 0, len(files))
	for _, record := range slices.Backward(records) { // the latest record of a block counts
		if files[record.Ref] {
			delete(files, record.Ref)
			held = append(held, record)
		}
	}
	clean = clean && len(held) == len(records)
	var unlisted []block.Ref
	wasSynced, synced := shard.synced.Load(), true
	for ref := range files {
		if info, err := s.adopt(ref, wasSynced); err == nil {
			held, clean = append(held, info), false
		} else if !errors.Is(err, block.ErrNotHeld) {
			s.log.Warn("ignoring an uncatalogued block", "err", err)
			_, unread := errors.AsType[*fs.PathError](err) // so it may yet prove good
			unlisted, synced = append(unlisted, ref), synced && !unread
		}
	}
	s.recount(n, held, unlisted)
	slices.SortFunc(held, func(a, b Info) int {
		return cmp.Or(cmp.Compare(a.Volume, b.Volume), cmp.Compare(a.ID.Partition, b.ID.Partition),
			bytes.Compare(a.ID.Upload[:], b.ID.Upload[:]), cmp.Compare(a.ID.Seq, b.ID.Seq))
	})
	if !clean {
		// The listing is right even if this fails, and a full disk needs it to collect garbage.
		if err = s.writeCatalogue(n, held); err != nil {
			s.log.Warn("cannot rewrite a block catalogue", "err", err)
		}
	}
	shard.synced.Store(synced)
	shard.exact.Store(err == nil)
	return held, nil
}

func (s *Store) writeCatalogue(n int, held []Info) error {
	fresh := make([]byte, 0, len(held)*recordSize)
	for _, info := range held {
		fresh = info.appendRecord(fresh)
	}
	return safefile.Write(s.cataloguePath(n), fresh, 0o600)
}

// adopt checks a file that has no record. One that is damaged may be the last copy of its good chunks, so it
// stays, unlisted, until a good copy replaces it. One without a whole chunk, as a power cut leaves, is removed.
func (s *Store) adopt(ref block.Ref, synced bool) (Info, error) {
	stat, err := os.Stat(s.Path(ref))
	if err != nil {
		return Info{}, err
	}
	b, member, err := s.get(ref)
	cutShort := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	if cutShort && stat.Size() < int64(prefixSize+block.UnsignedChunkSize) {
		return Info{}, cmp.Or(os.Remove(s.Path(ref)), block.ErrNotHeld)
	}
	if err == nil && synced { // a full disk could not save its record
		err = s.flush(ref, nil)
	} else if err == nil {
		err = s.rewrite(b, member)
		_ = os.Chtimes(s.Path(ref), time.Time{}, stat.ModTime()) // otherwise it is collected later
	}
	return Info{
		Ref: ref, Generation: b.Generation, Size: b.Size, Stored: stat.ModTime(), account: accountOf(member),
	}, err
}

// files is the set of blocks that have a file in a shard. It ignores any other name.
func (s *Store) files(n int) (map[block.Ref]bool, error) {
	dir, err := os.Open(s.shardDir(n))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = s.look() // the shard is empty only if the disk is there
		return nil, err
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	files := make(map[block.Ref]bool, len(names))
	for _, name := range names {
		if ref, ok := parseRef(name); ok && shardOf(ref.Volume) == n {
			files[ref] = true
		}
	}
	return files, err
}

// parseRef reads the form that Ref.String writes.
func parseRef(name string) (block.Ref, bool) {
	raw, err := hex.DecodeString(strings.ReplaceAll(name, "-", ""))
	if err != nil || len(raw) != block.RefSize {
		return block.Ref{}, false
	}
	ref := block.DecodeRef([block.RefSize]byte(raw))
	return ref, ref.Volume < layout.Volumes && ref.String() == name
}

// readCatalogue returns a shard's good records, and whether there was nothing else. A catalogue is only a cache,
// so what cannot be read of it counts as damaged records.
func (s *Store) readCatalogue(n int) (records []Info, clean bool) {
	raw, err := os.ReadFile(s.cataloguePath(n))
	unread := err != nil && !errors.Is(err, fs.ErrNotExist)
	if unread {
		s.log.Warn("cannot read a block catalogue", "err", err)
	}
	records = make([]Info, 0, len(raw)/recordSize)
	for record := range slices.Chunk(raw, recordSize) {
		if info, ok := decodeRecord(record); ok {
			records = append(records, info)
		}
	}
	return records, !unread && len(records)*recordSize == len(raw)
}

func (i Info) appendRecord(out []byte) []byte {
	start := len(out)
	out = i.Append(out)
	out = binary.BigEndian.AppendUint64(out, i.Generation)
	out = binary.BigEndian.AppendUint32(out, uint32(i.Size))
	out = binary.BigEndian.AppendUint64(out, uint64(i.Stored.UnixNano()))
	out = append(out, i.account[:]...)
	return binary.BigEndian.AppendUint32(out, crc32.ChecksumIEEE(out[start:]))
}

func decodeRecord(in []byte) (Info, bool) {
	const body = recordSize - 4
	if len(in) != recordSize || crc32.ChecksumIEEE(in[:body]) != binary.BigEndian.Uint32(in[body:]) {
		return Info{}, false
	}
	ref, in := block.DecodeRef([block.RefSize]byte(in)), in[block.RefSize:]
	size := binary.BigEndian.Uint32(in[8:])
	return Info{
		Ref: ref, Generation: binary.BigEndian.Uint64(in), Size: int(size),
		Stored: time.Unix(0, int64(binary.BigEndian.Uint64(in[12:]))), account: account(in[20:]),
	}, int64(size) <= int64(ref.ID.MaxSize())
}
