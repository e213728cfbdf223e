package mesh_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// hostList admits everyone.
type hostList []identity.Key

func (h hostList) Hosts() []identity.Key { return h }
func (h hostList) Revision() uint64      { return 1 }
func (h hostList) Standing(key identity.Key) mesh.Standing {
	return mesh.Standing{Admitted: true, Host: slices.Contains(h, key), Home: [16]byte(key[:])}
}

func TestADeviceLearnsALastingAddressAndReturnsByItAlone(t *testing.T) {
	t.Parallel()
	ctx, secret := patient(t), identity.Generate()
	// The name leads to another node than the one that states it, so nothing else can have brought the device there.
	there := listen(t, mesh.Config{Secret: identity.Generate()})
	trust, address := hostList{secret.Key(), there.Self()}, there.Stats().Local.String()
	host := listen(t, mesh.Config{Secret: secret, Trust: trust, Punch: true, Lasting: address})
	cfg := mesh.Config{Secret: identity.Generate(), Trust: trust, Punch: true, StateDir: t.TempDir()}
	device := listen(t, cfg)
	device.Dial(host.Stats().Local)
	for device.LastingAddresses()[host.Self()] != address && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	must(t, host.Close())
	must(t, device.Close())

	path := filepath.Join(cfg.StateDir, "peers.json")
	data, err := os.ReadFile(path)
	must(t, err)
	var cache map[string]any
	must(t, json.Unmarshal(data, &cache))
	data, err = json.Marshal(map[string]any{"format": 1, "lasting": cache["lasting"]})
	must(t, err)
	must(t, os.WriteFile(path, data, 0o600))

	device = listen(t, cfg)
	for len(device.Links()) == 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if links := device.Links(); len(links) != 1 || links[0].Key != there.Self() {
		t.Errorf("its links are %v", links)
	}
}

func TestOnlyAShortPlainHostAndPortMayBeLasting(t *testing.T) {
	long := string(slices.Repeat([]byte("a"), 256+7))
	for address, want := range map[string]bool{
		"a.example:7475": true, "[2001:db8::1]:7475": true, "a.example": false, "a b:1": false, "\x1b:1": false,
		long[:78] + ":1": true, long[:79] + ":1": false, long + ":1": false,
	} {
		if mesh.MayBeLasting(address) != want {
			t.Errorf("%q: want %v", address, want)
		}
	}
}
