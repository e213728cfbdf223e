package run

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/workload"
)

var natKinds = []netem.NAT{netem.Forwarded, netem.AddressRestricted, netem.PortRestricted, netem.Symmetric}

// planBehind plans a cooperative whose blocks are all behind one kind of NAT, with a gateway behind
// each kind. One forwarded laptop lets the others in, and declares next to no disk.
func planBehind(t *testing.T, hosts netem.NAT) (l *Lab, door int) {
	t.Helper()
	opts := Options{Keyroute: binary(t, "keyroute"), Progress: t.Output()}
	w, err := workload.Load(small)
	if err != nil {
		t.Fatal(err)
	}
	w.Network.NAT = map[workload.NAT]float64{workload.Forwarded: 0.001}
	w.Network.NAT[workload.NAT(hosts)] += 0.999
	if l, err = newLab(w, opts); err != nil {
		t.Fatal(err)
	}
	p := l.Plan
	door = p.Devices[p.Gateways[0]].Peers[0]
	p.Devices[door].DiskGB = 0.001
	for i, g := range p.Gateways {
		l.topology.Homes[p.Devices[g].Home].NAT = natKinds[i]
	}
	return l, door
}

// storeAndFetch has every gateway store objects, and fetch others with an empty cache.
func storeAndFetch(t *testing.T, l *Lab, door int) {
	t.Helper()
	ctx, err := l.open(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close(nil) })
	l.Net.Shape(true)
	stored, held, err := l.Preload(ctx)
	if err != nil || len(l.gaps) > 0 {
		t.Fatal(err, l.gaps)
	}
	if n := len(held.Hosts[door].Copies); n > 0 {
		t.Fatalf("the forwarded laptop holds %d blocks, so this proves nothing about the others", n)
	}
	for _, records := range [][]load.Record{stored, l.load.ReadBack(ctx, l.began, stored)} {
		for _, r := range records {
			if r.Outcome != load.Answered || r.Version != l.Plan.PreloadID(r.Key) {
				t.Errorf("%+v", r.Readable(l.Plan))
			}
		}
		for i, g := range l.Plan.Gateways {
			if !slices.ContainsFunc(records, func(r load.Record) bool { return r.Gateway == g }) {
				t.Errorf("no %s succeeded from behind %s", records[0].Op, natKinds[i])
			}
		}
	}
}

func TestEveryPairOfNATKindsStoresAndFetches(t *testing.T) {
	t.Parallel()
	for _, hosts := range natKinds {
		t.Run(string(hosts), func(t *testing.T) {
			l, door := planBehind(t, hosts)
			storeAndFetch(t, l, door)
		})
	}
}

// The first gateway's only way out is by TCP to the forwarded laptop, which holds none of the blocks.
func TestAMemberWithNoUDPStoresAndFetches(t *testing.T) {
	l, door := planBehind(t, netem.AddressRestricted)
	l.topology.Homes[l.Plan.Devices[l.Plan.Gateways[0]].Home].NAT = netem.NoUDP
	storeAndFetch(t, l, door)
}

// Every NAT but one is symmetric. Less than one object's bytes may be relayed.
func TestIPv6AndMappedPortsNeedNoRelay(t *testing.T) {
	t.Parallel()
	for _, field := range []string{"ipv6", "port_mapping"} {
		t.Run(field, func(t *testing.T) {
			plain, err := os.ReadFile(small)
			if err != nil {
				t.Fatal(err)
			}
			path, network := filepath.Join(t.TempDir(), "w.json"), fmt.Sprintf(`"nat": {"forwarded": 0.001, "symmetric": 0.999}, %q: 1,`, field)
			if err := os.WriteFile(path, regexp.MustCompile(`"nat": .*`).ReplaceAll(plain, []byte(network)), 0o600); err != nil {
				t.Fatal(err)
			}
			r := play(t, nil, path)
			if relayed := r.Counters["keyroute_mesh_relayed_bytes_total"]; r.OnTime < 1 || relayed > 300_000 || r.Calls["direct"] < 10*r.Calls["relayed"] {
				t.Errorf("%.1f%% on time, with %.0f bytes relayed, and calls by path %v", 100*r.OnTime, relayed, r.Calls)
			}
		})
	}
}

// A home router as Linux makes one. Dropping unasked input also keeps an early
// punch from claiming the port that the device's own mapping wants.
const homeRouter = `
ip link add lan type veth peer name eth0 netns %[1]s
ip addr add 192.168.1.1/24 dev lan
ip link set lan up
nsenter --net=%[1]s sh -ec 'ip addr add 192.168.1.10/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.1.1'
echo 1 >/proc/sys/net/ipv4/ip_forward
nft -f - <<END
table ip home {
	counter punched {}
	chain arriving { type nat hook prerouting priority dstnat; %[2]s }
	chain leaving { type nat hook postrouting priority srcnat; oifname eth0 masquerade %[3]s; }
	chain asked { type filter hook input priority filter; iifname eth0 drop; }
	chain passing { type filter hook forward priority filter; iifname eth0 ip saddr { %[4]s } counter name punched; }
}
END`

func shell(t *testing.T, ns *netem.Namespace, script string) (out []byte) {
	t.Helper()
	if err := ns.Do(func() (err error) {
		out, err = exec.Command("sh", "-ec", script).CombinedOutput()
		return err
	}); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return out
}

// The emulator is only the internet here. Each home's public device is a Linux router, with the node behind it.
func TestThroughTheKernelsNAT(t *testing.T) {
	need.Programs(t, "nft", "ip", "nsenter")
	l, door := planBehind(t, netem.PortRestricted)
	var hidden []string
	for _, d := range l.Plan.Laptops {
		if d != door {
			hidden = append(hidden, l.PublicAddr(d).Addr().String())
		}
	}
	kinds := map[int]netem.NAT{}
	for i := range l.topology.Homes {
		kinds[i], l.topology.Homes[i].NAT = l.topology.Homes[i].NAT, netem.None
	}
	l.namespace = func(id netem.ID) *netem.Namespace {
		inside, err := netem.NewNamespace()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(inside.Close)
		forward := map[netem.NAT]string{netem.Forwarded: fmt.Sprintf("iifname eth0 udp dport %d dnat to 192.168.1.10;", FirstPort)}
		ports := map[netem.NAT]string{netem.Symmetric: "fully-random"}
		shell(t, l.Net.Namespace(id), fmt.Sprintf(homeRouter, inside.Path(), forward[kinds[id.Home]], ports[kinds[id.Home]], strings.Join(hidden, ", ")))
		return inside
	}
	storeAndFetch(t, l, door)

	// Both ends are masqueraded, so whatever came straight from those hosts came through a punched hole.
	gateway := l.Plan.Gateways[slices.Index(natKinds, netem.PortRestricted)]
	counter := shell(t, l.Net.Namespace(l.ids[gateway]), "nft list counter ip home punched")
	punched, _ := strconv.ParseInt(string(regexp.MustCompile(`bytes (\d+)`).FindSubmatch(counter)[1]), 10, 64)
	if object := l.Plan.Objects[0].Size; punched < object {
		t.Errorf("%d bytes came through punched holes, less than one object of %d", punched, object)
	}
}
