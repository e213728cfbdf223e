package control

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/gateway"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
)

// uploadPath alone takes a body of any size.
const uploadPath = "/v1/files/content"

const (
	changePath    = "/v1/files/change"
	makeLinkPath  = "/v1/files/link"
	keepTilesPath = "/v1/files/tiles/keep"
	// maxChoice holds the longest keys of all the 200,000 items that the page shows of a folder.
	maxChoice = 256 << 20
)

// bodyLimit is the most that a route reads of a request.
func bodyLimit(path string) int64 {
	switch {
	case path == uploadPath:
		return math.MaxInt64
	case strings.HasPrefix(path, changePath), path == makeLinkPath:
		return maxChoice
	case path == bundlePath:
		return maxBundle
	case path == keepTilesPath:
		return 2 * object.MaxTile // in base 64
	}
	return maxRequest
}

var (
	_ = post("/v1/files/buckets", Files, withObjects(listBuckets))
	_ = post("/v1/files/buckets/make", Files, withFiles(onBucket((*files.Service).MakeBucket)))
	_ = post("/v1/files/buckets/remove", Files, withFiles(onBucket((*files.Service).RemoveBucket)))
	_ = post("/v1/files/list", Files, withFiles((*files.Service).List))
	_ = post("/v1/files/usage", Files, withFiles((*files.Service).Usage))
	_ = job(changePath, Files, work.planChange, work.change)
	_ = streamAt(http.MethodPut, uploadPath, Files, streamFiles(upload))
	_ = post("/v1/files/timeline", Files, withFiles((*files.Service).Timeline))
	_ = post("/v1/files/mark", Files, withFiles((*files.Service).ChangeMark))
	_ = streamAt(http.MethodGet, "/v1/files/tile", Files, streamFiles(tile))
	_ = postAt(keepTilesPath, Files, keepTiles)
	_ = post("/v1/files/tiles/remove", Files, withFiles(onBucket((*files.Service).RemoveTiles)))
)

func withFiles[Request, Reply any](
	answer func(*files.Service, context.Context, Request) (Reply, error),
) nodeAnswer[Request, Reply] {
	return withPart(func(g *gateway.Gateway) *files.Service { return g.Files }, answer)
}

// withPart is for a route that a part of the gateway answers.
func withPart[Part, Request, Reply any](
	part func(*gateway.Gateway) Part, answer func(Part, context.Context, Request) (Reply, error),
) nodeAnswer[Request, Reply] {
	return func(ctx context.Context, n *node.Node, request Request) (reply Reply, err error) {
		if n.Gateway == nil {
			return reply, errNoGateway
		}
		return answer(part(n.Gateway), ctx, request)
	}
}

func streamFiles(
	serve func(*files.Service, http.ResponseWriter, *http.Request) error,
) func(Site, http.ResponseWriter, *http.Request) {
	return func(site Site, w http.ResponseWriter, r *http.Request) {
		n := site.Node
		err := errNoGateway
		if n.Gateway != nil {
			err = serve(site.files(), w, r)
		}
		if err != nil {
			refuse(w, blame(n, err))
		}
	}
}

// files are those of a node that has a gateway, for the request's author.
func (site Site) files() *files.Service {
	s := site.Node.Gateway.Files.As(site.accessKey())
	if site.isAmongMany {
		return s.InBatches()
	}
	return s
}

func keepTiles(ctx context.Context, site Site, made files.Made) (None, error) {
	if site.Node.Gateway == nil {
		return None{}, errNoGateway
	}
	return None{}, site.files().KeepTiles(ctx, made)
}

func listBuckets(ctx context.Context, n *node.Node, _ *object.Gateway, _ None) ([]files.Bucket, error) {
	buckets, err := n.Gateway.Files.Buckets(ctx)
	for i, b := range buckets {
		if !b.Owner.IsZero() {
			buckets[i].OwnerName = n.Roster.State().Name(b.Owner)
		}
	}
	return buckets, err
}

func onBucket(
	act func(*files.Service, context.Context, string) error,
) func(*files.Service, context.Context, BucketName) (None, error) {
	return func(s *files.Service, ctx context.Context, name BucketName) (None, error) {
		return None{}, act(s, ctx, name.Bucket)
	}
}

func (w work) planChange(ctx context.Context, c files.Change) (files.Planned, error) {
	if w.Gateway == nil {
		return files.Planned{}, errNoGateway
	}
	return w.Gateway.Files.PlanChange(ctx, c, w.steps)
}

func (w work) change(ctx context.Context, c files.Change) (files.Changed, error) {
	return w.Gateway.Files.As(w.accessKey).MakeChange(ctx, c, w.steps, w.progress)
}

func upload(s *files.Service, w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	var digest []byte
	if query.Has("digest") {
		digest, _ = hex.AppendDecode([]byte{}, []byte(query.Get("digest"))) // one that is spoilt matches no file
	}
	var date time.Time
	if milliseconds, err := strconv.ParseInt(query.Get("date"), 10, 64); err == nil {
		date = time.UnixMilli(milliseconds)
	}
	stored, err := s.Store(r.Context(), files.Upload{
		Path: files.Path{Bucket: query.Get("bucket"), Key: query.Get("key")},
		Body: r.Body, Size: r.ContentLength, Digest: digest, Date: date,
		Replace: query.Get("replace") == "true", Over: query.Get("over"),
	})
	if taken, ok := errors.AsType[files.Taken](err); ok {
		w.Header().Set("Taken-By", taken.ETag)
	}
	if err != nil {
		_, _ = io.Copy(io.Discard, r.Body) // a browser reads no refusal until it has sent everything
		return err
	}
	_ = json.NewEncoder(w).Encode(stored) // the caller has gone
	return nil
}

// tile replies with no bytes if none has been made.
func tile(s *files.Service, w http.ResponseWriter, r *http.Request) error {
	query, kind := r.URL.Query(), files.Thumbnail
	if query.Has("preview") {
		kind = files.Preview
	}
	found, err := s.Tile(r.Context(), files.Photo{Bucket: query.Get("bucket"), ETag: query.Get("etag")}, kind)
	if err != nil {
		return err
	}
	facts, err := json.Marshal(found.Facts)
	if err != nil {
		return err
	}
	w.Header().Set("Facts", string(facts))
	w.Header().Set("Content-Type", "image/jpeg")
	_, _ = w.Write(found.Picture) // the caller has gone
	return nil
}
