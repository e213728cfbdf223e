//go:build linux

package main

// A scene in which four members send every kind of request to seven buckets, allowed or not, while all rights change.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// The callers. Each of the first four is a member's device.
const (
	ann       = iota
	bob       // loses his only device
	cat       // is expelled
	dan       // keeps all he has
	annsOther // is revoked
	annsKey   // a limited S3 key on her first device, which comes and goes
	dansKey
	callers
)

const (
	rosterWithin = 10 // the seconds that an admission, a revocation or an expulsion may take to hold at a waking host
	firstOpen    = 5  // the first of the buckets that are shared with everyone, and not by name
)

var ownerOfShared = []int{ann, bob, cat, dan, bob, ann, bob}

func sharedBucket(i int) string { return fmt.Sprint(marker, "-common", i) }

// parish is a cooperative in which rights change.
type parish struct {
	*Load
	clients [callers]atomic.Pointer[Client]
	aliases [dan + 1]*Client // each holds a member's names for the others' buckets
	open    atomic.Int64     // how many of the buckets are in use
	harming sync.Mutex       // held during each fault of hosts
	opening sync.RWMutex     // read-held while a bucket's sharing with everyone changes, and held during a change of keys
	shutOut map[int]float64  // by caller, since when
}

func (p *parish) client(caller int) *Client { return p.clients[caller].Load() }

func (p *parish) grantee(member int) string { return "grant " + p.aliases[member].Member }

// change records a change of a right, which is what do brings about. It began at the event's start, if that is set.
func (p *parish) change(event Op, g Grant, do func() error) (end float64) {
	event.Kind, event.Code, event.Grant, event.Start = "FAULT", "a right changes", &g, cmp.Or(event.Start, p.now())
	if err := do(); err != nil {
		g.Failed = err.Error()
	}
	event.End = p.now()
	p.add(&event)
	p.count("changes of rights", 1)
	return event.End
}

// given records a right that takes no command.
func (p *parish) given(who, bucket string, right Right) {
	p.change(Op{Bucket: bucket}, Grant{Who: who, Right: right}, func() error { return nil })
}

func (p *parish) command(n *Node, args ...string) func() error {
	return func() error {
		p.run(n, args...)
		return nil
	}
}

// connect makes a caller use a member's device, with the usual key or with one of that name.
func (p *parish) connect(caller, member int, device *Node, key string) {
	g := &Client{Node: device, record: p.Record, original: p.aliases[member]}
	g.by = []string{p.grantee(member), "member " + device.Member, "device " + device.Name}
	if key != "" {
		printed := p.run(device, "settings", "--key", key)
		value := func(name string) string {
			return regexp.MustCompile(`export AWS_` + name + `=(\S+)`).FindStringSubmatch(printed)[1]
		}
		g.keyID, g.secret, g.by = value("ACCESS_KEY_ID"), value("SECRET_ACCESS_KEY"), append(g.by, "key "+key)
	}
	p.clients[caller].Store(g)
	for b, owner := range ownerOfShared {
		if owner == caller {
			p.keptBy.Store(sharedBucket(b), g)
		}
	}
}

func access(c *Coop) {
	p := &parish{Load: &Load{Coop: c}, shutOut: map[int]float64{}}
	p.found()
	p.play()
	sleep(rosterWithin)
	for caller, since := range p.shutOut {
		p.demandRefused(caller, max(since, c.now()-rosterWithin))
	}
	p.client(cat).lost.Store(true)
	p.client(annsOther).lost.Store(true)
	for b, owner := range ownerOfShared {
		if owner != cat {
			c.demandAnswer(served, c.now()+120, func() *Op { return p.client(owner).list(sharedBucket(b), "", "", "", 1000, 9) })
		}
	}
	c.readBack(2)
}

