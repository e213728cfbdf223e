package run

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/roster/clerk"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/lab/metrics"
	"keyroute.example/keyroute/lab/workload"
)

const (
	// slowTimer is the length from which a workload's compression applies.
	slowTimer = 10 * time.Minute
	// controlTimeout ends a call to a node that froze during it.
	controlTimeout = 10 * time.Second
	// soleUser owns every gateway, where they are not members of their own.
	soleUser = "user"
	// realQuotaGB is ten shares of a full store. Where the room is scaled down, the quota does not follow it.
	realQuotaGB = 200
)

type keyroute struct{ *Lab }

func (keyroute) name() string { return "keyroute" }

type object = map[string]any

func (k keyroute) provision(ctx context.Context) error {
	err := k.found(ctx, k.scratch.dir, func(device int, node object) (err error) {
		node["skip"] = k.byDevice[device] == nil
		node["config"], err = k.settings(device)
		return err
	})
	if err != nil {
		return err
	}
	err = Each(k.Nodes, 8, func(n *Node) error {
		n.Argv, n.Env = []string{k.opts.Keyroute, "run", "--dir", n.Dir}, []string{"GOMAXPROCS=1"}
		return copyDir(n.Dir, k.pristine(n))
	})
	if err != nil || !k.opts.Adjust.FullStore {
		return err
	}
	return k.plant(ctx)
}

// found writes the nodes' directories into dir/provisioned. finish adds to each node what is not in the roster.
func (k keyroute) found(ctx context.Context, dir string, finish func(device int, node object) error) error {
	plan, err := k.founding(finish)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, "plan.json")
	if err := writeJSON(path, plan); err != nil {
		return err
	}
	out, err := exec.CommandContext(ctx, k.opts.Keyroute, "provision", path, "--out", filepath.Join(dir, "provisioned")).CombinedOutput() //nolint:gosec // the binary under test
	if err != nil {
		return fmt.Errorf("%s provision: %w\n%.2000s", k.opts.Keyroute, err, out)
	}
	return nil
}

// founding is the plan for `keyroute provision`. Each host home has a member of
// its own. The gateways belong to further members, whose keys no host holds: one each, or one for all.
func (k keyroute) founding(finish func(device int, node object) error) (object, error) {
	p := k.Plan
	member := func(name string) object {
		seed := p.Secret("member", name)
		return object{"name": name, "seed": hex.EncodeToString(seed[:])}
	}
	members, homes, nodes := []object{}, []string{}, []object{}
	for _, h := range p.Homes {
		if h.Group != "" {
			members, homes = append(members, member("m-"+h.Name)), append(homes, h.Name)
		}
	}
	if !k.opts.Members {
		members = append(members, member(soleUser))
	}
	for i, d := range p.Devices {
		seed := k.DeviceSeed(i)
		node := object{"name": d.Name, "seed": hex.EncodeToString(seed[:]), "member": k.MemberOf(i)}
		if err := finish(i, node); err != nil {
			return nil, err
		}
		if d.Role == workload.Laptop {
			node["home"], node["capacity_gb"] = p.Homes[d.Home].Name, d.DiskGB
			if k.declaresRoom() {
				node["capacity_gb"] = p.Room(i) / 1e9
			}
		} else {
			node["s3_keys"] = []object{{"id": k.AccessKey, "secret": k.SecretKey}}
			if k.MemberOf(i) != soleUser {
				members = append(members, member(k.MemberOf(i)))
			}
		}
		nodes = append(nodes, node)
	}
	plan := object{"threshold": min(3, len(members)), "members": members, "homes": homes, "nodes": nodes}
	if k.declaresRoom() {
		plan["quota_gb"] = realQuotaGB
	}
	return plan, nil
}

// MemberOf names the member who owns a device.
func (l *Lab) MemberOf(device int) string {
	d := l.Plan.Devices[device]
	switch {
	case d.Role == workload.Laptop:
		return "m-" + l.Plan.Homes[d.Home].Name
	case l.opts.Members || l.isGuest(device):
		return "m-" + d.Name
	}
	return soleUser
}

// isGuest picks the last gateways of the first machine.
func (l *Lab) isGuest(gateway int) bool {
	if l.opts.Guests == 0 {
		return false
	}
	near := slices.DeleteFunc(slices.Clone(l.Plan.Gateways), func(g int) bool {
		return l.topology.Homes[l.Plan.Devices[g].Home].Machine != 0
	})
	return slices.Contains(near[max(0, len(near)-l.opts.Guests):], gateway)
}

