package roster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// restInterval is the time between comparisons with a random neighbour. They only catch up a node
	// that missed the news, such as one that slept, and bound how long it honours a revoked device.
	restInterval = 5 * time.Second
	// eagerInterval applies while a node has news to repeat, or waits to be admitted.
	eagerInterval = time.Second
	// repeats is how often news is told again, since the telling is unreliable.
	repeats = 2
	// callTimeout lets a page cross a slow line, and keeps a stalling peer from holding a worker long.
	callTimeout = 20 * time.Second
	// pulls is how many peers are pulled from at once, so that one slow peer delays nothing.
	pulls = 3
	// maxWaiting bounds the peers that wait for a pull, or rest after one.
	maxWaiting = 64
	// quietPeriod is how long a peer is left alone after a pull from it that brought nothing.
	quietPeriod = 2 * time.Second

	buckets   = 256
	pageBytes = 256 << 10
	// maxPull is the most that one pull brings of motions and votes, and again of devices: several times
	// the roster of 4,000 members. maxPages ends a pull from a peer that never does.
	maxPull, maxPages = 32 << 20, 4096
)

// summary says what a node holds. A stranger adds the claim that would admit it.
type summary struct {
	Digest Hash   `cbor:"1,keyasint"`
	Claim  *Claim `cbor:"2,keyasint,omitempty"`
	// ShutOut tells a caller that it was revoked or expelled. It is hearsay, fit only for the log.
	ShutOut bool `cbor:"3,keyasint,omitempty"`
}

type pullRequest struct {
	Buckets []byte `cbor:"1,keyasint"` // eight bytes of each bucket's digest; empty for the charter too
	From    int    `cbor:"2,keyasint"`
	// After, if set, lets a page end within a bucket, and starts this one after an ID.
	After *Hash `cbor:"3,keyasint,omitempty"`
}

type pullReply struct {
	Charter    *Charter    `cbor:"1,keyasint,omitempty"`
	Anchor     Hash        `cbor:"2,keyasint"`
	Statements []Statement `cbor:"3,keyasint"`
	Next       int         `cbor:"4,keyasint"`
	Last       Hash        `cbor:"5,keyasint,omitzero"` // if the page ends within bucket Next
}

var (
	compareMethod = rpc.Typed[summary, summary]{Method: rpc.Method{
		ID: 1, Name: "roster.compare", Access: rpc.Anyone, MaxRequest: 1 << 10}}
	pullMethod = rpc.Typed[pullRequest, pullReply]{Method: rpc.Method{
		ID: 2, Name: "roster.pull", Access: rpc.Anyone, MaxRequest: 4 << 10}}
)

// GossipConfig is what a Gossip needs.
type GossipConfig struct {
	Store    *Store
	Endpoint rpc.Endpoint
	Network  interface{ Links() []mesh.Link }
	Log      *slog.Logger
}

// Gossip keeps a Store equal to its neighbours'. A node that learns something tells each neighbour
// its new digest, and those that differ pull. Only admitted devices may pull, and a stranger can add
// nothing but the claim that admits it.
type Gossip struct {
	GossipConfig
	changed chan struct{}
	unsaved chan struct{}
	differs chan news
	pulling chan struct{} // a semaphore
	changes *rate.Limiter // each costs a fold and a write, and one restless member could cause any number
	knocks  *rate.Limiter // each costs two signature checks

	warn, warnDisk rate.Sometimes
}

// news is a peer's digest.
type news struct {
	peer   identity.Key
	digest Hash
}

// NewGossip registers the roster's methods.
func NewGossip(c GossipConfig) *Gossip {
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	g := &Gossip{
		GossipConfig: c, changed: make(chan struct{}, 1), unsaved: make(chan struct{}, 1),
		differs: make(chan news, maxWaiting), pulling: make(chan struct{}, pulls),
		changes: rate.NewLimiter(1, 20), knocks: rate.NewLimiter(20, 20),
		warn: rate.Sometimes{Interval: time.Hour}, warnDisk: rate.Sometimes{Interval: time.Hour},
	}
	c.Store.Watch(func(View) {
		wake.Signal(g.changed)
		wake.Signal(g.unsaved)
	})
	compareMethod.Handle(c.Endpoint, g.onCompare)
	pullMethod.Handle(c.Endpoint, g.onPull)
	return g
}

func offer[T any](c chan T, v T) {
	select {
	case c <- v:
	default:
	}
}

