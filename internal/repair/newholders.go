package repair

// A sleeper counts as a copy because it had the blocks when it fell asleep. One that has only inherited a lost laptop's
// place never had them. So each host remembers who held its volumes before a loss, until that has been repaired.

import (
	"maps"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/mesh/identity"
)

// pastHolders has each volume's holders, from before any loss that is still to be repaired. The reconciler owns it.
type pastHolders map[block.Volume][]identity.Key

func (s *Service) pastHoldersPath() string { return filepath.Join(s.cfg.Dir, "holders.v1") }

// unrepaired reports whether a volume has lost a holder, and has not been seen in three homes since.
func (s *Service) unrepaired(o outlook, v block.Volume) bool {
	lost := func(host identity.Key) bool { return o.gone[host] || o.removed(host) }
	_, inDoubt := s.short.seenWhole(v)
	return inDoubt && slices.ContainsFunc(s.pastHolders[v], lost)
}

// sleepingNewHolder reports whether a host sleeps, and has yet to show that it has replaced a lost holder of a volume.
func (s *Service) sleepingNewHolder(o outlook, v block.Volume, host identity.Key) bool {
	seen, _ := s.short.seenWhole(v)
	hadBlocks := slices.Contains(s.pastHolders[v], host) || slices.Contains(seen, host) || s.short.waiterOf(v) == host
	return !hadBlocks && s.cfg.Presence.Asleep(host) && s.unrepaired(o, v)
}

// notePastHolders takes the volumes of a census, and an outlook whose losses have raised their doubts already.
func (s *Service) notePastHolders(o outlook, held map[block.Volume]censusEntry) {
	holders := make(pastHolders, len(held))
	for v := range held {
		holders[v] = s.pastHolders[v]
		if !s.unrepaired(o, v) {
			holders[v] = o.ranking(v, placement.Copies)
		}
	}
	if !maps.EqualFunc(holders, s.pastHolders, slices.Equal) {
		s.pastHolders = holders
		statefile.Keep(s.cfg.Log, s.pastHoldersPath(), holders)
	}
}
