//go:build unix

package upgrades

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/demo"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/provision"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/wake"
)

const trial = 3 * time.Second

func TestMain(m *testing.M) { coop.Main(m) }

// street is a cooperative in which the keepers of just enough homes have a device to vote with.
type street struct {
	*coop.Coop
	t      *testing.T
	voters []*coop.Node
}

func newStreet(t *testing.T, program string, homes, laptopsEach int) *street {
	return newStreetWith(t, program, homes, laptopsEach, func(*config.Timers) {})
}

// newStreetWith has the program found the cooperative, so that it begins at that program's level.
func newStreetWith(t *testing.T, program string, homes, laptopsEach int, set func(*config.Timers)) *street {
	shape := demo.Shape{Homes: homes, Laptops: laptopsEach, Gateways: max(3, homes/2+1)}
	dir := t.TempDir()
	coop.Must(t, os.WriteFile(filepath.Join(dir, "demo.lock"), nil, 0o600)) // which marks it as a demo's
	planFile := filepath.Join(t.TempDir(), "plan.json")
	coop.Must(t, demo.Found(dir, shape, func(plan *provision.Plan) {
		for i := range shape.Gateways {
			plan.Nodes[homes*laptopsEach+i].Member = plan.Members[i].Name
		}
		timers := config.Default().Timers
		timers.Trial = config.Duration(trial)
		set(&timers)
		for i, node := range plan.Nodes {
			var settings map[string]any
			coop.Must(t, json.Unmarshal(node.Config, &settings))
			settings["timers"] = timers
			plan.Nodes[i].Config, _ = json.Marshal(settings)
		}
		text, err := json.Marshal(plan)
		coop.Must(t, errors.Join(err, os.WriteFile(planFile, text, 0o600)))
	}))
	nodes := filepath.Join(dir, "nodes")
	coop.Must(t, os.RemoveAll(nodes))
	coop.Run(t, exec.Command(program, "provision", planFile, "--out", nodes))
	s := &street{Coop: coop.StartIn(t, dir, program, "demo"), t: t}
	for i := range shape.Gateways {
		s.voters = append(s.voters, s.Gateway(i))
	}
	return s
}

// restartsAreReboots takes away what only Linux keeps in memory for a node's next run.
func (s *street) restartsAreReboots() {
	go func() {
		for wake.After(s.t.Context(), 100*time.Millisecond) {
			for _, laptop := range s.Hosts() {
				lineage.Reboot(lineage.Memory(), filepath.Join(laptop.Dir, "index"))
			}
		}
	}()
}

// build links this checkout as another version.
func build(t *testing.T, version string, more ...string) string {
	program := filepath.Join(t.TempDir(), "keyroute")
	flags := "-s -w -X keyroute.example/keyroute/internal/release.version=" + version
	args := append([]string{"build", "-buildvcs=false", "-ldflags", flags, "-o", program}, more...)
	coop.Run(t, exec.Command("go", append(args, "../../cmd/keyroute")...))
	return program
}

func read(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	coop.Must(t, err)
	return content
}

// propose has all but the last voter vote, and returns the hash.
func (s *street) propose(bundle release.Bundle) string {
	file := string(bundle)
	hash := strings.TrimSpace(coop.Run(s.t, exec.Command(coop.Program(s.t), "upgrade", "hash", file)))
	s.voters[0].Keyroute("upgrade", "propose", file)
	for _, voter := range s.voters[1 : len(s.voters)-1] {
		s.says(voter, "For it:", "upgrade", "vote", hash)
	}
	return hash
}

func (s *street) carry(hash string) {
	s.t.Helper()
	s.says(s.voters[len(s.voters)-1], "For it:", "upgrade", "vote", hash)
}

