//go:build unix

package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/roster/ledger"
)

// signs runs a command of `keyroute group` with the member's phrase, once what it is about has reached them.
func (m *machine) signs(want string, args ...string) {
	m.t.Helper()
	m.sees(want, append(append([]string{"group"}, args...), "--yes", "--phrase-file", m.phrase)...)
}

// foundChoir has the first of three members propose a group, and all of them sign it and vote for it.
func foundChoir(managers ...*machine) {
	managers[0].store("own", "mine", nil) // the laptops are in touch
	managers[0].signs("It waits for", "found", "Choir", managers[1].name, managers[2].name)
	managers[1].sees("proposes to found the group Choir", "notices")
	managers[1].signs("It waits for", "sign", "Choir")
	managers[2].sees("It waits for "+managers[2].name, "group")
	managers[2].signs("Members now vote", "sign", "Choir")
	id := regexp.MustCompile(`keyroute vouch (\w+)`).FindStringSubmatch(managers[2].run("group"))[1]
	for _, m := range managers {
		m.sees("found the group Choir", "vouch", id)
	}
}

// choir is an S3 client for the group's buckets.
type choir struct {
	*s3.Client
	t *testing.T
}

func (m *machine) inChoir() choir {
	m.sees("every bucket of the group", "key", "add", "choir", "--all-buckets", "--group", "Choir")
	keys, err := config.S3Keys(m.dir)
	coop.Must(m.t, err)
	key := keys[len(keys)-1]
	return choir{s3.New(m.s3().Options(), func(o *s3.Options) {
		o.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "")
	}), m.t}
}

func (c choir) make(bucket string) {
	c.t.Helper()
	coop.Eventually(c.t, time.Minute, func() error {
		_, err := c.CreateBucket(c.t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
		return err
	})
}

func (c choir) put(bucket, key string, content []byte) error {
	_, err := c.PutObject(c.t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(content)})
	return err
}

// stores and holds allow for news of the roster that is still on its way.
func (c choir) stores(bucket, key string, content []byte) {
	c.t.Helper()
	coop.Eventually(c.t, time.Minute, func() error { return c.put(bucket, key, content) })
}

