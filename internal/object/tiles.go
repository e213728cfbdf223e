package object

// A tile is a small picture of an object, for the members' page. It is a record of its own kind in that object's bucket.
// So whoever may read the bucket has its tiles, for just as long, and no S3 request can name or list one. A tile has no
// versions and no past, does not keep its bucket from being deleted, and is left out of a restore.

import (
	"bytes"
	"context"
	"errors"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/level"
)

// MaxTile is the size of the largest tile, which fills one block.
const MaxTile = format.PlainBlock

// ErrTilesLater refuses a tile while devices may be about that cannot open its record.
var ErrTilesLater = errors.New("thumbnails are kept from a week or two after the cooperative's laptops have all been upgraded")

// Tile is what a listing says of one.
type Tile struct {
	Name  string
	Size  int64
	Notes Attributes
}

// Tiles is the part of a Store that only the page uses.
type Tiles interface {
	// PutTile stores a tile. One with no picture is stored only where there is none yet, so that no picture is lost.
	PutTile(ctx context.Context, bucket, name string, notes Attributes, picture []byte) error
	// ReadTile fails with ErrNoKey if there is none.
	ReadTile(ctx context.Context, bucket, name string) (notes Attributes, picture []byte, err error)
	// ListTiles returns all whose names have a prefix.
	ListTiles(ctx context.Context, bucket, prefix string) ([]Tile, error)
	DeleteTiles(ctx context.Context, bucket string, names ...string) error
	// ChangeMark is a hint that changes when the bucket does. See listing.Bucket.ChangeMark.
	ChangeMark(ctx context.Context, bucket string) (string, error)
}

// PutTile implements Tiles.
func (g *Gateway) PutTile(ctx context.Context, bucketName, name string, notes Attributes, picture []byte) (err error) {
	if !g.HasLevel(level.Fourth) {
		return ErrTilesLater
	}
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	name = format.KindTile + name
	if len(picture) > 0 {
		body := Body{Reader: bytes.NewReader(picture), Size: int64(len(picture))}
		_, err = b.write(ctx, write{name: name, attributes: notes, body: body})
		return err
	}
	onlyNotes := func(s *bucket.Slot, current *bucket.Record) (format.Content, uint64, error) {
		if current.Live && current.Summary.Size > 0 {
			return format.Content{}, 0, errNothingToDo
		}
		return s.Dated(format.Content{Detail: format.Detail{Attributes: notes}}), s.Generation, nil
	}
	_, err = b.Commit(ctx, bucket.Write{Name: name, Edit: onlyNotes})
	if errors.Is(err, errNothingToDo) {
		return nil
	}
	return err
}

// ReadTile implements Tiles.
func (g *Gateway) ReadTile(ctx context.Context, bucketName, name string) (Attributes, []byte, error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return nil, nil, err
	}
	f, err := b.read(ctx, format.KindTile+name)
	if err != nil {
		return nil, nil, err
	}
	if !f.Live || f.Summary.Size > MaxTile { // a guest may have stored anything
		return nil, nil, ErrNoKey
	}
	var picture bytes.Buffer
	if err := f.writeRange(ctx, &picture, 0, f.Summary.Size); err != nil {
		return nil, nil, err
	}
	return f.Detail.Attributes, picture.Bytes(), nil
}

// ListTiles implements Tiles.
func (g *Gateway) ListTiles(ctx context.Context, bucketName, prefix string) ([]Tile, error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	listed, err := b.Under(ctx, format.KindTile+prefix)
	if err != nil {
		return nil, err
	}
	tiles := make([]Tile, len(listed))
	for i, s := range listed {
		tiles[i] = Tile{Name: s.Name[len(format.KindTile):], Size: s.Size}
		_ = codec.Unmarshal(s.Notes, &tiles[i].Notes) // a guest's junk counts as no notes
	}
	return tiles, nil
}

// DeleteTiles implements Tiles.
func (g *Gateway) DeleteTiles(ctx context.Context, bucketName string, names ...string) error {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return err
	}
	records := make([]string, len(names))
	for i, name := range names {
		records[i] = format.KindTile + name
	}
	return b.EraseAll(ctx, records...)
}

// ChangeMark implements Tiles.
func (g *Gateway) ChangeMark(ctx context.Context, bucketName string) (string, error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return "", err
	}
	return b.ChangeMark(ctx)
}
