package files

// A photo or a film has up to two tiles in its bucket: a thumbnail, whose notes say when it was taken, and a preview of a
// screen's size. The browser makes both, and the node only stores them. So no image is ever decoded here, and a hostile
// one can neither crash the node nor swell it.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"image/jpeg"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/object"
)

// TileKind is the first letter of a tile's name.
type TileKind string

// The kinds of tile.
const (
	Thumbnail TileKind = "s"
	Preview   TileKind = "l"
)

// tileLimits are checked on the way out too, as a guest's altered program can store anything.
var tileLimits = map[TileKind]struct{ bytes, side int }{
	Thumbnail: {64 << 10, 512},
	Preview:   {object.MaxTile, 2048},
}

// Photo is the contents that a tile shows. They keep it when they are renamed or moved.
type Photo struct {
	Bucket string `json:"bucket"`
	ETag   string `json:"etag"`
}

func tileID(etag string) string {
	sum := sha256.Sum256([]byte(etag))
	return base64.RawURLEncoding.EncodeToString(sum[:15])
}

func (k TileKind) nameFor(etag string) string { return string(k) + tileID(etag) }

func (k TileKind) check(picture []byte) error {
	most := tileLimits[k]
	size, err := jpeg.DecodeConfig(bytes.NewReader(picture)) // which reads only the header
	if err != nil || len(picture) > most.bytes || max(size.Width, size.Height) > most.side {
		return fmt.Errorf("%w: this tile must be a JPEG of at most %d pixels a side", ErrBadRequest, most.side)
	}
	return nil
}

// Facts is what a browser has found out about a photo or a film.
type Facts struct {
	// Taken is in the form of RFC 3339. A photo's has no zone, so that it shows the camera's time wherever it is seen.
	Taken   string `json:"taken,omitempty"`
	Seconds int    `json:"seconds,omitempty"` // that a film lasts
	// Plain says that the photo is damaged or too large, so that nobody need fetch it for a thumbnail again.
	Plain bool `json:"plain,omitempty"`
}

// A thumbnail's notes are in every listing of it, so their names are short.
const takenNote, secondsNote, plainNote = "t", "s", "p"

func (f Facts) notes() object.Attributes {
	notes := object.Attributes{}
	if isTime(f.Taken) {
		notes[takenNote] = f.Taken
	}
	if f.Seconds > 0 {
		notes[secondsNote] = strconv.Itoa(f.Seconds)
	}
	if f.Plain {
		notes[plainNote] = ""
	}
	return notes
}

func factsOf(notes object.Attributes) (f Facts) {
	if isTime(notes[takenNote]) {
		f.Taken = notes[takenNote]
	}
	seconds, _ := strconv.Atoi(notes[secondsNote]) // zero if there are none
	f.Seconds = max(seconds, 0)
	_, f.Plain = notes[plainNote]
	return f
}

func isTime(text string) bool {
	const withoutZone = "2006-01-02T15:04:05"
	if len(text) == len(withoutZone) {
		text += "Z"
	}
	_, err := time.Parse(time.RFC3339, text)
	return err == nil && len(text) == len(withoutZone+"Z")
}

// Tile is one that has been read. Its picture is empty if none has been made.
type Tile struct {
	Facts
	Picture []byte
}

// Tile reads one of a photo's tiles.
func (s *Service) Tile(ctx context.Context, of Photo, kind TileKind) (Tile, error) {
	return queued(ctx, s, 0, func(ctx context.Context, r request) (Tile, error) { return r.tile(ctx, of, kind) })
}

func (r request) tile(ctx context.Context, of Photo, kind TileKind) (Tile, error) {
	notes, picture, err := r.ReadTile(ctx, of.Bucket, kind.nameFor(of.ETag))
	if errors.Is(err, object.ErrNoKey) {
		return Tile{}, nil
	}
	if err != nil {
		return Tile{}, err
	}
	if kind.check(picture) != nil {
		picture = nil
	}
	return Tile{Facts: factsOf(notes), Picture: picture}, nil
}

// Made is all that a browser has made of a photo. With no thumbnail, it only notes the facts.
type Made struct {
	Photo
	Facts
	Thumbnail []byte `json:"thumbnail,omitempty"`
	Preview   []byte `json:"preview,omitempty"`
}

// KeepTiles stores them for everybody who may read the bucket.
func (s *Service) KeepTiles(ctx context.Context, m Made) error {
	for kind, picture := range map[TileKind][]byte{Thumbnail: m.Thumbnail, Preview: m.Preview} {
		if err := kind.check(picture); len(picture) > 0 && err != nil {
			return err
		}
	}
	sends := int64(len(m.Thumbnail) + len(m.Preview))
	_, err := queued(ctx, s, sends, func(ctx context.Context, r request) (none struct{}, _ error) {
		return none, r.keepTiles(ctx, m)
	})
	return err
}

func (r request) keepTiles(ctx context.Context, m Made) error {
	var both errgroup.Group
	both.Go(func() error { return r.PutTile(ctx, m.Bucket, Thumbnail.nameFor(m.ETag), m.notes(), m.Thumbnail) })
	if len(m.Preview) > 0 {
		both.Go(func() error { return r.PutTile(ctx, m.Bucket, Preview.nameFor(m.ETag), nil, m.Preview) })
	}
	return both.Wait()
}

// copyTiles gives a photo's copy in another bucket the tiles that the photo has.
func (r request) copyTiles(ctx context.Context, from, to Photo) error {
	thumbnail, err := r.tile(ctx, from, Thumbnail)
	if err != nil {
		return err
	}
	preview, err := r.tile(ctx, from, Preview)
	if err != nil {
		return err
	}
	if thumbnail.Facts == (Facts{}) && len(thumbnail.Picture) == 0 {
		return nil
	}
	return r.keepTiles(ctx, Made{Photo: to, Facts: thumbnail.Facts, Thumbnail: thumbnail.Picture, Preview: preview.Picture})
}

// RemoveTiles removes all of a bucket's. They are made again as the photos are looked at.
func (s *Service) RemoveTiles(ctx context.Context, bucket string) error {
	tiles, err := s.listTiles(ctx, bucket, "")
	if err != nil {
		return err
	}
	return s.deleteTiles(ctx, bucket, tiles)
}

func (s *Service) listTiles(ctx context.Context, bucket string, kind TileKind) ([]object.Tile, error) {
	return queued(ctx, s, 0, func(ctx context.Context, r request) ([]object.Tile, error) {
		return r.ListTiles(ctx, bucket, string(kind))
	})
}
