//go:build linux

package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// limits checks the promises that need no faults. Its refusals are meant, so they stay out of the record.
func limits(c *Coop) {
	g := &Client{Node: c.owners[0].Node, record: &Record{began: c.began}}
	c.checkSizes(g)
	c.checkKeys(g)
	idle := c.node("k1")
	c.settings = object{"cache_md": 3}
	c.adopt(idle)
	out, err := c.try(idle, "run")
	if err == nil || !strings.Contains(out, "cache_md") {
		c.fail("P54 a bad setting stops the node, and is named", out)
	}
}

func (c *Coop) expect(promise string, got int, right ...int) {
	c.count("limits tried", 1)
	if !slices.Contains(right, got) {
		c.fail(promise, fmt.Sprint("the status is ", got))
	}
}

func (c *Coop) checkSizes(g *Client) {
	b := buckets[1]
	c.expect("P30 a key may have 1,024 bytes", g.put(b, strings.Repeat("k", 1024), 24).Status, 200)
	c.expect("P30 a longer key is refused", g.put(b, strings.Repeat("k", 1025), 24).Status, 400)
	withMetadata := func(size int) int {
		header := map[string]string{"X-Amz-Meta-A": strings.Repeat("v", size-1)}
		o := &Op{Bucket: b, Key: "k"}
		g.send(o, request{method: "PUT", header: header})
		return o.Status
	}
	c.expect("P30 metadata may have 2 KiB", withMetadata(2048), 200)
	c.expect("P30 more metadata is refused", withMetadata(2049), 400)
	batch := func(size int) int {
		var keys []string
		for i := range size {
			keys = append(keys, fmt.Sprint(i))
		}
		g.deleteMany(b, keys)
		ops := g.record.all()
		return ops[len(ops)-1].Status
	}
	c.expect("P30 a batch may have 1,000 keys", batch(1000), 200)
	c.expect("P30 a larger batch is refused", batch(1001), 400)
	u := g.begin(b, "parts")
	c.expect("P30 an upload may have 10,000 parts", u.part(g, 10_000).Status, 200)
	c.expect("P30 a further part is refused", u.part(g, 10_001).Status, 400)
}

func (c *Coop) checkKeys(g *Client) {
	b := buckets[1]
	c.run(g.Node, "key", "add", "app", "--bucket", b, "--read-only")
	settings := c.run(g.Node, "settings", "--key", "app")
	setting := func(name string) string {
		return regexp.MustCompile(name + `=['"]?([^'"\s]+)`).FindStringSubmatch(settings)[1]
	}
	app := &Client{Node: g.Node, record: g.record}
	app.keyID = setting("AWS_ACCESS_KEY_ID")
	app.secret = setting("AWS_SECRET_ACCESS_KEY")
	sleep(2)
	c.expect("P46 a limited key reads", app.get(b, oldKey(0)).Status, 200)
	c.expect("P46 a key for reading does not write", app.put(b, "k", 24).Status, 403)
	c.expect("P46 a key stays in its bucket", app.list(album, "", "", "", 5, 1).Status, 403)
	c.expect("P53 S3 needs a key", statusOf("http://"+g.s3+g.path(b, oldKey(0))), 403)
	var control struct{ URL string }
	readJSON(filepath.Join(g.dir, "control.json"), &control)
	c.expect("P53 the local API needs a token", statusOf(control.URL+"/v1/status"), 401, 403)
	c.expect("P53 a link may last 7 days", statusOf(g.link(b, oldKey(0), 7)), 200)
	c.expect("P53 a longer link is refused", statusOf(g.link(b, oldKey(0), 8)), 400, 403)
}

func statusOf(address string) int {
	reply, err := web.Get(address)
	must(err)
	defer reply.Body.Close()
	return reply.StatusCode
}
