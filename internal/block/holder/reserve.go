package holder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// The reserve is the part of a disk past Limits.Writes, which is kept for repair. No block shows whether it is new or
// being repaired. So every block must pass as a write at the first host that its member does not control, and that
// host's word then admits it to the others' reserves.

const (
	// vouchTimeout is how long another holder may take to read its copy of a block.
	vouchTimeout = 5 * time.Second
	// A host asks how full a new block's other holders are about once for each lookShare of its disk that it fills.
	// It does so at random, so that a writer cannot pick the volume.
	lookShare = 1000
)

var errUnvouched = fmt.Errorf("%w: only its writer's own laptop has this block", block.ErrFull)

// seconded refuses a new block whose other copies could go nowhere but into reserves. An honest writer finds two
// holders with room by itself. A dishonest one would make do with this host, or claim room on its own laptop.
func (s *Server) seconded(
	ctx context.Context, view roster.View, member identity.Key, h block.Header, total int64,
) error {
	l := s.limits(view)
	if l.Homes <= placement.Copies { // among three homes none can be replaced, so no room is kept
		return nil
	}
	holders := placement.Holders(view, uint16(h.Volume), l.Gone)
	full := func(host roster.Device) bool { return s.disks.fill(host.Key) > quota.WriteLine(total) }
	enough := func() bool {
		return !slices.ContainsFunc(holders, full) || s.roomInTwo(view, member, holders, total, identity.Key{})
	}
	look := rand.Int64N(l.Self.Capacity/lookShare+1) < int64(h.Size)
	for _, host := range holders {
		if full(host) && !enough() { // it may have room by now
			s.compareFill(ctx, view, host.Key)
		} else if look {
			go s.compareFill(context.WithoutCancel(ctx), view, host.Key)
		}
	}
	if !enough() {
		return block.ErrFull
	}
	return nil
}

// roomInTwo reports whether two holders outside a member's home have lately had room for an upload. One is left out.
func (s *Server) roomInTwo(
	view roster.View, member identity.Key, holders []roster.Device, total int64, except identity.Key,
) bool {
	own, roomy := homeOf(view, member), 0
	for _, host := range holders {
		if host.Key != except && host.Home != own && s.disks.fill(host.Key) <= quota.WriteLine(total) {
			roomy++
		}
	}
	return roomy >= block.Quorum
}

// homeOf is the home where a member keeps a laptop, or zero. A member with two counts as two members.
func homeOf(view roster.View, member identity.Key) roster.HomeID {
	for _, hosts := range [][]roster.Device{view.Hosts(), view.Removed()} {
		if i := slices.IndexFunc(hosts, func(host roster.Device) bool { return host.Member == member }); i >= 0 {
			return hosts[i].Home
		}
	}
	return roster.HomeID{}
}

// onTrust is the account for a member's blocks that nobody vouched for. The store keeps its balance through restarts.
func onTrust(member identity.Key) identity.Key {
	member[0] = ^member[0]
	return member
}

// guardReserve decides whether a copy may take room here, and returns the account to charge.
func (s *Server) guardReserve(
	ctx context.Context, view roster.View, member, from identity.Key, request block.StoreRequest,
) (account identity.Key, err error) {
	l, h := s.limits(view), request.Header
	err = s.room(l, h.Size, true)
	if sender, known := roster.Laptop(view, from); known && sender.Member != member {
		if err != nil {
			s.warn(view, from)
		}
		return member, nil
	}
	if err == nil {
		err = s.seconded(ctx, view, member, h, max(request.Total, int64(h.Size)))
	}
	if err == nil || request.Total > 0 {
		return member, err
	}
	return s.repairs(ctx, view, member, h)
}

// repairs decides on a copy that could not pass as a write, and that may have come from its writer's own laptop.
func (s *Server) repairs(
	ctx context.Context, view roster.View, member identity.Key, h block.Header,
) (account identity.Key, err error) {
	l, own := s.limits(view), homeOf(view, member)
	// After a loss a member's own laptop may have the last copy of much: all that was written while only it and the
	// lost one were awake.
	if own == (roster.HomeID{}) || s.lostElsewhere(own) {
		return member, nil
	}
	// Otherwise it takes rot for a block to be down to that one.
	allowance := l.Margin()
	witnesses := placement.Succession(view, uint16(h.Volume), l.Gone)
	for place, host := range witnesses[:min(len(witnesses), placement.Copies+placement.Spares)] {
		if host.Home == own || host.Key == l.Self.Key {
			continue
		}
		switch has, answered := s.vouches(ctx, host.Key, h); {
		case has:
			s.warn(view, host.Key)
			return member, nil
		case !answered && place < placement.Copies: // it may vouch when it wakes, so half is kept for last copies
			allowance = l.Margin() / 2
		}
	}
	if keepsForGood(view, l, h.Volume, own) && s.cfg.Store.Room(onTrust(member)).Taken < allowance {
		return onTrust(member), nil
	}
	return member, errUnvouched
}

// keepsForGood reports whether this host holds a volume, whatever one home says of its own laptops. A host that
// handed blocks off would have its allowance back.
func keepsForGood(view roster.View, l quota.Limits, v block.Volume, home roster.HomeID) bool {
	gone := maps.Clone(l.Gone)
	maps.DeleteFunc(gone, func(key identity.Key, _ bool) bool {
		host, _ := view.Device(key)
		return host.Home == home
	})
	return slices.ContainsFunc(placement.Holders(view, uint16(v), gone), func(host roster.Device) bool {
		return host.Key == l.Self.Key
	})
}

func (s *Server) vouches(ctx context.Context, host identity.Key, h block.Header) (has, answered bool) {
	if s.contacts.Asleep(host) {
		return false, false
	}
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	_, err := s.Confirm(ctx, host, h)
	return err == nil, err == nil || errors.Is(err, block.ErrNotHeld)
}

// warn tells a host whose block takes some of this one's reserve, so that it starts no more like it.
func (s *Server) warn(view roster.View, host identity.Key) {
	go s.compareFill(context.Background(), view, host)
}
