//go:build unix

package lending

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
)

func TestMain(m *testing.M) { coop.Main(m) }

func TestLendingIsOffUntilAskedForAndOutlastsARestart(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cooperative")
	}
	device := coop.Start(t, "--homes", "3", "--laptops-per-home", "1", "--gateways", "1").Gateway(0)
	says := func(want string, args ...string) {
		t.Helper()
		if said := device.Keyroute(append([]string{"lend"}, args...)...); !strings.Contains(said, want) {
			t.Fatalf("`keyroute lend %s` does not say %q:\n%s", strings.Join(args, " "), want, said)
		}
	}
	says("lends no disk")
	says("lends up to 1.5 GB", "1.5", "GB")
	device.Terminate()
	device.Restart()
	says("lends up to 1.5 GB")
	says("lends no disk", "off")
}
