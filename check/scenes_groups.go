//go:build linux

package main

// A scene in which a group owns the buckets.

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

const groupName = "Choir"

// foundGroup has the first of three managers propose the group, and the voters admit it.
func (c *Coop) foundGroup(managers, voters []*Node) {
	c.sign(managers[0], "group", "found", groupName, managers[1].Member, managers[2].Member)
	for _, m := range managers[1:] {
		c.sign(m, "group", "sign", groupName)
	}
	var vouch []string
	c.need("members can vote on the group", 60, func() bool {
		vouch = regexp.MustCompile(`keyroute vouch (\w+)`).FindStringSubmatch(c.run(managers[2], "group"))
		return vouch != nil
	})
	for _, voter := range voters {
		c.run(voter, "vouch", vouch[1])
	}
	c.fault("found a group", "")
}

// manager gives a device a key for the group's buckets.
func (c *Coop) manager(device *Node) *Client {
	c.run(device, "key", "add", "choir", "--all-buckets", "--group", groupName)
	var file struct {
		Keys []struct{ ID, Secret, Group string }
	}
	readJSON(filepath.Join(device.dir, "s3-keys.json"), &file)
	key := file.Keys[len(file.Keys)-1]
	device.group = key.Group
	return &Client{Node: device, record: c.Record, keyID: key.ID, secret: key.Secret}
}

// handToGroup puts three managers in the place of the owner's gateways.
func (c *Coop) handToGroup() {
	c.stop(syscall.SIGTERM, c.owners[1].Node, c.owners[2].Node)
	managers := []*Node{c.owners[0].Node, c.keeper("m0"), c.keeper("m1")}
	c.foundGroup(managers, managers)
	c.owners = nil
	for _, m := range managers {
		c.owners = append(c.owners, c.manager(m))
	}
}

// group renews a group's keys in a storm, and replaces its founder, who is then expelled. The founding is not final yet,
// so it lapses until another member votes. All that was stored must outlast that and collection, and the heir must read it.
func group(c *Coop) {
	founder, heir := c.owners[0], c.keeper("m2")
	l := c.load(0.1)
	end := c.storm(2, 2)
	sleep(span())
	c.whileAccessChanges(c.owners[1], func() string { return c.renew(c.owners[1]) })
	sleep(span())
	c.whileAccessChanges(c.owners[1], func() string {
		c.sign(c.owners[1].Node, "group", "managers", groupName, "--remove", founder.Member, "--add", heir.Member)
		c.sign(heir, "group", "sign", groupName)
		c.fault("replace a manager", founder.Name)
		return c.sign(c.owners[2].Node, "group", "sign", groupName)
	}, founder)
	end()
	c.shutOut(founder)
	c.stop(syscall.SIGKILL, founder.Node)
	l.end()

	c.owners = []*Client{c.manager(heir), c.owners[1], c.owners[2]}
	l = c.load(0.1)
	end = c.storm(2, 2)
	c.whileAccessChanges(c.owners[0], func() string {
		for i := range 3 {
			c.run(c.keeper(fmt.Sprint("k", i)), "expel", founder.Member, "--yes")
		}
		c.fault("expel a former manager", founder.Name)
		sleep(span())
		end()
		l.end()
		sleep(2 * collectionRound())
		lapsed := regexp.MustCompile(`(?m)^(\w+) +found the group.* 2 of 3 votes`).FindStringSubmatch(c.run(heir, "members"))
		if lapsed == nil {
			must(errors.New("the group's founding has not lapsed"))
		}
		return c.run(heir, "vouch", lapsed[1])
	})
	c.recover(l)
	c.owners = c.owners[:1]
	c.finish(&Load{Coop: c})
}

func (c *Coop) renew(manager *Client) string {
	return c.sign(manager.Node, "group", "renew", groupName)
}

// whileAccessChanges lets requests be denied from the start of a change until a guest can write again. Those who leave may be
// denied for good.
func (c *Coop) whileAccessChanges(manager *Client, change func() (printed string), leaving ...*Client) {
	everyone := slices.Concat(c.owners, c.guests)
	for _, g := range everyone {
		g.setUnsure(true)
	}
	printed := change()
	c.need("the guests are confirmed", 200, func() bool {
		if strings.Contains(printed, "not finished") { // for the storm, and it advises this
			printed = c.renew(manager)
		}
		return !strings.Contains(printed, "not finished")
	})
	c.fault("change the access to a group", "")
	for _, g := range []*Client{manager, c.guests[0]} {
		c.need(g.Name+" can write again", 200, func() bool { return g.put(album, hotKey(0), 100).ok() })
	}
	for _, g := range everyone {
		g.setUnsure(slices.Contains(leaving, g))
	}
}
