//go:build linux

package main

// Nodes in emulated homes, behind NAT and on slow lines, which `keyroute-lab up` holds open.

import (
	"bytes"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

//go:embed homes
var homeFiles embed.FS

// labListing is nodes.json, and the lab's reply to an action.
type labListing struct {
	Socket    string
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Nodes     []struct{ Name, Role, Home, Member, Dir, Log, Namespace, S3 string }
	Crashes   []string
	Found     map[string][]string
}

// lab steers the cooperative through the lab's socket.
type lab struct {
	*Coop
	socket *http.Client

	counting sync.Mutex
	counted  time.Time
	files    map[string]bool // those of blocks on other machines, each after its node's name
}

// startLab starts a lab of the scene's own, and returns the path of its nodes.json.
func (c *Coop) startLab() string {
	workload, nodes := filepath.Join(c.out, "homes.json"), filepath.Join(c.dir, "nodes.json")
	data, err := homeFiles.ReadFile("homes/" + c.lab + ".json")
	must(err)
	must(os.WriteFile(workload, data, 0o600))
	args := []string{"up", workload, "--guests=2", "--seed", fmt.Sprint(*seed), "--keyroute", program}
	args = append(args, "--dir", c.dir, "--logs", c.out, "--nodes", nodes)
	for name, value := range c.timers() {
		args = append(args, "--set", fmt.Sprint("timers.", name, "=", value))
	}
	cmd := exec.Command(os.Getenv("KEYROUTE_LAB"), append(args, strings.Fields(*labOptions)...)...)
	cmd.Stderr = os.Stdout
	must(cmd.Start())
	go func() { must(fmt.Errorf("the lab has ended: %v", cmd.Wait())) }()
	c.need("the lab is up", 300, func() bool {
		_, err := os.Stat(nodes)
		return err == nil
	})
	return nodes
}

// attach takes the lab's nodes for the cooperative's. Of the gateways it uses those on this machine.
func (c *Coop) attach(path string) {
	var listing labListing
	readJSON(path, &listing)
	accessID, accessSecret = listing.AccessKey, listing.SecretKey
	l := &lab{Coop: c, socket: &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", listing.Socket)
		},
	}}}
	c.ground = l
	var homes []string
	for _, listed := range listing.Nodes {
		n := &Node{Name: listed.Name, Member: listed.Member, dir: listed.Dir, log: listed.Log, lab: l, running: true}
		n.namespace, n.web = listed.Namespace, freshConnections(listed.Namespace)
		c.nodes = append(c.nodes, n)
		if listed.Role == "laptop" {
			if !slices.Contains(homes, listed.Home) {
				homes = append(homes, listed.Home)
			}
			n.Home = fmt.Sprint("home", slices.Index(homes, listed.Home))
		} else if n.local() {
			n.s3 = strings.TrimPrefix(listed.S3, "http://")
			c.addGateway(n, listed.Member == "user")
		}
	}
	c.homes = len(homes)
	if len(c.owners) < 2 || len(c.guests) != 2 {
		must(errors.New("this machine needs two of the owner's gateways, and the lab --guests 2"))
	}
	c.guests[1].want = 403
}

// addGateway takes a running gateway, whose clock is off by what its settings say.
func (c *Coop) addGateway(n *Node, owners bool) {
	var config struct {
		Offset string `json:"clock_offset"`
	}
	readJSON(filepath.Join(n.dir, "config.json"), &config)
	n.skew, _ = time.ParseDuration(config.Offset) // zero if there is none
	if owners {
		n.Member = "owner"
		c.owners = append(c.owners, &Client{Node: n, record: c.Record})
	} else {
		c.guests = append(c.guests, &Client{Node: n, record: c.Record})
	}
}

// freshConnections gives each request a connection of its own, so that none is sent again unseen.
// It dials inside a network namespace, if one is named.
func freshConnections(namespace string) *http.Client {
	dial := func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		if namespace == "" {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		done := make(chan struct{})
		go func() {
			defer close(done)
			runtime.LockOSThread() // for good, so that the thread ends with this goroutine
			var f *os.File
			if f, err = os.Open(namespace); err != nil {
				return
			}
			defer f.Close()
			if err = unix.Setns(int(f.Fd()), unix.CLONE_NEWNET); err == nil {
				conn, err = new(net.Dialer).DialContext(ctx, network, address)
			}
		}()
		<-done
		return conn, err
	}
	return &http.Client{Timeout: web.Timeout, Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
}

// local says whether the node is on this machine, so that its disk and its ports are in reach.
func (n *Node) local() bool { return n.dir != "" }

func remote(n *Node) bool { return !n.local() }

func (l *lab) do(action object, on ...*Node) (after labListing) {
	action["on"] = namesOf(on)
	body, _ := json.Marshal(action)
	reply, err := l.socket.Post("http://lab/", "application/json", bytes.NewReader(body))
	must(err)
	defer reply.Body.Close()
	data, _ := io.ReadAll(reply.Body)
	if json.Unmarshal(data, &after) != nil {
		must(fmt.Errorf("the lab cannot do %s: %s", body, data))
	}
	return after
}

func (l *lab) act(what string, on ...*Node) labListing { return l.do(object{"do": what}, on...) }

func (l *lab) launch(n *Node) { l.do(object{"do": "start", "binary": n.program}, n) }

func (l *lab) end(n *Node, signal syscall.Signal) {
	l.act(map[syscall.Signal]string{syscall.SIGTERM: "stop", syscall.SIGKILL: "kill"}[signal], n)
}

func (l *lab) pause(n *Node, lid bool) {
	l.act(map[bool]string{false: "freeze", true: "sleep"}[lid], n)
}

func (l *lab) resume(n *Node) { l.act("wake", n) }

// sever cuts whole homes off.
func (l *lab) sever(side []*Node, way string) (mend func()) {
	if way == "deaf" {
		side = l.where(func(n *Node) bool { return !slices.Contains(side, n) })
	}
	l.do(object{"do": "partition", "one_way": way != "both ways"}, side...)
	return func() { l.act("heal") }
}

// holds says whether a host on another machine had a file a moment ago.
func (l *lab) holds(n *Node, file string) bool {
	l.counting.Lock()
	defer l.counting.Unlock()
	if time.Since(l.counted) > time.Second {
		l.files = map[string]bool{}
		for name, files := range l.act("blocks", only(l.hosts(), remote)...).Found {
			for _, f := range files {
				l.files[name+"/"+f] = true
			}
		}
		l.counted = time.Now()
	}
	return l.files[n.Name+"/"+file]
}

// conclude takes from the lab what only it has seen: crashes, and plaintext on other machines.
func (l *lab) conclude() {
	for _, crash := range l.act("list").Crashes {
		l.fail("P35 no process ends by itself", crash)
	}
	far := l.where(func(n *Node) bool { return remote(n) && n.Home != "" })
	for name, files := range l.do(object{"do": "search", "text": marker}, far...).Found {
		l.count("hosts on other machines searched for plaintext", 1)
		for _, file := range files {
			l.fail("P44 hosts hold only ciphertext", name+": "+file)
		}
	}
}

// inLab does something that has no meaning on loopback.
func (c *Coop) inLab(what string, on ...*Node) labListing {
	if l, ok := c.ground.(*lab); ok {
		return l.act(what, on...)
	}
	return labListing{}
}