func (c choir) holds(bucket, key string, want []byte) {
	c.t.Helper()
	var object *s3.GetObjectOutput
	coop.Eventually(c.t, time.Minute, func() (err error) {
		object, err = c.GetObject(c.t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
		if hasStatus(err, http.StatusNotFound) {
			c.t.Fatal(err)
		}
		return err
	})
	defer object.Body.Close()
	if got, err := io.ReadAll(object.Body); err != nil || !bytes.Equal(got, want) {
		c.t.Fatalf("%s/%s: %d bytes, %v", bucket, key, len(got), err)
	}
}

func hasStatus(err error, status int) bool {
	answer, ok := errors.AsType[*smithyhttp.ResponseError](err)
	return ok && answer.HTTPStatusCode() == status
}

// lacksChoirsPresentKey looks at all that a stopped device's directory gives, together with another's newer roster.
func (m *machine) lacksChoirsPresentKey(informed *machine) {
	m.t.Helper()
	store, err := ledger.Open(informed.dir)
	coop.Must(m.t, err)
	defer store.Close()
	member, err := config.MemberSecret(m.dir)
	coop.Must(m.t, err)
	own, err := era.Open(m.dir, m.secret(), member, store)
	coop.Must(m.t, err)
	group := store.State().Groups()[0].Key
	ring, err := own.OpenGroup(group)
	coop.Must(m.t, err)
	present, _ := store.State().Era(group)
	_, earlier := ring.Secret(0)
	if _, err := ring.Secret(present); earlier != nil || !errors.Is(err, era.ErrLackingOfGroup) {
		m.t.Fatalf("the group's first key gives %v, and that of era %d gives %v", earlier, present, err)
	}
}

func TestAGroupOutlivesItsFounder(t *testing.T) {
	v := town(t, 6, 3, time.Hour)
	founder, ann, bob, heir, singer, latecomer := v.people[3], v.people[0], v.people[1], v.people[4], v.people[2], v.people[5]
	foundChoir(founder, ann, bob)
	founders, anns, bobs := founder.inChoir(), ann.inChoir(), bob.inChoir()
	film := make([]byte, 3<<20)
	rand.Read(film)
	founders.make("scores")
	founders.stores("scores", "film", film)
	founders.stores("scores", "requiem", []byte("dies irae"))
	if err := founder.put("scores", "own", nil); !hasStatus(err, http.StatusNotFound) {
		t.Fatalf("the member's own key gives %v in the group's bucket", err)
	}
	shared := lastWord(singer.run("bucket", "accept", founder.run("bucket", "share", "scores", singer.name, "--write", "--group", "Choir")))
	_, err := founders.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("scores"), Key: new("requiem")})
	coop.Must(t, err)
	founder.kill()

	// While the founder is away, a guest's new keys stop nobody.
	singer.run("device", "rekey", "--yes", "--phrase-file", singer.phrase)
	coop.Eventually(t, time.Minute, func() error { return singer.put(shared, "alto", []byte("alto")) })

	ann.refuses("from 3 to 9 managers", "group", "managers", "Choir", "--remove", founder.name, "--phrase-file", ann.phrase)
	ann.signs("It waits for", "managers", "Choir", "--remove", founder.name, "--add", heir.name)
	heir.signs("1 more of the present managers", "sign", "Choir")
	bob.sees("It waits for 1 more", "group")
	bob.signs("may read and write scores", "sign", "Choir")
	anns.stores("scores", "later", []byte("later"))
	founder.lacksChoirsPresentKey(bob)

	// The founder's device comes back with its old roster, and is then destroyed.
	founder.start()
	returned := founder.inChoirAgain(founders)
	coop.Eventually(t, time.Minute, func() error {
		err := returned.put("scores", "junk", nil)
		if err == nil {
			t.Fatal("the removed manager could write")
		}
		if !hasStatus(err, http.StatusForbidden) {
			return fmt.Errorf("no refusal yet: %w", err)
		}
		return nil
	})
	founder.kill()
	coop.Must(t, os.RemoveAll(founder.dir))

	heirs := heir.inChoir()
	heirs.holds("scores", "film", film)
	heirs.holds("scores", "later", []byte("later"))
	late := lastWord(latecomer.run("bucket", "accept", heir.run("bucket", "share", "scores", latecomer.name, "--group", "Choir")))
	past := ann.run("history", "scores/requiem", "--group", "Choir")
	if !strings.Contains(past, "the device m3 of m3") {
		t.Errorf("the history does not name the founder:\n%s", past)
	}
	deleted := regexp.MustCompile(`(?m)^(\S+) +deleted`).FindStringSubmatch(past)[1]
	// As for any revoked device, the command warns that it may have misdated a write so near to that time.
	ann.refuses("run: keyroute undo scores/requiem --group", "undo", "scores/requiem", "--to", deleted, "--group", "Choir", "--yes")
	bobs.holds("scores", "requiem", []byte("dies irae"))
	for key, want := range map[string]string{"requiem": "dies irae", "later": "later", "alto": "alto"} {
		latecomer.holds(late, key, []byte(want))
		singer.holds(shared, key, []byte(want))
	}
}

// The last to sign confirms the guests unread, as a script does. Only one of the buckets has another guest.
func TestARemovedManagerDoesNotReadOnAsAGuest(t *testing.T) {
	v := town(t, 5, 3, time.Hour)
	ann, bob, cat, dan, singer := v.people[0], v.people[1], v.people[2], v.people[3], v.people[4]
	foundChoir(ann, bob, cat)
	anns, shared := ann.inChoir(), map[string]string{}
	for _, bucket := range []string{"minutes", "scores"} {
		anns.make(bucket)
		shared[bucket] = lastWord(cat.run("bucket", "accept", ann.run("bucket", "share", bucket, cat.name, "--write", "--group", "Choir")))
	}
	ann.run("bucket", "share", "scores", singer.name, "--group", "Choir")
	anns.make("posters")
	ann.run("bucket", "share", "posters", "--all", "--group", "Choir")
	ann.signs("It waits for", "managers", "Choir", "--remove", cat.name, "--add", dan.name)
	dan.signs("1 more of the present managers", "sign", "Choir")
	bob.sees("It waits for 1 more", "group")
	bob.signs("keyroute bucket share posters --all --group ", "sign", "Choir") // without which it would share Bob's own
	ann.stopsSeeing(time.Minute, "proposes", "group")
	for bucket, name := range shared {
		anns.stores(bucket, "later", []byte("later"))
		if _, err := cat.s3().GetObject(t.Context(), &s3.GetObjectInput{Bucket: &name, Key: new("later")}); err == nil {
			t.Errorf("the removed manager reads a later write in %s", bucket)
		}
	}
	ann.prints(singer.name, "bucket", "access", "scores", "--group", "Choir")

	ann.run("bucket", "share", "scores", cat.name, "--group", "Choir")
	ann.signs("has new keys", "renew", "Choir")
	ann.prints(cat.name, "bucket", "access", "scores", "--group", "Choir")
}

