//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

// Of three homes, one is gone for good and the others restart. Neither can show that its disk is current.
func TestRescueAfterAHomeIsLostInAPowerCut(t *testing.T) {
	v := found(t)
	ann, bob, cat := v.people[0], v.people[1], v.people[2]
	ann.store("photos", "a", []byte("kept"))
	ann.prints("nothing to rescue", "rescue")
	for _, laptop := range v.laptops {
		laptop.kill()
	}
	for _, laptop := range v.laptops[:2] {
		laptop.start()
	}
	v.laptops[0].swapTickets(v.laptops[1])
	for _, person := range v.people {
		person.swapTickets(v.laptops[0])
	}
	ann.sees("cat-laptop", "rescue")
	ann.refuses("no Keyroute code", "rescue", "--sign", "not a plan")

	plan := filepath.Join(t.TempDir(), "plan")
	coop.Must(t, os.WriteFile(plan, []byte(ann.run("rescue", "--sign")), 0o600))
	coop.Must(t, os.WriteFile(plan, []byte(mailed(bob.run("rescue", plan, "--sign"))), 0o600))
	cat.prints("are restarting", "rescue", plan, "--sign")
	coop.Eventually(t, time.Minute, func() error {
		_, err := ann.s3().HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String("photos"), Key: aws.String("a")})
		return err
	})
}

// All three members sign a rescue of a partition that serves, and give it straight to the hosts.
func TestFalseRescueIsRefused(t *testing.T) {
	v := found(t)
	ann, cat := v.people[0], v.people[2]
	ann.store("photos", "a", []byte("kept"))
	ask := func(m *machine, route string, reply any) {
		node, err := control.Dial(m.dir)
		coop.Must(t, err)
		coop.Must(t, node.Get(t.Context(), route, reply))
	}
	stocked := func(m *machine) (seats []index.SeatStatus) {
		ask(m, "/v1/seats", &seats)
		return slices.DeleteFunc(seats, func(s index.SeatStatus) bool { return s.Records == 0 })
	}
	var reach control.Reach
	ask(ann, "/v1/reach", &reach)
	cat.kill()
	device := v.probe(cat.secret())

	before := stocked(v.laptops[0])
	for _, held := range before {
		for n := 1; n <= len(v.laptops); n++ {
			link := seat.Link{Config: seat.Config{Partition: held.Partition, Epoch: held.Epoch, Generation: held.Generation}.Recovered()}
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
