package holder

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// limitsLife is how long a host's limits are used before they follow the verdicts again.
const limitsLife = time.Second

// limitsCache saves a pass over the roster for each block.
type limitsCache struct {
	mu        sync.Mutex
	outlook   Outlook
	placement roster.Hash
	at        time.Time
	limits    quota.Limits
}

// Outlook is what repair knows of other hosts.
type Outlook interface {
	// Gone is the hosts that are gone for good, so that their copies fall to the others.
	Gone() placement.Gone
	// Lost lists the laptops that were lost, or whose disks were, so lately that repair may not be over.
	Lost() []roster.Device
	// Lacking is the bytes that this host has yet to fetch.
	Lacking() int64
	// Corroborate says why this host must not take a block that is not Final, if so. source is zero if it is not known.
	Corroborate(ctx context.Context, source identity.Key, h block.Header) error
}

// SetOutlook sets whom to ask. Until then no host counts as lost.
func (s *Server) SetOutlook(o Outlook) {
	s.cached.mu.Lock()
	defer s.cached.mu.Unlock()
	s.cached.outlook = o
}

// corroborate is Outlook.Corroborate, for a block that needs it.
func (s *Server) corroborate(ctx context.Context, source identity.Key, h block.Header) error {
	s.cached.mu.Lock()
	o := s.cached.outlook
	s.cached.mu.Unlock()
	if h.Final() || o == nil {
		return nil
	}
	if held, err := s.cfg.Store.Header(h.Ref); err == nil && held.SameBytes(h) {
		return nil
	}
	return o.Corroborate(ctx, source, h)
}

// lostElsewhere reports whether another home than this one has lately lost a laptop.
func (s *Server) lostElsewhere(home roster.HomeID) bool {
	s.cached.mu.Lock()
	o := s.cached.outlook
	s.cached.mu.Unlock()
	return o != nil && slices.ContainsFunc(o.Lost(), func(host roster.Device) bool { return host.Home != home })
}

func (s *Server) limits(view roster.View) quota.Limits {
	c := &s.cached
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.placement != view.Placement() || time.Since(c.at) > limitsLife {
		var gone placement.Gone
		if c.outlook != nil {
			gone = c.outlook.Gone()
		}
		self, _ := view.Device(s.cfg.Secret.Key())
		c.limits = quota.LimitsOf(view, self, gone).WithSleepers(s.contacts.Asleep)
		if c.outlook != nil {
			c.limits = c.limits.WhileRepairing(c.outlook.Lacking(), c.outlook.Lost())
		}
		c.placement, c.at = view.Placement(), time.Now()
	}
	return c.limits.Under(view).OnDisk(s.cfg.Store.Disk())
}
