package files

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"keyroute.example/keyroute/internal/object"
)

// A page of pageSize comes quickly. Each costs rounds over home lines, so a long listing takes pages of longPage.
const pageSize, longPage = 1000, 25_000

// File is one line of a listing.
type File struct {
	Key      string    `json:"key"`
	Size     int64     `json:"size"`
	Modified time.Time `json:"modified"` // its own date, or else when it was stored
	ETag     string    `json:"etag"`
	Media    string    `json:"media,omitempty"` // its type, if the page may show or play it
	// Already is set only in the reply to an upload, if the very same file was there.
	Already bool `json:"already,omitempty"`
}

func fileOf(o object.Summary) File {
	return File{Key: o.Key, Size: o.Size, Modified: dateOf(o), ETag: o.ETag, Media: mediaOf(o.Key)}
}

func dateOf(o object.Summary) time.Time {
	if o.OwnDate.IsZero() {
		return o.Modified
	}
	return o.OwnDate
}

// Query asks for a page of a folder.
type Query struct {
	Path
	After string `json:"after,omitempty"`
	// Search, unless it is empty, selects the files at any depth whose paths have all its words.
	Search string `json:"search,omitempty"`
}

// Page is part of a folder. That of a search may be empty, and yet not be the last.
type Page struct {
	Folders []string `json:"folders"`
	Files   []File   `json:"files"`
	Next    string   `json:"next,omitempty"` // the After of the following page
}

// List returns a page, in the order of the keys' bytes.
func (s *Service) List(ctx context.Context, q Query) (Page, error) {
	after, err := decodeKey(q.After)
	if err != nil {
		return Page{}, err
	}
	s.noteLook(q.Bucket)
	words := strings.Fields(folded(q.Search))
	query := object.Query{Prefix: q.Key, After: after, Max: pageSize}
	if len(words) == 0 {
		query.Delimiter = "/"
	}
	listed, err := s.list(ctx, q.Bucket, query)
	page := Page{Folders: append([]string{}, listed.Prefixes...), Files: []File{}}
	for _, o := range listed.Objects {
		isMarker := strings.HasSuffix(o.Key, "/")
		if !isMarker && hasAll(o.Key[len(q.Key):], words) {
			page.Files = append(page.Files, fileOf(o))
		}
	}
	if listed.Truncated {
		page.Next = hex.EncodeToString([]byte(listed.Next))
	}
	return page, err
}

// decodeKey reads a Page's Next. A key need not be UTF-8, and JSON would alter one that is not.
func decodeKey(next string) (string, error) {
	key, err := hex.DecodeString(next)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	return string(key), nil
}

// plainLetters are those whose accent Unicode does not split off.
var plainLetters = strings.NewReplacer("ø", "o", "ł", "l", "đ", "d", "ı", "i", "æ", "ae", "œ", "oe", "ß", "ss", "ς", "σ")

// folded ignores case and accents, as its twin in the page's words.js does.
func folded(text string) string {
	unaccented := strings.Map(func(r rune) rune {
		if r >= 0x300 && r <= 0x36f { // in other scripts a mark makes another letter
			return -1
		}
		return r
	}, norm.NFKD.String(text))
	return plainLetters.Replace(strings.ToLower(unaccented))
}

func hasAll(path string, words []string) bool {
	if len(words) > 0 {
		path = folded(path)
	}
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(path, word) })
}

func (s *Service) list(ctx context.Context, bucket string, query object.Query) (object.Page, error) {
	return queued(ctx, s, 0, func(ctx context.Context, r request) (object.Page, error) {
		return r.List(ctx, bucket, query)
	})
}

// walk visits a file, or all that is in a folder at any depth.
func (s *Service) walk(ctx context.Context, p Path, visit func(object.Summary) error) error {
	return walk(ctx, s.list, p, visit)
}

type lister func(ctx context.Context, bucket string, query object.Query) (object.Page, error)

func walk(ctx context.Context, list lister, p Path, visit func(object.Summary) error) error {
	query := object.Query{Prefix: p.Key, Max: pageSize}
	if !p.IsFolder() {
		query.Max = 1 // a key comes before all that begin with it
	}
	for {
		page, err := list(ctx, p.Bucket, query)
		if err != nil {
			return err
		}
		for _, o := range page.Objects {
			if !p.IsFolder() && o.Key != p.Key {
				return nil
			}
			if err := visit(o); err != nil {
				return err
			}
		}
		if !page.Truncated || !p.IsFolder() {
			return nil
		}
		query.After = page.Next
	}
}

// walkAll is walk for several files and folders, and visits each file once. One listing serves all that lie close
// together, and those in between are skipped.
func walkAll(ctx context.Context, list lister, bucket string, keys []string, visit func(object.Summary) error) error {
	if len(keys) == 1 {
		return walk(ctx, list, Path{bucket, keys[0]}, visit)
	}
	keys = slices.Sorted(slices.Values(keys))
	holds := func(key, file string) bool {
		return key == file || Path{Key: key}.IsFolder() && strings.HasPrefix(file, key)
	}
	for after := ""; len(keys) > 0; {
		page, err := list(ctx, bucket, object.Query{After: max(after, justBefore(keys[0])), Max: pageSize})
		if err != nil {
			return err
		}
		for _, o := range page.Objects {
			for len(keys) > 0 && keys[0] < o.Key && !holds(keys[0], o.Key) {
				keys = keys[1:]
			}
			if len(keys) == 0 || !holds(keys[0], o.Key) {
				continue
			}
			if err := visit(o); err != nil {
				return err
			}
		}
		if !page.Truncated {
			break
		}
		after = page.Next
	}
	return nil
}

// justBefore sorts before a key, with hardly any other between the two.
func justBefore(key string) string {
	if key == "" {
		return ""
	}
	stem, last := key[:len(key)-1], key[len(key)-1]
	if last == 0 {
		return stem
	}
	return stem + string([]byte{last - 1, 0xff})
}
