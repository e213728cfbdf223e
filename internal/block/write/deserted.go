package write

// Holders are tried one after another, so two that sleep would cost a block one time-out after another. A small object
// has under a second to spare. So once it is late, all its holders are watched at once, and it leaves a volume that
// they have deserted as soon as there is another.

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// A small object's holders are watched after lateBlock. One that ignores a ping for goneAfter is taken to have gone.
const lateBlock, goneAfter = 200 * time.Millisecond, 400 * time.Millisecond

var errDeserted = errors.New("only one of the volume's holders answers")

// storeUnlessDeserted is storePatiently, but gives up early on a deserted volume.
func (u *upload) storeUnlessDeserted(ctx context.Context, p *lane, ch *choice, b block.Block, s *sending) error {
	if !u.small() {
		return u.storePatiently(ctx, ch, b, s)
	}
	storing, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	began := time.Now()
	defer time.AfterFunc(lateBlock, func() {
		if u.awaitReplacement(storing, p, ch, began) {
			leave(errDeserted)
		}
	}).Stop()
	err := u.storePatiently(storing, ch, b, s)
	if err != nil && errors.Is(context.Cause(storing), errDeserted) {
		return errDeserted
	}
	return err
}

// awaitReplacement reports whether the volume has been deserted, and still is when two holders of another have agreed.
// The block's attempts go on until then, so nothing is lost if the holders were only slow, or no other volume is better.
func (u *upload) awaitReplacement(ctx context.Context, p *lane, ch *choice, began time.Time) bool {
	c, watches := u.writer, map[identity.Key]*contact.Watch{}
	for _, host := range ch.holders {
		watches[host.Key] = c.contacts.Watch(host.Key, began)
	}
	gone := deserters(ctx, watches)
	for ; gone == nil; gone = deserters(ctx, watches) {
		if !wake.After(ctx, contact.WatchEvery) {
			return false
		}
	}
	for _, host := range gone {
		c.cfg.Endpoint.Health().Missed(host)
	}
	// This search is not the lane's. If the attempts fail, the block gets a new one, with all its time.
	next, err := c.choose(ctx, p, ch, u.size, false)
	if err != nil || next.volume == ch.volume || deserters(ctx, watches) == nil {
		return false
	}
	c.recent.set(next, ch)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current = next
	return true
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