// says repeats a command of the installed program until it prints something.
func (s *street) says(n *coop.Node, want string, args ...string) {
	s.t.Helper()
	coop.Eventually(s.t, 2*time.Minute+time.Duration(len(s.Nodes))*10*time.Second, func() error {
		out, _ := exec.Command(n.Argv[0], append(args, "--dir", n.Dir)...).CombinedOutput()
		if !strings.Contains(strings.Join(strings.Fields(string(out)), " "), want) {
			return fmt.Errorf("%s does not say %q:\n%s", n.Name, want, out)
		}
		return nil
	})
}

// keeps waits until a release has passed its trial on a node, and checks that the command has followed the node.
func (s *street) keeps(n *coop.Node, version string) {
	s.t.Helper()
	s.says(n, "This device runs "+version, "upgrade")
	s.says(n, "keyroute "+version, "version")
	coop.Eventually(s.t, time.Minute, func() error {
		if record := release.ShelfOf(n.Dir).Record(); record.Current.Version.String() != version {
			return fmt.Errorf("%s has the record %+v", n.Name, record)
		}
		return nil
	})
}

// load has each voter write and read until the returned function is called. That reads everything back.
// A request is tried three times, a second and then two seconds apart.
func (s *street) load() (end func()) { return s.loadThrough(s.voters...) }

func (s *street) loadThrough(devices ...*coop.Node) (end func()) {
	ctx, stop := context.WithCancel(s.t.Context())
	var clients sync.WaitGroup
	var tries [3]atomic.Int64
	insist := func(what string, request func() error) {
		var errs []error
		for try := range tries {
			time.Sleep(time.Duration(try) * time.Second)
			tries[try].Add(1)
			err := request()
			if err == nil || s.t.Context().Err() != nil {
				return
			}
			errs = append(errs, err)
		}
		s.t.Errorf("%s: %s failed three times: %v", time.Now().Format(time.TimeOnly), what, errs)
	}
	for i := range 2 * len(devices) {
		b := devices[i/2].CreateBucket(fmt.Sprint("load-", i%2))
		content := func(n int) []byte { return coop.Random(fmt.Sprint(b.Name, n), 1000<<(n%9)) }
		check := func(n int) {
			insist("a GET", func() error {
				got, err := b.Get(fmt.Sprint(n))
				lost := err != nil && strings.Contains(err.Error(), "NoSuch")
				if lost || err == nil && !bytes.Equal(got, content(n)) {
					s.t.Errorf("%s/%d reads back wrong: %v", b.Name, n, err)
				}
				return err
			})
		}
		overwriteAndList := func(n int) {
			insist("an overwrite", func() error { return b.Put("latest", fmt.Append(nil, n)) })
			insist("a GET", func() error {
				got, err := b.Get("latest")
				if err == nil && string(got) != fmt.Sprint(n) {
					s.t.Errorf("%s/latest is %s after %d was stored", b.Name, got, n)
				}
				return err
			})
			insist("a listing", func() error {
				listed, err := b.List()
				if err == nil && len(listed) != n+2 {
					s.t.Errorf("%s lists %d objects of %d", b.Name, len(listed), n+2)
				}
				return err
			})
		}
		clients.Go(func() {
			stored := 0
			for ; wake.After(ctx, *pause); stored++ {
				insist("a PUT", func() error { return b.Put(fmt.Sprint(stored), content(stored)) })
				check(stored)
				check(rand.N(stored + 1))
				if stored%4 == 0 {
					overwriteAndList(stored)
				}
			}
			for n := range stored {
				check(n)
			}
		})
	}
	clients.Go(func() { // so that reads need the laptops
		for wake.After(ctx, time.Second) {
			for _, voter := range devices {
				if node, err := control.Dial(voter.Dir); err == nil {
					node.Post(ctx, "/v1/cache/drop", nil, nil)
				}
			}
		}
	})
	s.t.Cleanup(clients.Wait)
	return func() {
		stop()
		clients.Wait()
		s.t.Logf("%d requests, of which %d took a second try and %d a third",
			tries[0].Load(), tries[1].Load(), tries[2].Load())
	}
}
