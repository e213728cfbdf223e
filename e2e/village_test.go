//go:build unix

package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/lab/process"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// village is a cooperative made with nothing but the commands that people type.
type village struct {
	t               *testing.T
	release         string     // the program that new machines get, if not this checkout's
	people, laptops []*machine // the founders'
	running         []*machine
}

type machine struct {
	*village
	name, dir, phrase string
	program           string // its keyroute, if not this checkout's
	namespace         string // the path of its network namespace, if it has its own
	node              *process.Process
	log               string // the path of that node's
}

// found has three people found and start a cooperative. Nobody gave an address, so they swap tickets.
func found(t *testing.T) *village { return charter(t).meet() }

func (v *village) meet() *village {
	for _, m := range slices.Concat(v.laptops, v.people) {
		m.start()
	}
	for i, laptop := range v.laptops {
		laptop.swapTickets(v.people[i])
		laptop.swapTickets(v.laptops[(i+1)%len(v.laptops)])
	}
	return v
}

// charter has three people agree on a charter, and starts no node.
func charter(t *testing.T) *village {
	t.Parallel()
	return (&village{t: t}).agree()
}

func (v *village) agree() *village {
	t, pledges := v.t, ""
	for _, name := range []string{"Ann", "Bob", "Cat"} {
		own, laptop := v.machine(strings.ToLower(name)), v.machine(strings.ToLower(name)+"-laptop")
		printed := own.setUp("found", "start", name, "--s3", "127.0.0.1:0")
		pledges += laptop.setUp("donate", "--disk", "2GB", lastCode(printed))
		v.people, v.laptops = append(v.people, own), append(v.laptops, laptop)
	}
	code := coop.Run(t, exec.Command(cmp.Or(v.release, coop.Program(t)), "found", "finish", mailed(pledges)))
	for _, m := range slices.Concat(v.laptops, v.people) {
		m.run("join", mailed(code))
	}
	return v
}

func (v *village) machine(name string) *machine {
	return &machine{village: v, name: name, program: v.release, dir: filepath.Join(v.t.TempDir(), name)}
}

// mailed is text as it looks in a reply to an email.
func mailed(text string) string {
	quoted := "On Monday, Ann wrote:\r\n"
	for line := range slices.Chunk([]byte(text), 70) {
		quoted += "> " + string(line) + "\r\n"
	}
	return quoted + "\r\nThanks, 2 more to come"
}

func lastCode(printed string) string {
	codes := regexp.MustCompile(`keyroute-\S+`).FindAllString(printed, -1)
	return codes[len(codes)-1]
}

func (m *machine) command(args ...string) *exec.Cmd {
	argv := slices.Concat([]string{cmp.Or(m.program, coop.Program(m.t))}, args, []string{"--dir", m.dir})
	if m.namespace != "" {
		argv = slices.Insert(argv, 0, "nsenter", "--net="+m.namespace)
	}
	return exec.Command(argv[0], argv[1:]...)
}

func (m *machine) run(args ...string) string {
	m.t.Helper()
	return coop.Run(m.t, m.command(args...))
}

func (m *machine) prints(want string, args ...string) {
	m.t.Helper()
	if out := m.run(args...); !strings.Contains(out, want) {
		m.t.Fatalf("%s printed %q, want %q", m.name, out, want)
	}
}

// sees repeats a command until its output holds want.
func (m *machine) sees(want string, args ...string) {
	m.t.Helper()
	coop.Eventually(m.t, 30*time.Second, func() error {
		if out, _ := m.command(args...).CombinedOutput(); !bytes.Contains(out, []byte(want)) {
			return fmt.Errorf("%s printed %q, want %q", m.name, out, want)
		}
		return nil
	})
}

// stopsSeeing repeats a command until its output lacks gone.
func (m *machine) stopsSeeing(within time.Duration, gone string, args ...string) {
	m.t.Helper()
	coop.Eventually(m.t, within, func() error {
		if out := m.run(args...); strings.Contains(out, gone) {
			return fmt.Errorf("%s printed %q, want no %q", m.name, out, gone)
		}
		return nil
	})
}

func (m *machine) refuses(want string, args ...string) {
	m.t.Helper()
	refused(m.t, want, append(args, "--dir", m.dir)...)
}

// vote has three members vote in turn, each once the last one's vote has reached them.
func (v *village) vote(voters []*machine, args ...string) {
	v.t.Helper()
	for i, want := range []string{"1 of 3", "2 of 3", "Carried"} {
		voters[i].prints(want, args...)
		if i < 2 {
			voters[i+1].sees(want, "members")
		}
	}
}

