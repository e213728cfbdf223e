//go:build unix

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/provision"
	"keyroute.example/keyroute/mesh/identity"
)

// refusalLimit is how soon every node must refuse an expelled member or a revoked device.
const refusalLimit = 10 * time.Second

func TestNewcomerJoinsHostsAndIsExpelled(t *testing.T) {
	v := found(t)
	ann, bob, cat := v.people[0], v.people[1], v.people[2]

	dan := v.machine("dan")
	printed := dan.setUp("join", "--name", "Dan", "--s3", "127.0.0.1:0", mailed(ann.run("invite")))
	dan.start()
	dan.refuses("not admitted yet", "members")
	request := mailed(lastCode(printed))
	ann.run("vouch", request)
	ann.run("vouch", request)
	bob.sees("1 of 3", "members")
	bob.prints("2 of 3", "vouch", request)
	cat.sees("2 of 3", "members")
	dan.sees("Waiting to be let in: 2 of 3 votes", "status")
	dan.refuses("2 of 3 votes", "members")
	v.refusedEverywhere(v.probe(identity.Generate()), 0)
	dan.refuses("not admitted yet", "members")
	cat.prints("Carried", "vouch", request)
	dan.sees("member (you)", "members")
	photo := coop.Random("photo", 300_000)
	dan.store("photos", "beach", photo)

	laptop := v.machine("dan-laptop")
	offer := lastCode(laptop.setUp("donate", "--disk", "2 GB", "--uplink", "15", dan.run("invite")))
	laptop.start()
	laptop.sees("Waiting to be added", "status")
	dan.refuses("keep no home yet", "device", "add", offer, "--phrase-file", dan.phrase)
	ann.refuses("who alone can add it", "device", "add", offer, "--phrase-file", ann.phrase)
	ann.refuses("nobody keeps two", "home", "add", "Bob")
	v.vote([]*machine{ann, bob, dan}, "home", "add", "dan")
	dan.refuses("not the recovery phrase of Dan", "device", "add", offer, "--phrase-file", ann.phrase)
	dan.run("device", "add", offer, "--phrase-file", dan.phrase)
	laptop.sees("gives 2 GB and up to 15 Mbit/s", "host")
	laptop.run("host", "--disk", "3GB")
	cat.sees("3 GB on 1 laptop", "members")
	laptop.refuses("not on a donated laptop", "expel", "Ann")
	if _, err := config.MemberSecret(laptop.dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a donated laptop holds a member's key: %v", err)
	}

	// With the nodes stopped, the test can speak as them.
	dan.kill()
	laptop.kill()
	asDan, asLaptop := v.probe(dan.secret()), v.probe(laptop.secret())
	v.admittedEverywhere(asDan)
	v.admittedEverywhere(asLaptop)
	v.vote([]*machine{ann, bob, cat}, "expel", "Dan")
	deadline := time.Now().Add(refusalLimit)
	v.refusedEverywhere(asDan, time.Until(deadline))
	v.refusedAllButTheRoster(asLaptop, time.Until(deadline))
	ann.store("still", "works", photo)
}

func TestRetiredLaptopCanBeUnplugged(t *testing.T) {
	v := found(t)
	ann, old := v.people[0], v.laptops[0]
	photo := coop.Random("photo", 300_000)
	ann.store("photos", "beach", photo)
	ann.sees("1 confirmed in three homes", "status")
	old.refuses("add a laptop or a home first", "retire")

	heir := v.machine("ann-new-laptop")
	offer := lastCode(heir.setUp("donate", "--disk", "2GB", ann.run("invite")))
	heir.start()
	ann.run("device", "add", offer, "--phrase-file", ann.phrase)
	old.sees("on 2 laptop", "members")
	old.prints("It is retiring", "host", "--retire")
	old.prints("It is retiring", "status")
	old.prints("It is safe to unplug", "retire")
	old.kill()
	ann.sees("1 confirmed in three homes", "status")

	// With a second home gone too, a read and a write both need the heir's seats.
	v.laptops[1].kill()
	coop.Eventually(t, 30*time.Second, func() error { return ann.put("photos", "dunes", photo) })
	ann.holds("photos", "beach", photo)
}

func TestSlipsAreExplained(t *testing.T) {
	v := found(t)
	ann := v.people[0]

	early := v.machine("early")
	early.setUp("found", "start", "Eve", "--s3", "127.0.0.1:0")
	early.refuses("the charter that `keyroute found finish` prints", "run")

	refused(t, "pledgee.txt", "found", "finish", filepath.Join(v.laptops[0].dir, "code.txt"), "pledgee.txt")
	refused(t, "bobs-pledge", "found", "finish", filepath.Join(v.laptops[0].dir, "code.txt"), "bobs-pledge")

	namesake := v.machine("namesake")
	request := lastCode(namesake.setUp("join", "--name", "BOB", "--s3", "127.0.0.1:0", ann.run("invite")))
	ann.prints("the same name as Bob", "vouch", request)

	taken, err := net.ListenPacket("udp", "127.0.0.1:0")
	coop.Must(t, err)
	defer taken.Close()
	c, err := config.Load(namesake.dir)
	coop.Must(t, err)
	c.Listen = taken.LocalAddr().String()
	coop.Must(t, config.Save(namesake.dir, c))
	namesake.refuses(`change "listen"`, "run")

	ann.store("photos", "beach", nil)
	ann.prints("may now read photos", "bucket", "share", "s3://photos/", "Bob")
}

