//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/e2e/coop"
	indexhost "keyroute.example/keyroute/internal/index/host"
)

// underLastRescuer founds a village with the last release that could rescue a partition.
func underLastRescuer(t *testing.T) *village {
	if testing.Short() {
		t.Skip("it builds a release")
	}
	coop.Program(t)
	coop.Need(t, "git", "tar")
	t.Parallel()
	return foundedBy(t, coop.Releases["0.4"], map[string]string{})
}

// keepPorts lets the running machines find each other again after a restart, as real ones do.
func (v *village) keepPorts() {
	var peers []string
	for _, m := range v.running {
		peers = append(peers, m.endpoint())
	}
	for i, m := range v.running {
		m.set(map[string]any{"listen": peers[i], "peers": peers})
	}
}

// startUpgraded starts this checkout's program on machines that are off.
func startUpgraded(machines ...*machine) {
	for _, m := range machines {
		m.program = ""
		m.start()
	}
}

// signRescue has the three founders carry out one plan, which covers the fullest partitions that are stuck.
func (v *village) signRescue() {
	plan := filepath.Join(v.t.TempDir(), "plan")
	coop.Must(v.t, os.WriteFile(plan, []byte(v.people[0].run("rescue", "--sign")), 0o600))
	coop.Must(v.t, os.WriteFile(plan, []byte(v.people[1].run("rescue", "--sign", plan)), 0o600))
	v.people[2].prints("are restarting", "rescue", "--sign", plan)
}

// fullestSeats lists the laptops that hold the seats of the partition with most records.
func (v *village) fullestSeats() (seats []*machine) {
	var fullest indexhost.SeatStatus
	for _, laptop := range v.laptops {
		for _, held := range laptop.stocked() {
			if held.Serving && held.Records > fullest.Records {
				fullest = held
			}
		}
	}
	for _, laptop := range v.laptops {
		if slices.Contains(fullest.Seats, laptop.secret().Key()) {
			seats = append(seats, laptop)
		}
	}
	return seats
}

// awaitAgreement waits until all the seats of each partition have the same records.
func (v *village) awaitAgreement() {
	coop.Eventually(v.t, 2*time.Minute, func() error {
		type copied struct {
			partition uint16
			digest    string
		}
		missing := map[copied]int{}
		for _, laptop := range v.laptops {
			for _, held := range laptop.stocked() {
				key := copied{held.Partition, held.Digest}
				if _, seen := missing[key]; !seen {
					missing[key] = len(held.Seats)
				}
				missing[key]--
			}
		}
		for key, seats := range missing {
			if seats > 0 {
				return fmt.Errorf("%d seats of partition %d have other records", seats, key.partition)
			}
		}
		return nil
	})
}

