//go:build linux

package main

// A node's commands and its local API.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"
)

func (n *Node) api(method, path string) ([]byte, error) {
	var control struct{ URL, Token string }
	data, err := os.ReadFile(filepath.Join(n.dir, "control.json"))
	if err != nil || json.Unmarshal(data, &control) != nil {
		return nil, fmt.Errorf("%s has no control.json", n.Name)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	r, _ := http.NewRequestWithContext(ctx, method, control.URL+path, nil)
	r.Header.Set("Authorization", "Bearer "+control.Token)
	r.Header.Set("Keyroute-Group", n.group)
	reply, err := cmp.Or(n.web, web).Do(r)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	data, err = io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode != 200 {
		err = fmt.Errorf("%d %s", reply.StatusCode, data)
	}
	return data, err
}

func (c *Coop) metric(name string, nodes ...*Node) (sum float64) {
	for _, n := range nodes {
		data, _ := n.api("GET", "/metrics")
		m := regexp.MustCompile(`(?m)^keyroute_` + regexp.QuoteMeta(name) + ` (\S+)`).FindSubmatch(data)
		if m != nil {
			value, _ := strconv.ParseFloat(string(m[1]), 64)
			sum += value
		}
	}
	return sum
}

// try runs one of keyroute's commands, and keeps what it printed.
func (c *Coop) try(n *Node, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Second)
	defer cancel()
	began := c.now()
	if n.group != "" && (args[0] == "status" || args[0] == "bucket") {
		args = append(slices.Clone(args), "--group", groupName)
	}
	cmd := exec.CommandContext(ctx, cmp.Or(n.program, program), append(args, "--dir", n.dir)...)
	if n.namespace != "" {
		cmd = exec.CommandContext(ctx, "nsenter", append([]string{"--net=" + n.namespace}, cmd.Args...)...)
	}
	out, err := cmd.CombinedOutput()
	log, failed := os.OpenFile(filepath.Join(c.out, "commands.txt"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if failed == nil {
		fmt.Fprintf(log, "[%.1f %.1f] %s$ keyroute %.60q: %v\n%.3000s\n", began, c.now(), n.Name, args, err, out)
		log.Close()
	}
	return string(out), err
}

// run repeats a command until it works, as a member would.
func (c *Coop) run(n *Node, args ...string) (out string) {
	c.need(fmt.Sprintf("%s: keyroute %.40q", n.Name, args), 120, func() bool {
		var err error
		out, err = c.try(n, args...)
		return err == nil
	})
	return out
}

// sign runs a command that takes the phrase of the node's member.
func (c *Coop) sign(n *Node, args ...string) string {
	return c.run(n, append(args, "--yes", "--phrase-file", c.phrase(n.Member))...)
}

// need waits for something without which the scene cannot go on.
func (c *Coop) need(what string, seconds float64, done func() bool) {
	if !within(seconds, done) {
		must(fmt.Errorf("not within %.0f s: %s", seconds, what))
	}
}

// keeper starts the device on which a keeper types commands.
func (c *Coop) keeper(member string) *Node {
	n := c.node(member)
	c.up(n)
	return n
}

func (c *Coop) revoke(host *Node) {
	c.sign(c.keeper(host.Member), "device", "revoke", host.Name)
	c.fault("revoke a laptop", host.Name)
}

var sharedName = regexp.MustCompile(`\S+-shared-\S+`)

func (c *Coop) share(guest *Client, desk *Node, bucket string) {
	args := []string{"bucket", "share", bucket, guest.Member}
	if guest.want == 0 {
		args = append(args, "--write")
	}
	accepted := c.run(guest.Node, "bucket", "accept", c.run(desk, args...))
	guest.names.Store(bucket, sharedName.FindString(accepted))
}

// blocks names the blocks of an object.
func (g *Client) blocks(bucket, key string) (ids []string, err error) {
	var location struct{ Blocks []struct{ ID string } }
	data, err := g.api("GET", "/v1/locate?bucket="+g.name(bucket)+"&key="+escape(key))
	if err == nil {
		err = json.Unmarshal(data, &location)
	}
	for _, b := range location.Blocks {
		ids = append(ids, b.ID)
	}
	return ids, err
}

// event names the metric in which a gateway counts something that befalls blocks.
func event(name string) string { return `block_events_total{event="` + name + `"}` }