func TestRecoveryWithEveryOldDeviceGone(t *testing.T) {
	v := found(t)
	ann := v.people[0]
	contents := map[string][]byte{"photos": coop.Random("photos", 3_000_000), "letters": coop.Random("letters", 100)}
	for bucket, content := range contents {
		ann.store(bucket, "kept", content)
	}
	ann.kill()
	thief := v.probe(ann.secret())
	coop.Must(t, os.RemoveAll(ann.dir))

	again := v.machine("ann-again")
	again.setUp("recover", "--phrase-file", ann.phrase, "--s3", "127.0.0.1:0", v.laptops[1].run("ticket"))
	again.start()
	again.sees("admitted (this one)", "device", "list")
	coop.Eventually(t, time.Minute, func() error { _, err := again.s3().ListBuckets(t.Context(), nil); return err })
	listed, err := again.s3().ListBuckets(t.Context(), nil)
	if err != nil || len(listed.Buckets) != len(contents) {
		t.Fatalf("listing the buckets: %v, %v", listed, err)
	}
	for bucket, content := range contents {
		again.holds(bucket, "kept", content)
	}

	v.admittedEverywhere(thief)
	again.run("device", "revoke", "ann", "--phrase-file", ann.phrase)
	v.refusedEverywhere(thief, refusalLimit)
	again.holds("letters", "kept", contents["letters"])

	third := v.machine("ann-third")
	third.setUp("recover", "--phrase-file", ann.phrase, "--s3", "127.0.0.1:0", v.laptops[1].run("ticket"))
	third.start()
	third.sees("3 of 3 laptops", "status")
	again.sees("ann-third", "device", "list")
	again.run("device", "revoke", "ann-third", "--phrase-file", ann.phrase)
	coop.Eventually(t, refusalLimit, func() error {
		out, _ := third.command("status").CombinedOutput()
		if !regexp.MustCompile(`Who is awake.*(refused this device|is not admitted)`).Match(out) {
			return fmt.Errorf("a revoked device is told: %s", out)
		}
		return nil
	})
}

// nineHomes has nine founders, m0 to m8, with a laptop each. It starts no node, and none knows where another is.
func nineHomes(t *testing.T) *village {
	t.Parallel()
	v, out, plan := &village{t: t}, t.TempDir(), provision.Plan{}
	loopback := json.RawMessage(`{"listen": "127.0.0.1:0"}`)
	for i := range 9 {
		name := fmt.Sprint("m", i)
		plan.Members, plan.Homes = append(plan.Members, provision.Member{Name: name}), append(plan.Homes, name)
		plan.Nodes = append(plan.Nodes, provision.Node{Name: name, Member: name, Config: loopback},
			provision.Node{Name: name + "-laptop", Member: name, Home: name, CapacityGB: 1, Config: loopback})
		v.people = append(v.people, &machine{village: v, name: name, dir: filepath.Join(out, name)})
		v.laptops = append(v.laptops, &machine{village: v, name: name + "-laptop", dir: filepath.Join(out, name+"-laptop")})
	}
	coop.Must(t, provision.Write(plan, out))
	return v
}

func TestMostHomesUndoACoup(t *testing.T) {
	v := nineHomes(t)
	laptop := v.laptops[3]
	laptop.start()
	for _, m := range v.people[:8] {
		m.start()
		m.prints("Connected", "connect", laptop.run("ticket"))
	}
	plotters, others := v.people[:3], v.people[3:8]
	v.vote(plotters, "expel", "m8")
	plotters[0].refuses("used all 1 of your votes", "expel", "m7")
	others[0].sees("taken effect", "members")
	coup := regexp.MustCompile(`(?m)^(\w+) +expel m8`).FindStringSubmatch(others[0].run("members"))[1]
	for i, m := range others {
		if i > 0 {
			m.sees(fmt.Sprintf("%d of 5 homes", i), "members")
		}
		m.prints("Void: expel m8", "settle", "--drop", coup)
	}
	coop.Eventually(t, refusalLimit, func() error {
		if out := laptop.run("members"); strings.Contains(out, "expelled") {
			return errors.New(out)
		}
		return nil
	})
}

