package files

import (
	"bytes"
	"image"
	"image/jpeg"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

func picture(side int) []byte {
	var file bytes.Buffer
	jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, side, 1)), nil)
	return file.Bytes()
}

// photo stores one, with both its tiles.
func (h home) photo(key, content string) Photo {
	h.t.Helper()
	p := Photo{"mine", h.put(key, content).ETag}
	made := Made{Photo: p, Facts: Facts{Taken: "2019-06-08T14:03:00"}, Thumbnail: picture(8), Preview: picture(900)}
	h.want(h.KeepTiles(h.t.Context(), made), nil)
	return p
}

func (h home) hasTiles(p Photo) bool {
	h.t.Helper()
	thumbnail, err := h.Tile(h.t.Context(), p, Thumbnail)
	h.want(err, nil)
	preview, err := h.Tile(h.t.Context(), p, Preview)
	h.want(err, nil)
	if (thumbnail.Picture == nil) != (preview.Picture == nil) {
		h.t.Errorf("the tiles have %d and %d bytes", len(thumbnail.Picture), len(preview.Picture))
	}
	return bytes.Equal(thumbnail.Picture, picture(8)) && bytes.Equal(preview.Picture, picture(900))
}

func (h home) objects() *object.Gateway { return h.Stores.(*object.Gateway) }

func TestOnlyASmallJPEGIsATile(t *testing.T) {
	h := newHome(t)
	p := h.photo("a.jpg", "photo")
	for _, bad := range []Made{{Thumbnail: []byte("<svg/>")}, {Thumbnail: picture(513)}, {Preview: picture(2049)}} {
		bad.Photo = p
		h.want(h.KeepTiles(t.Context(), bad), ErrBadRequest)
	}
	h.want(h.KeepTiles(t.Context(), Made{Photo: p, Facts: Facts{Plain: true}}), nil)
	if !h.hasTiles(p) {
		t.Error("a browser that could make no tile has removed another's")
	}

	t.Log("an altered program stores anything")
	notes := object.Attributes{takenNote: "<b>", secondsNote: "-1"}
	h.want(h.objects().PutTile(t.Context(), "mine", Thumbnail.nameFor(p.ETag), notes, picture(20_000)), nil)
	if got, err := h.Tile(t.Context(), p, Thumbnail); err != nil || got.Picture != nil || got.Facts != (Facts{}) {
		t.Errorf("%d bytes, %+v, %v", len(got.Picture), got.Facts, err)
	}
}

func TestTilesAreAGuestsForJustAsLongAsTheBucket(t *testing.T) {
	h, member := newHome(t), identity.Generate()
	owner := h.hosts.Gateway(identity.Generate())
	h.Stores = owner
	h.want(h.MakeBucket(t.Context(), "mine"), nil)
	p := h.photo("a.jpg", "photo")
	offer, err := owner.Share(t.Context(), "mine", member.Key(), false)
	h.want(err, nil)
	guest := home{Service: &Service{Stores: h.hosts.Gateway(member), Queue: admit.NewQueue(), Now: time.Now}, t: t}
	p.Bucket, err = guest.objects().Accept(t.Context(), offer)
	h.want(err, nil)
	if !guest.hasTiles(p) {
		t.Error("the guest has no tiles")
	}
	h.want(guest.KeepTiles(t.Context(), Made{Photo: p, Thumbnail: picture(9)}), object.ErrDenied)
	h.want(owner.Unshare(t.Context(), "mine", member.Key()), nil)
	_, err = guest.Tile(t.Context(), p, Thumbnail)
	h.want(err, object.ErrDenied)
}

func TestNoApplicationMeetsATile(t *testing.T) {
	h := newHome(t)
	p := h.photo("a.jpg", "photo")
	h.want(h.objects().Delete(t.Context(), "mine", "a.jpg"), nil)
	page, err := h.objects().List(t.Context(), "mine", object.Query{Max: pageSize})
	if err != nil || len(page.Objects) > 0 || !h.hasTiles(p) {
		t.Errorf("%+v, %v", page, err)
	}
	h.want(h.RemoveBucket(t.Context(), "mine"), nil)
	h.want(h.MakeBucket(t.Context(), "mine"), nil)
	if h.hasTiles(p) {
		t.Error("the tiles have outlived their bucket")
	}
}

