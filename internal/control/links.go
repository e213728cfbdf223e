package control

// A browser sends no token for a picture, a film or a download, and a cookie would go to every port of this machine.
// So each of those has a signed link. It stays in the browser's list of downloads, and so opens nothing else, and ends.

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"time"

	"keyroute.example/keyroute/internal/admit/lobby"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	linkPath = "/v1/files/fetch"
	// A film may be paused for hours. A folder's link names no version, and need only last until its download begins.
	fileLinkLife   = 12 * time.Hour
	folderLinkLife = time.Minute
	// maxChoices is how many of the latest links to some chosen files work.
	maxChoices = 8
)

var errDeadLink = &Error{
	Status: http.StatusForbidden, Message: "this link has ended. Open the file again from the page",
}

var (
	_ = Declare(makeLinkPath, Files, makeLink)
	_ = declare(http.MethodGet, linkPath, Anyone, followLink)
)

type link struct {
	Download files.Download
	Until    int64
	Choice   string // names the download's chosen files, which the server remembers
	Group    identity.Key
}

func (a Address) signLink(encoded string) string { return sign(a.Secret, "link to "+encoded) }

func makeLink(ctx context.Context, site Site, d files.Download) (string, error) {
	if site.Node == nil {
		return "", ErrNotRunning
	}
	if err := d.Check(); err != nil {
		return "", err
	}
	choice := ""
	if len(d.Chosen) > 0 {
		choice = rand.Text()
		site.server.choices.Add(choice, d.Chosen)
	}
	life := fileLinkLife
	if d.IsFolder() {
		life = folderLinkLife
	} else if d.ETag == "" {
		file, err := withFiles((*files.Service).Stat)(ctx, site.Node, d.Path)
		if err != nil {
			return "", err
		}
		d.ETag = file.ETag
	}
	encoded := base64.RawURLEncoding.EncodeToString(codec.Marshal(link{d, time.Now().Add(life).Unix(), choice, site.Group}))
	return linkPath + "?link=" + encoded + "&signature=" + site.server.address.signLink(encoded), nil
}

func (a Address) readLink(r *http.Request) (l link, _ error) {
	encoded, signature := r.URL.Query().Get("link"), r.URL.Query().Get("signature")
	if !hmac.Equal([]byte(signature), []byte(a.signLink(encoded))) {
		return l, errDeadLink
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || codec.Unmarshal(data, &l) != nil || time.Now().Unix() > l.Until {
		return l, errDeadLink
	}
	return l, nil
}

func followLink(site Site, w http.ResponseWriter, r *http.Request) {
	l, err := site.server.address.readLink(r)
	if err == nil {
		site, err = site.For(l.Group)
	}
	if err != nil {
		refuse(w, err)
		return
	}
	l.Download.Chosen, _ = site.server.choices.Get(l.Choice)
	if l.Choice != "" && l.Download.Chosen == nil {
		refuse(w, errDeadLink)
		return
	}
	lobby.LetIn(r.Context())
	serve := func(s *files.Service, w http.ResponseWriter, r *http.Request) error { return s.Serve(w, r, l.Download) }
	streamFiles(serve)(site, w, r) // only a running node signs links
}
