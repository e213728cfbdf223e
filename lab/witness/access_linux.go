package witness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"keyroute.example/keyroute/lab/witness/client"
	"keyroute.example/keyroute/lab/witness/judge"
	"keyroute.example/keyroute/lab/witness/record"
	"keyroute.example/keyroute/lab/witness/street"
)

// The callers. Each of the first four is a member's device.
const (
	ann = iota
	bob // loses his only device
	cat // is expelled
	dan
	annsOther // is revoked
	annsKey   // a limited S3 key on her first device, which comes and goes
	dansKey
	callers
)

// rosterWithin is how long an admission, a revocation or an expulsion may take to hold at a host that is awake.
const rosterWithin = 10 * time.Second

// firstOpen is the first of the buckets that are shared with everyone, and not by name.
const firstOpen = 5

var (
	keepers = []string{"ann", "bob", "cat", "dan", "eve", "fay", "gus"} // each has one laptop
	owners  = []int{ann, bob, cat, dan, bob, ann, bob}                  // of the buckets

	setting    = regexp.MustCompile(`(?m)^export AWS_(?:ENDPOINT_URL|ACCESS_KEY_ID|SECRET_ACCESS_KEY)=(\S+)`)
	sharedName = regexp.MustCompile(`\S+-shared-\w{8}`)
)

// town is a run in which rights change.
type town struct {
	*run
	*street.Street
	aliases  [dan + 1]map[string]string
	weather  sync.Mutex   // held during each fault of hosts
	opening  sync.RWMutex // read-held while a bucket's sharing with everyone changes, and held during a change of keys
	shutOut  map[int]time.Duration
	expelled string // the laptop that went with its keeper
}

// Access has members share, revoke, expel and recover under load, while hosts are paused and killed. It uses only the
// commands of the members' manual, and S3. If from is set, the cooperative is founded and first used with that release.
func Access(ctx context.Context, keyroute, from, logs string, cfg Config) (*Report, error) {
	s, err := street.New(ctx, keyroute, logs)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	cfg.Epoch, cfg.Old, s.Old = time.Now(), from != "", from
	t := &town{Street: s, run: &run{Config: cfg, scene: "access", clients: map[int]*client.Client{}, written: map[string]bool{}}, shutOut: map[int]time.Duration{}}
	t.load, t.upgraded = &load{run: t.run, hotBuckets: len(owners)}, map[int]bool{}
	if t.found(ctx); t.failure(ctx) != nil {
		return nil, t.failure(ctx)
	}
	t.play(ctx)
	pause(ctx, rosterWithin)
	for caller, since := range t.shutOut {
		t.checkRefused(ctx, caller, max(since, t.now()-rosterWithin))
	}
	t.readAll(ctx)
	for _, crash := range t.Crashes() {
		t.find(crashed, crash)
	}
	searched := t.search()
	if err := t.failure(ctx); err != nil {
		return nil, err
	}
	report := Judge(t.record, t.violations...)
	report.Seed, report.Searched = cfg.Seed, searched
	return report, nil
}

func laptopOf(member string) string { return member + "-laptop" }

// must runs a command until it succeeds. Nothing more is run once one has not.
func (t *town) must(ctx context.Context, node, input string, args ...string) (out string) {
	if t.failure(ctx) == nil {
		var err error
		out, err = t.Command(ctx, node, input, args...)
		t.fail(err)
	}
	return out
}

// change records a change of a right, which is what do brings about.
func (t *town) change(c record.Change, do func() error) (end time.Duration) {
	c.Start = cmp.Or(c.Start, t.now())
	if err := do(); err != nil {
		c.Error = err.Error()
	}
	c.End = t.now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.record.Changes = append(t.record.Changes, c)
	return c.End
}

// given records a right that takes no command.
func (t *town) given(who, bucket string, right record.Right) {
	t.change(record.Change{Who: who, Bucket: bucket, Right: right}, func() error { return nil })
}

func grantee(member int) string { return "grant " + keepers[member] }

