package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/tether"
	"keyroute.example/keyroute/lab/netem"
)

// miniupnpd forwards nothing from an address that is reserved for tests. The cable leads to one other namespace
// and no further, and neither end has a route beyond it.
const (
	routerOutside = "198.20.0.1"
	mappingCables = `
ip link add lan type veth peer name eth0 netns %[1]s
ip link add wan type veth peer name eth0 netns %[2]s
ip addr add 192.168.1.1/24 dev lan; ip link set lan up
ip addr add ` + routerOutside + `/24 dev wan; ip link set wan up
echo 1 >/proc/sys/net/ipv4/ip_forward
nsenter --net=%[1]s sh -ec 'ip addr add 192.168.1.10/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.1.1'
nsenter --net=%[2]s sh -ec 'ip addr add 198.20.0.2/24 dev eth0; ip link set eth0 up'`
	// A symmetric NAT, with the chains that miniupnpd fills. The argument silences the protocols not under test.
	mappingRules = `nft -f - <<END
flush ruleset
table inet filter {
	chain miniupnpd {}
	chain prerouting_miniupnpd {}
	chain postrouting_miniupnpd {}
	chain arriving { type nat hook prerouting priority dstnat; jump prerouting_miniupnpd; }
	chain leaving { type nat hook postrouting priority srcnat; jump postrouting_miniupnpd; oifname wan masquerade fully-random; }
	chain asked { type filter hook input priority filter; iifname wan drop; %s; }
	chain passing { type filter hook forward priority filter; jump miniupnpd; iifname wan ct state new drop; }
}
END`
	mappingSettings = "ext_ifname=wan\nlistening_ip=lan\nenable_natpmp=yes\nenable_upnp=yes\nsecure_mode=yes\nipv6_disable=yes\n" +
		"uuid=00000000-0000-0000-0000-000000000001\nlease_file=%s\nminissdpdsocket=%[1]s.none\n"
	// renewalWait allows for a node that asks its router every 30 s.
	renewalWait = 45 * time.Second
)

// mappingHome is a laptop behind miniupnpd, and a member's device outside that knows no other node.
type mappingHome struct {
	protocol, silence string
	laptop, visitor   *machine
	router            *netem.Namespace
	leases            string
	daemon            *exec.Cmd
}

// boot starts the router with no memory of any flow, and with only the given leases.
func (h *mappingHome) boot(t *testing.T, leases string) {
	h.halt()
	shellIn(t, h.router.Path(), fmt.Sprintf(mappingRules, h.silence))
	coop.Must(t, h.router.Do(func() error { return netlink.ConntrackTableFlush(netlink.ConntrackTable) }))
	coop.Must(t, os.WriteFile(h.leases, []byte(leases), 0o600))
	coop.Must(t, os.WriteFile(h.leases+".conf", fmt.Appendf(nil, mappingSettings, h.leases), 0o600))
	h.daemon = exec.Command("nsenter", "--net="+h.router.Path(), "miniupnpd", "-d", "-f", h.leases+".conf", "-P", h.leases+".pid")
	h.daemon.SysProcAttr = tether.Attributes()
	coop.Must(t, h.daemon.Start())
}

func (h *mappingHome) halt() {
	if h.daemon != nil {
		h.daemon.Process.Kill()
		h.daemon.Wait()
	}
}

// lease is the router's record of the laptop's port, with the time at which it ends; empty if there is none.
func (h *mappingHome) lease() string {
	leases, _ := os.ReadFile(h.leases)
	return string(regexp.MustCompile(`UDP:\d+:192\.168\.1\.10:7475:\d+`).Find(leases))
}

func (h *mappingHome) awaitLeaseOtherThan(t *testing.T, old string) (lease string) {
	t.Helper()
	coop.Eventually(t, renewalWait, func() error {
		if lease = h.lease(); lease == "" || lease == old {
			return fmt.Errorf("the lease is still %q", lease)
		}
		return nil
	})
	return lease
}

// visit comes from a port that the laptop has never sent to, so only the mapping can let it in.
func (h *mappingHome) visit(t *testing.T) {
	t.Helper()
	outside := routerOutside + ":" + outsidePort(h.awaitLeaseOtherThan(t, ""))
	h.laptop.sees("forwards "+outside+" to this device, by "+h.protocol, "doctor")
	h.visitor.start()
	h.visitor.prints("Connected", "connect", h.laptop.run("ticket"))
	h.visitor.sees(outside, "peers")
	h.laptop.sees("Anyone can reach this device at "+outside, "doctor")
	h.visitor.kill()
}

func (h *mappingHome) try(t *testing.T) {
	h.router, h.leases = namespace(t), filepath.Join(t.TempDir(), "leases")
	h.laptop.village, h.visitor.village = &village{t: t}, &village{t: t}
	h.laptop.moveTo(namespace(t).Path(), func(c *config.Config) { c.PortMapping = true })
	h.visitor.moveTo(namespace(t).Path(), func(c *config.Config) { c.Listen = ":0" })
	shellIn(t, h.router.Path(), fmt.Sprintf(mappingCables, h.laptop.namespace, h.visitor.namespace))
	h.boot(t, "UDP:7475:192.168.1.11:7475:0:a sibling that came first\n")
	t.Cleanup(h.halt)
	h.laptop.start()
	h.visit(t)

	forTCP := "TCP:" + outsidePort(h.lease()) + ":192.168.1.10:7475:"
	coop.Eventually(t, renewalWait, func() error {
		if leases, _ := os.ReadFile(h.leases); !strings.Contains(string(leases), forTCP) {
			return fmt.Errorf("no %s among %s", forTCP, leases)
		}
		return nil
	})

	first := h.lease()
	if renewed := h.awaitLeaseOtherThan(t, first); outsidePort(first) == "7475" || outsidePort(renewed) != outsidePort(first) {
		t.Errorf("the lease %s, beside a sibling's of 7475, was renewed as %s", first, renewed)
	}

	h.boot(t, "")
	h.visit(t)

	h.laptop.kill() // even a mapping from before a crash is the node's to remove
	h.laptop.start()
	h.laptop.sees("by "+h.protocol, "doctor")
	if state := h.laptop.node.End(syscall.SIGTERM); !state.Success() {
		t.Fatal(state)
	}
	if rules := shellIn(t, h.router.Path(), "nft list ruleset"); strings.Contains(rules, "192.168.1.10") || h.lease() != "" {
		t.Errorf("the port is still open: %s\n%s", h.lease(), rules)
	}
}

func outsidePort(lease string) string { return strings.Split(lease, ":")[1] }

func TestPortMappingWithARealRouter(t *testing.T) {
	needNamespaces(t, "miniupnpd")
	v := charter(t)
	var all sync.WaitGroup            // they mostly wait, so they overlap however few the cores
	for i, h := range []*mappingHome{ // the first byte of a request to port 5351 tells PCP from NAT-PMP
		{protocol: "PCP", silence: "udp dport 1900 drop; udp dport 5351 @th,64,8 0 drop"},
		{protocol: "NAT-PMP", silence: "udp dport 1900 drop; udp dport 5351 @th,64,8 2 drop"},
		{protocol: "UPnP", silence: "udp dport 5351 drop"},
	} {
		h.laptop, h.visitor = v.laptops[i], v.people[i]
		all.Go(func() { t.Run(h.protocol, h.try) })
	}
	all.Wait()
}
