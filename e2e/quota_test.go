//go:build unix

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/block/store"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/provision"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/pace"
)

func TestAMembersLaptopCannotFillAnotherWithCopies(t *testing.T) {
	t.Parallel()
	t.Run("the charter's quota", func(t *testing.T) { fillWithCopies(t, provision.Plan{QuotaGB: 0.001}, 0.01, 0.1) })
	t.Run("the default, half of the space", func(t *testing.T) { fillWithCopies(t, provision.Plan{}, 0.5, 0.62) })
}

// fillWithCopies checks what share of a laptop one of three members can take.
func fillWithCopies(t *testing.T, plan provision.Plan, least, most float64) {
	const capacity = 100e6
	v, out := &village{t: t}, t.TempDir()
	loopback := json.RawMessage(`{"listen": "127.0.0.1:0"}`)
	for i := range 3 {
		name := fmt.Sprint("m", i)
		plan.Members, plan.Homes = append(plan.Members, provision.Member{Name: name}), append(plan.Homes, name)
		plan.Nodes = append(plan.Nodes, provision.Node{Name: name, Member: name, Config: loopback},
			provision.Node{Name: name + "-laptop", Member: name, Home: name, CapacityGB: capacity / 1e9, Config: loopback})
		v.people = append(v.people, &machine{village: v, name: name, dir: filepath.Join(out, name)})
		v.laptops = append(v.laptops, &machine{village: v, name: name + "-laptop", dir: filepath.Join(out, name+"-laptop")})
	}
	coop.Must(t, provision.Write(plan, out))
	v.laptops[0].start()

	// The test is the second member's laptop, and has the key of that member's own device.
	writer, laptop := v.people[1].secret(), v.laptops[1].secret()
	members, err := ledger.Open(v.laptops[1].dir)
	coop.Must(t, err)
	store, err := store.Open(store.Config{Dir: t.TempDir()})
	coop.Must(t, err)
	defer store.Close()
	server := holder.New(holder.Config{Store: store, Endpoint: v.probe(laptop), Roster: members, Secret: laptop})
	data, stored := coop.Random("copy", 500_000), 0
	for ; err == nil; stored += len(data) {
		id := block.ID{Upload: block.UploadID{}.For(writer.Key()), Seq: uint32(stored)}
		_, err = server.Push(t.Context(), v.laptops[0].secret().Key(), block.Sign(writer, block.Ref{ID: id}, 1, data), pace.Live)
	}
	if share := float64(stored) / capacity; !errors.Is(err, block.ErrFull) || share < least || share > most {
		t.Fatalf("refused after %d bytes: %v", stored, err)
	}
}

func TestALaptopPastItsOfferGivesUpItsSeats(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--homes", "4")
	b := c.Gateway(0).CreateBucket("kept")
	objects := fill(t, b, "before", 12)
	holdsRecords := func(n *coop.Node) bool {
		var seats []indexhost.SeatStatus
		coop.Must(t, n.Control().Get(t.Context(), "/v1/seats", &seats))
		return slices.ContainsFunc(seats, func(s indexhost.SeatStatus) bool { return s.Records > 0 })
	}
	full := c.Hosts()[slices.IndexFunc(c.Hosts(), holdsRecords)]
	full.Keyroute("host", "--disk", "1MB") // less than its index alone
	coop.Eventually(t, 40*time.Second, func() error {
		if holdsRecords(full) {
			return errors.New("it still has a seat")
		}
		return nil
	})
	holdsAll(t, b, objects)
	holdsAll(t, b, fill(t, b, "after", 6))
}

func TestALaptopChangesItsOfferOnlySoOften(t *testing.T) {
	laptop := charter(t).laptops[0]
	for n := range statement.MaxTerms {
		laptop.run("host", "--disk", fmt.Sprint(3+n, "GB"))
	}
	laptop.refuses("run `keyroute retire`", "host", "--disk", "2GB")
	laptop.prints("gives 66 GB", "host")
	laptop.prints("It is retiring", "host", "--retire")
	laptop.refuses("64 times", "host", "--no-retire")
}
