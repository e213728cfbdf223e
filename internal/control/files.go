package control

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/gateway"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
)

// uploadPath alone takes a body of any size.
const uploadPath = "/v1/files/content"

const (
	changePath = "/v1/files/change"
	// maxChange holds the longest keys of all the 200,000 items that the page shows of a folder.
	maxChange = 256 << 20
)

var (
	_ = post("/v1/files/buckets", Files, withObjects(listBuckets))
	_ = post("/v1/files/buckets/make", Files, withFiles(onBucket((*files.Service).MakeBucket)))
	_ = post("/v1/files/buckets/remove", Files, withFiles(onBucket((*files.Service).RemoveBucket)))
	_ = post("/v1/files/list", Files, withFiles((*files.Service).List))
	_ = post("/v1/files/usage", Files, withFiles((*files.Service).Usage))
	_ = job(changePath, Files, work.planChange, work.change)
	_ = streamAt(http.MethodPut, uploadPath, Files, streamFiles(upload))
	_ = streamAt(http.MethodGet, "/v1/files/thumbnail", Files, streamFiles(thumbnail))
	_ = streamAt(http.MethodPut, "/v1/files/thumbnail", Files, streamFiles(keepThumbnail))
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
			err = serve(n.Gateway.Files.As(site.accessKey()), w, r)
		}
		if err != nil {
			refuse(w, blame(n, err))
		}
	}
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
	stored, err := s.Store(r.Context(), files.Upload{
		Path: files.Path{Bucket: query.Get("bucket"), Key: query.Get("key")},
		Body: r.Body, Size: r.ContentLength, Digest: digest,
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

func photoOf(r *http.Request) files.Photo {
	return files.Photo{Bucket: r.URL.Query().Get("bucket"), ETag: r.URL.Query().Get("etag")}
}

// thumbnail replies with no bytes if none has been made.
func thumbnail(s *files.Service, w http.ResponseWriter, r *http.Request) error {
	data, err := s.Thumbnail(r.Context(), photoOf(r))
	if err == nil {
		w.Header().Set("Content-Type", "image/jpeg")
		_, _ = w.Write(data) // the caller has gone
	}
	return err
}

func keepThumbnail(s *files.Service, _ http.ResponseWriter, r *http.Request) error {
	return s.KeepThumbnail(r.Context(), photoOf(r), r.Body)
}
