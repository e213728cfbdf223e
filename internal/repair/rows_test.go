package repair

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/block/write"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

// member is a gateway's reader and writer. It knows the true bytes as it would by their keys.
type member struct {
	*cooperative
	*read.Reader
	*write.Writer
	endpoint *rpctest.Endpoint
}

// striped is a stripe that a test has written.
type striped struct {
	stripe.Stripe
	data   []byte
	slices []block.Block
}

type row struct {
	bearer *host
	ref    block.Ref
}

func withStripes(t *testing.T, test func(*member), settings ...func(*cooperative)) {
	if testing.Short() {
		t.Skip("it runs over twenty whole hosts")
	}
	withCooperative(t, placement.StripeHomes+4, func(c *cooperative) {
		e := c.net.Add(c.writer.Key(), nil)
		c.Watch(e.Health().Hint)
		test(&member{
			cooperative: c, endpoint: e, Reader: read.New(read.Config{Endpoint: e, Roster: c.roster}),
			Writer: write.New(write.Config{Endpoint: e, Roster: c.roster, Secret: c.writer}),
		})
	}, append([]func(*cooperative){func(c *cooperative) { c.spare = 0.75 }}, settings...)...)
}

// write stores a stripe of two columns and a bit. alter may change its blocks first.
func (m *member) write(alter ...func(stripe.Signer, []block.Block) []block.Block) striped {
	key := block.UploadKeyOf(m.writer.Key(), secretOf("upload", m.random.Uint64()))
	stripes := m.NewUpload(m.Context(), 1, key, key.ID, block.MaxStripe).Stripes(m.Context())
	if stripes == nil {
		m.Fatal("no group takes the upload")
	}
	s := striped{data: fixture.RandomBytes(int(key.ID[0]), 2*stripe.ColumnSize+3*block.ChunkSize+500)}
	s.Stripe = stripe.Stripe{ID: block.StripeID(1, key.ID, 0), Group: placement.GroupOf(uint16(stripes.First())), Size: len(s.data)}
	blocks := stripes.Cut(0, 1, s.data)
	s.slices = slices.Clone(blocks[:block.Slices])
	for _, f := range alter {
		blocks = f(stripe.Signer{Writer: m.writer, Key: key, Generation: 1}, blocks)
	}
	fixture.Must(m, stripes.Put(m.Context(), blocks...))
	return s
}

// settled is write, and waits for the rows.
func (m *member) settled() striped {
	s := m.write()
	m.awaitRows(time.Minute, s, placement.UsualRows)
	time.Sleep(2 * time.Minute)
	return s
}

func (m *member) awaitRows(limit time.Duration, s striped, n int) {
	m.Helper()
	m.await(limit, "the stripe has its rows", func() bool { return len(m.rowsOf(s)) == n })
}

func (m *member) rowsOf(s striped) (rows []row) {
	for _, h := range m.hosts {
		for number := 0; h.stop != nil && number < block.MaxRows; number++ {
			if h.shelf.Spares.Has(s.Row(number), 0) {
				rows = append(rows, row{h, s.Row(number)})
			}
		}
	}
	return rows
}

func (m *member) read(s striped, offset, length int) error {
	data, err := m.Read(m.Context(), block.Read{
		Block: s.ID, Volume: s.Slice(0).Volume, BlockSize: s.Size, Offset: offset, Length: length,
		Verify: func(offset int, data []byte) error {
			if !bytes.HasPrefix(s.data[offset:], data) {
				return block.ErrDamaged
			}
			return nil
		},
	})
	if err == nil && !bytes.Equal(data, s.data[offset:][:length]) {
		m.Fatalf("%d bytes at %d were read wrongly", length, offset)
	}
	return err
}

func (m *member) holders(s striped, slice int) []*host {
	return m.ranking(s.Slice(slice).Volume, placement.Copies)
}

// awakeRows leaves out those on some hosts.
func awakeRows(rows []row, away []*host) []row {
	return slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return slices.Contains(away, r.bearer) })
}

func (m *member) calls() (n int64) {
	for _, h := range m.hosts {
		n += h.calls.Load()
	}
	return n
}

