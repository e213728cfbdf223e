//go:build unix

package notices

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/status"
)

const patience = 2 * time.Minute

func TestMain(m *testing.M) { coop.Main(m) }

func matches(t *testing.T, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			t.Errorf("no %q in:\n%s", pattern, text)
		}
	}
}

func get(t *testing.T, n *coop.Node, path, token string) (code int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.Control().URL+path, nil)
	coop.Must(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	coop.Must(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	coop.Must(t, err)
	return response.StatusCode, string(data)
}

func read(n *coop.Node, file string) string {
	data, _ := os.ReadFile(filepath.Join(n.Dir, file))
	return strings.TrimSpace(string(data))
}

func TestOnlyItsKeeperIsToldOfADeadLaptop(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--homes", "4", "--laptops-per-home", "1")
	keeper, dead, neighbour := c.Gateway(0), c.Hosts()[0], c.Hosts()[1]
	token := read(keeper, control.MetricsTokenFile)
	keeper.Keyroute("doctor")
	for _, n := range []*coop.Node{keeper, neighbour} {
		_, err := config.Change(n.Dir, func(c *config.Config) { c.Timers.RepairWait = config.Duration(20 * time.Second) })
		coop.Must(t, err)
		coop.Run(t, exec.Command(coop.Program(t), "notices", "command", "--dir", n.Dir, "--", "tee", "-a", filepath.Join(n.Dir, "told")))
		n.Terminate()
		n.Restart()
	}
	matches(t, keeper.Keyroute("notices", "test"), "Sent to your command")

	dead.Kill()
	missing := "Your laptop " + dead.Name + " is missing"
	coop.Eventually(t, patience, func() error {
		if told := read(keeper, "told"); !strings.Contains(told, missing) {
			return fmt.Errorf("the keeper was told %q", told)
		}
		return nil
	})
	out, err := exec.Command(coop.Program(t), "doctor", "--dir", keeper.Dir).Output()
	matches(t, fmt.Sprint(string(out), err), "Needs you +trouble +"+missing, "exit status 1")
	matches(t, keeper.Keyroute("status"), missing)
	matches(t, keeper.Keyroute("notices"), missing)
	var metrics string
	coop.Eventually(t, patience, func() error {
		code, body := get(t, keeper, "/metrics/cooperative", token)
		if metrics = body; code == http.StatusServiceUnavailable {
			return errors.New(body)
		}
		return nil
	})
	matches(t, metrics, `keyroute_needs{kind="missing-laptop",level="trouble"} 1`,
		`keyroute_laptop_awake{.*laptop="`+dead.Name+`"} 0`, "keyroute_cooperative_laptops 4")
	if told := read(keeper, "told") + read(neighbour, "told") + neighbour.Keyroute("notices"); strings.Count(told, missing) != 1 {
		t.Errorf("the keeper and the neighbour were told:\n%s", told)
	}

	t.Log("the collector's token opens nothing else, and ends with its file")
	if code, _ := get(t, keeper, "/v1/status", token); code != http.StatusUnauthorized {
		t.Errorf("the report gets %d", code)
	}
	coop.Must(t, os.WriteFile(filepath.Join(keeper.Dir, control.MetricsTokenFile), nil, 0o600))
	for _, given := range []string{token, ""} {
		if code, _ := get(t, keeper, "/metrics", given); code != http.StatusUnauthorized {
			t.Errorf("with an empty file, the token %q gets %d", given, code)
		}
	}
}

func TestUsageShowsBothThePromiseAndTheRoom(t *testing.T) {
	t.Parallel()
	member := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	album := member.CreateBucket("album")
	coop.Must(t, album.Put("a", make([]byte, 3e6)))
	coop.Must(t, album.Put("a", make([]byte, 2e6)))
	matches(t, member.Keyroute("usage"), `You use 2.0 MB of 50 GB`, "if all 3 members stored the same",
		`album +1 +2.0 MB +0 B +0 B +3.0 MB`, "It takes a day to tell")
	var u status.Usage
	coop.Must(t, json.Unmarshal([]byte(member.Keyroute("usage", "--json", "--all")), &u))
	if s := u.Store; s.Used < 3e6 || s.Used > 6e6 || s.Room > 85e9 || s.Share != s.Room/3 {
		t.Errorf("%+v", s)
	}
}
