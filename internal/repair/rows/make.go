package rows

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A new stripe's slices may still be on their way. Those that are missing are asked for again after each slicePause,
	// up to slicePauses times.
	slicePause, slicePauses = 2 * time.Second, 3
	// urgentPatience bounds each step for a new stripe, as others wait behind it.
	urgentPatience = 30 * time.Second
)

var errShort = errors.New("too few of the stripe's slices and rows can be had")

// taker is a bearer, and the row that it is to get.
type taker struct {
	host identity.Key
	row  int
}

// assign gives the rows that a stripe lacks to the first bearers that have answered, have none, and have room.
func assign(id block.ID, wanted int, bearers []identity.Key, have lists) (takers []taker) {
	rows, stripe := have.rowsOf(id), tagOf(id)
	var lacking []int
	for row := 0; len(rows)+len(lacking) < wanted; row++ {
		if _, held := rows[row]; !held {
			lacking = append(lacking, row)
		}
	}
	for _, host := range bearers {
		_, holds := have[host].Has[stripe]
		if len(takers) < len(lacking) && !holds && lacking[len(takers)] < have[host].Room {
			takers = append(takers, taker{host, lacking[len(takers)]})
		}
	}
	return takers
}

// mending is what to do for one stripe.
type mending struct {
	stripe.Manifest
	have   lists   // of its rows
	takers []taker // of the rows to make
	lost   []int   // the slices to rebuild
	rank   queue.Rank
}

// mend fetches a stripe, and gives out what is missing of it.
func (s *Service) mend(ctx context.Context, m mending) error {
	if len(m.takers)+len(m.lost) == 0 || s.spoilt.Contains(m.ID) {
		return nil
	}
	data, err := s.gather(ctx, m)
	if err == nil {
		err = errors.Join(s.revive(ctx, m, data), s.makeRows(ctx, m, data))
	}
	if errors.Is(err, block.ErrDamaged) {
		s.Log.Warn("an altered program has signed rows that do not fit their stripe", "manifest", m.Manifest.Manifest())
		s.spoilt.Add(m.ID, struct{}{})
		return nil
	}
	if err != nil {
		s.Log.Debug("cannot yet mend a stripe", "manifest", m.Manifest.Manifest(), "err", err)
	}
	return err
}

// gather returns every slice of a stripe. It works out from rows those that cannot be fetched.
func (s *Service) gather(ctx context.Context, m mending) ([][]byte, error) {
	got := map[block.Ref][]byte{}
	headers := slices.Clone(m.Slices)
	for _, i := range slices.Backward(m.lost) {
		headers = slices.Delete(headers, i, i+1)
	}
	s.fetch(ctx, m.rank, headers, got, func(h block.Header) []identity.Key { return s.hosts(h.Volume, placement.Copies) })
	further := func(h block.Header) []identity.Key { // stand-ins may have it
		awake := s.awake(s.hosts(h.Volume, placement.Reach))
		return awake[:min(len(awake), placement.Copies+placement.Spares)]
	}
	s.fetch(ctx, m.rank, headers, got, further)
	for try := 0; m.rank == queue.Third && try < slicePauses && len(got) < len(headers) && wake.After(ctx, slicePause); try++ {
		s.fetch(ctx, m.rank, headers, got, further)
	}

	var columns [block.Slices][]byte
	for i := range columns {
		if columns[i] = []byte{}; i < len(m.Slices) {
			columns[i] = got[m.Slice(i)]
		}
	}
	if len(got) == len(m.Slices) {
		return columns[:], nil
	}
	bearers, rows := m.have.rowsOf(m.ID), map[int][]byte{}
	for _, number := range slices.Sorted(maps.Keys(bearers)) {
		if number >= len(m.Rows) || len(got) == len(m.Slices) {
			break
		}
		s.fetch(ctx, m.rank, m.Rows[number:][:1], got, func(block.Header) []identity.Key { return []identity.Key{bearers[number]} })
		if row := got[m.Row(number)]; row != nil {
			rows[number] = row
		}
	}
	solved := stripe.Decode(columns, rows)
	if solved == nil {
		return nil, errShort
	}
	return solved, nil
}