// Run gossips until ctx ends.
func (g *Gossip) Run(ctx context.Context) error {
	var (
		workers sync.WaitGroup
		busy    = map[identity.Key]bool{}
		again   = map[identity.Key]news{}
		done    = make(chan identity.Key, maxWaiting)
		tell    = repeats // statements may have been added while the node was stopped
		timer   = time.NewTimer(eagerInterval / 4)
	)
	defer g.save()
	defer workers.Wait()
	defer timer.Stop()
	workers.Go(func() { g.keepSaved(ctx) })
	for {
		differs := g.differs
		if len(busy) == maxWaiting {
			differs = nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-g.changed:
			g.announce()
			tell = repeats
			timer.Reset(eagerInterval)
		case heard := <-differs:
			if busy[heard.peer] {
				again[heard.peer] = heard
				continue
			}
			busy[heard.peer] = true
			workers.Go(func() {
				if rest := g.catchUp(ctx, heard); rest > 0 {
					wake.After(ctx, rest)
				}
				done <- heard.peer
			})
		case peer := <-done:
			if heard, ok := again[peer]; ok {
				offer(g.differs, heard)
			}
			delete(busy, peer)
			delete(again, peer)
		case <-timer.C:
			if peer, ok := g.anyPeer(); ok {
				workers.Go(func() { g.compare(ctx, peer) })
				if tell > 0 {
					g.announce()
					tell--
				}
			}
			if _, admitted := g.Store.State().Device(g.Endpoint.Self()); tell > 0 || !admitted {
				timer.Reset(eagerInterval)
			} else {
				timer.Reset(restInterval)
			}
		}
	}
}

// keepSaved writes each change to disk, and tries again while it cannot.
func (g *Gossip) keepSaved(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.unsaved:
			if !g.save() {
				wake.After(ctx, restInterval)
				wake.Signal(g.unsaved)
			}
		}
	}
}

func (g *Gossip) save() (ok bool) {
	err := g.Store.save()
	if err != nil {
		g.warnDisk.Do(func() { g.Log.Warn("could not save the roster; its changes hold until this node stops", "error", err) })
	}
	return err == nil
}

// anyPeer picks a neighbour, admitted or not: this node's roster may be too old to know. In place of a
// stranger it picks any host half the time, so that strangers all around cannot keep news from it.
func (g *Gossip) anyPeer() (identity.Key, bool) {
	links, s := g.Network.Links(), g.Store.State()
	if len(links) == 0 {
		return identity.Key{}, false
	}
	peer := links[rand.IntN(len(links))].Key
	if _, admitted := s.Device(peer); !admitted && len(s.hosts) > 0 && rand.IntN(2) == 0 {
		peer = s.hosts[rand.IntN(len(s.hosts))].Key
	}
	return peer, true
}

func (g *Gossip) announce() {
	mine := summary{Digest: g.Store.State().digest}
	for _, link := range g.Network.Links() {
		compareMethod.Notify(g.Endpoint, link.Key, mine)
	}
}

func (g *Gossip) compare(ctx context.Context, peer identity.Key) {
	ctx, cancel := context.WithTimeout(ctx, restInterval)
	defer cancel()
	s := g.Store.State()
	mine := summary{Digest: s.digest}
	if !s.Known() {
		for _, e := range s.entries {
			if e.Claim != nil && e.Claim.Offer.Device == g.Endpoint.Self() {
				mine.Claim = e.Claim
			}
		}
	}
	theirs, err := compareMethod.Call(ctx, g.Endpoint, rpc.Call{To: peer, Class: pace.Control}, mine)
	if _, admitted := s.Device(peer); err == nil && admitted && theirs.ShutOut {
		g.warn.Do(func() {
			g.Log.Warn("a peer says that this device was revoked or its member expelled; ask a member to run `keyroute members`", "peer", peer.Short())
		})
	}
	if err == nil && theirs.Digest != (Hash{}) && theirs.Digest != g.Store.State().digest {
		offer(g.differs, news{peer, theirs.Digest})
	}
}

