package read_test

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/simnet"
)

// album is previews on three laptops, which can send about 50 of them a second, and twelve readers.
type album struct {
	*town
	previews []stored
	readers  []*gateway
}

func withAlbum(t *testing.T, test func(album)) {
	t.Parallel()
	withTown(t, 1, func(c *town) {
		a := album{town: c}
		c.addHomes(3, 1)
		for range 200 {
			a.previews = append(a.previews, c.store(140e3, 3)...)
		}
		for range 12 {
			a.readers = append(a.readers, c.gateway(0))
		}
		test(a)
	})
}

// lender has all the previews on its disk, as edit leaves them. Its second result tells the laptops so again.
func (a album) lender(edit func([]byte) []byte, changes ...func(*simnet.Home)) (*gateway, func()) {
	g, disk := a.gateway(0, changes...), new(host)
	g.ServeToo(disk)
	var loan serve.Loan
	for _, b := range a.previews {
		disk.blocks.Store(b.Ref, edit(b.data))
		loan.Served = append(loan.Served, b.Volume)
	}
	tell := func() {
		for _, h := range a.hosts {
			_, err := serve.LendMethod.Call(a.Context(), g.Node, rpc.Call{To: h.Key}, loan)
			fixture.Must(a, err)
		}
	}
	tell()
	return g, tell
}

func honestly(data []byte) []byte { return data }

func (a album) browse(rps float64) *score {
	return &a.offer(rps, 2*time.Second, 4*time.Second, func() (*gateway, []block.Read) {
		preview := a.previews[a.random.IntN(len(a.previews))]
		return a.readers[a.random.IntN(len(a.readers))], []block.Read{preview.whole()}
	}).small
}

func TestLentDisksCarryWhatTheLaptopsCannot(t *testing.T) {
	withAlbum(t, func(a album) {
		for range 4 {
			a.lender(honestly)
		}
		for i, b := range a.previews[:24] {
			a.get(a.readers[i%2], b.whole())
		}
		a.expect(a.count("from_lent_disk") <= 2, "%d of 24 idle reads use a lender", a.count("from_lent_disk"))
		busy := a.browse(70)
		a.expect(busy.share() >= 0.99, "at 70 a second: %v", busy)
	})
}

func TestABadLenderCostsFewReadersAndLittleTime(t *testing.T) {
	junk := func(data []byte) []byte { return slices.Repeat([]byte{1}, len(data)) }
	for name, spoil := range map[string]func(album){
		"asleep": func(a album) {
			g, _ := a.lender(honestly)
			a.sleep(g.node, -1)
		},
		"wrong": func(a album) {
			_, tell := a.lender(junk)
			for second := range time.Duration(4) {
				time.AfterFunc((1+second)*time.Second, tell)
			}
		},
		"slow": func(a album) { a.lender(honestly, func(h *simnet.Home) { h.Up.Mbit = 0.3 }) },
	} {
		t.Run(name, func(t *testing.T) {
			withAlbum(t, func(a album) {
				spoil(a)
				read, failed := a.browse(40), a.count("lender_failed")
				spared := failed > 0 && failed < len(a.readers) // the first to meet it warn the others
				a.expect(read.share() == 1 && spared, "%v, and %d met the lender", read, failed)
			})
		})
	}
}
