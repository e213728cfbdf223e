//go:build unix

package e2e

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

func threeLaptops(t *testing.T) *coop.Coop {
	return coop.Start(t, "--homes", "3", "--laptops-per-home", "1")
}

// A busy machine only makes the read slower, so the bound cannot fail by chance.
func TestHostsKeepToTheUplinkTheyGive(t *testing.T) {
	t.Parallel()
	const mbit, size = 4, 9_000_000
	c := threeLaptops(t)
	b, video := c.Gateway(0).CreateBucket("videos"), coop.Random("video", size)
	coop.Must(t, b.Put("video", video))
	for _, laptop := range c.Hosts() {
		laptop.Keyroute("host", "--uplink", fmt.Sprint(mbit))
		laptop.Kill()
		laptop.Restart()
	}
	coop.Eventually(t, time.Minute, func() error { _, err := b.List(); return err })
	coop.Must(t, c.Gateway(0).Control().Post(t.Context(), "/v1/cache/drop", nil, nil))
	began := time.Now()
	b.Holds("video", video)
	each := size * 8 / 1e6 / time.Since(began).Seconds() / 3
	if t.Logf("each laptop sent %.1f Mbit/s", each); each > mbit*1.05 {
		t.Errorf("that is over the %d that it gives", mbit)
	}
}

func TestAKeeperCapsAHomesTrafficAndAnnouncesItsHoliday(t *testing.T) {
	t.Parallel()
	laptop := threeLaptops(t).Hosts()[0]
	said := laptop.Keyroute("host", "--monthly-cap", "0.000001", "--away", "20")
	if !strings.Contains(said, "may be away until") || !strings.Contains(said, "has sent 1 kB in a month") {
		t.Errorf("it says:\n%s", said)
	}
	laptop.Kill()
	laptop.Restart()
	coop.Eventually(t, 2*time.Minute, func() error {
		if text := laptop.Keyroute("status"); !strings.Contains(text, "reached its cap") || !strings.Contains(text, "Yes, for a while") {
			return fmt.Errorf("it says:\n%s", text)
		}
		return nil
	})
}

func TestRequestsRideOutAFlap(t *testing.T) {
	t.Parallel()
	c := threeLaptops(t)
	b, photo := c.Gateway(0).CreateBucket("photos"), coop.Random("photo", 300_000)
	coop.Must(t, b.Put("old", photo))
	for _, request := range []func() error{
		func() error { return b.Put("new", photo) },
		func() error { _, err := b.Get("old"); return err },
		func() error { _, err := b.List(); return err },
	} {
		for _, laptop := range c.Hosts() {
			laptop.Pause()
		}
		answer := make(chan error)
		go func() { answer <- request() }()
		time.Sleep(2 * time.Second)
		for _, laptop := range c.Hosts() {
			laptop.Resume()
		}
		coop.Must(t, <-answer)
	}
	b.Holds("new", photo)
}

func TestLogsAndMetricsNameNothing(t *testing.T) {
	t.Parallel()
	c := coop.StartWith(t, "env", "KEYROUTE_LOG_LEVEL=debug", coop.Program(t), "demo", "--homes", "3", "--laptops-per-home", "1")
	gateway := c.Gateway(0)
	b := gateway.CreateBucket("telltale-bucket")
	coop.Must(t, b.Put("telltale-name", coop.Random("photo", 300_000)))
	coop.Must(t, gateway.Control().Post(t.Context(), "/v1/cache/drop", nil, nil))
	if _, err := b.Get("telltale-absent"); err == nil || gateway.Bucket("telltale-other").Put("telltale", nil) == nil {
		t.Fatal("what is absent was found")
	}
	member, err := config.MemberSecret(gateway.Dir)
	coop.Must(t, err)
	seed := member.Seed()
	secrets := []string{"telltale", c.Env["AWS_SECRET_ACCESS_KEY"], hex.EncodeToString(seed[:])}
	var said strings.Builder
	for _, n := range append(c.Hosts(), gateway) {
		device, err := config.DeviceSecret(n.Dir)
		coop.Must(t, err)
		seed := device.Seed()
		secrets = append(secrets, hex.EncodeToString(seed[:]), n.Control().Token)
		if n == gateway { // failures are what gets logged
			if _, err := b.Get("telltale-name"); err == nil {
				t.Fatal("a read worked with no laptop")
			}
		}
		metrics, err := n.Control().Open(t.Context(), "GET", "/metrics", nil)
		coop.Must(t, err)
		_, err = io.Copy(&said, metrics)
		coop.Must(t, err)
		n.Kill()
		log, err := os.ReadFile(filepath.Join(c.Dir, "logs", n.Name+".log"))
		coop.Must(t, err)
		for line := range strings.Lines(string(log)) {
			if said.WriteString(line); !json.Valid([]byte(line)) {
				t.Errorf("%s logged %q", n.Name, line)
			}
		}
	}
	contains(t, said.String(), "keyroute_s3_requests_total{", `"level":"DEBUG"`, `"op":"GetObject"`)
	for _, secret := range secrets {
		if strings.Contains(said.String(), secret) {
			t.Errorf("%q is in the logs or metrics", secret)
		}
	}
}
