package s3

// A request's XML is held in memory, and parsing can take thirty times its size. So its size and its shape are bounded,
// and so is how many documents are held and parsed at once.

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

const (
	// maxDocument bounds a request's XML. 10,000 parts with checksums take under 3 MB.
	maxDocument = 4 << 20
	// The documents of one access key that are longer than smallDocument share documentRoom.
	smallDocument = 128 << 10
	documentRoom  = 4 * maxDocument

	// The longest list is of parts, each with an element for every kind of checksum. The deepest is of lifecycle rules.
	maxChildren = object.MaxParts
	maxElements = 16 * maxChildren
	maxDepth    = 16
	// maxEquals bounds the equals signs in one tag and the text after it, and so the tag's attributes.
	maxEquals = 4 * object.MaxKey
)

var errShape = refusal.MalformedXML.Because("the XML is deeper, or has more entries, than any operation takes")

// readDocument returns a small body, checked like any other.
func (r *request) readDocument(withChecksum bool) ([]byte, error) {
	p, err := r.openPayload(maxDocument, withChecksum)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(p, smallDocument+1))
	if err == nil && len(data) > smallDocument {
		if err = r.awaitRoom(p.size); err == nil {
			data, err = io.ReadAll(io.MultiReader(bytes.NewReader(data), p))
		}
	}
	if err != nil {
		return nil, err
	}
	if err := p.checkMD5Of(data); err != nil {
		return data, err
	}
	return data, checkShape(data)
}

// rooms has a semaphore for each access key, so that an application's stalled requests hold up only its own.
type rooms struct{ byKey sync.Map }

// await takes room for a document until ctx ends. size is negative if it is not known.
func (all *rooms) await(ctx context.Context, key string, size int64) error {
	if size < 0 {
		size = maxDocument
	}
	found, _ := all.byKey.LoadOrStore(key, semaphore.NewWeighted(documentRoom))
	room := found.(*semaphore.Weighted)
	if err := room.Acquire(ctx, size); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { room.Release(size) })
	return nil
}

// parsing is held while a document is parsed.
var parsing sync.Mutex

func unmarshal(data []byte, into any) error {
	parsing.Lock()
	defer parsing.Unlock()
	return xml.Unmarshal(data, into)
}

// checkShape refuses a document that would swell as it is parsed. Other faults are left for the parser to name.
func checkShape(data []byte) error {
	for piece := range bytes.SplitSeq(data, []byte("<")) { // the decoder reads all of a tag's attributes at once
		if bytes.Count(piece, []byte("=")) > maxEquals {
			return errShape
		}
	}
	parsing.Lock()
	defer parsing.Unlock()
	decoder := xml.NewDecoder(bytes.NewReader(data))
	children := []int{0} // of the document, and of each open element
	for elements := 0; len(children) > 0; {
		token, _ := decoder.RawToken()
		last := len(children) - 1
		switch token.(type) {
		case nil:
			return nil
		case xml.EndElement:
			children = children[:last]
		case xml.StartElement:
			elements++
			children[last]++
			if elements > maxElements || children[last] > maxChildren || last == maxDepth {
				return errShape
			}
			children = append(children, 0)
		}
	}
	return nil
}

// expectNoBody refuses a write whose body would not be stored.
func (r *request) expectNoBody() error {
	if r.ContentLength == 0 {
		return nil
	}
	data, err := r.readDocument(false)
	if len(data) > 0 {
		return refusal.InvalidRequest.Because("this operation takes no body")
	}
	return err
}

func (r *request) decodeDocument(into any, withChecksum bool) error {
	data, err := r.readDocument(withChecksum)
	if err != nil {
		return err
	}
	if err := unmarshal(data, into); err != nil {
		return refusal.MalformedXML.Because("the body is not the XML that this operation takes: %v", err)
	}
	return nil
}
