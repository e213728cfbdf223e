//go:build unix

package e2e

import (
	"context"
	"fmt"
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
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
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
	// A member's device knows of the rescue, even if it outlives every laptop.
	stocked := v.laptops[0].stocked()
	coop.Eventually(t, time.Minute, func() error {
		kept, err := ledger.Open(bob.dir)
		if err != nil {
			return err
		}
		defer kept.Close()
		for _, held := range stocked {
			if noted := kept.State().LastRescue(held.Partition); noted != held.Epoch/seat.RecoveryLeap {
				return fmt.Errorf("partition %d is in epoch %d, and the roster has noted rescue %d", held.Partition, held.Epoch, noted)
			}
		}
		return nil
	})
}

// Cat's laptop stays on the last release, and so seems gone to the others. She revokes it, and leaves it running.
func TestRescueWaitsForARemovedLaptopToUpgradeUnlessToldNotTo(t *testing.T) {
	coop.Program(t)
	coop.Need(t, "git", "tar")
	t.Parallel()
	v := foundedBy(t, releases["0.3"], map[string]string{})
	ann, bob, cat := v.people[0], v.people[1], v.people[2]
	ann.store("photos", "a", []byte("kept"))
	ann.sees("1 confirmed in three homes", "status")
	upgraded := slices.Concat(v.laptops[:2], v.people)
	for _, m := range upgraded {
		m.set(map[string]any{"listen": m.endpoint()})
		m.kill()
	}
	for _, m := range upgraded {
		m.program = ""
		m.start()
	}
	ann.sees("runs another version", "rescue")
	ann.refuses("runs another version", "rescue", "--without-removed") // it is still admitted

	cat.run("device", "revoke", "--yes", "cat-laptop", "--phrase-file", cat.phrase)
	for _, person := range v.people {
		person.sees("add --without-removed", "rescue")
	}
	plan := filepath.Join(t.TempDir(), "plan")
	coop.Must(t, os.WriteFile(plan, []byte(ann.run("rescue", "--sign", "--without-removed")), 0o600))
	bob.refuses("the removed laptop", "rescue", plan, "--sign")
	coop.Must(t, os.WriteFile(plan, []byte(bob.run("rescue", plan, "--sign", "--without-removed")), 0o600))
	cat.prints("are restarting", "rescue", plan, "--sign", "--without-removed")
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
	var reach control.Reach
	ann.ask("/v1/reach", &reach)
	cat.kill()
	device := v.probe(cat.secret())

	before := v.laptops[0].stocked()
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

// The thief of Ann's revoked device signs deletions, and Bob's second laptop, which has no seat, offers them.
func TestOfferOfARevokedDeviceIsRefused(t *testing.T) {
	v := found(t)
	ann, bob := v.people[0], v.people[1]
	ann.store("photos", "a", []byte("kept"))
	stolen, err := config.MemberSecret(ann.dir)
	coop.Must(t, err)
	ann.kill()
	again := v.machine("ann-again")
	again.setUp("recover", "--phrase-file", ann.phrase, "--s3", "127.0.0.1:0", v.laptops[1].run("ticket"))
	again.start()
	again.sees("admitted (this one)", "device", "list")
	again.run("device", "revoke", "ann", "--phrase-file", ann.phrase)
	v.refusedEverywhere(v.probe(ann.secret()), refusalLimit)

	spare := v.machine("bob-spare")
	bob.run("device", "add", lastCode(spare.setUp("donate", "--disk", "2GB", bob.run("invite"))), "--phrase-file", bob.phrase)
	accomplice := v.probe(spare.secret())
	wire.Check.Handle(accomplice, func(context.Context, identity.Key, wire.Claims) (wire.Claims, error) {
		return wire.Claims{Boot: 1, Leaving: true}, nil
	})
	v.admittedEverywhere(accomplice)

	forged := 0
	for _, held := range v.laptops[0].stocked() {
		source, to := wire.Source{Partition: held.Partition}, rpc.Call{To: v.laptops[0].secret().Key()}
		page, err := wire.SurveyKept.Call(t.Context(), accomplice, to, wire.SurveyRequest{Source: source})
		coop.Must(t, err)
		var deletions wire.Finding
		for _, bucket := range page.Buckets {
			whole, err := wire.SurveyKept.Call(t.Context(), accomplice, to, wire.SurveyRequest{Source: source, Ranges: []record.RangeSum{{Range: bucket.Range}}})
			coop.Must(t, err)
			for _, item := range whole.Findings[0].Items {
				if signed, err := record.Decode(item.Body); err == nil && signed.Writer == stolen.Key() {
					entry := record.Entry{Name: item.Key.Name, Stamp: record.Stamp{Counter: item.Stamp.Counter + 1}, Deleted: true}
					item, err = record.Sign(stolen, record.Bucket{Owner: signed.Writer, Salt: signed.Salt}, record.Record{Entry: entry}, held.Generation, nil)
					coop.Must(t, err)
					deletions.Items = append(deletions.Items, item)
				}
			}
		}
		forged += len(deletions.Items)
		wire.SurveyKept.Handle(accomplice, func(context.Context, identity.Key, wire.SurveyRequest) (wire.SurveyReply, error) {
			return wire.SurveyReply{Sum: record.Sum{Count: 1}, Buckets: []record.RangeSum{{Sum: record.Sum{Count: 1}}}, Findings: []wire.Finding{deletions}}, nil
		})
		for _, laptop := range v.laptops {
			coop.Eventually(t, 30*time.Second, func() error {
				for _, now := range laptop.stocked() {
					if now.Partition == held.Partition {
						_, err := wire.Offer.Call(t.Context(), accomplice, rpc.Call{To: laptop.secret().Key()}, wire.News{Partition: now.Partition, Epoch: now.Epoch})
						return err
					}
				}
				return fmt.Errorf("%s has no records of partition %d", laptop.name, held.Partition)
			})
		}
	}
	if forged == 0 {
		t.Fatal("no record was forged")
	}
	again.holds("photos", "a", []byte("kept"))
}
