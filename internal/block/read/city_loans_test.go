package read_test

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	lentRates  = flag.String("lent-rates", "1,2.3,3.5,4.8", "the rates of reads, as multiples of 1,500 requests a second")
	lentCopies = flag.Float64("lent-copies", 2.2, "how many members' devices keep each small object")
)

// TestCityWithLentDisks is the cold city, in which members' own homes lend disk. 30% of those sleep, as do the laptops.
func TestCityWithLentDisks(t *testing.T) {
	if *citySeeds == 0 {
		t.Skip("a measurement, which needs -city")
	}
	for text := range strings.SplitSeq(*lentRates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		fixture.Must(t, err)
		e := evening{rate: rate, cold: true, scale: 0.25, asleep: 0.3, warm: 8 * time.Second, span: 20 * time.Second}
		for seed := uint64(1); seed <= *citySeeds; seed++ {
			t.Run(fmt.Sprintf("rate=%g,seed=%d", rate, seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					r := newCityRun(t, e, seed)
					r.lendDisks(*lentCopies)
					r.measure()
				})
			})
		}
	}
}

// fullDisk has every block that it is asked for.
type fullDisk struct{}

func (fullDisk) Has(block.Ref, int) bool             { return true }
func (fullDisk) ReadAt(block.Ref, []byte, int) error { return nil }
func (fullDisk) Delay() time.Duration                { return 0 }

// lendDisks deals each sponsor's volumes out to lenders in turn.
func (r *cityRun) lendDisks(copies float64) {
	first := r.scaled(r.streets().hosted)
	lenders, readers := r.gateways[first:], slices.Clone(r.readers[first:])
	for n, i := range r.random.Perm(len(lenders)) {
		readers[i].ServeToo(fullDisk{})
		lenders[i].asleep = n < len(lenders)*3/10
		if lenders[i].asleep {
			r.readers = slices.DeleteFunc(r.readers, func(other *read.Reader) bool { return other == readers[i] })
		}
	}
	bySponsor := map[identity.Key][]*device{}
	for n := range int(copies * float64(len(r.hosts))) {
		sponsor := r.hosts[int(float64(n)/copies)].key
		bySponsor[sponsor] = append(bySponsor[sponsor], lenders[n%len(lenders)])
	}
	tell := func() {
		loans := map[[2]*device][]block.Volume{}
		for v := range block.Volume(layout.Volumes) {
			hosts := placement.Ranking(r.roster.Current(), uint16(v), nil, placement.Copies+placement.Spares)
			awake := slices.IndexFunc(hosts, func(h roster.Device) bool { return !r.city.byKey[h.Key].asleep })
			for _, lender := range bySponsor[hosts[0].Key] {
				if awake >= 0 && !lender.asleep {
					pair := [2]*device{lender, r.city.byKey[hosts[awake].Key]}
					loans[pair] = append(loans[pair], v)
				}
			}
		}
		for pair, volumes := range loans {
			loan := serve.Loan{Served: volumes, Cost: readers[slices.Index(lenders, pair[0])].Cost()}
			_, err := pair[1].handlers[serve.LendMethod.ID](r.Context(), pair[0].key, codec.Marshal(loan))
			fixture.Must(r, err)
		}
	}
	time.AfterFunc(time.Second, tell) // once the laptops' lids have closed
}
