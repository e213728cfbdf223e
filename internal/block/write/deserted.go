package write

// Holders are tried one after another, so two that sleep would cost a block one time-out after another. A small object
// has under a second to spare. So once it is late, all its holders are watched at once, and it leaves a volume that
// they have deserted as soon as there is another.

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// A small object's holders are watched after lateBlock. One that ignores a ping for goneAfter is taken to have gone.
const lateBlock, goneAfter = 200 * time.Millisecond, 400 * time.Millisecond

// desertedError has the hosts that will stand in, or nil if another volume has been found.
type desertedError struct{ standIns *choice }

func (desertedError) Error() string { return "only one of the volume's holders answers" }

// storeInVolume has other hosts stand in if a volume's holders fail a block. One of them may have kept it, and a block
// that then went to another volume would leave that copy behind for as long as its object lives.
func (u *upload) storeInVolume(ctx context.Context, p *lane, ch *choice, b block.Block, s *sending) error {
	err := u.storeUnlessDeserted(ctx, p, ch, b, s)
	if err == nil || ctx.Err() != nil || errors.Is(err, block.ErrBusy) || noRoom(err) || p.fixed != nil {
		return err
	}
	var standIns *choice
	if deserted, early := errors.AsType[desertedError](err); early {
		standIns = deserted.standIns
	} else {
		standIns = u.findStandIns(ctx, ch)
	}
	if standIns == nil {
		return err
	}
	ch.broken.Store(true) // later blocks go elsewhere
	return u.storePatiently(ctx, standIns, b, s)
}

// findStandIns returns nil unless some of a volume's holders are silent, one still answers, and a further host agrees in time.
func (u *upload) findStandIns(ctx context.Context, failed *choice, gone ...identity.Key) *choice {
	c := u.writer
	var silent []identity.Key
	for _, host := range failed.holders {
		if slices.Contains(gone, host.Key) || c.contacts.Doubted(host.Key) {
			silent = append(silent, host.Key)
		}
	}
	isNew := func(host roster.Device) bool {
		return !slices.Contains(failed.holders, host) && !c.contacts.Doubted(host.Key)
	}
	plan := placement.Ranking(c.cfg.Roster.Current(), uint16(failed.volume), nil, placement.Copies+placement.Spares)
	if len(silent) == 0 || len(silent) == len(failed.holders) || !slices.ContainsFunc(plan, isNew) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeOverdue)
	defer cancel()
	ch, err := c.choose(ctx, &lane{fixed: &failed.volume, silent: silent}, nil, u.size, false)
	if err != nil || !slices.ContainsFunc(ch.holders, isNew) {
		return nil
	}
	return ch
}

// storeUnlessDeserted is storePatiently, but gives up early on deserted holders.
func (u *upload) storeUnlessDeserted(ctx context.Context, p *lane, ch *choice, b block.Block, s *sending) error {
	if !u.small() {
		return u.storePatiently(ctx, ch, b, s)
	}
	storing, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	began := time.Now()
	defer time.AfterFunc(lateBlock, func() {
		if standIns, found := u.awaitReplacement(storing, p, ch, began); found {
			leave(desertedError{standIns})
		}
	}).Stop()
	err := u.storePatiently(storing, ch, b, s)
	if deserted, early := errors.AsType[desertedError](context.Cause(storing)); err != nil && early {
		return deserted
	}
	return err
}

// awaitReplacement reports whether the volume has been deserted, and still is when stand-ins, or else two holders of
// another, have agreed. The block's attempts go on until then, so nothing is lost if the holders were only slow, or no other volume is better.
func (u *upload) awaitReplacement(ctx context.Context, p *lane, ch *choice, began time.Time) (standIns *choice, found bool) {
	c, watches := u.writer, map[identity.Key]*contact.Watch{}
	for _, host := range ch.holders {
		watches[host.Key] = c.contacts.Watch(host.Key, began)
	}
	gone := deserters(ctx, watches)
	for ; gone == nil; gone = deserters(ctx, watches) {
		if !wake.After(ctx, contact.WatchEvery) {
			return nil, false
		}
	}
	for _, host := range gone {
		c.cfg.Endpoint.Health().Missed(host)
	}
	if standIns = u.findStandIns(ctx, ch, gone...); standIns != nil {
		return standIns, deserters(ctx, watches) != nil
	}
	// This search is not the lane's. If the attempts fail, the block gets a new one, with all its time.
	next, err := c.choose(ctx, p, ch, u.size, false)
	if err != nil || next.volume == ch.volume || deserters(ctx, watches) == nil {
		return nil, false
	}
	c.recent.set(next, ch)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current = next
	return nil, true
}

// deserters returns the holders that have gone, if just one still answers. If none does, the fault is more likely in
// this device's own line.
func deserters(ctx context.Context, watches map[identity.Key]*contact.Watch) (gone []identity.Key) {
	answering := 0
	for host, w := range watches {
		switch ignored := w.Ignored(ctx); {
		case ignored >= goneAfter:
			gone = append(gone, host)
		case ignored < goneAfter/2:
			answering++
		}
	}
	if answering != 1 || len(gone) != len(watches)-1 {
		return nil
	}
	return gone
}