// found leaves every member with a bucket or two, and able to read all the others.
func (p *parish) found() {
	devices := []*Node{p.owners[0].Node, p.keeper("k1"), p.keeper("k2"), p.keeper("k3"), p.owners[1].Node}
	for m := range p.aliases {
		p.aliases[m] = &Client{Node: devices[m]}
		p.given("member "+devices[m].Member, "", writing)
		if m != cat {
			p.given("member "+devices[m].Member, sharedBucket(cat), writing)
		}
	}
	for caller, device := range devices {
		p.given("device "+device.Name, "", writing)
		p.connect(caller, caller%annsOther, device, "")
	}
	p.clients[annsKey].Store(p.client(ann))
	p.clients[dansKey].Store(p.client(dan))
	for b, owner := range ownerOfShared {
		if b == firstOpen && p.earlier() { // release 0.1 cannot share with everyone
			l := p.requests()
			sleep(span() / 8)
			p.upgradeAll(slices.Concat(p.hosts(), p.gateways(), devices[bob:annsOther]), span()/2)
			p.up(devices...)
			l.end()
		}
		name, desk := sharedBucket(b), devices[owner]
		p.given(p.grantee(owner), name, writing)
		p.need("a bucket is made", 120, func() bool { return !unanswered(p.client(owner).makeBucket(name)) })
		code := ""
		for _, guest := range guestsOf(b) {
			whom := "--all"
			if b < firstOpen {
				whom = devices[guest].Member
				if _, err := p.try(devices[guest], "bucket", "accept", cmp.Or(code, "none")); err == nil {
					p.fail("P46 a code works only for its guest", devices[guest].Name+" accepted another member's")
				}
			}
			p.change(Op{Bucket: name}, Grant{Who: p.grantee(guest), Right: reading}, func() error {
				code = p.run(desk, "bucket", "share", name, whom)
				p.aliases[guest].names.Store(name, sharedName.FindString(p.run(devices[guest], "bucket", "accept", code)))
				return nil
			})
		}
		p.client(owner).put(name, freshKey(), 1000)
		p.open.Add(1)
	}
}

// guestsOf gives all members but a bucket's owner.
func guestsOf(b int) []int {
	return only([]int{ann, bob, cat, dan}, func(member int) bool { return member != ownerOfShared[b] })
}

// requests has every caller use every bucket in every way. Each acknowledged write is read at once by another.
func (p *parish) requests() *Load {
	l := &Load{Coop: p.Coop}
	anyone := func() *Client { return p.client(rand.IntN(callers)) }
	anywhere := func() string { return sharedBucket(rand.IntN(int(p.open.Load()))) }
	l.repeat(16, 0.12, func() {
		g, bucket, key := anyone(), anywhere(), hotKey(rand.IntN(4))
		var o *Op
		switch x := rand.IntN(100); {
		case x < 14:
			o = g.put(bucket, key, pick(24, 500, 8000, 70_000))
		case x < 21:
			o = g.put(bucket, freshKey(), pick(0, 8000))
		case x < 24:
			o = g.delete(bucket, key)
		case x < 26:
			o = g.swap("COMPLETE", bucket, key, 0, 0)
		case x < 30:
			o = g.copy(anywhere(), hotKey(rand.IntN(4)), bucket, pick(key, freshKey()))
		case x < 90:
			g.read(pick("GET", "GET", "GET", "GET", "HEAD", "HEAD", "HEAD", "RANGE"), bucket, key, 10, 20_000, nil)
		case x < 98 || g.keyID != "": // ListBuckets needs no right to any one bucket, so a limited key's is not judged
			g.list(bucket, pick("hot/", ""), "", "", 200, 1)
		default:
			g.findBucket(bucket)
		}
		if o != nil && o.ok() {
			anyone().read(pick("GET", "HEAD"), bucket, o.Key, 0, 0, nil)
		}
	})
	return l
}

// play takes five steps in a random order. Meanwhile the load, the faults and the changes of grants and keys go on.
func (p *parish) play() {
	l := p.requests()
	l.repeat(1, 1.5, func() { p.harm(1+rand.IntN(2), rand.IntN(2) == 0) })
	for b := range ownerOfShared {
		if b >= firstOpen {
			l.repeat(1, 4.5, func() { p.reopen(b) })
			continue
		}
		for _, guest := range guestsOf(b) {
			l.repeat(1, 3.5, func() { p.regrant(b, guest) })
		}
	}
	l.repeat(1, 1.5, func() { p.lendKey(annsKey, ann) })
	l.repeat(1, 1.5, func() { p.lendKey(dansKey, dan) })
	steps := []func(){p.revokeDevice, p.expelMember, p.recoverEras, func() { p.harm(4, false) }, func() { p.harm(7, true) }}
	for _, i := range p.random.Perm(len(steps)) {
		sleep(0.4 * span())
		steps[i]()
	}
	sleep(0.4 * span())
	l.end()
}

