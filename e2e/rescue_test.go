//go:build unix

package e2e

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

func (m *machine) ask(route string, reply any) {
	node, err := control.Dial(m.dir)
	coop.Must(m.t, err)
	coop.Must(m.t, node.Get(m.t.Context(), route, reply))
}

// stocked lists a laptop's seats that have records.
func (m *machine) stocked() (seats []indexhost.SeatStatus) {
	m.ask("/v1/seats", &seats)
	return slices.DeleteFunc(seats, func(s indexhost.SeatStatus) bool { return s.Records == 0 })
}

// Of three homes, one is gone for good, and the others' nodes crash.
func TestTwoHomesOfThreeGoOnAfterCrashes(t *testing.T) {
	if lineage.Memory() == "" {
		t.Skip("here a node cannot tell a crash from a power cut")
	}
	v := found(t)
	ann := v.people[0]
	ann.store("photos", "a", []byte("kept"))
	ann.sees("1 confirmed in three homes", "status")
	v.laptops[2].kill()
	for _, laptop := range v.laptops[:2] {
		laptop.crash()
		laptop.start()
	}
	v.laptops[0].swapTickets(v.laptops[1])
	ann.swapTickets(v.laptops[0])
	coop.Eventually(t, 2*time.Minute, func() error { return ann.put("photos", "b", nil) })
	ann.holdsExactly("photos", map[string][]byte{"a": []byte("kept"), "b": nil})
}

// Of three homes, one is gone for good and the others reboot. Neither can show that its disk is current.
func TestRescueNamesAHomeThatIsLostInAPowerCut(t *testing.T) {
	v := found(t)
	ann := v.people[0]
	ann.store("photos", "a", []byte("kept"))
	ann.prints("nothing to rescue", "rescue")
	for _, laptop := range v.laptops {
		laptop.kill()
	}
	for _, laptop := range v.laptops[:2] {
		laptop.start()
	}
	v.laptops[0].swapTickets(v.laptops[1])
	ann.swapTickets(v.laptops[0])
	ann.sees("cat-laptop", "rescue")
}

// All three members sign a rescue of a partition that serves, and give it straight to the hosts.
func TestFalseRescueIsRefused(t *testing.T) {
	v := found(t)
	ann, cat := v.people[0], v.people[2]
	ann.store("photos", "a", []byte("kept"))
	var reach control.Reach
	ann.ask("/v1/reach", &reach)
	cat.kill()
	device := v.probe(cat.secret())

	before := v.laptops[0].stocked()
	for _, held := range before {
		for n := 1; n <= len(v.laptops); n++ {
			link := seat.Link{Config: seat.Config{Partition: held.Partition, Epoch: held.Epoch + seat.RecoveryLeap, Generation: 2 * seat.RecoveryLeap}}
			for _, laptop := range v.laptops[:n] {
				link.Config.Seats = append(link.Config.Seats, seat.Seat{Key: laptop.secret().Key()})
			}
			for _, person := range v.people {
				member, err := config.MemberSecret(person.dir)
				coop.Must(t, err)
				link.Votes = append(link.Votes, link.Sign(reach.Cooperative, member))
			}
			for _, laptop := range v.laptops {
				news := wire.News{Partition: held.Partition, Chain: seat.Chain{link}}
				chain, err := wire.Exchange.Call(t.Context(), device, rpc.Call{To: laptop.secret().Key()}, news)
				if err != nil || chain.Epoch() >= seat.RecoveryLeap {
					t.Fatalf("%s is in epoch %d, %v", laptop.name, chain.Epoch(), err)
				}
			}
		}
	}
	if len(before) == 0 {
		t.Fatal("no partition has records")
	}
	ann.holds("photos", "a", []byte("kept"))
	coop.Must(t, ann.put("photos", "b", nil))
}
