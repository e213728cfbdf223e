package write

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// otherGroups is how many groups are drawn at random, once the member's own have no room.
	otherGroups = 3
	// A group is taken once so many of its volumes are ready. The rest are waited for by their own slices.
	enoughReady = block.Slices * 3 / 4
	// A group has no room if over so many of its volumes' holders refuse. Other hosts stand in for fewer.
	mostRefusing = block.Slices * placement.Copies / 3
)

// stripes writes an upload to one group. A slice has no other volume to go to, so stand-ins take it where its holders
// cannot.
type stripes struct {
	*upload
	group placement.Group
	rows  int

	mu     sync.Mutex
	lanes  map[block.Volume]*lane
	cloned map[block.ID]bool
}

// Stripes implements Upload.
func (u *upload) Stripes(ctx context.Context) block.Stripes {
	view := u.writer.cfg.Roster.Current()
	member, known := view.Owner(u.writer.cfg.Secret.Key())
	if !known || !placement.Stripes(view) {
		return nil
	}
	groups := placement.OwnGroups(view, member, u.partition)
	placement.SteerGroups(view, groups)
	// The draws are the same for the whole bucket, so that it stays on few groups.
	draws := rand.New(rand.NewChaCha8([32]byte(append(member[2:], byte(u.partition>>8), byte(u.partition)))))
	for range otherGroups {
		groups = append(groups, placement.Group(draws.IntN(placement.Groups)))
	}
	for _, g := range groups {
		switch s, err := u.tryGroup(ctx, view, g); {
		case err == nil:
			return s
		case !noRoom(err): // the other groups would take as long to fail
			return nil
		}
	}
	u.writer.count("no_group")
	return nil
}

// StripesIn implements Upload.
func (u *upload) StripesIn(first block.Volume) block.Stripes {
	return u.newStripes(u.writer.cfg.Roster.Current(), placement.GroupOf(uint16(first)))
}

func (u *upload) newStripes(view roster.View, g placement.Group) *stripes {
	large := *u
	large.whole = false // what speeds an object of one block is not for slices, however short
	return &stripes{
		upload: &large, group: g, rows: min(placement.CircleOf(view, g, nil).Rows, block.MaxRows),
		lanes: map[block.Volume]*lane{}, cloned: map[block.ID]bool{},
	}
}

// tryGroup asks a group's holders whether they take the upload.
func (u *upload) tryGroup(ctx context.Context, view roster.View, g placement.Group) (_ *stripes, err error) {
	var holders []roster.Device
	for i := range block.Slices {
		holders = append(holders, placement.Holders(view, g.Volume(i), nil)...)
	}
	crowded := func() bool {
		willing := slices.DeleteFunc(slices.Clone(holders), func(host roster.Device) bool {
			return noRoom(u.writer.contacts.Refusal(host.Key))
		})
		return len(holders)-len(willing) > mostRefusing
	}
	if crowded() {
		return nil, block.ErrFull
	}
	trial := *u
	var abandon context.CancelFunc
	trial.ctx, abandon = context.WithCancel(u.ctx)
	defer func() {
		if err != nil {
			abandon()
		}
	}()
	s, ready := trial.newStripes(view, g), make(chan error, block.Slices)
	for i := range block.Slices {
		go func() {
			_, err := s.volume(trial.ctx, s.lane(block.Volume(g.Volume(i))))
			ready <- err
		}()
	}
	for n := 0; n < enoughReady && err == nil; {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case err = <-ready:
			n++
		case <-time.After(choiceReview):
		}
		if crowded() {
			err = block.ErrFull
		}
	}
	return s, err
}

func (s *stripes) lane(v block.Volume) *lane {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lanes[v] == nil {
		s.lanes[v] = &lane{fixed: &v}
	}
	return s.lanes[v]
}

// First implements Stripes.
func (s *stripes) First() block.Volume { return block.Volume(s.group.Volume(0)) }

func (s *stripes) signer(generation uint64) stripe.Signer {
	return stripe.Signer{Writer: s.writer.cfg.Secret, Key: s.key, Generation: generation}
}

// Cut implements Stripes.
func (s *stripes) Cut(number uint32, generation uint64, sealed ...[]byte) []block.Block {
	at := stripe.Stripe{ID: block.StripeID(s.partition, s.key.ID, number), Group: s.group}
	s.prepare(s.lane(at.Manifest().Volume))
	for _, run := range sealed {
		at.Size += len(run)
	}
	blocks := s.signer(generation).Sign(at, stripe.Deal(sealed...), s.rows)
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(blocks, func(b block.Block) bool { return s.cloned[b.ID] })
}

// Put implements Stripes.
func (s *stripes) Put(ctx context.Context, blocks ...block.Block) error {
	size := 0
	for _, b := range blocks {
		size += b.Size
	}
	turn, err := s.request.Take(ctx, size)
	if err != nil {
		return err
	}
	line := &sending{Turn: turn, size: size}
	puts, ctx := errgroup.WithContext(ctx)
	for _, b := range blocks {
		puts.Go(func() error {
			_, err := s.place(ctx, s.lane(b.Volume), func(block.Volume) block.Block { return b }, line)
			return err
		})
	}
	err = puts.Wait()
	turn.End(err == nil)
	return err
}

// Clone implements Stripes.
func (s *stripes) Clone(ctx context.Context, source block.ID, size int, number uint32, generation uint64) (whole bool, _ error) {
	from, err := s.writer.manifest(ctx, stripe.Stripe{ID: source, Group: s.group}.Manifest())
	// Readers never see a manifest, so one that leaves slices out would spoil only the copy, and nobody would notice.
	if err != nil || from.Size != size {
		return false, ctx.Err()
	}
	signer := s.signer(generation)
	twin := signer.Twin(from, block.StripeID(s.partition, s.key.ID, number))
	s.prepare(s.lane(twin.Manifest().Volume))
	failures := make([]error, len(twin.Slices))
	var cloning sync.WaitGroup
	for i, h := range twin.Slices {
		cloning.Go(func() {
			failures[i] = s.writer.Clone(ctx, block.Twin{
				Source: from.Slice(i), Header: &from.Slices[i], ID: h.ID, Key: &s.key, Generation: generation,
				Total: s.size, Begins: number == 0,
			})
			s.mu.Lock()
			defer s.mu.Unlock()
			s.cloned[h.ID] = failures[i] == nil
		})
	}
	cloning.Wait()
	if errors.Join(failures...) != nil {
		return false, ctx.Err()
	}
	return true, s.Put(ctx, signer.Block(twin))
}

// fixed is best for a lane that has only one volume. A busy host is waited for, as a stand-in costs a copy.
func (s *chooser) fixed(volume block.Volume, now time.Time) (block.Volume, []roster.Device) {
	hosts := placement.Takers(s.view, uint16(volume), placement.Reach, func(host identity.Key) placement.Standing {
		if s.writer.contacts.Refusal(host) != nil || s.away(host, now) || slices.Contains(s.silent, host) {
			return placement.Away
		}
		return placement.Usable
	})
	if hosts == nil { // they are asked again, and their answers say why there is no volume
		hosts = placement.Holders(s.view, uint16(volume), nil)
	}
	return volume, hosts
}