// harm freezes or kills some hosts for a few seconds.
func (p *parish) harm(n int, kill bool) {
	p.harming.Lock()
	defer p.harming.Unlock()
	hosts := p.hosts()
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	began := p.now()
	if kill {
		p.blackout(hosts[:n], between(1, 5))
	} else {
		p.freeze(hosts[:n]...)
		sleep(between(1, 5))
		p.thaw(hosts[:n]...)
	}
	for _, h := range hosts[:n] {
		p.add(&Op{Kind: "FAULT", Code: wasAway, Via: h.Name, Start: began, End: p.now()})
	}
}

const wasAway = "was away"

func granting(right Right, bucket, whom string) []string {
	verb := map[Right][]string{nothing: {"unshare"}, reading: {"share"}, writing: {"share", "--write"}}[right]
	return slices.Concat([]string{"bucket"}, verb, []string{bucket, whom})
}

// regrant sets one guest's right in one bucket. Other guests' change at the same time, and Ann uses both her devices.
func (p *parish) regrant(b, guest int) {
	caller, right := ownerOfShared[b], Right(rand.IntN(3))
	if caller == ann {
		caller = pick(ann, annsOther)
	}
	g := p.client(caller)
	p.change(Op{Bucket: sharedBucket(b), By: g.by}, Grant{Who: p.grantee(guest), Right: right}, func() error {
		out, err := p.try(g.Node, granting(right, sharedBucket(b), p.aliases[guest].Member)...)
		if strings.Contains(out, "there is no member with access") {
			return nil // the owner is told that the guest has none
		}
		return err
	})
}

// reopen sets everyone's right in one bucket. A guest's right counts once they have accepted the code.
func (p *parish) reopen(b int) {
	p.opening.RLock()
	defer p.opening.RUnlock()
	g, right := p.client(ownerOfShared[b]), Right(rand.IntN(3))
	event := Op{Bucket: sharedBucket(b), By: g.by, Start: p.now()}
	code, err := p.try(g.Node, granting(right, event.Bucket, "--all")...)
	parallel(guestsOf(b), 3, func(guest int) {
		p.change(event, Grant{Who: p.grantee(guest), Right: right}, func() error {
			if err != nil || right == nothing {
				return err
			}
			_, err := p.try(p.client(guest).Node, "bucket", "accept", code)
			return err
		})
	})
}

// revoking gives the revocation of a device, after which the codes of its member's open buckets no longer hold.
func (p *parish) revoking(member int, device string) func() error {
	return func() error {
		p.opening.Lock()
		defer p.opening.Unlock()
		for b := firstOpen; b < len(ownerOfShared); b++ {
			for _, guest := range only(guestsOf(b), func(int) bool { return ownerOfShared[b] == member }) {
				p.change(Op{Bucket: sharedBucket(b)}, Grant{Who: p.grantee(guest)}, func() error {
					return errors.New("it gets a new code")
				})
			}
		}
		desk := p.client(member).Node
		return p.command(desk, "device", "revoke", "--yes", device, "--phrase-file", p.phrase(desk.Member))()
	}
}

// lendKey makes a limited key for a caller, and soon removes it. The caller goes on using it until the next.
func (p *parish) lendKey(caller, member int) {
	g, name := p.client(member), fmt.Sprint("app", next())
	event := Op{Bucket: sharedBucket(rand.IntN(len(ownerOfShared)))}
	key := Grant{Who: "key " + name, Right: pick(reading, writing)}
	args := []string{"key", "add", name, "--bucket=" + g.name(event.Bucket)}
	if rand.IntN(3) == 0 {
		event.Bucket, args[3] = "", "--all-buckets"
	}
	if key.Right == reading {
		args = append(args, "--read-only")
	}
	p.change(event, key, p.command(g.Node, args...))
	p.connect(caller, member, g.Node, name)
	sleep(between(2, 6))
	key.Right = nothing
	p.change(event, key, func() error {
		p.need("the removal of "+key.Who, 120, func() bool {
			out, err := p.try(g.Node, "key", "remove", name)
			return err == nil || strings.Contains(out, "is refused here") // whether or not the laptops have heard
		})
		return nil
	})
}

