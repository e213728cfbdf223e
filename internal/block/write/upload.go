package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// maxVolumeTries is how many volumes may fail one block.
	maxVolumeTries = 8
	// maxUpgrades is how often an object leaves a volume that still has two holders for one that has
	// three. Each volume more is another chance of a missing piece at night.
	maxUpgrades = 3
)

// choice is a volume that is being written to.
type choice struct {
	volume    block.Volume
	placement roster.Hash
	holders   []roster.Device
	made      time.Time
	full      bool        // every holder was usable then
	limit     statedQueue // that its blocks would have met then
	broken    atomic.Bool

	mu   sync.Mutex
	sent [layout.Copies]time.Duration // each holder's stated queue, and the work sent to it since
}

// lane is one of the volumes among which an object's blocks take turns. It becomes another if that one fails.
type lane struct {
	affinity block.UploadID
	backup   *backupTurn    // nil unless the object belongs in one of the member's own volumes
	fixed    *block.Volume  // the only volume that will do, if there is one
	silent   []identity.Key // holders of that one which are not waited for
	blocks   int64          // dealt to it; its spread's lock guards this

	mu       sync.Mutex
	current  *choice
	likely   *choice // to consider first, while there is no current one
	choosing *choosing
	upgrades int
}

// choosing is a search for a volume that several blocks may wait for.
type choosing struct {
	done   chan struct{}
	choice *choice
	err    error
}

type upload struct {
	writer    *Writer
	ctx       context.Context
	partition uint16
	key       block.UploadKey
	size      int64
	whole     bool // it is an object, and no part of one
	lanes     []*lane
	request   *admit.Request     // nil if its blocks take no turns
	onSending func(block.Volume) // may be nil
}

// NewUpload implements Blocks.
func (c *Writer) NewUpload(ctx context.Context, partition uint16, key block.UploadKey, affinity block.UploadID, size int64) block.Upload {
	return c.newUpload(ctx, partition, key, affinity, size, false)
}

func (c *Writer) newUpload(ctx context.Context, partition uint16, key block.UploadKey, affinity block.UploadID, size int64, private bool) block.Upload {
	u := &upload{writer: c, ctx: ctx, partition: partition, key: key, size: size, whole: key.ID == affinity}
	newSpread := func() *spread {
		s := &spread{affinity: affinity, inParts: !u.whole}
		// Small ones are safe enough with spare copies. Where uploads are striped, own groups take the place of own volumes.
		if private && !u.small() && !placement.Stripes(c.cfg.Roster.Current()) {
			s.backup = c.nextTurn(partition)
		}
		return s
	}
	var s *spread
	if u.whole {
		s = newSpread()
	} else {
		s = getOrAdd(c.placements, affinity, newSpread)
	}
	u.lanes = s.deal(size)
	first := u.lanes[0]
	if u.small() {
		first.current, first.likely = c.join(size)
	}
	u.prepare(first)
	return u
}

// TakeTurns implements Upload.
func (u *upload) TakeTurns(place *admit.Request) { u.request = place }

// WhenSending implements Upload.
func (u *upload) WhenSending(note func(block.Volume)) { u.onSending = note }

// Reachable implements Upload.
func (u *upload) Reachable(ctx context.Context) error {
	p := u.lanes[0]
	p.mu.Lock()
	current := p.current
	p.mu.Unlock()
	_, err := u.writer.choose(ctx, &lane{affinity: p.affinity}, current, 1, false)
	return err
}

// small reports whether the upload is a whole object of one block.
func (u *upload) small() bool {
	return u.whole && u.size >= 0 && u.size <= block.MaxSize
}

// usable counts the holders of a choice that are thought to take blocks.
func (c *Writer) usable(ch *choice) (n int) {
	if ch.broken.Load() {
		return 0
	}
	for _, host := range ch.holders {
		n += boolInt(!c.contacts.Doubted(host.Key))
	}
	return n
}

// prepare returns the volume to use now, or else the search for one.
func (u *upload) prepare(p *lane) (*choice, *choosing) {
	c := u.writer
	p.mu.Lock()
	defer p.mu.Unlock()
	current := p.current
	if current != nil && (current.broken.Load() || current.placement != c.cfg.Roster.Current().Placement()) {
		current = nil
	}
	// Blocks go on flowing to a volume that has lost a holder while a better one is sought.
	upgrade := current != nil && current.full && p.upgrades < maxUpgrades && c.usable(current) < len(current.holders)
	if p.choosing == nil && (current == nil || upgrade) {
		p.upgrades += boolInt(upgrade)
		p.choosing = &choosing{done: make(chan struct{})}
		go u.choose(p, p.choosing, p.current)
	}
	return current, p.choosing
}