func TestSharingABucket(t *testing.T) {
	v := found(t)
	ann, bob, cat := v.people[0], v.people[1], v.people[2]
	photo := coop.Random("photo", 200_000)
	ann.store("album", "first", photo)
	accept := func(m *machine, code string) string {
		words := strings.Fields(m.run("bucket", "accept", mailed(code)))
		return words[len(words)-1]
	}
	forBob := ann.run("bucket", "share", "album", "bob")
	if out, err := cat.command("bucket", "accept", forBob).CombinedOutput(); err == nil {
		t.Errorf("Cat used Bob's code: %s", out)
	}
	bobs, cats := accept(bob, forBob), accept(cat, ann.run("bucket", "share", "album", "cat", "--write"))
	bob.holds(bobs, "first", photo)
	if bob.put(bobs, "first", nil) == nil {
		t.Error("a reader wrote")
	}
	coop.Must(t, cat.put(cats, "second", photo[1:]))
	bob.holds(bobs, "second", photo[1:])

	ann.run("bucket", "unshare", "album", "cat")
	coop.Must(t, ann.put("album", "third", photo[2:]))
	for _, key := range []string{"first", "third"} {
		if _, err := cat.s3().GetObject(t.Context(), &s3.GetObjectInput{Bucket: &cats, Key: &key}); err == nil || cat.put(cats, key, nil) == nil {
			t.Errorf("Cat still reads or writes %s", key)
		}
	}
	for i, key := range []string{"first", "second", "third"} {
		ann.holds("album", key, photo[i:])
		bob.holds(bobs, key, photo[i:])
	}
}

func TestPrintedSettingsAndKeysWork(t *testing.T) {
	coop.Need(t, "sh", "aws", "rclone", "restic")
	ann, home := found(t).people[0], t.TempDir()
	coop.Must(t, os.WriteFile(filepath.Join(home, "note"), []byte("hello"), 0o600))
	shell := func(settings, script string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), "sh", "-ec", settings+script)
		command.Dir = home
		command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home, "AWS_EC2_METADATA_DISABLED=true", "RESTIC_PASSWORD=test"}
		return command
	}
	ann.store("notes", "first", nil)
	ann.store("diary", "first", nil)
	out := coop.Run(t, shell(ann.run("settings"),
		"aws s3 cp note s3://notes/; rclone cat keyroute:notes/note; restic -q init; restic -q backup note; restic dump latest note"))
	if strings.Count(out, "hello") != 2 {
		t.Errorf("the clients printed %q", out)
	}

	if exec.Command("python", "-c", "import boto3").Run() == nil {
		const fetch = `python -c 'import boto3, urllib.request as u
print(u.urlopen(boto3.client("s3").generate_presigned_url("get_object", {"Bucket": "notes", "Key": "note"})).read())'`
		if out := coop.Run(t, shell(ann.run("settings"), fetch)); !strings.Contains(out, "hello") {
			t.Errorf("a URL that boto3 presigned gave %q", out)
		}
	}

	ann.run("key", "add", "Ann's editor", "--bucket", "notes")
	settings := ann.run("settings", "--key", "Ann's editor")
	coop.Run(t, shell(settings, "aws s3 cp note s3://notes/second"))
	denied := func(script, want string) {
		if out, err := shell(settings, script).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v, %s", script, err, out)
		}
	}
	denied("aws s3 ls s3://diary", "AccessDenied")
	ann.run("key", "remove", "Ann's editor")
	denied("aws s3 ls s3://notes", "InvalidAccessKeyId")
}

func TestTwoDevicesChangeGrantsAtOnce(t *testing.T) {
	v := found(t)
	ann, bob, other := v.people[0], v.people[1], v.machine("ann-other")
	other.setUp("recover", "--phrase-file", ann.phrase, "--s3", "127.0.0.1:0", v.laptops[1].run("ticket"))
	other.start()
	ann.store("album", "first", nil)
	other.sees("shared with nobody", "bucket", "access", "album")
	var bobs string
	for round := range 25 {
		ann.run("bucket", "share", "album", "cat")
		// The commands differ in length, so the node's own calls are made, which start together.
		var both errgroup.Group
		for m, path := range map[*machine]string{ann: "/v1/bucket/unshare", other: "/v1/bucket/share"} {
			whom := map[*machine]*machine{ann: v.people[2], other: bob}[m]
			member, err := config.MemberSecret(whom.dir)
			coop.Must(t, err)
			node, err := control.Dial(m.dir)
			coop.Must(t, err)
			both.Go(func() error {
				return node.Post(t.Context(), path, control.Share{Bucket: "album", Member: member.Key(), Write: round%2 == 0}, nil)
			})
		}
		coop.Must(t, both.Wait())
		if out := other.run("bucket", "access", "album"); strings.Contains(out, "Cat") || strings.Contains(out, "write") != (round%2 == 0) {
			t.Fatalf("round %d: %s", round, out)
		}
		if round == 0 {
			words := strings.Fields(bob.run("bucket", "accept", ann.run("bucket", "share", "album", "bob", "--write")))
			bobs = words[len(words)-1]
		}
		coop.Must(t, ann.put("album", fmt.Sprint(round), []byte{byte(round)}))
	}
	for round := range 25 {
		bob.holds(bobs, fmt.Sprint(round), []byte{byte(round)})
	}
}