// Each home has two laptops. Two seats take a write by themselves, go off, and are given up by a rescue. They are
// upgraded first, beside a device that has not heard of that rescue either.
func TestUpgradeOfLaptopsThatARescueGaveUp(t *testing.T) {
	v := underLastRescuer(t)
	ann, bob := v.people[0], v.people[1]
	for i, person := range v.people {
		second := v.machine(person.name + "-second")
		person.run("device", "add", lastCode(second.setUp("donate", "--disk", "2GB", person.run("invite"))), "--phrase-file", person.phrase)
		second.start()
		second.swapTickets(v.laptops[i])
		v.laptops = append(v.laptops, second)
	}
	abroad := v.machine("ann-abroad")
	abroad.setUp("recover", "--phrase-file", ann.phrase, "--s3", "127.0.0.1:0", v.laptops[0].run("ticket"))
	abroad.start()
	abroad.sees("admitted (this one)", "device", "list")
	want := map[string][]byte{"note": []byte("before"), "photo": coop.Random("photo", 1_500_000)}
	ann.store("photos", "note", want["note"])
	coop.Must(t, ann.put("photos", "photo", want["photo"]))
	coop.Must(t, ann.put("photos", "deleted", nil))
	bobs := lastWord(bob.run("bucket", "accept", ann.run("bucket", "share", "photos", "bob", "--write")))
	abroad.holds("photos", "note", want["note"])
	ann.awaitThirdCopies()
	v.awaitAgreement() // or the rescue would lose a write that only the two had, such as Bob's acceptance of the share
	v.keepPorts()

	gone := v.fullestSeats()[:2]
	rest := slices.DeleteFunc(slices.Clone(v.laptops), func(m *machine) bool { return slices.Contains(gone, m) })
	for _, m := range rest {
		m.crash()
	}
	late := coop.Random("late", 200_000)
	coop.Eventually(t, time.Minute, func() error { return ann.put("photos", "late", late) })
	for _, m := range append(gone, abroad) {
		m.crash()
	}
	for _, m := range rest {
		m.start()
	}
	ann.sees(gone[0].name, "rescue")
	v.signRescue()
	want["note"], want["from bob"] = []byte("after"), []byte("a guest's")
	coop.Eventually(t, time.Minute, func() error { return ann.put("photos", "note", want["note"]) })
	coop.Must(t, bob.put(bobs, "from bob", want["from bob"]))
	_, err := ann.s3().DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String("photos"), Key: aws.String("deleted")})
	coop.Must(t, err)
	ann.label("photos", "photo", "under 0.4") // which gave such a copy a stamp from before the rescue
	for _, m := range slices.Concat(rest, v.people) {
		m.crash()
	}

	startUpgraded(append(gone, abroad)...)
	abroad.isRefused("photos", "refused", nil)

	startUpgraded(slices.Concat(rest, v.people)...)
	for device, bucket := range map[*machine]string{ann: "photos", abroad: "photos", bob: bobs} {
		device.holdsExactly(bucket, want)
	}
	ann.isLabelled("photos", "photo", "under 0.4")
	ann.label("photos", "photo", "upgraded")
	abroad.isLabelled("photos", "photo", "upgraded")
	want["upgraded"] = []byte("by the guest")
	coop.Must(t, bob.put(bobs, "upgraded", want["upgraded"]))
	shown := ann.shownAs("photos")
	ann.holds(shown, "late", late)
	ann.holds(shown, "note", want["note"])
	abroad.holdsExactly("photos", want)
}

// A power cut takes all three homes, and one laptop stays off until the others have been upgraded.
func TestUpgradeOfAPartitionThatIsStuck(t *testing.T) {
	v := underLastRescuer(t)
	ann, away := v.people[0], v.laptops[2]
	want := map[string][]byte{"note": coop.Random("note", 300_000)}
	ann.store("photos", "note", want["note"])
	ann.awaitThirdCopies()
	v.keepPorts()
	for _, m := range slices.Clone(v.running) {
		m.kill()
	}

	startUpgraded(slices.Concat(v.laptops[:2], v.people)...)
	ann.sees(away.name, "rescue")
	ann.run("accept", "keys") // her list of buckets is out of reach too
	ann.isRefused("photos", "refused", nil)
	ann.holdsExactly(ann.shownAs("photos"), want)

	startUpgraded(away)
	ann.holdsExactly("photos", want)
	coop.Must(t, ann.put("photos", "upgraded", nil))
}

// label copies an object onto itself, with new metadata.
func (m *machine) label(bucket, key, label string) {
	m.t.Helper()
	coop.Eventually(m.t, time.Minute, func() error { // it needs every seat
		_, err := m.s3().CopyObject(m.t.Context(), &s3.CopyObjectInput{
			Bucket: &bucket, Key: &key, CopySource: aws.String(bucket + "/" + key),
			MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"label": label},
		})
		return err
	})
}

func (m *machine) isLabelled(bucket, key, want string) {
	m.t.Helper()
	head, err := m.s3().HeadObject(m.t.Context(), &s3.HeadObjectInput{Bucket: &bucket, Key: &key})
	coop.Must(m.t, err)
	if got := head.Metadata["label"]; got != want {
		m.t.Fatalf("%s/%s is labelled %q, want %q", bucket, key, got, want)
	}
}

func lastWord(printed string) string {
	words := strings.Fields(printed)
	return words[len(words)-1]
}