// connect makes a caller use a device, with the key that keyroute settings prints.
func (t *town) connect(ctx context.Context, caller, member int, device, key string) {
	args, by := []string{"settings"}, []string{grantee(member), "member " + keepers[member], "device " + device}
	if key != "" {
		args, by = append(args, "--key", key), append(by, "key "+key)
	}
	values := setting.FindAllStringSubmatch(t.must(ctx, device, "", args...), 3)
	if len(values) < 3 {
		t.fail(fmt.Errorf("%s printed no settings", device))
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clients[caller] = client.New(client.Config{
		Name: device, Endpoint: values[0][1], AccessKey: values[1][1], SecretKey: values[2][1],
		Dial: t.DialContext, Epoch: t.Epoch, By: by, Aliases: t.aliases[member],
	})
}

// found leaves every member with a bucket or two, and able to read all the others.
func (t *town) found(ctx context.Context) {
	var members, nodes []street.Object
	var peers []string
	for i := range keepers {
		peers = append(peers, street.Address(2000+i))
	}
	for i, name := range keepers {
		laptop := laptopOf(name)
		members = append(members, street.Object{"name": name})
		nodes = append(nodes, street.Object{"name": laptop, "member": name, "home": name, "capacity_gb": 300, "config": street.Object{"listen": peers[i], "peers": peers}})
		t.hosts, t.Devices = append(t.hosts, i), append(t.Devices, Device{Name: laptop, Dir: filepath.Join(t.Dir, laptop), Log: t.Log(laptop)})
	}
	device := func(caller int) string { return fmt.Sprint(keepers[caller%annsOther], 1+caller/annsOther) }
	for caller := range annsKey {
		nodes = append(nodes, street.Object{
			"name": device(caller), "member": keepers[caller%annsOther], "s3_keys": []street.Object{{"id": "witness", "secret": "witness"}},
			"config": street.Object{"listen": street.Address(3000 + caller), "peers": peers, "s3": street.Address(4000 + caller)},
		})
	}
	t.fail(t.Found(ctx, t.Seed, members, keepers, nodes))
	for m := range t.aliases {
		t.aliases[m] = map[string]string{}
		t.given("member "+keepers[m], "", record.Writing)
		if m != cat {
			t.given("member "+keepers[m], bucket("hot", cat), record.Writing)
		}
	}
	for caller := range annsKey {
		t.given("device "+device(caller), "", record.Writing)
		t.connect(ctx, caller, caller%annsOther, device(caller), "")
	}
	for caller := range callers {
		t.gateways, t.local = append(t.gateways, caller), append(t.local, caller)
	}
	t.clients[annsKey], t.clients[dansKey] = t.clients[ann], t.clients[dan]
	for b, owner := range owners {
		if t.failure(ctx) != nil {
			return
		}
		if b == firstOpen && t.run.Old { // earlier releases cannot share with everyone
			t.upgrade(ctx, nodes)
		}
		name := bucket("hot", b)
		t.fail(street.Retry(ctx, func() error { return t.clients[owner].CreateBucket(ctx, name) }))
		t.given(grantee(owner), name, record.Writing)
		code := ""
		for guest := range t.aliases {
			if guest == owner {
				continue
			}
			whom := "--all"
			if b < firstOpen {
				whom = keepers[guest]
				if _, err := t.Once(ctx, device(guest), code, "bucket", "accept"); err == nil {
					t.find(judge.NoRight, device(guest)+" accepted another member's code")
				}
			}
			code = t.must(ctx, device(owner), "", "bucket", "share", name, whom)
			t.aliases[guest][name] = sharedName.FindString(t.must(ctx, device(guest), code, "bucket", "accept"))
			t.given(grantee(guest), name, record.Reading)
		}
		t.send(ctx, owner, t.load.put(t.load.newKey("hot", b), 1000))
	}
}

// upgrade fills the buckets that are shared by name, and restarts every node with the program under test, in a random
// order and under load. So the later steps change keys and grants that an earlier release made.
func (t *town) upgrade(ctx context.Context, nodes []street.Object) {
	t.load.hotBuckets = firstOpen
	going, stop := context.WithCancel(ctx)
	t.pending.Go(func() { t.load.offer(ctx, t.now(), func(time.Duration) bool { return going.Err() == nil }, "") })
	pause(ctx, t.Length/2)
	rng := t.random(upgrade)
	for _, i := range rng.Perm(len(nodes)) {
		name, from := nodes[i]["name"].(string), t.now()
		t.logf("%s is upgraded", name)
		t.fail(t.Upgrade(name))
		t.must(ctx, name, "", "peers")
		t.mu.Lock()
		for caller, c := range t.clients {
			t.upgraded[caller] = t.upgraded[caller] || c.Name == name
		}
		t.record.Faults = append(t.record.Faults, record.Fault{Do: upgrade, On: []string{name}, Start: from, End: t.now()})
		t.mu.Unlock()
		pause(ctx, seconds(rng, 0, 3))
	}
	stop()
	t.pending.Wait()
	t.load.hotBuckets = len(owners)
}

// play takes the five steps in a random order. Meanwhile the load, the faults and the changes of grants and keys go on.
func (t *town) play(ctx context.Context) {
	going, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	repeat := func(purpose string, do func(*rand.Rand)) {
		rng := t.random(purpose)
		tasks.Go(func() {
			for pause(going, seconds(rng, 0, 3)) {
				do(rng)
			}
		})
	}
	tasks.Go(func() { t.load.offer(ctx, t.now(), func(time.Duration) bool { return going.Err() == nil }, "") })
	repeat("faults", func(rng *rand.Rand) { t.strike(ctx, rng, 1+rng.IntN(2), pick(rng, []Action{Freeze, Kill})) })
	for b := firstOpen; b < len(owners); b++ {
		repeat(fmt.Sprint("open", b), func(rng *rand.Rand) { t.reopen(ctx, rng, b) })
	}
	for b, owner := range owners[:firstOpen] {
		for guest := range t.aliases {
			if guest != owner {
				repeat(fmt.Sprint("grants", b, guest), func(rng *rand.Rand) { t.regrant(ctx, rng, b, guest) })
			}
		}
	}
	repeat("ann's keys", func(rng *rand.Rand) { t.lendKey(ctx, rng, annsKey, ann) })
	repeat("dan's keys", func(rng *rand.Rand) { t.lendKey(ctx, rng, dansKey, dan) })

	rng := t.random("steps")
	steps := map[string]func(){
		"a device is revoked":   func() { t.revoke(ctx) },
		"a member is expelled":  func() { t.expel(ctx) },
		"a member recovers":     func() { t.recoverEras(ctx) },
		"most hosts are paused": func() { t.strike(ctx, rng, 4, Freeze) },
		"all hosts are killed":  func() { t.strike(ctx, rng, len(t.hosts), Kill) },
	}
	names := slices.Sorted(maps.Keys(steps))
	for _, i := range rng.Perm(len(names)) {
		if pause(ctx, t.Length) && t.failure(ctx) == nil {
			t.logf("%s", names[i])
			steps[names[i]]()
		}
	}
	pause(ctx, t.Length)
	stop()
	tasks.Wait()
	t.pending.Wait()
}

// strike pauses or kills some hosts for a few seconds.
func (t *town) strike(ctx context.Context, rng *rand.Rand, n int, how Action) {
	t.weather.Lock()
	defer t.weather.Unlock()
	hosts, from := rng.Perm(len(t.hosts))[:n], t.now()
	for _, name := range t.names(hosts) {
		t.Signal(name, map[Action]syscall.Signal{Freeze: syscall.SIGSTOP, Kill: syscall.SIGKILL}[how])
	}
	pause(ctx, seconds(rng, 1, 5))
	for _, name := range t.names(hosts) {
		if how == Freeze {
			t.Signal(name, syscall.SIGCONT)
		} else {
			t.fail(t.Start(name))
		}
	}
	t.note(string(how), hosts, from)
}

// regrant sets one guest's right in one bucket. Other guests' change at the same time, and Ann uses both her devices.
func (t *town) regrant(ctx context.Context, rng *rand.Rand, b, guest int) {
	caller, right, name := owners[b], record.Right(rng.IntN(3)), bucket("hot", b)
	if rng.IntN(2) == 0 && caller == ann {
		caller = annsOther
	}
	c := t.client(caller)
	t.change(record.Change{Who: grantee(guest), Bucket: name, Right: right, By: c.By}, func() error {
		_, err := t.Once(ctx, c.Name, "", granting(right, name, keepers[guest])...)
		if err != nil && strings.Contains(err.Error(), "there is no member with access") {
			return nil // the owner is told that the guest has none
		}
		return err
	})
	pause(ctx, seconds(rng, 0, 4))
}

func granting(right record.Right, bucket, whom string) []string {
	verb := map[record.Right][]string{record.Nothing: {"unshare"}, record.Reading: {"share"}, record.Writing: {"share", "--write"}}[right]
	return slices.Concat([]string{"bucket"}, verb, []string{bucket, whom})
}

// guests returns all members but a bucket's owner.
func guests(b int) []int {
	return slices.DeleteFunc([]int{ann, bob, cat, dan}, func(member int) bool { return member == owners[b] })
}

// reopen sets everyone's right in one bucket. A guest's right counts once they have accepted the code.
func (t *town) reopen(ctx context.Context, rng *rand.Rand, b int) {
	defer pause(ctx, seconds(rng, 1, 5))
	t.opening.RLock()
	defer t.opening.RUnlock()
	c, right, name := t.client(owners[b]), record.Right(rng.IntN(3)), bucket("hot", b)
	start := t.now()
	code, err := t.Once(ctx, c.Name, "", granting(right, name, "--all")...)
	each(guests(b), len(t.aliases), func(_, guest int) {
		t.change(record.Change{Who: grantee(guest), Bucket: name, Right: right, By: c.By, Start: start}, func() error {
			if err != nil || right == record.Nothing {
				return err
			}
			_, err := t.Once(ctx, t.client(guest).Name, code, "bucket", "accept")
			return err
		})
	})
}

// rekeying wraps a revocation, after which the codes of the member's open buckets no longer hold.
func (t *town) rekeying(member int, revoke func() error) func() error {
	return func() error {
		t.opening.Lock()
		defer t.opening.Unlock()
		for b := firstOpen; b < len(owners); b++ {
			for _, guest := range guests(b) {
				if owners[b] == member {
					t.change(record.Change{Who: grantee(guest), Bucket: bucket("hot", b)}, func() error { return errors.New("it gets a new code") })
				}
			}
		}
		return revoke()
	}
}

// lendKey makes a limited key for a caller, and soon removes it. The caller goes on using it until the next.
func (t *town) lendKey(ctx context.Context, rng *rand.Rand, caller, member int) {
	c, name := t.client(member), fmt.Sprintf("app%x", rng.Uint32())
	key := record.Change{Who: "key " + name, Bucket: bucket("hot", rng.IntN(len(owners))), Right: record.Right(1 + rng.IntN(2))}
	args := []string{"key", "add", name, "--bucket=" + c.Local(key.Bucket)}
	if rng.IntN(3) == 0 {
		key.Bucket, args[3] = "", "--all-buckets"
	}
	if key.Right == record.Reading {
		args = append(args, "--read-only")
	}
	t.change(key, t.command(ctx, c.Name, args...))
	t.connect(ctx, caller, member, c.Name, name)
	pause(ctx, seconds(rng, 2, 6))
	key.Right = record.Nothing
	t.change(key, t.command(ctx, c.Name, "key", "remove", name))
}

func (t *town) command(ctx context.Context, node string, args ...string) func() error {
	return func() error {
		t.must(ctx, node, "", args...)
		return nil
	}
}

// phrase returns the flag that gives a member's recovery phrase.
func (t *town) phrase(member int) string {
	flag, err := t.Phrase(keepers[member])
	t.fail(err)
	return flag
}

func (t *town) revoke(ctx context.Context) {
	device := t.client(annsOther).Name
	t.shut(ctx, annsOther, "device "+device, t.rekeying(ann, t.command(ctx, t.client(ann).Name, "device", "revoke", "--yes", device, t.phrase(ann))))
}

// expel leaves time after two votes, which must change nothing.
func (t *town) expel(ctx context.Context) {
	vote := func(member int) func() error { return t.command(ctx, t.client(member).Name, "expel", keepers[cat]) }
	_, _ = vote(ann)(), vote(bob)()
	pause(ctx, rosterWithin/2)
	t.expelled = laptopOf(keepers[cat])
	t.shut(ctx, cat, "member "+keepers[cat], func() error {
		from, err := t.now(), vote(dan)()
		for _, guest := range guests(cat) { // grants end with their owner's membership
			t.change(record.Change{Who: "member " + keepers[guest], Bucket: bucket("hot", cat), Start: from, Within: rosterWithin}, func() error { return err })
		}
		return err
	})
}

// shut shuts a caller out. Its device goes on running, and asking.
func (t *town) shut(ctx context.Context, caller int, who string, do func() error) {
	if len(t.answering(ctx, caller)) == 0 {
		t.fail(fmt.Errorf("no laptop answers %s even before it is shut out", who))
	}
	t.shutOut[caller] = t.change(record.Change{Who: who, Within: rosterWithin}, do)
	pause(ctx, rosterWithin)
	t.checkRefused(ctx, caller, t.shutOut[caller])
}

// answering returns the laptops that answer a caller's keyroute status.
func (t *town) answering(ctx context.Context, caller int) (names []string) {
	var status struct {
		Homes []struct {
			Laptops []struct {
				Name  string
				Awake bool
			}
		}
	}
	t.fail(json.Unmarshal([]byte(t.must(ctx, t.client(caller).Name, "", "status", "--json")), &status))
	for _, home := range status.Homes {
		for _, laptop := range home.Laptops {
			if laptop.Awake {
				names = append(names, laptop.Name)
			}
		}
	}
	return names
}

// checkRefused asks every laptop, where S3 shows only a majority. One that has been down since a time may still answer,
// and so may one that was itself expelled.
func (t *town) checkRefused(ctx context.Context, caller int, since time.Duration) {
	names := t.answering(ctx, caller)
	t.weather.Lock() // so that the present fault is in the record
	defer t.weather.Unlock()
	for _, name := range names {
		down := func(f record.Fault) bool {
			return f.End > since && f.Start < since+rosterWithin && slices.Contains(f.On, name)
		}
		if name != t.expelled && !slices.ContainsFunc(t.record.Faults, down) {
			t.find(judge.NoRight, fmt.Sprintf("%s still answers %s", name, t.client(caller).Name))
		}
	}
}

// recoverEras has Bob lose three devices. With the third he revokes the second, so the fourth needs the keys of two eras.
// The first is left alone, as revoking it would take back its vote.
func (t *town) recoverEras(ctx context.Context) {
	t.replace(ctx, 2)
	t.replace(ctx, 3)
	t.change(record.Change{Who: "device bob2", Within: rosterWithin}, t.rekeying(bob, t.command(ctx, "bob3", "device", "revoke", "--yes", "bob2", t.phrase(bob))))
	pause(ctx, rosterWithin)
	t.replace(ctx, 4)
}

// replace destroys Bob's only device, and makes a new one from his phrase. It must list all his buckets, and read all of his own.
func (t *town) replace(ctx context.Context, n int) {
	device, old := fmt.Sprint("bob", n), t.client(bob).Name
	t.mu.Lock()
	t.record.Faults = append(t.record.Faults, record.Fault{Do: string(Wipe), On: []string{old}, Start: t.now(), End: t.now() + 24*time.Hour})
	t.mu.Unlock()
	t.Signal(old, syscall.SIGKILL)
	t.fail(os.RemoveAll(filepath.Join(t.Dir, old)))
	t.change(record.Change{Who: "device " + device, Right: record.Writing, Within: rosterWithin}, func() error {
		ticket := t.must(ctx, t.client(dan).Name, "", "ticket")
		t.must(ctx, device, ticket, "recover", "--no-s3-tls", "--device", device, "--listen", street.Address(3100+n), "--s3", street.Address(4100+n), t.phrase(bob))
		t.fail(t.Start(device))
		t.connect(ctx, bob, bob, device, "")
		t.insist(ctx, t.now()+serviceWithin, noService, func() record.Op { return t.send(ctx, bob, record.Op{Kind: record.Buckets}) })
		return nil
	})
	pause(ctx, rosterWithin)
	t.insist(ctx, t.now()+serviceWithin, noService, func() record.Op { return t.send(ctx, bob, record.Op{Kind: record.Buckets}) })
}

// readAll has each owner read and list every key that anyone has tried to write, but in the expelled member's bucket.
func (t *town) readAll(ctx context.Context) {
	deadline := t.now() + serviceWithin
	for b, owner := range owners {
		name := bucket("hot", b)
		ops := listing(name, "", 1000)
		for key := range t.written {
			if strings.HasPrefix(key, name+"/") {
				ops = append(ops, one(record.Get, key)...)
			}
		}
		if owner != cat {
			each(ops, 8, func(_ int, op record.Op) {
				t.insist(ctx, deadline, unreadable, func() record.Op { return t.send(ctx, owner, op) })
			})
		}
	}
}