// inChoirAgain is the same client, for a node that has restarted on another port.
func (m *machine) inChoirAgain(earlier choir) choir {
	return choir{s3.New(m.s3().Options(), func(o *s3.Options) { o.Credentials = earlier.Options().Credentials }), m.t}
}

func TestAManagersStolenDeviceGetsNoLaterKeyOfTheGroup(t *testing.T) {
	v := town(t, 4, 3, time.Hour)
	ann, bob, stolen, singer := v.people[0], v.people[1], v.people[2], v.people[3]
	foundChoir(ann, bob, stolen)
	anns, thiefs := ann.inChoir(), stolen.inChoir()
	thiefs.make("scores")
	thiefs.stores("scores", "before", []byte("before"))
	stolen.run("bucket", "share", "scores", singer.name, "--group", "Choir")
	stolen.kill()
	bob.kill()

	cat := stolen.recovered("cat-again")
	cats := cat.inChoir()
	cats.holds("scores", "before", []byte("before"))
	cat.prints("there is no terminal", "device", "revoke", stolen.name, "--phrase-file", stolen.phrase)
	ann.sees("until the guests are confirmed", "notices")
	if anns.put("scores", "after", nil) == nil {
		t.Error("the bucket has keys that the thief's guest was given")
	}
	ann.run("bucket", "unshare", "scores", singer.name, "--group", "Choir")
	ann.signs("has new keys", "renew", "Choir")
	anns.stores("scores", "after", []byte("after"))
	cats.holds("scores", "after", []byte("after"))
	stolen.lacksChoirsPresentKey(ann)
}

func TestAGroupHasAQuotaOfItsOwn(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	ann := v.people[0]
	foundChoir(v.people...)
	for _, m := range v.people {
		m.sees("let each member store 3 MB", "quota", "3MB")
	}
	anns, film := ann.inChoir(), make([]byte, 24<<20) // which is too large for a lock
	anns.make("films")
	ann.sees("3.0 MB", "usage", "--group", "Choir")
	anns.stores("films", "first", film[:4<<20])
	coop.Eventually(t, time.Minute, func() error {
		if err := anns.put("films", "second", film); !hasStatus(err, http.StatusInsufficientStorage) {
			return fmt.Errorf("a full group is not refused: %w", err)
		}
		return nil
	})
	coop.Must(t, ann.put("own", "film", film[:2<<20]))
	for _, m := range v.people {
		m.sees("as much as 20 members", "group", "quota", "Choir", "20")
	}
	ann.sees("60 MB", "usage", "--group", "Choir")
	anns.stores("films", "second", film)
	anns.holds("films", "second", film)
}

func TestMostManagersCanLetOneForget(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	ann, bob := v.people[0], v.people[1]
	foundChoir(v.people...)
	anns := ann.inChoir()
	anns.make("scores")
	anns.stores("scores", "junk", []byte("first"))
	anns.stores("scores", "junk", []byte("second"))
	forget := []string{"history", "forget", "scores", "--group", "Choir", "--yes", "--phrase-file"}
	ann.refuses("most of a group's managers must agree", append(forget, ann.phrase)...)
	ann.signs("It waits for", "managers", "Choir", "--let-me-forget")
	bob.signs("can also ERASE", "sign", "Choir")
	bob.refuses("phrase", append(forget, bob.phrase)...)
	ann.stopsSeeing(time.Minute, "proposes", "group")
	ann.prints("Kept: 1 earlier version", "history", "scores/junk", "--group", "Choir")
	ann.run(append(forget, ann.phrase)...)
	ann.sees("Kept: 0 earlier versions", "history", "scores/junk", "--group", "Choir")
}

func TestAGroupSharesWithEveryoneAndSortsWhatGuestsWrite(t *testing.T) {
	v := town(t, 4, 3, time.Hour)
	ann, singer := v.people[0], v.people[3]
	foundChoir(v.people[:3]...)
	ann.inChoir().make("scores")
	code := lastCode(ann.run("bucket", "share", "scores", "--all", "--write", "--group", "Choir"))
	ann.kill() // so only a manager who has never touched the bucket can help its guest
	shared, want := lastWord(singer.run("bucket", "accept", code)), map[string][]byte{}
	for i := range 200 {
		key := fmt.Sprint("score ", i)
		want[key] = nil
		coop.Must(t, singer.put(shared, key, nil))
	}
	coop.Eventually(t, time.Minute, func() error {
		singer.holdsExactly(shared, want)
		packs, err := filepath.Glob(filepath.Join(v.laptops[0].dir, "index", "listings", "*", "*", "*"))
		if len(packs) == 0 {
			return errors.Join(err, errors.New("the bucket has no snapshot"))
		}
		return nil
	})
}

