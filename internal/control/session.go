package control

// How a browser gets in. docs/contributors/page.md argues the whole design.

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"maps"
	"net/http"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/page"
)

// passLife is how long an unused link to the page works.
const passLife = time.Hour

var (
	errSpentPass = &Error{Status: http.StatusGone, Message: "this link has been used already, or is too old"}
	errNoPage    = errors.New("this node has no page")
	errImpostor  = errors.New("another program answers at the node's address")
)

var (
	_ = declare(http.MethodGet, page.Path, Anyone, plain(page.Handler()))
	_ = declare(http.MethodGet, "/{$}", Anyone, plain(http.RedirectHandler(page.Path, http.StatusFound)))

	newPass = Declare("/v1/page/link", Everything, func(_ context.Context, site Site, _ None) (string, error) {
		return site.server.newLink(), nil
	})
	_     = Declare("/v1/page/enter", Anyone, enter)
	prove = Declare("/v1/prove", Anyone, func(_ context.Context, site Site, c challenge) (string, error) {
		return site.server.address.answer(c), nil
	})
)

func (s *Server) newLink() string { return s.address.URL + page.Path + "#pass=" + s.passes.issue() }

// passes are the links to the page that have not been used. A link stays in a browser's history, and in the terminal
// that printed it. So it holds no token, but a pass that is swapped for one once.
type passes struct {
	mu     sync.Mutex
	issued map[[sha256.Size]byte]time.Time // by hash, so that the time of a look-up tells nothing
}

func (p *passes) issue() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.issued == nil {
		p.issued = map[[sha256.Size]byte]time.Time{}
	}
	maps.DeleteFunc(p.issued, func(_ [sha256.Size]byte, at time.Time) bool { return time.Since(at) > passLife })
	pass := rand.Text()
	p.issued[sha256.Sum256([]byte(pass))] = time.Now().Round(0) // by the wall clock, which also counts sleep
	return pass
}

func (p *passes) spend(pass string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	hash := sha256.Sum256([]byte(pass))
	at, issued := p.issued[hash]
	delete(p.issued, hash)
	return issued && time.Since(at) <= passLife
}

// session is what a page keeps until its tab is closed.
type session struct {
	Token    string `json:"token"`
	ProofKey string `json:"proof_key"`
}

func enter(_ context.Context, site Site, pass string) (session, error) {
	s := site.server
	if !s.passes.spend(pass) {
		return session{}, errSpentPass
	}
	s.entered()
	return session{Token: s.address.TokenFor(s.most), ProofKey: s.address.proofKey("page")}, nil
}

// challenge asks the node to prove itself. Once it has stopped, any user of the machine can take its port.
type challenge struct {
	Asker string `json:"asker"`
	Nonce string `json:"nonce"`
}

// proofKey is not made from the token, as a command sends that to whoever has the port. Pages and commands have
// different keys, as a page that is reloaded from an impostor hands its own over.
func (a Address) proofKey(asker string) string { return sign(a.Secret, "proof for "+asker) }

func (a Address) answer(c challenge) string { return sign(a.proofKey(c.Asker), c.Nonce) }

func sign(key, message string) string {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(message))
	return hex.EncodeToString(mac.Sum(nil))
}

// LinkToPage returns a link that opens the members' page once. It fails with ErrNotRunning unless the node proves that
// it is the one which wrote the address file. The member will type their phrase into that page.
func (c *Client) LinkToPage(ctx context.Context) (string, error) {
	if c.Secret == "" {
		return "", cmp.Or(c.Ready(ctx), errNoPage)
	}
	asked := challenge{Asker: "command", Nonce: rand.Text()}
	stranger := &Client{Address: Address{URL: c.URL}, HTTP: c.HTTP}
	answer, err := prove.Call(ctx, stranger, asked)
	if err == nil && !hmac.Equal([]byte(answer), []byte(c.answer(asked))) {
		err = errImpostor
	}
	if err != nil {
		return "", errors.Join(ErrNotRunning, err)
	}
	return newPass.Call(ctx, c, None{})
}