func TestRowsAreMadeWithinAMinuteAndStandInForAnySliceOfAnyRange(t *testing.T) {
	withStripes(t, func(m *member) {
		s := m.settled()
		if !m.placed(s.slices) {
			m.Fatal("the slices are not on their holders")
		}
		const chunk = block.ChunkSize
		for _, slice := range []int{0, 3, 15} {
			sleepers := m.holders(s, slice)
			for _, h := range sleepers {
				h.sleep()
			}
			time.Sleep(time.Second)
			for _, r := range [][2]int{
				{0, s.Size}, {slice * chunk, chunk}, {chunk, 17 * chunk}, {14 * chunk, 6 * chunk}, {31 * chunk, s.Size - 31*chunk},
				{35 * chunk, 500},
			} {
				began := time.Now()
				if err := m.read(s, r[0], r[1]); err != nil || time.Since(began) > 300*time.Millisecond {
					m.Errorf("without slice %d, %v took %v: %v", slice, r, time.Since(began), err)
				}
			}
			for _, h := range sleepers {
				h.wake()
			}
		}
	})
}

func TestASlowLineCostsAsLittleAsASleepingOne(t *testing.T) {
	withStripes(t, func(m *member) {
		s := m.settled()
		slow := m.holders(s, 5)
		m.net.SetDelayFunc(func(from, _ identity.Key) time.Duration {
			if slices.ContainsFunc(slow, func(h *host) bool { return h.Key == from }) {
				return 5 * time.Second
			}
			return 20 * time.Millisecond
		})
		began := time.Now()
		if err := m.read(s, 0, s.Size); err != nil || time.Since(began) > time.Second {
			m.Errorf("it took %v: %v", time.Since(began), err)
		}
	})
}

func TestFalseAndRottenRowsNeverGiveWrongBytes(t *testing.T) {
	withStripes(t, func(m *member) {
		s := m.settled()
		sleepers := m.holders(s, 2)
		rows := awakeRows(m.rowsOf(s), sleepers)
		for _, h := range sleepers {
			h.sleep()
		}
		rot := func(r row) {
			file, err := os.OpenFile(r.bearer.shelf.Spares.Path(r.ref), os.O_WRONLY, 0)
			fixture.Must(m, err)
			_, err = file.WriteAt([]byte("rot"), 1000)
			fixture.Must(m, errors.Join(err, file.Close()))
		}
		lie := func(r row, number int) {
			r.bearer.endpoint.Handle(stripe.RowMethod, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
				var q stripe.RowQuery
				err := codec.Unmarshal(body, &q)
				return append([]byte{byte(number)}, fixture.RandomBytes(number, int(q.Length))...), err
			})
		}
		// The good row is the last that the reader turns to, and a liar claims to have the same one.
		good, rotten := rows[0], rows[1]
		m.net.SetDelayFunc(func(from, _ identity.Key) time.Duration {
			if from == good.bearer.Key {
				return 300 * time.Millisecond
			}
			return 20 * time.Millisecond
		})
		rot(rotten)
		lie(rows[2], good.ref.ID.RowNumber())
		for _, r := range rows[3:] {
			lie(r, r.ref.ID.RowNumber())
		}
		for range 3 {
			fixture.Must(m, m.read(s, 0, s.Size))
		}
		m.await(time.Minute, "the rotten row goes", func() bool { return !rotten.bearer.shelf.Has(rotten.ref, 0) })
		rot(good)
		if err := m.read(s, 0, s.Size); !errors.Is(err, block.ErrAsleep) {
			m.Errorf("with every row false: %v", err)
		}
	})
}

