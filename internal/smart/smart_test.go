package smart

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/godbus/dbus/v5"

	"keyroute.example/keyroute/internal/need"
)

// udisks stands in for that service, with one drive.
type udisks map[string]map[string]any

func (u udisks) GetManagedObjects() (map[dbus.ObjectPath]map[string]properties, *dbus.Error) {
	drive := map[string]properties{}
	for name, values := range u {
		drive[service+name] = properties{}
		for key, v := range values {
			drive[service+name][key] = dbus.MakeVariant(v)
		}
	}
	return map[dbus.ObjectPath]map[string]properties{root + "/drives/a": drive, root + "/Manager": {}}, nil
}

func TestDisksThatExpectToFail(t *testing.T) {
	need.Programs(t, "dbus-daemon")
	daemon := exec.CommandContext(t.Context(), "dbus-daemon", "--session", "--nofork", "--print-address", "--address=unix:tmpdir="+os.TempDir())
	out, _ := daemon.StdoutPipe()
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { daemon.Wait() })
	address, _ := bufio.NewReader(out).ReadString('\n')
	t.Setenv("DBUS_SYSTEM_BUS_ADDRESS", strings.TrimSpace(address))
	bus, err := dbus.ConnectSystemBus()
	if err != nil {
		t.Fatal(err)
	}
	defer bus.Close()
	bus.RequestName(service, 0)
	for i, c := range []struct {
		drive udisks
		want  bool
	}{
		{udisks{".Drive.Ata": {"SmartFailing": false, "SmartNumBadSectors": int64(8), "SmartNumAttributesFailing": int32(-1)}}, false},
		{udisks{".Drive.Ata": {"SmartFailing": true}}, true},
		{udisks{".Drive.Ata": {"SmartNumBadSectors": int64(900)}}, true},
		{udisks{".Drive.Ata": {"SmartNumAttributesFailing": int32(1)}}, true},
		{udisks{".Drive.Ata": {"SmartFailing": true}, ".Drive": {"MediaRemovable": true}}, false},
		{udisks{".NVMe.Controller": {"SmartCriticalWarning": []string{"temperature"}}}, false},
		{udisks{".NVMe.Controller": {"SmartCriticalWarning": []string{"temperature", "spare"}}}, true},
	} {
		bus.Export(c.drive, root, "org.freedesktop.DBus.ObjectManager")
		if got, err := Failing(t.Context()); got != c.want || err != nil {
			t.Errorf("case %d: %t, %v", i, got, err)
		}
	}
}