func (u *upload) choose(p *lane, search *choosing, previous *choice) {
	c := u.writer
	search.choice, search.err = c.choose(u.ctx, p, cmp.Or(previous, p.likely), u.size, previous == nil && u.hasty())
	if search.err == nil && u.small() {
		c.recent.set(search.choice, p.likely)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.choosing = nil; search.err == nil {
		p.current = search.choice
	}
	close(search.done)
}

// Put implements Upload.
func (u *upload) Put(ctx context.Context, seq uint32, generation uint64, data []byte) (block.Volume, error) {
	if len(data) > block.MaxSize {
		return 0, fmt.Errorf("a block holds at most %d bytes", block.MaxSize)
	}
	id := block.ID{Partition: u.partition, Upload: u.key.ID, Seq: seq}
	p := u.lanes[seq%uint32(len(u.lanes))]
	if _, err := u.volume(ctx, p); err != nil { // an outage is told at once, and not turn by turn
		return 0, err
	}
	turn, err := u.request.Take(ctx, len(data))
	if err != nil {
		return 0, err
	}
	sign := func(v block.Volume) block.Block {
		return u.key.Sign(u.writer.cfg.Secret, block.Ref{ID: id, Volume: v}, generation, data)
	}
	volume, err := u.place(ctx, p, sign, &sending{Turn: turn, size: len(data)})
	turn.End(err == nil)
	return volume, err
}

// PutIn implements Upload.
func (u *upload) PutIn(ctx context.Context, volume block.Volume, seq uint32, generation uint64, data []byte) error {
	turn, err := u.request.Take(ctx, len(data))
	if err != nil {
		return err
	}
	ref := block.Ref{ID: block.ID{Partition: u.partition, Upload: u.key.ID, Seq: seq}, Volume: volume}
	b, s := u.key.Sign(u.writer.cfg.Secret, ref, generation, data), &sending{Turn: turn, size: len(data)}
	err = block.ErrNoVolume
	for try := 0; try < maxVolumeTries && err != nil && ctx.Err() == nil; try++ { // hosts that fail become doubted
		hosts := placement.Ranking(u.writer.cfg.Roster.Current(), uint16(volume), nil, placement.Reach)
		hosts = slices.DeleteFunc(hosts, func(host roster.Device) bool { return u.writer.contacts.Doubted(host.Key) })
		if len(hosts) < block.Quorum {
			break
		}
		err = u.store(ctx, &choice{volume: volume, holders: hosts[:min(len(hosts), placement.Copies)]}, b, s)
	}
	turn.End(err == nil)
	return err
}

// place tries volumes until one stores a block.
func (u *upload) place(ctx context.Context, p *lane, sign func(block.Volume) block.Block, s *sending) (block.Volume, error) {
	var failure error
	for range maxVolumeTries {
		ch, err := u.volume(ctx, p)
		if err != nil {
			return 0, err
		}
		b := sign(ch.volume)
		if u.onSending != nil {
			u.onSending(ch.volume)
		}
		if failure = u.storeInVolume(ctx, p, ch, b, s); failure == nil || ctx.Err() != nil || errors.Is(failure, block.ErrBusy) {
			return ch.volume, failure
		}
		u.writer.count("volume_failed")
		u.writer.cfg.Log.Debug("a volume failed a block", "block", b.Ref, "err", failure)
		ch.broken.Store(true)
	}
	if noRoom(failure) {
		return 0, failure
	}
	return 0, fmt.Errorf("%w: %v", block.ErrNoVolume, failure) // callers act on the outcome, not on one host's error
}

// volume waits for a volume to write to.
func (u *upload) volume(ctx context.Context, p *lane) (*choice, error) {
	for {
		current, search := u.prepare(p)
		if current != nil {
			return current, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-search.done:
		}
		// A search that another part started ends with that part.
		if abandoned := errors.Is(search.err, context.Canceled) || errors.Is(search.err, context.DeadlineExceeded); !abandoned || u.ctx.Err() != nil {
			return search.choice, search.err
		}
	}
}