func TestABearerTakesOnlyRowsThatTheirWriterSigned(t *testing.T) {
	withStripes(t, func(m *member) {
		s := m.settled()
		r := m.rowsOf(s)[0]
		genuine, err := r.bearer.shelf.Spares.Get(r.ref)
		fixture.Must(m, errors.Join(err, r.bearer.shelf.Spares.Delete(r.ref)))
		maker, junk := m.rowsOf(s)[0].bearer, make([]byte, genuine.Size)
		give := func(b block.Block) bool {
			body := codec.Marshal(map[int]block.Header{1: b.Header})
			method := rpc.Method{ID: 102, MaxRequest: 2 * block.MaxSize}
			_, _ = maker.endpoint.Call(m.Context(), rpc.Call{To: r.bearer.Key, Method: method, Body: body, Tail: b.Data})
			return r.bearer.shelf.Has(r.ref, 0)
		}
		otherKey := block.UploadKeyOf(m.writer.Key(), secretOf("thief"))
		if give(block.Block{Header: genuine.Header, Data: junk}) || give(otherKey.Sign(m.writer, r.ref, 1, junk)) ||
			give(otherKey.Sign(maker.secret, r.ref, 1, junk)) || !give(genuine) {
			m.Error("the bearer has taken a forged row, or refused the true one")
		}
	})
}

func TestRowsThatDoNotFitTheirStripeAreTriedOnlyOnce(t *testing.T) {
	withStripes(t, func(m *member) {
		s := m.write(func(w stripe.Signer, blocks []block.Block) []block.Block {
			manifest, err := stripe.Parse(blocks[block.Slices])
			fixture.Must(m, err)
			manifest.Rows[1] = w.Key.Sign(w.Writer, manifest.Row(1), 1, make([]byte, manifest.RowSize())).Header
			return append(blocks[:block.Slices], w.Block(manifest))
		})
		time.Sleep(10 * time.Minute)
		before := m.calls()
		time.Sleep(time.Minute)
		if idle := m.calls() - before; len(m.rowsOf(s)) > 0 || idle > 50 {
			m.Errorf("there are %d rows, and hosts make %d calls a minute", len(m.rowsOf(s)), idle)
		}
		fixture.Must(m, m.read(s, 0, s.Size))
	})
}

func TestHalfMadeRowsAreFinishedWhoeverSleeps(t *testing.T) {
	withStripes(t, func(m *member) {
		var maker *host
		gave := make(chan *host, block.MaxRows)
		for _, h := range m.hosts {
			h.before.Store(new(func(call rpc.Call) {
				if call.Method.Name == "rows.keep" && len(gave) < block.MaxRows {
					gave <- h
					time.Sleep(time.Duration(len(gave)) * time.Second)
				}
			}))
		}
		for _, h := range m.hosts[:6] {
			h.sleep()
		}
		s := m.write()
		maker = <-gave
		m.awaitRows(20*time.Second, s, 3)
		maker.sleep()
		m.await(2*time.Minute, "eight rows are awake", func() bool {
			return len(awakeRows(m.rowsOf(s), append([]*host{maker}, m.hosts[:6]...))) >= placement.UsualRows
		})
	})
}

func TestRowsOutlastNapsAndRestartsAndAreMadeAgainInTwos(t *testing.T) {
	withStripes(t, func(m *member) {
		s := m.settled()
		before := m.rowsOf(s)
		for _, r := range before[:5] {
			r.bearer.sleep()
		}
		for _, h := range m.hosts {
			if !m.cooperative.Asleep(h.Key) {
				h.start()
			}
		}
		time.Sleep(testWait / 2)
		for _, r := range before[:5] {
			r.bearer.wake()
		}
		if time.Sleep(10 * time.Minute); !slices.Equal(before, m.rowsOf(s)) {
			m.Fatal("a nap has changed the rows")
		}
		for i, want := range []int{placement.UsualRows - 1, placement.UsualRows} {
			before[i].bearer.wipe()
			m.roster.Remove(before[i].bearer.Key)
			if time.Sleep(10 * time.Minute); len(m.rowsOf(s)) != want {
				m.Fatalf("after %d losses there are %d rows", i+1, len(m.rowsOf(s)))
			}
		}
	})
}

func TestASliceThatLosesEveryCopyIsRebuiltUnlessItWasDeleted(t *testing.T) {
	withStripes(t, func(m *member) {
		deleted, s := m.write(), m.settled()
		m.unnamed.Store(deleted.ID.Upload, true)
		lost := m.holders(s, 4)
		for _, h := range lost {
			h.wipe()
		}
		if m.roster.Set(m.devices(lost...)...); m.homes(s.slices[4]) > 0 {
			m.Fatal("a copy is left")
		}
		m.await(20*time.Minute, "three homes", func() bool { return m.allIn(3, s.slices) })
		if time.Sleep(10 * time.Minute); m.homes(deleted.slices[4]) > 0 {
			m.Error("a deleted slice is back")
		}
	})
}

