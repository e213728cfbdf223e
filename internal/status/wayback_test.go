package status

import (
	"net/netip"
	"strings"
	"testing"

	"keyroute.example/keyroute/mesh"
)

func TestTheDoctorAsksForAWayBack(t *testing.T) {
	here, there := netip.MustParseAddrPort("192.0.2.7:7475"), netip.MustParseAddrPort("192.0.2.8:7475")
	named := func(to ...netip.AddrPort) mesh.Stats {
		return mesh.Stats{Public: here, Lasting: "a.example:7475", LastingLeadsTo: to}
	}
	known := []string{"attic at a.example:7475"}
	for name, c := range map[string]struct {
		self Self
		want Answer
	}{
		"nobody has one":     {Self{Mesh: mesh.Stats{Public: here}}, Answer{Notice, "No laptop is known"}},
		"another has one":    {Self{Mesh: mesh.Stats{Public: here}, WaysBack: known}, Answer{Good, known[0]}},
		"it is silent":       {Self{Mesh: mesh.Stats{Public: here}, SilentWaysBack: known}, Answer{Notice, "No answer"}},
		"its own is right":   {Self{Mesh: named(here), WaysBack: known, Disk: &Disk{}}, Answer{Good, known[0]}},
		"its own is stale":   {Self{Mesh: named(there), WaysBack: known, Disk: &Disk{}}, Answer{Notice, "does not lead"}},
		"its own is unknown": {Self{Mesh: named(), WaysBack: known, Disk: &Disk{}}, Answer{Notice, "does not lead"}},
		"it is no laptop":    {Self{Mesh: named(here)}, Answer{Notice, "donated laptops"}},
		"the demo":           {Self{Mesh: mesh.Stats{Public: netip.MustParseAddrPort("127.0.0.1:1")}}, Answer{Good, ""}},
	} {
		c.self.Admitted = true
		if got := wayBack(c.self); got.Level != c.want.Level || !strings.Contains(got.Text, c.want.Text) {
			t.Errorf("%s: %v", name, got)
		}
	}
}