// declaresRoom reports whether laptops offer only their scaled room. A host's index counts against its offer, and a
// full store's is ten times that room, where in life it is a thousandth. So then only the audit holds them to it.
func (l *Lab) declaresRoom() bool { return l.opts.Room && !l.opts.Adjust.FullStore }

// settings are the fields of a device's config.json that differ from the defaults.
func (k keyroute) settings(device int) (object, error) {
	w, d := k.Plan.Workload, k.Plan.Devices[device]
	peers := []string{}
	for _, peer := range d.Peers {
		addr := k.PublicAddr(peer)
		if k.Plan.Devices[peer].Home == d.Home { // no router hairpins
			addr = netip.AddrPortFrom(k.topology.LocalAddr(k.ids[peer]), addr.Port())
		}
		peers = append(peers, addr.String())
	}
	s := object{
		"listen": fmt.Sprintf(":%d", k.PublicAddr(device).Port()), "peers": peers, "control": ControlAddr,
		"port_mapping": k.Plan.Homes[d.Home].PortMapping, // no other home has a router to ask
		"cache_mb":     int(w.Limits.CacheMB), "clock_offset": config.Duration(d.Skew),
		"timers": k.timers(device),
	}
	if d.Role == workload.Gateway {
		s["s3"] = S3Addr
	} else if !w.Limits.EmptyDisks { // the lab's disks are empty, but stand for full ones
		s["spare"] = w.Limits.SpareShare()
	}
	return s, override(s, k.opts.Set)
}

// timers are a device's slow timers.
func (k keyroute) timers(device int) object {
	timers := config.Default().Timers
	if k.Plan.HasDays() { // laptops count days by the week too, which is otherwise left at its true length
		timers.Settle = config.Duration(clerk.DefaultWeek)
	}
	out := compressed(timers, k.Plan.Workload.Time.Compression)
	if k.shortensDays() && k.Plan.Devices[device].Role == workload.Laptop {
		out["generation"], out["settle"] = config.Duration(k.opts.Day), config.Duration(7*k.opts.Day)
	}
	return out
}

// compressed returns the slow timers, divided, by their names in config.json.
func compressed(timers config.Timers, compression float64) object {
	out := object{}
	for field, value := range reflect.ValueOf(timers).Fields() {
		if d := time.Duration(value.Int()); d >= slowTimer {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			out[name] = config.Duration(float64(d) / compression)
		}
	}
	return out
}

// override applies "field=value" settings. A value that is not JSON is text.
func override(settings object, sets []string) error {
	for _, set := range sets {
		field, text, ok := strings.Cut(set, "=")
		if !ok {
			return fmt.Errorf("setting %q is not field=value", set)
		}
		var value any = text
		if json.Valid([]byte(text)) {
			value = json.RawMessage(text)
		}
		if outer, inner, nested := strings.Cut(field, "."); !nested {
			settings[field] = value
		} else if group, ok := settings[outer].(object); ok {
			group[inner] = value
		} else {
			settings[outer] = object{inner: value}
		}
	}
	return nil
}

func (k keyroute) assemble(ctx context.Context) error { return k.awaitAll(ctx, k.Nodes, k.ready) }

func (keyroute) ready(ctx context.Context, n *Node) error {
	_, err := n.control(ctx, controlTimeout, "/v1/ready", nil)
	return err
}

// token is that of a Keyroute node's control API. It may change at a restart.
func (n *Node) token() (string, error) {
	data, err := os.ReadFile(filepath.Join(n.Dir, "control.json"))
	if err != nil {
		return "", err
	}
	var file struct{ Token string }
	err = json.Unmarshal(data, &file)
	return file.Token, err
}

func (n *Node) control(ctx context.Context, timeout time.Duration, path string, request any) ([]byte, error) {
	token, err := n.token()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return controlPort{n, token}.call(ctx, path, request)
}

// writeJSON replaces a file in one step, as other programs may be reading it.
func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", " ")
	if err != nil {
		return err
	}
	return safefile.Write(path, append(data, '\n'), 0o600)
}

// Seats returns a host's own account of its seats, as JSON.
func (n *Node) Seats(ctx context.Context) ([]byte, error) {
	return n.control(ctx, controlTimeout, "/v1/seats", nil)
}

// Scrape reads a Keyroute node's metrics.
func (n *Node) Scrape(ctx context.Context) (metrics.Samples, error) {
	text, err := n.control(ctx, controlTimeout, "/metrics", nil)
	return metrics.Parse(string(text)), err
}
