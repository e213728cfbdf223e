package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/lab/netem"
)

// homeRouter is a Linux router that lets in only what answers a packet that it sent out. It translates IPv4,
// and only filters IPv6. Its arguments are the laptop's namespace, the home's number and the other home's.
const homeRouter = `
ip link add lan type veth peer name eth0 netns %[1]s
ip link set lan up
ip link set wan up
nsenter --net=%[1]s ip link set eth0 up
nft -f - <<END
table inet home {
	chain leaving { type nat hook postrouting priority srcnat; meta nfproto ipv4 oifname wan masquerade; }
	chain asked { type filter hook input priority filter; iifname wan meta l4proto udp drop; }
	chain passing { type filter hook forward priority filter; iifname wan ct state new drop; }
}
END
`

const (
	addressesIPv4 = `
echo 1 >/proc/sys/net/ipv4/ip_forward
ip addr add 192.0.2.%[2]d/24 dev wan
ip addr add 192.168.1.1/24 dev lan
nsenter --net=%[1]s sh -ec 'ip addr add 192.168.1.10/24 dev eth0; ip route add default via 192.168.1.1'`
	addressesIPv6 = `
echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
ip addr add 2001:db8::%[2]d/64 dev wan nodad
ip addr add 2001:db8:%[2]d::1/64 dev lan nodad
ip route add 2001:db8:%[3]d::/64 via 2001:db8::%[3]d
nsenter --net=%[1]s sh -ec 'ip addr add 2001:db8:%[2]d::10/64 dev eth0 nodad; ip route add default via 2001:db8:%[2]d::1'`
)

func needNamespaces(t *testing.T, programs ...string) {
	if os.Geteuid() != 0 {
		t.Skip("a network namespace needs root")
	}
	coop.Need(t, append(programs, "nft", "ip", "nsenter")...)
}

func namespace(t *testing.T) *netem.Namespace {
	ns, err := netem.NewNamespace()
	coop.Must(t, err)
	t.Cleanup(ns.Close)
	return ns
}

func shellIn(t *testing.T, namespace, script string) string {
	t.Helper()
	return coop.Run(t, exec.Command("nsenter", "--net="+namespace, "sh", "-ec", script))
}

// twoHomes joins two routers by a cable that leads nowhere else, and returns the namespace behind each.
func twoHomes(t *testing.T, addresses string) (homes [2]string) {
	needNamespaces(t)
	routers := [2]string{namespace(t).Path(), namespace(t).Path()}
	shellIn(t, routers[0], "ip link add wan type veth peer name wan netns "+routers[1])
	for i, router := range routers {
		homes[i] = namespace(t).Path()
		shellIn(t, router, fmt.Sprintf(homeRouter+addresses, homes[i], i+1, 2-i))
	}
	return homes
}

// No third node is there to introduce the two or to relay.
func TestSwappingTicketsWithNoOpenPort(t *testing.T) {
	for name, c := range map[string]struct {
		addresses string
		flags     [2][]string // of `keyroute ticket`
	}{
		"IPv4 behind NAT":       {addressesIPv4, [2][]string{{"--address", "192.0.2.1"}, {"--address", "192.0.2.2"}}},
		"IPv6 behind firewalls": {addresses: addressesIPv6},
	} {
		t.Run(name, func(t *testing.T) {
			homes := twoHomes(t, c.addresses)
			v := charter(t)
			var tickets [2]string
			for i, home := range homes {
				v.laptops[i].moveTo(home)
				v.laptops[i].start()
				tickets[i] = v.laptops[i].run(append([]string{"ticket"}, c.flags[i]...)...)
			}
			ann, bob := v.laptops[0], v.laptops[1]
			first := ann.command("connect", mailed(tickets[1]))
			coop.Must(t, first.Start())
			time.Sleep(5 * time.Second) // people do not type at the same moment
			if peers := ann.run("peers", "--json"); strings.Contains(peers, bob.name) {
				t.Fatalf("one ticket was enough, so a port is open: %s", peers)
			}
			bob.prints("Connected", "connect", mailed(tickets[0]))
			coop.Must(t, first.Wait())
			ann.sees("direct", "ping", bob.name)
			bob.sees("direct", "ping", ann.name)
		})
	}
}

// moveTo has a machine that is not running use a network namespace, on the default port.
func (m *machine) moveTo(namespace string, changes ...func(*config.Config)) {
	m.namespace = namespace
	c, err := config.Load(m.dir)
	coop.Must(m.t, err)
	c.Listen = config.Default().Listen
	for _, change := range changes {
		change(&c)
	}
	coop.Must(m.t, config.Save(m.dir, c))
}
