package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"mime"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/object"
)

const anyBytes = "application/octet-stream"

// media is all that a browser is allowed to open. None of these types can hold a script. A file's stored type counts
// for nothing, as a guest may have chosen it.
var media = map[string]string{
	".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".png": "image/png", ".gif": "image/gif", ".webp": "image/webp",
	".avif": "image/avif", ".heic": "image/heic", ".heif": "image/heic", ".bmp": "image/bmp",
	".mp4": "video/mp4", ".m4v": "video/mp4", ".mov": "video/mp4", ".webm": "video/webm", ".mkv": "video/webm",
	".mp3": "audio/mpeg", ".m4a": "audio/mp4", ".ogg": "audio/ogg", ".opus": "audio/ogg", ".flac": "audio/flac",
	".wav": "audio/wav",
}

func mediaOf(key string) string { return media[strings.ToLower(path.Ext(key))] }

// Download is one version of a file, or a folder as it is when it is fetched.
type Download struct {
	Path
	ETag string `json:"etag,omitempty"`
	Save bool   `json:"save"` // even if the browser could show it
	// Chosen, unless it is empty, are the only files and folders that a folder's archive gets. They may be thousands, and
	// so are no part of a link.
	Chosen []string `json:"chosen,omitempty" cbor:"-"`
}

// Check refuses a choice that lies outside its folder.
func (d Download) Check() error {
	isOutside := func(key string) bool { return !d.IsFolder() || !strings.HasPrefix(key, d.Key) }
	if slices.ContainsFunc(d.Chosen, isOutside) {
		return fmt.Errorf("%w: what is chosen must lie in the folder", ErrBadRequest)
	}
	return nil
}

// Serve answers a request for a download, or returns why not. It breaks the connection if it fails halfway, so that no
// browser takes a part for the whole.
func (s *Service) Serve(w http.ResponseWriter, r *http.Request, d Download) error {
	out := &answer{to: w, header: headerOf(d), status: http.StatusOK}
	var err error
	if d.IsFolder() {
		err = s.zip(r.Context(), out, d.Path, d.Chosen)
	} else {
		err = s.serveFile(out, r, d)
	}
	if err != nil && out.begun {
		panic(http.ErrAbortHandler)
	}
	if err == nil {
		out.begin()
	}
	return err
}

func headerOf(d Download) http.Header {
	kind, disposition, name := mediaOf(d.Key), "inline", d.Name()
	if d.IsFolder() {
		name += ".zip"
	}
	if kind == "" || d.Save {
		kind, disposition = anyBytes, "attachment"
	}
	return http.Header{
		"Content-Type":        {kind},
		"Content-Disposition": {mime.FormatMediaType(disposition, map[string]string{"filename": name})},
	}
}

func (s *Service) serveFile(out *answer, r *http.Request, d Download) error {
	if strings.Contains(r.Header.Get("Range"), ",") { // no player asks for several, and each would be fetched anew
		r.Header.Del("Range")
	}
	return s.do(r.Context(), func(ctx context.Context, q request) error {
		o, err := q.Stat(ctx, d.Bucket, d.Key)
		if err != nil {
			return err
		}
		if o.ETag != d.ETag { // a player that seeks would otherwise mix two versions
			return object.ErrChanged
		}
		out.header.Set("ETag", strconv.Quote(o.ETag))
		out.header.Set("Last-Modified", dateOf(o.Summary).UTC().Format(http.TimeFormat))
		content := &reader{SectionReader: io.NewSectionReader(nil, 0, o.Size), ctx: ctx, object: o, place: q.place}
		content.end = min(o.Size, endOfRange(r))
		defer content.stop()
		http.ServeContent(out, r, "", time.Time{}, content)
		return content.err
	})
}

// endOfRange is where a request's bytes end. Nothing past that is fetched ahead, as the page reads a little of many files.
func endOfRange(r *http.Request) int64 {
	var first, last int64
	_, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	mayGetAll := r.Header.Get("If-Range") != ""
	if err != nil || mayGetAll || first < 0 || last < first || last == math.MaxInt64 {
		return math.MaxInt64
	}
	return last + 1
}

// answer holds its status back until the first byte is in hand, so that a file which cannot be had gets a refusal.
type answer struct {
	to     http.ResponseWriter
	header http.Header
	status int
	begun  bool
}

func (a *answer) Header() http.Header    { return a.header }
func (a *answer) WriteHeader(status int) { a.status = status }

func (a *answer) Write(p []byte) (int, error) {
	a.begin()
	return a.to.Write(p)
}

func (a *answer) begin() {
	if !a.begun {
		a.begun = true
		maps.Copy(a.to.Header(), a.header)
		a.to.WriteHeader(a.status)
	}
}

// reader streams an object from where it was last sought before its first Read.
type reader struct {
	*io.SectionReader // only for Seek

	ctx    context.Context
	object object.Object
	end    int64 // of what will be read
	place  *admit.Request
	stream *io.PipeReader
	work   sync.WaitGroup
	err    error
}

func (r *reader) Read(p []byte) (int, error) {
	if r.stream == nil {
		r.start()
	}
	n, err := r.stream.Read(p)
	if !errors.Is(err, io.EOF) {
		r.err = err
	}
	return n, err
}

func (r *reader) start() {
	offset, _ := r.Seek(0, io.SeekCurrent)
	var into *io.PipeWriter
	r.stream, into = io.Pipe()
	r.work.Go(func() {
		into.CloseWithError(r.object.WriteRange(r.ctx, taker{into, r.place}, offset, r.end-offset))
	})
}

func (r *reader) stop() {
	if r.stream != nil {
		r.stream.Close()
		r.work.Wait()
	}
}

// taker writes to the browser, which takes nothing for as long as a film is paused.
type taker struct {
	io.Writer
	place *admit.Request
}

func (t taker) Write(p []byte) (int, error) {
	t.place.Pause()
	defer t.place.Resume()
	return t.Writer.Write(p)
}