func TestASweepRemovesOnlyTheTilesOfPhotosThatAreGone(t *testing.T) {
	h := newHome(t)
	replaced, present := h.photo("a.jpg", "old"), h.photo("a.jpg", "new")
	h.want(h.SweepBucket(t.Context(), "mine"), nil)
	if h.hasTiles(replaced) || !h.hasTiles(present) {
		t.Error("the wrong tiles are left")
	}
	h.change(Change{Keys: []string{"a.jpg"}})
	if due := h.sweeps.takeDue(); len(due) != 1 {
		t.Errorf("after a deletion, %q are due", due)
	}
	h.want(h.RemoveTiles(t.Context(), "mine"), nil)
	if h.hasTiles(present) {
		t.Error("tiles are left")
	}
}

func TestTheThumbnailsOfAnEarlierReleaseGoButNothingElse(t *testing.T) {
	h, ctx := newHome(t), t.Context()
	h.want(h.objects().CreateBucket(ctx, ThumbnailBucket), nil)
	old, stray := uploadOf("mine/"+strings.Repeat("0", 32)+".jpg", "old"), uploadOf("mine/will.txt", "by mistake")
	for _, upload := range []Upload{old, stray} {
		upload.Bucket = ThumbnailBucket
		_, err := h.Store(ctx, upload)
		h.want(err, nil)
	}
	h.want(h.removeThumbnailBucket(ctx), object.ErrNotEmpty)
	h.want(h.objects().Delete(ctx, ThumbnailBucket, stray.Key), nil)
	h.want(h.objects().DeleteBucket(ctx, ThumbnailBucket), nil)
}

func TestATimelineHasEachDateFromListings(t *testing.T) {
	h, ctx := newHome(t), t.Context()
	h.photo("trip/day 1/seen.jpg", "seen")
	h.put("trip/notes.txt", "notes")
	h.put("elsewhere.jpg", "elsewhere")
	for key, date := range map[string]string{"trip/rclone.mp4": "1560000000.25", "trip/junk.jpg": "9" + strings.Repeat("0", 15)} {
		_, err := h.objects().Put(ctx, "mine", key, object.Attributes{"x-amz-meta-mtime": date}, object.Body{Reader: strings.NewReader("")})
		h.want(err, nil)
	}
	h.Stores = meddled{h.objects(), func(object.Object) (object.Object, error) { return object.Object{}, object.ErrDenied }}
	got, err := h.Timeline(ctx, Path{"mine", "trip/"})
	if err != nil || len(got.Moments) != 3 || got.Others != 1 {
		t.Fatalf("%+v, %v", got, err)
	}
	seen, junk, rclone := got.Moments[0], got.Moments[1], got.Moments[2]
	if seen.Taken != "2019-06-08T14:03:00" || !seen.Made || rclone.Seen || rclone.Modified.Unix() != 1560000000 {
		t.Errorf("%+v and %+v", seen, rclone)
	}
	if time.Since(junk.Modified).Abs() > time.Hour {
		t.Errorf("a date that no file can have is shown as %v", junk.Modified)
	}
}

func TestASearchIgnoresAccentsAndCase(t *testing.T) {
	h := newHome(t)
	for _, key := range []string{"Café.jpg", "cafe\u0301 2.jpg", "Søren/Straße.jpg", "cake.jpg"} {
		h.put(key, "")
	}
	for search, want := range map[string]int{"cafe": 2, "CAFÉ": 2, "soren strasse": 1, "ca": 3} {
		if page, err := h.List(t.Context(), Query{Path: Path{Bucket: "mine"}, Search: search}); err != nil || len(page.Files) != want {
			t.Errorf("%s finds %v, %v", search, page.Files, err)
		}
	}
}
