//go:build linux

package main

// Founding a cooperative.

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The S3 key of every gateway.
var accessID, accessSecret = "checker", "checker-secret-key"

type object = map[string]any

// Node is one device, which runs as a process of its own on an address of its own.
type Node struct {
	Name, Member, Home string // only a host has a home

	dir, ip, s3 string // it has no directory if it is on another machine
	log         string
	web         *http.Client // if it has another than the usual
	lab         *lab         // if it is in one
	namespace   string       // its network, in the lab
	disk        string       // where its own file system is mounted, if it has one
	skew        time.Duration
	punctual    bool         // its clock is right, and so are the laptops'
	program     string       // if it runs another than the rest
	group       string       // the key of the group on whose buckets it works, in place of its member's
	freezes     atomic.Int64 // odd while it is frozen
	outages     atomic.Int64 // odd from its being ended until it is started again
	busy        atomic.Bool  // a fault has it, or it is lost
	lost        atomic.Bool

	mu      sync.Mutex
	running bool
	deaf    bool // its lid is closed
	process *os.Process
	exited  chan struct{}
	ending  *atomic.Bool
}

// owns says whether the load's buckets are its member's or its group's, and not shared with it.
func (n *Node) owns() bool { return n.Member == "owner" || n.group != "" }

// Shape is the cooperative that a scene wants. Keeper k0 has the laptops of home 0, and so on.
// The member "owner" has three gateways, "writer" and "reader" are guests, and each keeper has a device for voting.
type Shape struct {
	homes, pairs int // the first so many homes have two laptops
	diskGB       float64
	quotaGB      float64
	generation   float64 // in seconds. If set, all timers are short enough for collection and repair to run.
	ownDisks     bool    // each host has an ext4 file system of its own
	settings     object
	release      string // the variable that names the earlier release which founds it
	needs        string // the variable that names another program which the scene runs
	awake        int    // the first so many homes have a laptop that never sleeps
	rightClocks  bool   // on the hosts
	versions     bool   // the load has versions and locks
	bystanders   int    // further members, m0 and so on, each with a device
	lab          string // the file in homes/ by which the lab makes the cooperative, in place of all the above
	strict       bool   // even an answer that promises nothing must be plain: see judgePlainness
	grouped      bool   // the buckets are a group's, and its managers take the place of the owner's gateways
	large        bool   // the load has objects that spread over volumes, and their copies
}

// Coop is a running cooperative, with the record and the verdict of its scene.
type Coop struct {
	*Record
	*Verdict
	Shape
	ground   ground
	dir, out string
	random   *rand.Rand
	phrases  map[string]string
	homeOf   map[string]string

	mu       sync.Mutex
	nodes    []*Node
	owners   []*Client
	guests   []*Client
	keptBy   sync.Map // a bucket that is not the owner's, to the client of the member whose it is
	cutting  sync.Mutex
	faulting sync.WaitGroup

	stuckForGood bool // seats were destroyed, so a partition that has a successor need not serve again

	largeObjects atomic.Int64 // how many copyLarge has stored
	diskChanges  atomic.Int64 // how often a disk was destroyed or replaced
	diskChanged  atomic.Int64 // the last second in which one was
}

func (c *Coop) say(format string, args ...any) {
	fmt.Printf("%6.1fs %s\n", c.now(), fmt.Sprintf(format, args...))
}

func (c *Coop) fault(what, who string) {
	c.add(&Op{Kind: "FAULT", Code: what, Via: who, Start: c.now(), End: c.now()})
	c.count("fault: "+what, 1)
}

func (c *Coop) newNode(name, member, home string) *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := &Node{
		Name:   name,
		Member: member,
		Home:   home,
		dir:    filepath.Join(c.dir, name, "node"),
		ip:     fmt.Sprintf("127.%d.0.1", len(c.nodes)+1),
		log:    filepath.Join(c.out, name+".log"),
	}
	if c.strict {
		n.web = freshConnections("")
	}
	n.skew = []time.Duration{0, -50, 7, 900}[len(c.nodes)%4] * time.Hour
	if home == "" {
		n.s3 = n.ip + ":7476"
		n.punctual = c.rightClocks && n.skew == 0
	} else if c.rightClocks {
		n.skew = 0
	}
	if slices.Contains(strings.Split(*altered, ","), name) {
		n.program = os.Getenv("KEYROUTE_ALTERED")
	}
	must(os.MkdirAll(filepath.Dir(n.dir), 0o700))
	c.nodes = append(c.nodes, n)
	return n
}

func (c *Coop) where(keep func(*Node) bool) []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return !keep(n) })
}

func (c *Coop) node(name string) *Node {
	return c.where(func(n *Node) bool { return n.Name == name })[0]
}

func (c *Coop) hosts() []*Node {
	return c.where(func(n *Node) bool { return n.Home != "" && !n.lost.Load() })
}

func (c *Coop) home(i int) []*Node {
	return c.where(func(n *Node) bool { return n.Home == fmt.Sprint("home", i) && !n.lost.Load() })
}

func (c *Coop) gateways() (nodes []*Node) {
	for _, g := range slices.Concat(c.owners, c.guests) {
		if !g.lost.Load() {
			nodes = append(nodes, g.Node)
		}
	}
	return nodes
}

func (c *Coop) owner() *Client {
	for {
		g := pick(c.owners...)
		if !g.lost.Load() {
			return g
		}
	}
}