// setUp runs a command that makes the directory, then keeps the node off the real network.
func (m *machine) setUp(args ...string) string {
	m.t.Helper()
	var shown strings.Builder
	if m.program == "" && args[0] != "donate" { // whoever else has an account on this machine
		args = append(args, "--no-s3-tls")
	}
	command := m.command(append(args, "--device", m.name, "--listen", "127.0.0.1:0")...)
	command.Stderr = &shown
	printed, err := command.Output()
	if err != nil {
		m.t.Fatalf("%v: %v\n%s", args[0], err, shown.String())
	}
	out := string(printed)
	if m.program == "" && phrase.In(out) {
		m.t.Fatalf("%s put the phrase on standard output", args[0])
	}
	m.savePhrase(shown.String() + out) // the released programs print it there
	m.set(map[string]any{"port_mapping": false, "lan_discovery": false})
	return out
}

// set changes some settings. config.Save would add others, which the released programs do not know.
func (m *machine) set(changes map[string]any) { changeSettings(m.t, m.dir, changes) }

func changeSettings(t testing.TB, dir string, changes map[string]any) {
	path, settings := filepath.Join(dir, "config.json"), map[string]any{}
	text, err := os.ReadFile(path)
	coop.Must(t, errors.Join(err, json.Unmarshal(text, &settings)))
	maps.Copy(settings, changes)
	text, err = json.Marshal(settings)
	coop.Must(t, errors.Join(err, os.WriteFile(path, text, 0o600)))
}

func (m *machine) savePhrase(printed string) {
	m.phrase = filepath.Join(m.t.TempDir(), "phrase")
	words := regexp.MustCompile(`(?m)^    .*\n`).FindAllString(printed, -1)
	coop.Must(m.t, os.WriteFile(m.phrase, []byte(strings.Join(words, "")), 0o600))
}

func (m *machine) start() {
	m.t.Helper()
	log := filepath.Join(m.t.TempDir(), "log")
	m.log = log
	var err error
	m.node, err = process.Start(m.command("run"), log, (*exec.Cmd).Start)
	coop.Must(m.t, err)
	m.running = append(m.running, m)
	m.t.Cleanup(func() {
		m.kill()
		coop.FailOnPanic(m.t, log)
		if m.t.Failed() {
			m.t.Logf("%s ends:\n%s", m.name, process.Tail(log))
		}
	})
	m.sees("keyroute-invitation", "ticket")
}

// awaitOwnRestart returns once the node has started again by itself, and answers.
func (m *machine) awaitOwnRestart() {
	m.t.Helper()
	coop.Eventually(m.t, 30*time.Second, func() error {
		log, err := os.ReadFile(m.log)
		if bytes.Count(log, []byte(`"msg":"started"`)) < 2 {
			return errors.Join(err, fmt.Errorf("%s has not started again", m.name))
		}
		return nil
	})
	m.sees("keyroute-invitation", "ticket")
}

// kill cuts the machine's power, as far as its node can tell.
func (m *machine) kill() {
	m.crash()
	coop.Must(m.t, lineage.Reboot(lineage.Memory(), filepath.Join(m.dir, "index")))
}

func (m *machine) crash() {
	m.node.End(syscall.SIGKILL)
	m.running = slices.DeleteFunc(m.running, func(other *machine) bool { return other == m })
}

// endpoint is the UDP address at which a running node listens.
func (m *machine) endpoint() string {
	m.t.Helper()
	var reach control.Reach
	client, err := control.Dial(m.dir)
	coop.Must(m.t, err)
	coop.Must(m.t, client.Get(m.t.Context(), "/v1/reach", &reach))
	return reach.Ticket.Endpoints[0].String()
}

// restart keeps the node's port, as a real one does.
func (m *machine) restart() {
	m.t.Helper()
	m.set(map[string]any{"listen": m.endpoint()})
	m.kill()
	m.start()
}

func (m *machine) swapTickets(other *machine) {
	m.t.Helper()
	theirs := other.command("connect", mailed(m.run("ticket")))
	coop.Must(m.t, theirs.Start())
	m.prints("Connected", "connect", mailed(other.run("ticket")))
	coop.Must(m.t, theirs.Wait())
}

func (m *machine) secret() identity.Secret {
	secret, err := config.DeviceSecret(m.dir)
	coop.Must(m.t, err)
	return secret
}

func (m *machine) s3() *s3.Client {
	var node *control.Client
	coop.Eventually(m.t, 30*time.Second, func() (err error) { // a node that takes other settings starts again by itself
		node, err = control.Dial(m.dir)
		return err
	})
	keys, err := config.S3Keys(m.dir)
	coop.Must(m.t, err)
	return s3.New(s3.Options{
		BaseEndpoint: &node.S3Endpoint, Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(keys[0].ID, keys[0].Secret, ""),
	})
}

