package object

// A gallery or a sync lists a folder, and then fetches its files in order, a few at once. So the gateway fetches the next
// ones' blocks early. That is only a guess about bytes: each GET still asks the seats which version is current.

import (
	"slices"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// A page of a listing is being followed once folderSteps neighbours have been asked for within playGap.
	folderSteps = 3
	// Up to so many of its next objects and bytes are then fetched.
	folderObjects, folderBytes = 128, 2 << 20
	// The latest pages are remembered, up to so many of them and of their objects.
	rememberedPages, rememberedObjects = 512, 10_000
	// Bytes that nobody asks for are limited to wasteBurst, wastePerSecond, and wasteShare of those that somebody does.
	wasteBurst, wastePerSecond, wasteShare = 2 * folderBytes, 8 << 10, 0.1
)

// folders notices listings that GETs follow.
type folders struct {
	mu      sync.Mutex
	pages   []*folderPage // the latest is last
	objects int
	waste   budget.Retry // in bytes. A guess counts as wasted until it is asked for.
}

// folderPage has the objects of one page that the listing locates, in order.
type folderPage struct {
	bucket  index.Bucket
	objects []folderObject
}

type folderObject struct {
	format.Summary
	asked   time.Time
	guessed bool
}

func newFolders() *folders {
	return &folders{waste: budget.Retry{Burst: wasteBurst, PerSecond: wastePerSecond}}
}

func (fs *folders) noteListed(in index.Bucket, listed []format.Summary) {
	page := &folderPage{bucket: in}
	for _, s := range listed {
		if len(format.Located(s).Detail.Segments) > 0 {
			page.objects = append(page.objects, folderObject{Summary: s})
		}
	}
	if len(page.objects) <= folderSteps {
		return
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	isSame := func(a, b folderObject) bool { return a.Name == b.Name && slices.Equal(a.Notes, b.Notes) }
	if old, _ := fs.find(in, page.objects[0].Name); old != nil && slices.EqualFunc(old.objects, page.objects, isSame) {
		return // so a client that lists again and again loses no guess
	}
	fs.pages, fs.objects = append(fs.pages, page), fs.objects+len(page.objects)
	for len(fs.pages) > rememberedPages || fs.objects > rememberedObjects {
		fs.objects -= len(fs.pages[0].objects)
		fs.pages = slices.Delete(fs.pages, 0, 1)
	}
}

// find returns the latest page that has a name, or nil. It needs fs.mu.
func (fs *folders) find(in index.Bucket, name string) (_ *folderPage, at int) {
	for _, page := range slices.Backward(fs.pages) {
		if page.bucket != in || name < page.objects[0].Name || name > page.objects[len(page.objects)-1].Name {
			continue
		}
		byName := func(o folderObject, name string) int { return strings.Compare(o.Name, name) }
		if at, has := slices.BinarySearchFunc(page.objects, name, byName); has {
			return page, at
		}
	}
	return nil, 0
}

// noteAsked takes a GET, and returns the objects to fetch now. wantsAll says whether it asks for all of an object's bytes.
func (fs *folders) noteAsked(in index.Bucket, name string, wantsAll func(format.Summary) bool) (due []format.Summary) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	page, at := fs.find(in, name)
	if page == nil || !wantsAll(page.objects[at].Summary) {
		return nil
	}
	now, asked := time.Now(), &page.objects[at]
	if asked.guessed {
		fs.waste.Refund((1 + wasteShare) * float64(asked.Size))
	}
	asked.asked, asked.guessed = now, false
	isRecent := func(o folderObject) bool { return now.Sub(o.asked) < playGap }
	isSkipped := func(o folderObject) bool { return !isRecent(o) }
	if at+1 < folderSteps || slices.ContainsFunc(page.objects[at+1-folderSteps:at], isSkipped) {
		return nil
	}
	var bytes int64
	for i := at + 1; i < min(len(page.objects), at+1+folderObjects) && bytes < folderBytes; i++ {
		next := &page.objects[i]
		bytes += next.Size
		if next.guessed || isRecent(*next) {
			continue
		}
		if !fs.waste.Take(now, float64(next.Size), 0) {
			break
		}
		next.guessed, due = true, append(due, next.Summary)
	}
	return due
}

// followListing notes a GET, and fetches the blocks of those that are likely to come next.
func (b *objects) followListing(key string, wanted func(Object) (offset, length int64)) {
	located := func(s format.Summary) *found {
		return &found{Record: &bucket.Record{Content: format.Located(s)}, in: b}
	}
	wantsAll := func(s format.Summary) bool {
		_, length := wanted(located(s).object(key))
		return length == s.Size
	}
	for _, s := range b.g.folders.noteAsked(b.ID, format.KindObject+key, wantsAll) {
		for p := range located(s).pieces(0, s.Size) {
			b.g.Blocks.Prefetch(p.read)
		}
	}
}
