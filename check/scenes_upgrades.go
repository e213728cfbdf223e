//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

// upgrade runs an earlier release, and replaces it node by node under load. Uploads and deleted buckets straddle that.
func upgrade(c *Coop) {
	l := &Load{Coop: c}
	for _, g := range c.owners {
		l.repeat(3, 0.1, func() { l.step(g, buckets[skewed(len(buckets))]) })
	}
	var uploads []*upload
	for i := range 4 {
		b := fmt.Sprint(lifePrefix, marker, i)
		g := c.owner()
		g.makeBucket(b)
		g.put(b, bigKey(0), 100)
		if i%2 == 0 {
			g.delete(b, bigKey(0))
			g.deleteBucket(b)
		}
		u := g.begin(buckets[i], freshKey())
		if u != nil && u.part(g, 1).ok() {
			uploads = append(uploads, u)
		}
	}
	sleep(20)
	nodes := slices.Concat(c.hosts(), c.gateways())
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, n := range nodes {
		c.fault("upgrade", n.Name)
		c.stop(pick(syscall.SIGTERM, syscall.SIGKILL), n)
		n.program = os.Getenv("KEYROUTE")
		c.start(n)
		if rand.IntN(2) == 0 { // killed while it converts its files
			sleep(0.15 * rand.Float64())
			c.stop(syscall.SIGKILL, n)
			c.start(n)
		}
		sleep(pick(1., 4, 12))
	}
	program = os.Getenv("KEYROUTE")
	c.recover(l)
	l = c.wide(0.2)
	for _, u := range uploads {
		u.parts(c.owner())
		u.complete(c.owner(), u.latest())
	}
	end := c.storm(2, 2)
	sleep(40)
	end()
	c.finish(l)
}

// rise upgrades the last release one laptop at a time, and keeps the load up until the level has risen.
// One of the owner's gateways and both guests are upgraded only at the end. They are refused until then, and must get
// no wrong answer.
func rise(c *Coop) {
	desk := c.owners[0].Node
	before := c.level(desk) // now, as the level does not wait for the last laptop
	l := c.load(0.2)
	for _, n := range append(c.hosts()[1:], desk, c.owners[1].Node) {
		c.replaceProgram(n)
		sleep(4)
	}
	c.replaceProgram(c.hosts()[0])
	if !within(180, func() bool { return c.level(desk) > before }) {
		c.fail("P72 the level rises once the laptops support it", fmt.Sprint("it is still ", before))
	}
	c.say("the level is %d", c.level(desk))
	sleep(15)
	end := c.storm(2, 2)
	sleep(*length / 3)
	end()
	for _, n := range c.gateways() {
		if n.program != os.Getenv("KEYROUTE") {
			c.replaceProgram(n)
		}
	}
	program = os.Getenv("KEYROUTE")
	c.finish(l)
}

func (c *Coop) replaceProgram(n *Node) {
	c.fault("upgrade", n.Name)
	c.stop(syscall.SIGTERM, n)
	n.program = os.Getenv("KEYROUTE")
	c.up(n)
}

func (c *Coop) level(n *Node) int {
	var status struct{ Level int }
	out, _ := c.try(n, "status", "--json")
	_ = json.Unmarshal([]byte(out), &status)
	return status.Level
}

// nextVersion is what the program in KEYROUTE_NEXT must call itself.
const nextVersion = "v9.0.0"

// The events of a rollout. The first two are recorded just before their commands, and the last once it is seen.
const consents, carried, hasRelease = "consents to upgrades", "the last vote is cast", "has the release"

// voted has members choose a release under load. The keeper of h0 never consents, and nor do two of the owner's
// devices.
// With an odd seed there is a storm. With an even one there is none, and no request may fail while laptops restart.
func voted(c *Coop) {
	bundle, hash := c.nextRelease()
	voters := []*Node{c.keeper("k0"), c.keeper("k1"), c.keeper("k2"), c.keeper("k3")}
	followers := c.hosts()[1:]
	for _, h := range followers {
		c.fault(consents, h.Name)
		c.run(h, "upgrade", "follow")
	}
	l := c.load(0.2)
	l.watchReleases()
	c.run(voters[0], "upgrade", "propose", bundle)
	for _, k := range voters[1:3] {
		c.run(k, "upgrade", "vote", hash)
	}
	sleep(20) // half of the homes are no majority
	began := c.now()
	c.fault(carried, "")
	c.run(voters[3], "upgrade", "vote", hash)
	stormy := *seed%2 == 1
	if stormy {
		end := c.storm(1, 4)
		sleep(*length)
		end()
		c.up(c.hosts()...)
		for _, h := range followers { // one that was killed on trial would wait an hour
			_, _ = c.try(h, "upgrade", "install", "--yes")
		}
	}
	c.demandUpgraded(followers...)
	if !stormy {
		sleep(15)
		c.demandNoRefusal("P72 a cooperative upgrades itself while it serves", began)
	}
	for _, n := range []*Node{c.owners[0].Node, c.guests[0].Node} {
		c.fault(consents, n.Name)
		c.run(n, "upgrade", "install", "--yes")
	}
	end := c.storm(2, 2)
	sleep(40)
	end()
	c.finish(l)
	c.demandUpgraded(followers...)
}

// nextRelease makes a release of the program in KEYROUTE_NEXT.
func (c *Coop) nextRelease() (bundle, hash string) {
	bundle = filepath.Join(c.dir, "release")
	must(os.Mkdir(bundle, 0o700))
	shell("cp", os.Getenv("KEYROUTE_NEXT"), filepath.Join(bundle, "keyroute-"+nextVersion+"-linux-"+runtime.GOARCH))
	out, err := exec.Command(program, "upgrade", "hash", bundle).Output()
	must(err)
	return bundle, strings.TrimSpace(string(out))
}

func (c *Coop) demandUpgraded(nodes ...*Node) {
	deadline := c.now() + 300
	for _, n := range nodes {
		var out string
		upgraded := within(deadline-c.now(), func() bool {
			out, _ = c.try(n, "upgrade")
			return strings.Contains(out, "This device runs "+nextVersion)
		})
		if !upgraded {
			c.fail("P72 every laptop that consents is upgraded", n.Name+": "+out)
		}
	}
	c.say("the rollout has ended")
}

// watchReleases records when each node first has any part of a release on its disk.
func (l *Load) watchReleases() {
	seen := map[*Node]bool{}
	l.repeat(1, 0.2, func() {
		for _, n := range slices.Concat(l.hosts(), l.gateways()) {
			_, err := os.Stat(filepath.Join(n.dir, "programs"))
			if err == nil && !seen[n] {
				seen[n] = true
				l.fault(hasRelease, n.Name)
			}
		}
	})
}

// judgeConsent demands that a node has a release only after the vote, and after its owner's consent.
func judgeConsent(v *Verdict, ops []*Op) {
	chosen := false
	willing := map[string]bool{}
	for _, o := range ops {
		switch o.Code {
		case carried:
			chosen = true
		case consents:
			willing[o.Via] = true
		case hasRelease:
			if !chosen || !willing[o.Via] {
				v.fail("P71 no code reaches a device without a majority and its owner's consent", "", o)
			}
		}
	}
}
