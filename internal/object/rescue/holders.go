package rescue

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// holders tells whether blocks exist, by the word of the laptops that a restore may believe.
type holders struct {
	service *Service
	view    roster.View
	anyway  bool // silent laptops count as lost

	mu       sync.Mutex
	believed map[identity.Key]bool
}

// findHolders believes a laptop once it has heard that the member has left for the successor. One that has not would
// ask only the earlier index about garbage, and could free a block just after the restore has named it. A removed
// laptop can ask nobody, and so frees nothing.
func (s *Service) findHolders(ctx context.Context, inv *inventory, into roster.Hash, anyway bool) *holders {
	h := &holders{service: s, view: inv.view, anyway: anyway, believed: map[identity.Key]bool{}}
	began := time.Now()
	var calls errgroup.Group
	calls.SetLimit(parallelKeys)
	for _, laptop := range inv.Answering {
		calls.Go(func() error {
			_, admitted := inv.view.Device(laptop.Key)
			for admitted && !successor.Knows(ctx, s.Endpoint, laptop.Key, into) {
				if time.Since(began) >= newsWait || !wake.After(ctx, newsPoll) {
					return nil
				}
			}
			h.believe(laptop.Key, true)
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return h
}

func (h *holders) believe(laptop identity.Key, believed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.believed[laptop] = believed
}

// standing reports whether a laptop is believed now, and whether it was when the restore began.
func (h *holders) standing(laptop identity.Key) (believed, wasBelieved bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	believed, wasBelieved = h.believed[laptop]
	return believed, wasBelieved
}

// reach lists the laptops to ask for a volume's blocks, the likeliest first.
type reach func(roster.View, uint16) []roster.Device

var (
	everywhere reach = placement.Search
	atHolders  reach = func(view roster.View, volume uint16) []roster.Device { return placement.Holders(view, volume, nil) }
)

// have reports whether some laptop has each of the blocks. If not, it names the silent ones that may have the first
// that is lacking. With none, that block is lost.
func (h *holders) have(ctx context.Context, blocks []object.Location, where reach) (all bool, sleepers []identity.Key) {
	byVolume := map[block.Volume][]block.Ref{}
	for _, at := range blocks {
		byVolume[at.Volume] = append(byVolume[at.Volume], block.Ref{ID: at.Block, Volume: at.Volume})
	}
	for volume, refs := range byVolume {
		refs = h.lacking(ctx, refs, atHolders(h.view, uint16(volume)))
		if len(refs) == 0 {
			continue
		}
		laptops := where(h.view, uint16(volume))
		if len(h.lacking(ctx, refs, laptops)) > 0 {
			return false, h.sleepers(laptops)
		}
	}
	return true, nil
}

// lacking returns the blocks that none of the laptops has shown.
func (h *holders) lacking(ctx context.Context, refs []block.Ref, laptops []roster.Device) []block.Ref {
	for _, laptop := range laptops {
		if believed, _ := h.standing(laptop.Key); !believed || len(refs) == 0 {
			continue
		}
		lacks, err := h.service.Lacks(ctx, laptop.Key, refs)
		if err != nil {
			h.believe(laptop.Key, false) // or each further key would wait for it
			continue
		}
		refs = lacks
	}
	return refs
}

// sleepers lists the laptops whose silence leaves it open whether a block is lost. Any may be a stand-in or a former
// holder. The member has not seen in the plan those that fell silent during the restore, so they are never taken for
// lost.
func (h *holders) sleepers(asked []roster.Device) (sleepers []identity.Key) {
	for _, laptop := range asked {
		believed, wasBelieved := h.standing(laptop.Key)
		_, admitted := h.view.Device(laptop.Key)
		if !believed && (wasBelieved || admitted && !h.anyway) {
			sleepers = append(sleepers, laptop.Key)
		}
	}
	return sleepers
}