// store makes a bucket, waiting for a cooperative that has only just met, and saves an object in it.
func (m *machine) store(bucket, key string, content []byte) {
	m.t.Helper()
	coop.Eventually(m.t, time.Minute, func() error {
		_, err := m.s3().CreateBucket(m.t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
		return err
	})
	coop.Must(m.t, m.put(bucket, key, content))
	m.holds(bucket, key, content)
}

func (m *machine) put(bucket, key string, content []byte) error {
	_, err := m.s3().PutObject(m.t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(content)})
	return err
}

func (m *machine) holds(bucket, key string, want []byte) {
	m.t.Helper()
	object, err := m.s3().GetObject(m.t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	coop.Must(m.t, err)
	defer object.Body.Close()
	if got, err := io.ReadAll(object.Body); err != nil || !bytes.Equal(got, want) {
		m.t.Fatalf("%s/%s: %d bytes, %v", bucket, key, len(got), err)
	}
}

// probe joins the village's mesh from the test itself, and pings every running node by its address.
func (v *village) probe(secret identity.Secret) rpc.Endpoint {
	v.t.Helper()
	node, err := mesh.Listen(mesh.Config{Secret: secret, Protocol: rpc.Protocol, Listen: "127.0.0.1:0", Peers: []string{v.laptops[0].endpoint()}})
	coop.Must(v.t, err)
	endpoint := rpc.New(rpc.Config{Network: node, Gate: func(identity.Key) rpc.Access { return rpc.Hosts }})
	v.t.Cleanup(func() {
		endpoint.Close()
		node.Close()
	})
	for _, m := range v.running {
		coop.Eventually(v.t, 30*time.Second, func() error {
			ctx, cancel := context.WithTimeout(v.t.Context(), 3*time.Second)
			defer cancel()
			key, err := node.Resolve(ctx, m.secret().Key().Address())
			if err == nil {
				_, err = node.Ping(ctx, key)
			}
			if err != nil {
				return fmt.Errorf("pinging %s, resolved to %s: %w", m.name, key.Short(), err)
			}
			return nil
		})
	}
	return endpoint
}

// Methods that every node has and every admitted device may call.
const rosterList, rosterFetch, statusVitals = 2, 3, 144

func (v *village) call(from rpc.Endpoint, to identity.Key, method uint8) error {
	_, err := from.Call(v.t.Context(), rpc.Call{To: to, Method: rpc.Method{ID: method}, Body: []byte{0xa0}})
	return err
}

func (v *village) admittedEverywhere(from rpc.Endpoint) {
	v.t.Helper()
	for _, m := range v.running {
		coop.Eventually(v.t, 30*time.Second, func() error { return v.call(from, m.secret().Key(), rosterList) })
	}
}

// refusedEverywhere waits until every node says no, which silence does not count as. Then it tries
// every index, block and repair method on each.
func (v *village) refusedEverywhere(from rpc.Endpoint, within time.Duration) {
	v.t.Helper()
	v.refusedAllButTheRoster(from, within)
	for _, m := range v.running {
		for _, method := range []uint8{rosterList, rosterFetch} {
			if err := v.call(from, m.secret().Key(), method); !errors.Is(err, rpc.ErrDenied) {
				v.t.Fatalf("%s answered method %d with %v", m.name, method, err)
			}
		}
	}
}

// refusedAllButTheRoster is for a removed laptop, which must know who may copy from it.
func (v *village) refusedAllButTheRoster(from rpc.Endpoint, within time.Duration) {
	v.t.Helper()
	start := time.Now()
	coop.Eventually(v.t, within, func() error {
		for _, m := range v.running {
			if err := v.call(from, m.secret().Key(), statusVitals); !errors.Is(err, rpc.ErrDenied) {
				return fmt.Errorf("%s answered %v", m.name, err)
			}
		}
		return nil
	})
	v.t.Logf("refused by %d nodes after %v", len(v.running), time.Since(start).Round(time.Millisecond))
	var group errgroup.Group
	for _, m := range v.running {
		to := m.secret().Key()
		group.Go(func() error {
			for method := uint8(32); method <= 143; method++ {
				if err := v.call(from, to, method); !errors.Is(err, rpc.ErrDenied) && !errors.Is(err, rpc.ErrNoMethod) {
					return fmt.Errorf("%s answered method %d with %v", m.name, method, err)
				}
			}
			return nil
		})
	}
	coop.Must(v.t, group.Wait())
}
