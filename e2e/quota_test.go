//go:build unix

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/holder"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	indexhost "keyroute.example/keyroute/internal/index/host"
	indexstore "keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/provision"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/pace"
)

func TestAMembersLaptopCannotFillAnotherWithCopies(t *testing.T) {
	t.Parallel()
	t.Run("the charter's quota", func(t *testing.T) { fillWithCopies(t, provision.Plan{QuotaGB: 0.001}, 0.01, 0.1) })
	t.Run("the default, half of the space", func(t *testing.T) { fillWithCopies(t, provision.Plan{}, 0.5, 0.62) })
}

const plannedCapacity = 100e6

// planned founds a cooperative in which each member has an own device and keeps a laptop, and starts the first laptop.
func planned(t *testing.T, plan provision.Plan, homes int) *village {
	v, out := &village{t: t}, t.TempDir()
	const loopback = `{"listen": "127.0.0.1:0", "port_mapping": false, "lan_discovery": false`
	for i := range homes {
		name := fmt.Sprint("m", i)
		plan.Members, plan.Homes = append(plan.Members, provision.Member{Name: name}), append(plan.Homes, name)
		plan.Nodes = append(plan.Nodes,
			provision.Node{Name: name, Member: name, Config: json.RawMessage(loopback + `, "s3": "127.0.0.1:0"}`), S3Keys: []config.S3Key{{ID: "id", Secret: "secret"}}},
			provision.Node{Name: name + "-laptop", Member: name, Home: name, CapacityGB: plannedCapacity / 1e9, Config: json.RawMessage(loopback + "}")})
		v.people = append(v.people, &machine{village: v, name: name, dir: filepath.Join(out, name)})
		v.laptops = append(v.laptops, &machine{village: v, name: name + "-laptop", dir: filepath.Join(out, name+"-laptop")})
	}
	coop.Must(t, provision.Write(plan, out))
	v.laptops[0].start()
	return v
}

// alteredLaptop plays the second member's laptop, with the keys of all members' own devices. It pushes a member's new
// blocks as copies, until the first laptop refuses one or its disk has reached a share, and returns the share that the
// member took.
func alteredLaptop(t *testing.T, plan provision.Plan, homes int) (push func(member int, upTo float64) float64) {
	v := planned(t, plan, homes)
	laptop, victim := v.laptops[1].secret(), v.laptops[0].secret().Key()
	members, err := ledger.Open(v.laptops[1].dir)
	coop.Must(t, err)
	store, err := store.Open(store.Config{Dir: t.TempDir()})
	coop.Must(t, err)
	t.Cleanup(func() { store.Close() })
	server := holder.New(holder.Config{Store: store, Endpoint: v.probe(laptop), Roster: members, Secret: laptop})
	data, stored, volume := coop.Random("copy", 500_000), 0, block.Volume(0)
	for !slices.ContainsFunc(placement.Holders(members.Current(), uint16(volume), nil), func(d roster.Device) bool { return d.Key == victim }) {
		volume++
	}
	return func(member int, upTo float64) float64 {
		writer, before := v.people[member].secret(), stored
		upload := block.NewUploadKey(writer.Key())
		for ; float64(stored) < upTo*plannedCapacity; stored += len(data) {
			ref := block.Ref{ID: block.ID{Upload: upload.ID, Seq: uint32(stored)}, Volume: volume}
			if _, err := server.Push(t.Context(), victim, upload.Sign(writer, ref, 1, data), pace.Live); errors.Is(err, block.ErrFull) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
		}
		return float64(stored-before) / plannedCapacity
	}
}

// fillWithCopies checks what share of a laptop one of three members can take.
func fillWithCopies(t *testing.T, plan provision.Plan, least, most float64) {
	if share := alteredLaptop(t, plan, 3)(1, 1); share < least || share > most {
		t.Fatalf("refused at %.3f of the disk", share)
	}
}

