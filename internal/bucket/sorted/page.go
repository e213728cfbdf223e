// Package sorted keeps a bucket's names in order, in sealed pages that hosts store and cannot read.
//
// A run is a tree of pages that never changes. A set is a few runs, each several times as large as the next, in
// which a younger run's entry hides an older one's. So adding names rewrites little, and a range of names costs a
// page or two of each run. Whole runs are rewritten, so the pages that change do not show where a name belongs.
package sorted

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/seal"
)

const (
	// leafSize holds 40 to 80 names, so that a short listing fetches little more than it shows.
	leafSize = 4 << 10
	// storedLeaf allows for the entry that ends one, and for its seal.
	storedLeaf = leafSize + 256
	packSize   = snapshot.FullPack
	// callSize takes a home's line about as long to send as a call takes anyway.
	callSize = 64 << 10
	// maxHeight is that of a run of several packs: its root names one page in each, which names the leaves there.
	maxHeight = 2
	// maxName is more than any record's name.
	maxName = 4 << 10
)

// ErrDamaged means that a page or a set is malformed. Only a gateway with the bucket's keys can have made it so.
var ErrDamaged = errors.New("the bucket's listing is malformed")

// Entry is a name and what is known of it. An empty Value marks a deletion.
type Entry struct {
	Name  string
	Value []byte
}

// ref locates a page.
type ref struct {
	First string // no name in the page is below it, and every name in the page before is
	Span  snapshot.Span
	Hash  snapshot.Hash // of the plaintext
}

// page is the stored form of a page. A leaf has entries, and any other page has children.
type page struct {
	Entries  []storedEntry `cbor:"1,keyasint,omitempty"`
	Children []storedRef   `cbor:"2,keyasint,omitempty"`
}

type storedEntry struct {
	_      struct{} `cbor:",toarray"`
	Shared uint16   // leading bytes that the name has in common with the one before
	Rest   string
	Value  []byte
}

type storedRef struct {
	_              struct{} `cbor:",toarray"`
	First          string
	Pack           []byte // empty for the pack that holds the reference, whose hash is not known until it is full
	Offset, Length uint32
	Hash           snapshot.Hash
}

func (r ref) stored() storedRef {
	s := storedRef{First: r.First, Offset: r.Span.Offset, Length: r.Span.Length, Hash: r.Hash}
	if r.Span.Pack != (snapshot.Hash{}) {
		s.Pack = r.Span.Pack[:]
	}
	return s
}

func (s storedRef) in(pack snapshot.Hash) ref {
	copy(pack[:], s.Pack)
	return ref{First: s.First, Span: snapshot.Span{Pack: pack, Offset: s.Offset, Length: s.Length}, Hash: s.Hash}
}

func (p page) entries() ([]Entry, error) {
	entries, last := make([]Entry, len(p.Entries)), ""
	for i, e := range p.Entries {
		if int(e.Shared) > len(last) || int(e.Shared)+len(e.Rest) > maxName {
			return nil, ErrDamaged
		}
		name := last[:e.Shared] + e.Rest
		if name <= last {
			return nil, ErrDamaged
		}
		entries[i], last = Entry{Name: name, Value: e.Value}, name
	}
	return entries, nil
}

// Pages reads and writes the pages of one bucket.
type Pages struct {
	Bucket record.BucketID
	Keys   *seal.Bucket
	KeyID  seal.KeyID // that seals new pages
	Cache  *Cache
	// Fetch passes accept the spans' bytes, one span after another, until it takes them.
	Fetch func(ctx context.Context, spans []snapshot.Span, accept func([]byte) bool) error
	// Store keeps a pack.
	Store func(ctx context.Context, pack []byte) error
}

// place makes a page's nonce follow from its contents, so that none is ever used for other bytes.
func place(hash snapshot.Hash) []byte { return append([]byte("listing page "), hash[:]...) }