func TestAnyManagerRestoresAGroupsBuckets(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	ann, bob := v.people[0], v.people[1]
	foundChoir(v.people...)
	anns, bobs, score := ann.inChoir(), bob.inChoir(), coop.Random("score", 300_000)
	anns.make("scores")
	anns.stores("scores", "requiem", score)
	bob.sees("confirmed in three homes", "status", "--group", "Choir")
	coop.Must(t, ann.put("own", "mine", score)) // whose third copy cutPower waits for
	v.cutPower()
	v.voteForSuccessor()
	bob.restoreAll("--group", "Choir")
	bobs.holds("scores", "requiem", score)
	anns.stores("scores", "later", []byte("later"))
	bobs.holds("scores", "later", []byte("later"))
}

// To the new manager, the two laptops that have been revoked look like two that have gone on apart, and restored.
func TestANewManagerWhoCannotRuleOutARestoreIsAskedOnce(t *testing.T) {
	v := town(t, 5, 5, time.Hour)
	ann, bob, dan := v.people[0], v.people[1], v.people[3]
	foundChoir(v.people[:3]...)
	anns := ann.inChoir()
	anns.make("scores")
	anns.stores("scores", "requiem", nil) // with no block that the revoked laptops could have
	v.revokeLastTwoLaptops()
	ann.signs("It waits for", "managers", "Choir", "--add", dan.name)
	dan.signs("1 more of the present managers", "sign", "Choir")
	bob.sees("It waits for 1 more", "group")
	bob.signs("has new keys", "sign", "Choir")

	dan.sees("keyroute rescue proceed", "notices")
	dan.restart()
	dans := dan.inChoir()
	if err := dans.put("scores", "requiem", []byte("junk")); !hasStatus(err, http.StatusServiceUnavailable) {
		t.Fatalf("the new manager's write gives %v", err)
	}
	dan.prints("now uses your buckets", "rescue", "proceed", "--yes")
	dan.restart()
	dan.inChoirAgain(dans).holds("scores", "requiem", nil)
	anns.holds("scores", "requiem", nil)
}

var splits = flag.Bool("splits", false, "also play a cooperative that splits in two, which takes a minute")

// Three homes of five are lost, and turn up apart from the rest. The last signature that a term lacks is given among them.
func TestANewManagerMissesNoRestoreOfTheGroup(t *testing.T) {
	if !*splits {
		t.Skip("needs -splits")
	}
	v := town(t, 5, 5, time.Hour)
	managers, ann, bob, dan := v.people[:3], v.people[0], v.people[1], v.people[3]
	v.people[4].kill()
	foundChoir(managers...)
	anns := ann.inChoir()
	anns.make("scores")
	anns.stores("scores", "requiem", []byte("old"))
	ann.signs("It waits for", "managers", "Choir", "--add", dan.name)
	bob.signs("You have signed", "sign", "Choir")
	dan.sees("It waits for "+dan.name, "group")
	dan.stopsSeeing(time.Minute, "more of the present managers", "group")
	bob.sees("confirmed in three homes", "status", "--group", "Choir")
	ann.stopsSeeing(time.Minute, "catching up", "status")
	v.keepPorts()
	lost, left := append(slices.Clone(v.laptops[:3]), dan), slices.Concat(v.laptops[3:], managers)
	together(lost, (*machine).crash)
	v.people = managers
	v.voteForSuccessor()
	ann.restoreAll("--group", "Choir", "--anyway") // all three copies may be among the lost
	anns.stores("scores", "requiem", []byte("new"))

	together(left, (*machine).crash)
	startUpgraded(lost...)
	dan.signs("The group Choir", "sign", "Choir")
	dans := dan.inChoir()
	coop.Eventually(t, 2*time.Minute, func() error {
		_, err := dans.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new("scores"), Key: new("requiem")})
		if err == nil {
			t.Fatal("the new manager reads the bucket that was replaced")
		}
		if !strings.Contains(err.Error(), "rescue proceed") {
			return err
		}
		return nil
	})

	startUpgraded(v.laptops[3:]...)
	dans.holds("scores", "requiem", []byte("new"))
}