func TestAMembersLaptopCannotTakeTheRoomForRepair(t *testing.T) {
	t.Parallel()
	push := alteredLaptop(t, provision.Plan{}, 4)
	push(2, 0.33)
	push(3, 0.65) // writes stop at 0.64
	if share := push(1, 1); share > 0.015 {
		t.Errorf("its keeper's new blocks took %.3f of a full disk", share)
	}
	if share := push(0, 0.9); share < 0.2 {
		t.Errorf("another member's blocks were repaired into only %.3f of the disk", share)
	}
}

// Among over 24 hosts a backup may put a whole quota on its own volumes, and goes on to others when those are full.
func TestABackupAmongManyHostsStopsNearItsQuota(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts 27 nodes")
	}
	const quota, size = 120e6, 1_100_000
	v := planned(t, provision.Plan{QuotaGB: quota / 1e9}, 26)
	var reach control.Reach
	v.laptops[0].ask("/v1/reach", &reach)
	for _, m := range append(v.laptops[1:], v.people[0]) {
		m.set(map[string]any{"peers": []string{reach.Ticket.Endpoints[0].String()}})
		m.start()
	}
	content, stored := coop.Random("pack", size), 1
	v.people[0].store("backup", "first", content)
	for refusals := 0; refusals < 5; {
		if err := v.people[0].put("backup", fmt.Sprint(stored), content); err == nil {
			stored++
		} else if time.Sleep(time.Second); strings.Contains(err.Error(), "quota is used up") {
			refusals++
		} else {
			t.Fatal(err)
		}
	}
	if share := float64(stored) * size / quota; share < 0.95 || share > 1.4 {
		t.Errorf("the member stored %.2f of its quota", share)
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
	pastOffer := func(n *coop.Node) bool {
		size, err := indexstore.Size(filepath.Join(n.Dir, "index"))
		coop.Must(t, err)
		return size > 1e6 && holdsRecords(n)
	}
	// A new index is smaller, and the laptop may have no blocks. Long names fill it.
	for n := 0; !slices.ContainsFunc(c.Hosts(), pastOffer); n++ {
		var puts errgroup.Group
		for i := range 16 {
			puts.Go(func() error { return b.Put(fmt.Sprint(n, "/", i, strings.Repeat("x", 1000)), nil) })
		}
		coop.Must(t, puts.Wait())
	}
	full := c.Hosts()[slices.IndexFunc(c.Hosts(), pastOffer)]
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
	laptop := town(t, 4, 4, time.Hour).laptops[0] // it can retire only if three homes are left
	laptop.kill()
	for n := range statement.MaxTerms {
		laptop.run("host", "--disk", fmt.Sprint(3+n, "GB"))
	}
	laptop.refuses("run `keyroute retire`", "host", "--disk", "2GB")
	laptop.prints("gives 66 GB", "host")
	laptop.prints("It is retiring", "host", "--retire")
	laptop.refuses("64 times", "host", "--no-retire")
}

func TestStatusChargesAGuestsUploadsToTheGuest(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	ann, bea := v.people[0], v.people[1]
	ann.store("album", "cover", nil)
	words := strings.Fields(bea.run("bucket", "accept", ann.run("bucket", "share", "album", "m1", "--write")))
	coop.Eventually(t, time.Minute, func() error { return bea.put(words[len(words)-1], "film", coop.Random("film", 2_000_000)) })
	used := func(report string) int64 {
		var r status.Report
		coop.Must(t, json.Unmarshal([]byte(report), &r))
		return r.Data.Used
	}
	if guest, owner := used(bea.run("status", "--json")), used(ann.run("status", "--json")); guest < 2_000_000 || owner > 1_000_000 {
		t.Errorf("the guest is told that she uses %d bytes, and the owner %d", guest, owner)
	}
	ann.run("bucket", "unshare", "album", "m1")
	coop.Eventually(t, time.Minute, func() error { // once the third copy is made
		if guest := used(bea.run("status", "--json")); guest < 2_000_000 || guest > 3_000_000 {
			return fmt.Errorf("once the sharing has ended, the guest is told that she uses %d bytes", guest)
		}
		return nil
	})
}
