package files

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/object"
)

// maxTimeline is the most photos and films of one timeline. No browser scrolls much further.
const maxTimeline = 200_000

// Timeline is the photos and films in a folder, at any depth.
type Timeline struct {
	Moments []Moment `json:"moments"`
	Others  int      `json:"others"`        // counts the files of other kinds
	Cut     bool     `json:"cut,omitempty"` // there are more than maxTimeline
}

// Moment is a photo or a film.
type Moment struct {
	File
	Facts
	Seen bool `json:"seen,omitempty"` // a browser has looked for its facts
	Made bool `json:"made,omitempty"` // it has a thumbnail
}

// Timeline takes two listings, of the files and of their thumbnails, and opens no file.
func (s *Service) Timeline(ctx context.Context, folder Path) (Timeline, error) {
	s.noteLook(folder.Bucket)
	var thumbnails []object.Tile
	t := Timeline{Moments: []Moment{}}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() (err error) {
		thumbnails, err = s.listTiles(ctx, folder.Bucket, Thumbnail)
		return err
	})
	both.Go(func() error { return s.listMoments(ctx, folder, &t) })
	if err := both.Wait(); err != nil {
		return Timeline{}, err
	}
	byName := make(map[string]object.Tile, len(thumbnails))
	for _, tile := range thumbnails {
		byName[tile.Name] = tile
	}
	for i := range t.Moments {
		m := &t.Moments[i]
		tile, seen := byName[Thumbnail.nameFor(m.ETag)]
		m.Facts, m.Seen, m.Made = factsOf(tile.Notes), seen, tile.Size > 0
	}
	return t, nil
}

func (s *Service) listMoments(ctx context.Context, folder Path, into *Timeline) error {
	query := object.Query{Prefix: folder.Key, Max: longPage}
	for {
		page, err := s.list(ctx, folder.Bucket, query)
		if err != nil {
			return err
		}
		for _, o := range page.Objects {
			switch {
			case strings.HasSuffix(o.Key, "/"):
			case !isPictured(o.Key):
				into.Others++
			case len(into.Moments) == maxTimeline:
				into.Cut = true
				return nil
			default:
				into.Moments = append(into.Moments, Moment{File: fileOf(o)})
			}
		}
		if !page.Truncated {
			return nil
		}
		query.After = page.Next
	}
}

// isPictured reports whether a file is a photo or a film.
func isPictured(key string) bool {
	kind := mediaOf(key)
	return strings.HasPrefix(kind, "image/") || strings.HasPrefix(kind, "video/")
}

// ChangeMark lets an open folder find out cheaply whether to list itself again.
func (s *Service) ChangeMark(ctx context.Context, folder Path) (string, error) {
	return queued(ctx, s, 0, func(ctx context.Context, r request) (string, error) {
		return r.ChangeMark(ctx, folder.Bucket)
	})
}