func (p *parish) revokeDevice() {
	device := p.client(annsOther).Name
	p.shut(annsOther, "device "+device, p.revoking(ann, device))
}

// expelMember leaves time after two votes, which must change nothing.
func (p *parish) expelMember() {
	member := p.client(cat).Member
	vote := func(voter string) { p.run(p.keeper(voter), "expel", "--yes", member) }
	vote("k0")
	vote("k4")
	sleep(rosterWithin / 2)
	p.shut(cat, "member "+member, func() error {
		event := Op{Bucket: sharedBucket(cat), Start: p.now()}
		vote("k5")
		for _, guest := range guestsOf(cat) { // a former member's guests may only read
			left := Grant{Who: "member " + p.aliases[guest].Member, Right: reading, Within: rosterWithin}
			p.change(event, left, func() error { return nil })
		}
		return nil
	})
}

// shut shuts a caller out. Its device goes on running, and asking.
func (p *parish) shut(caller int, who string, do func() error) {
	if len(p.answering(caller)) == 0 {
		must(fmt.Errorf("no laptop answers %s even before it is shut out", who))
	}
	p.shutOut[caller] = p.change(Op{}, Grant{Who: who, Within: rosterWithin}, do)
	p.fault("shut out", who)
	sleep(rosterWithin)
	p.demandRefused(caller, p.shutOut[caller])
}

// answering names the laptops that answer a caller's status.
func (p *parish) answering(caller int) (names []string) {
	var status struct {
		Homes []struct {
			Laptops []struct {
				Name  string
				Awake bool
			}
		}
	}
	must(json.Unmarshal([]byte(p.run(p.client(caller).Node, "status", "--json")), &status))
	for _, home := range status.Homes {
		for _, laptop := range home.Laptops {
			if laptop.Awake {
				names = append(names, laptop.Name)
			}
		}
	}
	return names
}

// demandRefused asks every laptop, where S3 shows only a majority. One that has been away since may still answer, and so
// may one that was itself expelled.
func (p *parish) demandRefused(caller int, since float64) {
	names := p.answering(caller)
	p.harming.Lock() // so that the present fault is in the record
	defer p.harming.Unlock()
	_, expelled := p.shutOut[cat]
	for _, name := range names {
		away := slices.ContainsFunc(p.all(), func(o *Op) bool {
			return o.Code == wasAway && o.Via == name && o.End > since && o.Start < since+rosterWithin
		})
		if !away && (!expelled || p.node(name).Member != p.client(cat).Member) {
			p.fail("P47 a revoked device or expelled member is refused within 10 s", name+" answers "+p.client(caller).Name)
		}
	}
}

// recoverEras has Bob lose three devices. With the third he revokes the second, so the fourth needs the keys of two eras.
func (p *parish) recoverEras() {
	p.replaceDevice("bob2")
	p.replaceDevice("bob3")
	p.change(Op{}, Grant{Who: "device bob2", Within: rosterWithin}, p.revoking(bob, "bob2"))
	sleep(rosterWithin)
	p.replaceDevice("bob4")
}

// replaceDevice destroys Bob's only device, and makes a new one from his phrase. It must list all his buckets.
func (p *parish) replaceDevice(name string) {
	old := p.client(bob).Node
	p.stop(syscall.SIGKILL, old)
	must(os.RemoveAll(old.dir))
	p.change(Op{}, Grant{Who: "device " + name, Right: writing, Within: rosterWithin}, func() error {
		p.connect(bob, bob, p.recoverDevice(name, old.Member, p.client(dan).Node), "")
		p.demandAnswer(served, p.now()+120, func() *Op { return p.client(bob).findBucket(sharedBucket(bob)) })
		return nil
	})
	sleep(rosterWithin)
	for b := range ownerOfShared {
		p.demandAnswer(served, p.now()+120, func() *Op { return p.client(bob).findBucket(sharedBucket(b)) })
	}
}
