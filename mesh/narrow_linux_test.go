package mesh_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/pace"
)

// fragments is the kernel's count of those that it has made in this namespace.
func fragments(t *testing.T) string {
	snmp, err := os.ReadFile("/proc/self/net/snmp")
	must(t, err)
	lines := strings.Split(string(snmp), "\n")
	return strings.Fields(lines[1])[slices.Index(strings.Fields(lines[0]), "FragCreates")]
}

// The kernel knows that the line is narrow, and the neighbour joins fragments. Other homes' routers would drop them.
func TestBulkDataLeavesANarrowLineUnfragmented(t *testing.T) {
	if !atHome(t) {
		return
	}
	must(t, netlink.LinkSetMTU(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}, 1420))
	nodes, ctx, arrived := line(t, 2), patient(t), make(chan struct{}, 1000)
	nodes[1].Handle(func(mesh.Datagram) { arrived <- struct{}{} })
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		before := fragments(t)
		if nodes[0].Send(nodes[1].Self(), mesh.SendOptions{Class: pace.Live}, make([]byte, mesh.MaxBulkPayload)) != nil {
			continue
		}
		select {
		case <-arrived:
			if fragments(t) == before {
				return
			}
		case <-time.After(time.Second):
		}
	}
	t.Error("bulk data still leaves in fragments")
}