func (g *Gossip) onCompare(_ context.Context, from identity.Key, theirs summary) (summary, error) {
	s := g.Store.State()
	if _, known := s.Owner(from); !known && theirs.Claim != nil {
		c := theirs.Claim
		if c.Offer.Device == from && c.Home == (HomeID{}) && s.IsMember(c.Offer.Member) && s.speaksFor(c.Offer.Member, c.Recovery) && g.knocks.Allow() {
			if err := g.Store.merge(Statement{Claim: c}); err != nil {
				return summary{}, err
			}
			s = g.Store.State()
		}
	}
	if _, admitted := s.Device(from); !admitted {
		if _, removed := Laptop(s, from); removed {
			return summary{Digest: s.digest, ShutOut: true}, nil
		}
		_, known := s.Owner(from)
		return summary{ShutOut: known}, nil
	}
	if theirs.Digest != s.digest && theirs.Digest != (Hash{}) {
		offer(g.differs, news{from, theirs.Digest})
	}
	return summary{Digest: s.digest}, nil
}

// catchUp pulls from a peer, and returns how long to leave it alone.
func (g *Gossip) catchUp(ctx context.Context, heard news) time.Duration {
	g.pulling <- struct{}{}
	defer func() { <-g.pulling }()
	before := g.Store.State()
	if before.digest == heard.digest {
		return 0 // another neighbour was quicker
	}
	if err := g.pull(ctx, heard.peer, before); err != nil && ctx.Err() == nil {
		g.Log.Debug("could not fetch the roster", "peer", heard.peer.Short(), "error", err)
	}
	if g.Store.State() == before {
		return quietPeriod
	}
	return g.changes.Reserve().Delay()
}

// pull fetches every bucket that differs and adds them in one step, since a statement may count
// only through one in another bucket.
func (g *Gossip) pull(ctx context.Context, peer identity.Key, s *State) error {
	request, first, h := pullRequest{After: &Hash{}}, pullReply{}, newHaul(s, maxPull)
	if s.Known() {
		for b := range buckets {
			request.Buckets = append(request.Buckets, bucketDigest(s.bucket(b))...)
		}
	}
	for pages := 0; request.From < buckets; pages++ {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		body, err := g.Endpoint.Call(callCtx, rpc.Call{To: peer, Method: pullMethod.Method, Class: pace.Index, Body: codec.Marshal(request)})
		cancel()
		if err != nil {
			return err
		}
		var page pullReply
		if pages == maxPages || codec.Unmarshal(body, &page) != nil ||
			page.Next < request.From || page.Next == request.From && page.Last.Compare(*request.After) <= 0 {
			return errors.New("malformed roster")
		}
		if pages == 0 {
			first.Charter, first.Anchor = page.Charter, page.Anchor
		}
		if err := h.add(page.Statements); err != nil {
			return err
		}
		request.From, *request.After = page.Next, page.Last
	}
	if s.Known() {
		return g.Store.merge(h.statements()...)
	}
	if first.Charter == nil {
		return errors.New("the peer sent no charter")
	}
	return g.Store.add(first.Charter, first.Anchor, h.statements())
}

func (g *Gossip) onPull(_ context.Context, from identity.Key, request pullRequest) (pullReply, error) {
	s := g.Store.State()
	_, admitted := s.Device(from)
	if _, laptop := Laptop(s, from); !admitted && !laptop {
		return pullReply{}, rpc.ErrDenied
	}
	fresh, after := len(request.Buckets) != 8*buckets, *cmp.Or(request.After, &Hash{})
	reply := pullReply{Next: max(request.From, 0)}
	if fresh && request.From == 0 && after == (Hash{}) {
		reply.Charter, reply.Anchor = s.charter, s.settled.before
	}
	for size := 0; reply.Next < buckets && size < pageBytes; reply.Next++ {
		bucket := s.bucket(reply.Next)
		if !fresh && bytes.Equal(bucketDigest(bucket), request.Buckets[8*reply.Next:][:8]) {
			continue
		}
		for _, e := range bucket {
			if e.ID.Compare(after) <= 0 {
				continue
			}
			reply.Statements = append(reply.Statements, e.Statement)
			if size += len(codec.Marshal(e.Statement)); size >= pageBytes && request.After != nil {
				reply.Last = e.ID
				return reply, nil
			}
		}
	}
	return reply, nil
}

// bucket is the entries whose IDs start with the byte b.
func (s *State) bucket(b int) []entry {
	start := func(b int) int {
		return sort.Search(len(s.entries), func(i int) bool { return int(s.entries[i].ID[0]) >= b })
	}
	return s.entries[start(b):start(b+1)]
}

func bucketDigest(bucket []entry) []byte {
	digest := digestOf(bucket)
	return digest[:8]
}
