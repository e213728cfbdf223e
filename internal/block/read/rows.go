package read

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A bearer may take answerPatience to say whether it has a row, and rowPatience to send it.
	answerPatience, rowPatience = 2 * time.Second, 30 * time.Second
)

// row is a band's columns of one.
type row struct {
	bearer identity.Key
	number int // as the bearer says
	data   []byte
}

// rowPull is a band's call to a bearer.
type rowPull struct{ ended, late bool }

// pullsUnderWay counts the rows that are on their way, with or without those that are late.
func (b *band) pullsUnderWay(withLate bool) (n int) {
	for _, pull := range b.asked {
		if !pull.ended && (withLate || !pull.late) {
			n++
		}
	}
	return n
}

// pullRows has so many rows on their way, if it can. It reports whether they are likely to come soon.
//
// Rows lie on whichever of the circle were awake when they were made. So the first guess is the circle's order, and after
// a miss all the rest are asked which of them has one.
func (b *band) pullRows(ctx context.Context, wanted int) (sure bool) {
	if b.bearers == nil {
		b.bearers = b.bearersOf(b.Group)
	}
	ended := len(b.asked) - b.pullsUnderWay(true)
	missed := ended > len(b.rows)
	likely, others := b.bearers.rank(b.ID.Upload, func(host identity.Key) bool { return b.asked[host] != nil })
	for _, host := range likely[:min(len(likely), max(wanted-b.pullsUnderWay(false), 0))] {
		b.pullRow(ctx, host)
	}
	enough := b.pullsUnderWay(false) >= wanted
	if !b.probed && (!enough || missed) {
		b.probed = true
		for _, host := range others {
			b.probe(ctx, host)
		}
	}
	return enough && !missed && b.pullsUnderWay(true) == b.pullsUnderWay(false)
}

func (b *band) pullRow(ctx context.Context, host identity.Key) {
	pull := &rowPull{}
	b.asked[host] = pull
	ended := b.bearers.order(host)
	go func() {
		began := time.Now()
		number, data, has := b.callBearer(ctx, host, b.to-b.from, rowPatience)
		ended(time.Since(began), has)
		b.tell(ctx, func() {
			pull.ended = true
			if has {
				b.rows = append(b.rows, row{host, number, data})
			}
		})
	}()
}

func (b *band) probe(ctx context.Context, host identity.Key) {
	b.probes++
	go func() {
		b.callBearer(ctx, host, 0, answerPatience)
		b.tell(ctx, func() { b.probes-- })
	}()
}

// callBearer fetches so many of the band's bytes of a host's row, and notes whether the host has one.
func (b *band) callBearer(ctx context.Context, host identity.Key, length int, patience time.Duration) (number int, data []byte, has bool) {
	calling, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	query := stripe.RowQuery{Manifest: b.Manifest(), Offset: uint32(b.from), Length: uint32(length)}
	call := rpc.Call{To: host, Method: stripe.RowMethod, Class: pace.Index, Punch: length > 0, Body: codec.Marshal(query)}
	if length > 0 {
		call.Class = pace.Live
		call.Progress = func(_, received int) {
			if received > block.SmallRequest {
				b.whole.Place.Moved()
			}
		}
	}
	reply, err := b.cfg.Endpoint.Call(calling, call)
	has = err == nil && len(reply) == 1+length && reply[0] < block.MaxRows
	if err == nil {
		b.bearers.note(host, b.ID.Upload, has)
	}
	if !has {
		return 0, nil, false
	}
	return int(reply[0]), reply[1:], true
}
