package quorum

// A device that is seldom used finds a new epoch at nearly every request. A wide epoch's chain has several kilobytes,
// and a dozen seats would each send it. So only the nearest are asked to, and the others just name the epoch. Their
// answers count no sooner than before: only once a signed chain has shown that epoch.

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// wide reports that more seats must answer than may collude. In a narrower epoch the nearest seats could be a lying
// majority, so every seat is asked for its chain, and an honest one can still overtake them.
func (e *epoch) wide() bool { return e.Majority() >= jury.Signers }

// awaitChain waits for another seat's proof of an epoch that a host has named. If none comes, it asks that host.
func (d *Directory) awaitChain(ctx context.Context, p uint16, host identity.Key, named uint64, patience time.Duration) {
	until := time.Now().Add(patience)
	for known := d.epoch(p); known.Epoch < named; known = d.epoch(p) {
		if !time.Now().Before(until) {
			d.note("no chain")
			d.exchange(ctx, host, wire.News{Partition: p, Epoch: known.Epoch})
			return
		}
		if !wake.AfterOr(ctx, time.Until(until), known.ended) {
			return
		}
	}
}