// fetch adds to got the blocks that it lacks, if their sources have just the bytes that the headers describe.
func (s *Service) fetch(
	ctx context.Context, rank queue.Rank, headers []block.Header, got map[block.Ref][]byte, sources func(block.Header) []identity.Key,
) {
	ctx, cancel := context.WithTimeout(ctx, patienceAt(rank))
	defer cancel()
	var plan queue.Plan
	wanted := map[block.Ref]block.Header{}
	for _, h := range headers {
		if got[h.Ref] != nil {
			continue
		}
		if b, err := s.own(h.Ref); err == nil && b.SameBytes(h) {
			got[h.Ref] = b.Data
		} else if hosts := slices.DeleteFunc(s.awake(sources(h)), s.isSelf); len(hosts) > 0 {
			plan.Wants = append(plan.Wants, &queue.Want{Ref: h.Ref, Size: h.Size, Rank: rank, Sources: hosts})
			wanted[h.Ref] = h
		}
	}
	if len(plan.Wants) == 0 {
		return
	}
	// An order may outlast the plan, so what arrives is passed on, and not stored in got.
	arrivals := make(chan block.Block, len(plan.Wants))
	s.Replicator.Fetch(ctx, plan, transfer.Work{Store: func(_ context.Context, _ identity.Key, b block.Block) error {
		if !b.SameBytes(wanted[b.Ref]) || b.Verify() != nil {
			return block.ErrDamaged
		}
		select {
		case arrivals <- b:
		default:
		}
		return nil
	}})
	for len(arrivals) > 0 {
		b := <-arrivals
		got[b.Ref] = b.Data
		s.gathered.Add(float64(b.Size))
	}
}

func (s *Service) isSelf(host identity.Key) bool { return host == s.Endpoint.Self() }

// own reads a slice or a row that this host has itself.
func (s *Service) own(ref block.Ref) (block.Block, error) {
	if ref.ID.IsRow() {
		return s.Spares.Get(ref)
	}
	return s.Required.Get(ref)
}

func patienceAt(rank queue.Rank) time.Duration {
	if rank == queue.Third {
		return urgentPatience
	}
	return queue.OrderPatience
}

func (s *Service) revive(ctx context.Context, m mending, data [][]byte) (failed error) {
	for _, i := range m.lost {
		slice := block.Block{Header: m.Slices[i], Data: data[i][:m.Slices[i].Size]}
		if err := slice.Verify(); err != nil {
			return err
		}
		err := s.Repair.Revive(ctx, slice)
		if failed = errors.Join(failed, err); err == nil {
			s.revived.Inc()
		}
	}
	return failed
}

func (s *Service) makeRows(ctx context.Context, m mending, data [][]byte) error {
	takers := slices.DeleteFunc(slices.Clone(m.takers), func(t taker) bool { return t.row >= len(m.Rows) })
	if len(takers) == 0 {
		return nil
	}
	coded, rows := stripe.Encode(data, takers[len(takers)-1].row+1), make([]block.Block, len(takers))
	for i, t := range takers {
		rows[i] = block.Block{Header: m.Rows[t.row], Data: coded[t.row]}
		if err := rows[i].Verify(); err != nil {
			return err
		}
	}
	var failed error
	for first := 0; first < len(takers); first += placement.UsualRows { // more at once would only wait for the line
		failures := make([]error, min(placement.UsualRows, len(takers)-first))
		var giving sync.WaitGroup
		for i := range failures {
			giving.Go(func() { failures[i] = s.give(ctx, takers[first+i].host, rows[first+i], m.rank) })
		}
		giving.Wait()
		if err := errors.Join(failures...); err != nil {
			failed = fmt.Errorf("%w: %v", errTooFew, err) // a bearer's word must not pass for damage to the stripe
		}
	}
	return failed
}

func (s *Service) give(ctx context.Context, host identity.Key, row block.Block, rank queue.Rank) error {
	ctx, cancel := context.WithTimeout(ctx, patienceAt(rank))
	defer cancel()
	call := rpc.Call{
		To: host, Method: keepMethod, Class: pace.Repair, Punch: true,
		Body: codec.Marshal(keepRequest{Header: row.Header, Rank: rank}), Tail: row.Data,
	}
	if rank == queue.Third {
		call.Class = pace.Copy
	}
	_, err := s.Endpoint.Call(ctx, call)
	if err == nil {
		s.made.Add(float64(row.Size))
	}
	return err
}
