package parity

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// If most shards have come and then none for straggle, one more row is pulled, which can take the place of any.
	straggle = time.Second
	// A read of up to shortRead bytes waits for its slowest source, and not for the line. So it pulls every row at once.
	shortRead = 256 << 10
	// rowPatience is how long a bearer may take to send a row.
	rowPatience = 20 * time.Second
)

// gathering collects the shards from which one read is rebuilt: the same range of the stripe's other parts, and of
// as many rows as parts are missing. One goroutine owns it.
type gathering struct {
	*Reader
	Location
	read     block.Read
	part     int
	shards   [][]byte
	arrivals chan arrival
	expected map[int]bool // shards under way, with whether each is likely to come
	parts    []int        // that seem to be awake, and have not been asked for
	rows     []int        // that have not been asked for, the likeliest first
	needed   int          // shards
}

type arrival struct {
	shard int
	data  []byte // nil if it could not be had
}

func newGathering(r *Reader, read block.Read, l Location) *gathering {
	shards := len(l.Stripe.Parts) + MaxRows
	g := &gathering{
		Reader: r, Location: l, read: read, part: l.Stripe.Index(block.Ref{ID: read.Block, Volume: read.Volume}),
		shards: make([][]byte, shards), arrivals: make(chan arrival, shards), expected: map[int]bool{},
		needed: len(l.Stripe.Parts),
	}
	for row, bearer := range l.Bearers[:l.Stripe.Rows] {
		if !r.finder.Endpoint.Health().Of(bearer).Asleep {
			g.rows = append(g.rows, row)
		}
	}
	if len(g.rows) > 0 { // successive blocks draw on different bearers' lines
		first := int(read.Block.Seq % uint32(len(g.rows)))
		g.rows = slices.Concat(g.rows[first:], g.rows[:first])
	}
	return g
}

// run returns the read's bytes, authenticated, or nil.
func (g *gathering) run(ctx context.Context) []byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for i, part := range g.Stripe.Parts {
		_, asleep := g.Asleep(part.Ref.Volume)
		switch {
		case i == g.part:
		case int(part.Size) <= g.read.Offset:
			g.shards[i] = make([]byte, g.read.Length)
		case asleep: // it may have a spare copy
			g.askForPart(ctx, i, false)
		default:
			g.parts = append(g.parts, i)
		}
	}
	for g.have()+len(g.expected)+len(g.parts)+len(g.rows) >= g.needed {
		if g.have() >= g.needed {
			data := g.Stripe.solve(g.shards, g.part, g.authentic)
			if data != nil || g.needed > len(g.Stripe.Parts) {
				return data
			}
			g.doubtRows()
			g.needed++
			continue
		}
		g.askForEnough(ctx)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(straggle):
			if g.needed-g.have() <= len(g.rows) && 2*g.have() >= g.needed-1 {
				g.askForRow(ctx)
			}
		case a := <-g.arrivals:
			delete(g.expected, a.shard)
			g.shards[a.shard] = a.data
		}
	}
	return nil
}

// askForEnough asks for as many shards as are needed, once that many are likely to be had.
// So a hopeless read costs nobody's line much.
func (g *gathering) askForEnough(ctx context.Context) {
	if g.have()+g.likely()+len(g.parts)+len(g.rows) < g.needed {
		return
	}
	for _, i := range g.parts {
		g.askForPart(ctx, i, true)
	}
	g.parts = nil
	for g.have()+g.likely() < g.needed {
		g.askForRow(ctx)
	}
	for g.read.Length <= shortRead && len(g.rows) > 0 {
		g.askForRow(ctx)
	}
}

func (g *gathering) askForPart(ctx context.Context, i int, likely bool) {
	g.expected[i] = likely
	go func() { g.arrivals <- arrival{i, g.readPart(ctx, g.Stripe.Parts[i])} }()
}

func (g *gathering) have() (n int) {
	for _, shard := range g.shards {
		if shard != nil {
			n++
		}
	}
	return n
}

func (g *gathering) likely() (n int) {
	for _, likely := range g.expected {
		if likely {
			n++
		}
	}
	return n
}

func (g *gathering) authentic(data []byte) bool { return g.read.Verify(g.read.Offset, data) == nil }

// doubtRows has the bearers check the rows that they sent, so that one which has rotted is made again.
func (g *gathering) doubtRows() {
	g.events.Count("bad_parity")
	for row, shard := range g.shards[len(g.Stripe.Parts):] {
		if shard != nil {
			serve.DoubtMethod.Notify(g.finder.Endpoint, g.Bearers[row], g.Row(row))
		}
	}
}

// readPart reads the range from another block of the stripe, and fills it up with zeros.
func (g *gathering) readPart(ctx context.Context, part Part) []byte {
	chunk := g.read.ChunkSize() // the other block's own may differ, but nothing checks its bytes
	offset, length := serve.ChunksOf(g.read.Offset, g.read.Length, chunk).Span(int(part.Size), chunk)
	read := block.Read{
		Block: part.Ref.ID, Volume: part.Ref.Volume, BlockSize: int(part.Size), Offset: offset, Length: length,
		Unsigned: g.read.Unsigned, Place: g.read.Place, Foreign: true, Verify: func(int, []byte) error { return nil },
	}
	data, err := g.Blocks.Read(ctx, read)
	if errors.Is(err, block.ErrBusy) && !g.read.Refusable() {
		read.Retried = true
		data, err = g.Blocks.Read(ctx, read)
	}
	if err != nil {
		return nil
	}
	shard := make([]byte, g.read.Length)
	copy(shard, data)
	return shard
}

func (g *gathering) askForRow(ctx context.Context) {
	if len(g.rows) == 0 {
		return
	}
	row := g.rows[0]
	g.rows = g.rows[1:]
	shard := len(g.Stripe.Parts) + row
	g.expected[shard] = true
	go func() { g.arrivals <- arrival{shard, g.pullRow(ctx, row)} }()
}

func (g *gathering) pullRow(ctx context.Context, row int) []byte {
	ctx, cancel := context.WithTimeout(ctx, rowPatience)
	defer cancel()
	query := serve.Query{
		Ref: g.Row(row), Offset: uint32(g.read.Offset), Length: uint32(g.read.Length),
		Within: block.ToMillis(rowPatience),
	}
	call := rpc.Call{To: g.Bearers[row], Method: serve.PullMethod, Class: pace.Live, Punch: true}
	call.Body = codec.Marshal(query)
	body, err := g.finder.Endpoint.Call(ctx, call)
	if err != nil {
		return nil
	}
	var offer serve.Offer
	data, err := codec.UnmarshalReceivedFirst(body, &offer)
	if err != nil || len(data) != g.read.Length {
		return nil
	}
	return data
}
