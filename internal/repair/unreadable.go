package repair

// A retiring host cannot hand off a block that it cannot read. But the file may be whole, or have the last good chunks.
// So it holds the retirement up like any other, until three other homes have the block or nobody needs it.
// A write that a power cut tore looks like a damaged last copy, so only the index can excuse it.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// One count begins to look for other copies during searchTime. The next goes on from there, as a block that has
	// been found is not looked for again within foundLife.
	searchTime, foundLife = 5 * time.Second, time.Hour
	// searchPatience is how long the hosts of one volume are waited for.
	searchPatience = 10 * time.Second
)

// stillNeeded returns those of the unreadable blocks that this host may not yet leave with. It fails for one that waiting
// will not save.
func (s *Service) stillNeeded(unreadable []store.Info) (needed []store.Info, _ error) {
	byVolume := map[block.Volume][]store.Info{}
	for _, info := range unreadable {
		if at, found := s.dispensable.Load(info.Ref); !found || time.Since(at.(time.Time)) > foundLife {
			byVolume[info.Volume] = append(byVolume[info.Volume], info)
		}
	}
	began := time.Now()
	for v, blocks := range byVolume {
		if time.Since(began) < searchTime {
			var err error
			if blocks, err = s.shortElsewhere(v, blocks); err != nil {
				return nil, err
			}
		}
		needed = append(needed, blocks...)
	}
	return needed, nil
}

// shortElsewhere returns those of a volume's blocks that are not garbage, and that fewer than three other homes list.
func (s *Service) shortElsewhere(v block.Volume, blocks []store.Info) (short []store.Info, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), searchPatience)
	defer cancel()
	o, uncounted := s.outlook(), s.uncounted()
	others := slices.DeleteFunc(o.succession(v), func(host identity.Key) bool {
		return host == s.self || slices.Contains(uncounted, host)
	})
	lists := s.askLists(ctx, slices.DeleteFunc(slices.Clone(others), s.cfg.Presence.Asleep), v, blocks, true)
	holders := o.oneEach(others)
	heardAll := !slices.ContainsFunc(holders[:min(len(holders), placement.Copies)], func(host identity.Key) bool {
		l, answered := lists[host]
		return !answered || l.partial
	})
	lacksCopies := func(info store.Info) bool { return o.homes(having(lists, info)) < placement.Copies }
	asked := slices.DeleteFunc(slices.Clone(blocks), func(info store.Info) bool { return !lacksCopies(info) })
	likely, certain := s.collector.GarbageAmong(ctx, asked, s.cfg.Store.Header)
	for _, info := range blocks {
		last := len(having(lists, info)) == 0
		switch {
		case !lacksCopies(info) || certain.Has(info.ID, info.Generation) || !last && likely.Has(info.ID, info.Generation):
			s.dispensable.Store(info.Ref, time.Now())
		case last && heardAll && !likely.Has(info.ID, info.Generation): // else it waits for the index's silent hosts
			return nil, fmt.Errorf("some of its blocks are damaged or cannot be read, and no laptop that is awake has them. "+
				"Check the disk, and the permissions of files such as %s. If they cannot be saved, revoke this laptop",
				s.cfg.Store.Path(info.Ref))
		default:
			short = append(short, info)
		}
	}
	return short, nil
}
