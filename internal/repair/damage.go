package repair

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/repair/scrub"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
)

// maxDoubts bounds the blocks that wait to be read again, as any member can cast doubt on one.
const maxDoubts = 64

var errRotting = errors.New("the disk keeps damaging blocks that have been mended")

// doubt has a block read soon. It does not block.
func (s *Service) doubt(ref block.Ref) {
	select {
	case s.doubts <- ref:
	default: // the scrub gets to it
	}
}

// read returns a verified block. Whatever reads one in this package also finds it damaged, or mended.
func (s *Service) read(ref block.Ref) (block.Block, error) {
	b, err := s.cfg.Store.Get(ref)
	if errors.Is(err, store.ErrSick) {
		return b, err // which says nothing of the block
	}
	damaged := err != nil && !errors.Is(err, block.ErrNotHeld)
	if !s.stock.setDamaged(ref, damaged) {
		return b, err
	}
	defer wake.Signal(s.damageNews)
	switch {
	case damaged:
		s.cfg.Log.Warn("found a damaged block", "err", err)
		s.meters.damaged.Inc()
		if s.rot.Note(ref) {
			s.cfg.Store.Health().Condemn(errRotting)
		}
		s.schedule.soon(ref.Volume)
		s.fetcher.add(ref.Volume, s.self, nil, false)
	case err == nil:
		s.cfg.Log.Info("a damaged block is good again", "block", ref)
		s.schedule.soon(ref.Volume) // it may be the only copy, or be due to be handed off
	}
	return b, err
}

// damageFile keeps what has been found through a restart. Otherwise a rotten copy would count as good again.
type damageFile struct {
	Blocks []block.Ref `cbor:"1,keyasint,omitempty"`
}

func (s *Service) damagePath() string { return filepath.Join(s.cfg.Dir, "damaged.v1") }

func (s *Service) loadDamage() {
	var file damageFile
	if statefile.Recall(s.cfg.Log, s.damagePath(), &file) == statefile.Damaged {
		s.rot.Hasten() // only reading them shows which blocks it named
	}
	for _, ref := range file.Blocks {
		s.stock.setDamaged(ref, true)
		s.rot.Note(ref)
		s.fetcher.add(ref.Volume, s.self, nil, false)
	}
}

// keepDamage saves each change of the damaged blocks. Nobody who reads a block waits for that.
func (s *Service) keepDamage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.damageNews:
			statefile.Keep(s.cfg.Log, s.damagePath(), damageFile{s.stock.damage()})
		}
	}
}

// recheck reads some of the damaged blocks again, in case the failure was a passing one of the disk's.
func (s *Service) recheck() {
	damaged := s.stock.damage()
	for _, ref := range damaged[:min(len(damaged), maxDoubts)] {
		_, _ = s.read(ref)
	}
}

// scrub reads every block and every spare copy once in a period, and any block that a reader doubts at once.
func (s *Service) scrub(ctx context.Context) {
	period := time.Duration(s.cfg.Timers.Scrub)
	required := scrub.Scrubber{
		Store: s.cfg.Store, Volumes: s.stock.volumes, Doubts: s.doubts, Period: period, Rot: &s.rot,
		Check: func(ref block.Ref) { _, _ = s.read(ref) }, // which reports what it finds
		Disk:  s.replicator.Disk, Path: filepath.Join(s.cfg.Dir, "scrub.v1"), Log: s.cfg.Log,
	}
	spares := scrub.Scrubber{
		Store: s.cfg.Shelf.Spares, Volumes: scrub.VolumesOf(s.cfg.Shelf.Spares, period), Period: period, Rot: new(scrub.Rot),
		Check: s.spares.Check,
		Disk:  s.replicator.Disk, Path: filepath.Join(s.cfg.Dir, "scrub-spares.v1"), Log: s.cfg.Log,
	}
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { spares.Run(ctx) })
	required.Run(ctx)
}