func TestRowsGoWithTheirUploadAndNotWithALostManifest(t *testing.T) {
	withStripes(t, func(m *member) {
		collected, kept, bereft := m.write(), m.write(), m.settled()
		m.unnamed.Store(collected.ID.Upload, true)
		m.unnamed.Store(kept.ID.Upload, true)
		for _, h := range m.hosts {
			fixture.Must(m, errors.Join(h.store.Delete(collected.Manifest()), h.store.Delete(bereft.Manifest())))
		}
		for _, r := range slices.Concat(m.rowsOf(collected), m.rowsOf(kept), m.rowsOf(bereft)) {
			if cover := r.bearer.rows.Cover(m.Context(), kept.Slice(0).Volume, []block.ID{kept.Slice(0).ID}); cover[kept.Slice(0).ID].Rows != 8 {
				m.Fatalf("the cover is %v", cover)
			}
		}
		m.awaitRows(time.Hour, collected, 0)
		if len(m.rowsOf(kept)) != placement.UsualRows || len(m.rowsOf(bereft)) != placement.UsualRows {
			m.Errorf("a kept object has %d rows, and one whose manifest is lost %d", len(m.rowsOf(kept)), len(m.rowsOf(bereft)))
		}
	}, func(c *cooperative) { c.timers.Reconcile = c.timers.RepairWait / 4 })
}

func TestAYoungCooperativeUsesItsEmptyDisksAndCanBeReadWithTwoThirdsAsleep(t *testing.T) {
	withStripes(t, func(m *member) {
		small, s := m.store(7, 1), m.write()
		m.awaitRows(5*time.Minute, s, len(m.hosts))
		m.settleSpares()
		if copies, _ := m.spareCopies(small); len(copies) != placement.MostSpares {
			m.Errorf("a small object has %d spare copies", len(copies))
		}
		for _, h := range m.hosts[len(m.hosts)/3:] {
			h.sleep()
		}
		fixture.Must(m, m.read(s, 0, s.Size))
	}, func(c *cooperative) { c.lavish = true })
}

func TestAStripeThatIsMuchReadGetsNoSpareCopies(t *testing.T) {
	withStripes(t, func(m *member) {
		s := m.settled()
		for range 100 {
			fixture.Must(m, m.read(s, 0, s.Size))
			time.Sleep(10 * time.Second)
		}
		if copies, _ := m.spareCopies(s.slices); len(copies) > 0 {
			m.Errorf("it has %d", len(copies))
		}
	})
}

// A guest's altered program may have written the stripe that its owner copies.
func TestAManifestThatLeavesSlicesOutMakesNoCopyOfThem(t *testing.T) {
	withStripes(t, func(m *member) {
		data := fixture.RandomBytes(1, 3*block.ChunkSize)
		for _, listed := range []int{len(data), block.ChunkSize} {
			key := block.UploadKeyOf(m.writer.Key(), secretOf("upload", listed))
			source := m.NewUpload(m.Context(), 1, key, key.ID, block.MaxStripe).Stripes(m.Context())
			blocks, described := source.Cut(0, 1, data), source.Cut(0, 1, data[:listed])
			blocks[len(blocks)-1] = described[len(described)-1]
			fixture.Must(m, source.Put(m.Context(), blocks...))
			time.Sleep(time.Minute)

			twin := block.UploadKeyOf(m.writer.Key(), secretOf("twin", listed))
			copied := m.NewUpload(m.Context(), 1, twin, twin.ID, block.MaxStripe).StripesIn(source.First())
			whole, err := copied.Clone(m.Context(), block.StripeID(1, key.ID, 0), len(data), 0, 1)
			if err != nil || whole != (listed == len(data)) {
				m.Errorf("with %d of %d bytes in the manifest, the clone is whole: %t, %v", listed, len(data), whole, err)
			}
		}
	})
}