// ownerOf gives a client of the member whose bucket it is.
func (c *Coop) ownerOf(bucket string) *Client {
	if g, ok := c.keptBy.Load(bucket); ok {
		return g.(*Client)
	}
	return c.owner()
}

// rivals are three of the owner's gateways at most, so that the orders of their requests stay few.
func (c *Coop) rivals() []*Client {
	all := slices.Clone(c.owners)
	for len(all) > 3 {
		i := rand.IntN(len(all))
		all = slices.Delete(all, i, i+1)
	}
	return all
}

// desk is the owner's gateway whose clock is right.
func (c *Coop) desk() *Client {
	return c.owners[slices.IndexFunc(c.owners, func(g *Client) bool { return g.punctual })]
}

func (c *Coop) config(n *Node) object {
	var peers []string
	for _, h := range c.hosts()[:min(10, len(c.hosts()))] {
		peers = append(peers, h.ip+":7475")
	}
	config := object{
		"listen":        n.ip + ":7475",
		"peers":         peers,
		"port_mapping":  false,
		"lan_discovery": false,
		"sleep":         "idle",
		"s3":            n.s3,
		"clock_offset":  n.skew.String(),
	}
	if c.generation > 0 {
		config["timers"] = c.timers()
	}
	for i := range c.awake {
		if n.Name == fmt.Sprint("h", i) {
			config["sleep"] = "never"
		}
	}
	if c.release != "" {
		delete(config, "sleep")
	}
	if *thin > 0 && (n.Name == "g1" || n.Name == "g2") {
		config["uplink_mbit"] = *thin
	}
	maps.Copy(config, c.settings)
	return config
}

// timers are short enough for collection and repair to run, if the scene has a generation.
func (c *Coop) timers() object {
	if c.generation == 0 {
		return nil
	}
	day := fmt.Sprint(c.generation, "s")
	return object{"generation": day, "collect_grace": day, "repair_wait": "60s", "reconcile": "30s", "scrub": "60s"}
}

// found provisions the cooperative, and starts its hosts and gateways.
func (c *Coop) found() {
	c.ground = loopback{c}
	members := []object{{"name": "owner"}, {"name": "writer"}, {"name": "reader"}}
	homes := []string{}
	for i := range c.homes {
		keeper := fmt.Sprint("k", i)
		home := fmt.Sprint("home", i)
		members = append(members, object{"name": keeper})
		homes = append(homes, home)
		c.newNode(fmt.Sprint("h", i), keeper, home)
		if i < c.pairs {
			c.newNode(fmt.Sprint("h", i, "b"), keeper, home)
		}
		c.newNode(keeper, keeper, "")
	}
	for i := range 3 {
		c.owners = append(c.owners, &Client{Node: c.newNode(fmt.Sprint("g", i), "owner", ""), record: c.Record})
	}
	c.guests = []*Client{
		{Node: c.newNode("writer", "writer", ""), record: c.Record},
		{Node: c.newNode("reader", "reader", ""), record: c.Record, want: 403},
	}
	for i := range c.bystanders {
		name := fmt.Sprint("m", i)
		members = append(members, object{"name": name})
		c.newNode(name, name, "")
	}
	var nodes []object
	for _, n := range c.nodes {
		node := object{"name": n.Name, "member": n.Member, "config": c.config(n)}
		if n.Home != "" {
			node["home"], node["capacity_gb"] = n.Home, cmp.Or(c.diskGB, 50)
		} else {
			node["s3_keys"] = []object{{"id": accessID, "secret": accessSecret}}
		}
		nodes = append(nodes, node)
	}
	plan := filepath.Join(c.dir, "plan.json")
	made := filepath.Join(c.dir, "made")
	writeJSON(
		plan,
		object{
			"seed":     fmt.Sprint(c.random.Uint64()),
			"quota_gb": c.quotaGB,
			"members":  members,
			"homes":    homes,
			"nodes":    nodes,
		},
	)
	shell(program, "provision", plan, "--out", made)
	readJSON(filepath.Join(made, "phrases.json"), &c.phrases)
	for _, n := range c.nodes {
		if c.ownDisks && n.Home != "" {
			n.disk = filepath.Dir(n.dir)
			size := "6G" // a smaller disk gets no journal
			if c.diskGB > 0 {
				size = "1G"
			}
			shell("truncate", "-s", size, n.disk+".img")
			shell("mkfs.ext4", "-q", "-m", "0", n.disk+".img")
			n.mount()
		}
		shell("cp", "-a", filepath.Join(made, n.Name), n.dir)
		if n.disk != "" {
			shell("sync", "-f", n.dir)
		}
	}
	c.up(slices.Concat(c.hosts(), c.gateways())...)
}

// configure gives a stopped node the scene's settings.
func (c *Coop) configure(n *Node) {
	config := object{}
	readJSON(filepath.Join(n.dir, "config.json"), &config)
	maps.Copy(config, c.config(n))
	writeJSON(filepath.Join(n.dir, "config.json"), config)
}

// adopt gives a node that set itself up the settings and the S3 key of the others.
func (c *Coop) adopt(n *Node) {
	c.configure(n)
	if n.Home == "" {
		shell("cp", filepath.Join(c.node("k0").dir, "s3-keys.json"), n.dir)
	}
}

func (c *Coop) phrase(member string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	path := filepath.Join(c.dir, member+".phrase")
	must(os.WriteFile(path, []byte(c.phrases[member]), 0o600))
	return path
}

// earlier says whether a release that has no conditional writes may still be running.
func (c *Coop) earlier() bool { return program != os.Getenv("KEYROUTE") }
