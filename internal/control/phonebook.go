package control

// The phones outlast a restart. Their file is among the node's kept ones, so that no restored backup can bring a
// revoked phone back.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/wake"
)

// listenEvery is how soon a phone is served once this device is on its network. At boot it often is not yet.
const listenEvery = 15 * time.Second

// pairing is all that a phone knows this device by.
type pairing struct {
	Name        string
	Address     Address
	Certificate []byte
	Key         []byte // in PKCS #8
}

type phone struct {
	pairing
	used    bool    // its link has been followed
	revoked bool    // it is neither served nor stored again
	server  *Server // nil until its address can be had
}

func (p *phone) close() {
	if p.server != nil {
		_ = p.server.http.Close() // it has no state to lose
	}
}

type phones struct {
	mu    sync.Mutex
	added []*phone
}

// save stores those that are in use. The caller holds the lock.
func (all *phones) save(dir string) error {
	var pairings []pairing
	for _, p := range all.added {
		if p.used && !p.revoked {
			pairings = append(pairings, p.pairing)
		}
	}
	return nodestate.In(dir).Write(config.PhonesFile, codec.Marshal(pairings))
}

func (all *phones) load(dir string) error {
	data, err := nodestate.In(dir).Read(config.PhonesFile)
	if err != nil {
		return err
	}
	var pairings []pairing
	if err := codec.Unmarshal(data, &pairings); err != nil {
		return err
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range pairings {
		all.added = append(all.added, &phone{pairing: p, used: true})
	}
	return nil
}

// serve serves the stored phones until ctx ends.
func (all *phones) serve(ctx context.Context, site Site) {
	err := all.load(site.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		site.Node.Log.Warn("the phones must be added again", "error", err)
	}
	for ctx.Err() == nil {
		if all.isEmpty() || site.Node.AwaitKeys(ctx) == nil {
			all.listen(ctx, site)
			wake.After(ctx, listenEvery)
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range all.added {
		p.close()
	}
}

func (all *phones) isEmpty() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.added) == 0
}

func (all *phones) listen(ctx context.Context, site Site) {
	if nodestate.CheckOriginal(site.Dir) != nil { // one may have been revoked since the copy was made
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range all.added {
		if p.server == nil && !p.revoked {
			_ = all.listenFor(ctx, site, p) // the page shows that it is not served
		}
	}
}

func (all *phones) noteUsed(site Site, p *phone) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p.used = true
	if err := all.save(site.Dir); err != nil {
		site.Node.Log.Warn("a phone must be added again after the next start", "error", err)
	}
}

// revoke leaves a phone in the list if it would be back after a restart.
func (all *phones) revoke(dir string, which func(*phone) bool) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	i := slices.IndexFunc(all.added, which)
	if i < 0 {
		return nil
	}
	p := all.added[i]
	p.revoked = true
	p.close()
	if p.used {
		if err := all.save(dir); err != nil {
			return fmt.Errorf("it is shut out only until the next start, so revoke it again: %w", err)
		}
	}
	all.added = slices.Delete(all.added, i, i+1)
	return nil
}