// read returns pages. It fetches those that are not cached side by side, so that several seats send a large batch.
func (ps *Pages) read(ctx context.Context, refs []ref) ([]page, error) {
	plain := make([][]byte, len(refs))
	group, ctx := errgroup.WithContext(ctx)
	var (
		calls [][]int // of the pages' numbers
		size  int
	)
	for i, r := range refs {
		plain[i] = ps.Cache.get(cacheKey{ps.Bucket, r.Hash})
		if plain[i] != nil {
			continue
		}
		if r.Span.Length > snapshot.MaxPack {
			return nil, ErrDamaged
		}
		size += int(r.Span.Length)
		if calls == nil || size > callSize {
			calls, size = append(calls, nil), int(r.Span.Length)
		}
		calls[len(calls)-1] = append(calls[len(calls)-1], i)
	}
	for _, call := range calls {
		spans := make([]snapshot.Span, len(call))
		for n, i := range call {
			spans[n] = refs[i].Span
		}
		group.Go(func() error {
			return ps.Fetch(ctx, spans, func(data []byte) bool {
				for _, i := range call {
					plain[i] = ps.open(refs[i], data[:refs[i].Span.Length])
					if plain[i] == nil {
						return false
					}
					data = data[refs[i].Span.Length:]
				}
				return true
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	pages := make([]page, len(refs))
	for i := range pages {
		if err := codec.UnmarshalShort(plain[i], &pages[i]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return pages, nil
}

// readAhead caches the root of a run of one pack and about so many of its first leaves, in one call. They begin the
// pack.
func (ps *Pages) readAhead(ctx context.Context, root ref, leaves int) error {
	if ps.Cache.get(cacheKey{ps.Bucket, root.Hash}) != nil || root.Span.Length > callSize {
		return nil
	}
	start := snapshot.Span{
		Pack: root.Span.Pack, Length: min(root.Span.Offset, uint32(min(leaves*storedLeaf, callSize))),
	}
	return ps.Fetch(ctx, []snapshot.Span{start, root.Span}, func(data []byte) bool {
		plain := ps.open(root, data[start.Length:])
		var p page
		_ = codec.UnmarshalShort(plain, &p) // the scan reports a malformed one
		for _, child := range p.Children {
			if child.Offset <= start.Length && child.Length <= start.Length-child.Offset {
				ps.open(child.in(start.Pack), data[child.Offset:][:child.Length])
			}
		}
		return plain != nil
	})
}

// open returns a page's plaintext and caches it. It returns nil for any other bytes than the page's.
func (ps *Pages) open(r ref, sealed []byte) []byte {
	padded, err := ps.Keys.Open(place(r.Hash), sealed)
	padding, malformed := codec.UnmarshalFirst(padded, new(struct{}))
	plain := padded[:len(padded)-len(padding)]
	if err != nil || malformed != nil || snapshot.HashOf(plain) != r.Hash {
		return nil
	}
	ps.Cache.add(cacheKey{ps.Bucket, r.Hash}, plain)
	return plain
}

// Cache holds the pages that were used last, of all buckets.
type Cache struct {
	mu    sync.Mutex
	pages *simplelru.LRU[cacheKey, []byte]
	room  int
}

type cacheKey struct {
	bucket record.BucketID
	hash   snapshot.Hash
}

// NewCache makes a cache of about this many bytes.
func NewCache(bytes int) *Cache {
	c := &Cache{room: bytes}
	const smallPage = 256
	c.pages, _ = simplelru.NewLRU(bytes/smallPage+1, func(_ cacheKey, plain []byte) { c.room += len(plain) }) // fails only for a size below one
	return c
}

func (c *Cache) get(key cacheKey) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	plain, _ := c.pages.Get(key)
	return plain
}

func (c *Cache) add(key cacheKey, plain []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.pages.Contains(key) {
		c.pages.Add(key, plain)
		c.room -= len(plain)
	}
	for c.room < 0 {
		c.pages.RemoveOldest()
	}
}
