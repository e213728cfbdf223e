package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

// The three laptops share a namespace, with an address each. Each one's router forwards port 443 to it too.
const (
	officeCable = `
ip link add wan type veth peer name eth0 netns %[1]s
ip link set lo up; ip link set wan up
for i in 1 2 3; do ip addr add 192.0.2.$i/24 dev wan; done
nsenter --net=%[1]s sh -ec 'ip addr add 192.0.2.100/24 dev eth0; ip link set eth0 up; ip link set lo up'
nft 'table ip home { chain arriving { type nat hook prerouting priority dstnat; tcp dport 443 dnat to :7475; }; }'`
	officeFirewall = `nft -f - <<END
table ip office {
	chain asked {
		type filter hook input priority filter
		meta l4proto tcp ct original proto-dst 443 accept
		ip saddr 192.0.2.100 drop
	}
}
END`
)

// The office lets out nothing but TCP to port 443, and begins and ends that while the node runs.
func TestAnOfficeBlocksUDPAndThenAllowsIt(t *testing.T) {
	needNamespaces(t)
	v := charter(t)
	homes, ann := namespace(t).Path(), v.people[0]
	peers := func(c *config.Config) { c.Peers = []string{"192.0.2.1:7475", "192.0.2.2:7475"} }
	ann.moveTo(namespace(t).Path(), peers)
	shellIn(t, homes, fmt.Sprintf(officeCable, ann.namespace))
	for i, laptop := range v.laptops {
		laptop.moveTo(homes, peers, func(c *config.Config) { c.Listen = fmt.Sprintf("192.0.2.%d:7475", i+1) })
		laptop.start()
	}
	ann.start()
	ann.sees("3 of 3 laptops", "status")

	const byTCP = "This network blocks UDP"
	shellIn(t, homes, officeFirewall)
	// A doctor that begins before the streams reports that moment, and can take half a minute over its silent laptops.
	streams := func() string { return shellIn(t, homes, "ss -Htn state established dst 192.0.2.100") }
	coop.Eventually(t, 30*time.Second, func() error {
		if streams() == "" {
			return errors.New("there is no stream")
		}
		return nil
	})
	ann.sees(`"by_tcp"`, "status", "--json")
	ann.sees(byTCP, "doctor")
	ann.sees("3 of 3 laptops", "status")

	shellIn(t, homes, "nft delete table ip office")
	coop.Eventually(t, 30*time.Second, func() error {
		if open := streams(); open != "" {
			return fmt.Errorf("still by TCP: %s", open)
		}
		return nil
	})
	ann.stopsSeeing(30*time.Second, `"by_tcp"`, "status", "--json")
	ann.sees("3 of 3 laptops", "status")
}
