package steer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/mesh/identity"
)

// Listing is nodes.json, which describes a cooperative that is held open.
type Listing struct {
	// Socket is a Unix socket that takes an Action as the body of an HTTP POST.
	Socket    string       `json:"socket"`
	AccessKey string       `json:"access_key"`
	SecretKey string       `json:"secret_key"`
	Region    string       `json:"Region"`
	Buckets   []string     `json:"buckets"` // that were preloaded
	Nodes     []ListedNode `json:"nodes"`
}

// ListedNode is one device. Its endpoints are inside its namespace.
type ListedNode struct {
	Name      string        `json:"name"`
	Role      workload.Role `json:"role"`
	Home      string        `json:"home"`
	NAT       string        `json:"nat"`
	Key       identity.Key  `json:"key"`
	State     run.State     `json:"state"`
	PID       int           `json:"pid"`
	Dir       string        `json:"dir"`
	Log       string        `json:"log"`
	Argv      []string      `json:"argv"`
	Namespace string        `json:"namespace"`
	Public    string        `json:"public"` // before any NAT reset
	Control   string        `json:"control"`
	S3        string        `json:"s3,omitempty"`
	SentBytes int64         `json:"sent_bytes"`
}

// Action is a change to a cooperative that is held open.
type Action struct {
	Do string `json:"do"`
	// On names nodes or homes, or is "all". A home stands for its nodes, and a node for its home.
	On     []string `json:"on"`
	Mbit   float64  `json:"mbit,omitempty"`    // of cross_traffic; zero ends it
	OneWay bool     `json:"one_way,omitempty"` // a partition loses only what the named homes send
	Binary string   `json:"binary,omitempty"`  // what start and restart run from now on
}

// held is a lab that other programs steer.
type held struct {
	*run.Lab
	path    string
	listing Listing

	mu    sync.Mutex
	heals []func()
}

// Hold starts a cooperative on this machine, shapes it, describes it in a file and keeps it open until ctx ends.
func Hold(ctx context.Context, w *workload.Workload, opts run.Options, preload bool, path string) error {
	opts.Adjust.NoFaults = true
	l, ctx, err := run.Open(ctx, w, opts)
	if err != nil {
		return err
	}
	defer l.Close(nil)
	h := &held{Lab: l, path: path, listing: Listing{
		Socket: filepath.Join(l.Scratch(), "lab.sock"), AccessKey: l.AccessKey, SecretKey: l.SecretKey, Region: run.Region,
	}}
	if preload {
		if _, _, err := l.Preload(ctx); err != nil {
			return err
		}
		for _, b := range l.Plan.Buckets {
			h.listing.Buckets = append(h.listing.Buckets, b.Name)
		}
	}
	l.Net.Shape(true)
	listener, err := (&net.ListenConfig{}).Listen(ctx, "unix", h.listing.Socket)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: h, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if _, err := h.list(); err != nil {
		return err
	}
	defer func() { _ = os.Remove(path) }()
	l.Logf("up: see %s", path)
	if err := l.Urgently(func() error { return server.Serve(listener) }); ctx.Err() == nil {
		return err
	}
	return nil
}

// list brings the file up to date.
func (h *held) list() (Listing, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	listing, traffic := h.listing, h.Net.Stats().Devices
	for _, n := range h.Nodes {
		listed := ListedNode{
			Name: n.Name, Role: n.Role, Home: h.Plan.Homes[n.Home].Name, NAT: string(h.NAT(n.Home)),
			Key: identity.FromSeed(h.DeviceSeed(n.Index)).Key(), State: n.State(), PID: n.PID(), Dir: n.Dir, Log: n.Log, Argv: n.Argv,
			Namespace: n.Namespace.Path(), Public: h.PublicAddr(n.Index).String(), Control: "http://" + run.ControlAddr,
			SentBytes: traffic[h.ID(n.Index)].UpBytes,
		}
		if n.Role == workload.Gateway {
			listed.S3 = "http://" + run.S3Addr
		}
		listing.Nodes = append(listing.Nodes, listed)
	}
	data, _ := json.MarshalIndent(listing, "", " ") // plain data always encodes
	return listing, safefile.Write(h.path, append(data, '\n'), 0o600)
}

func (h *held) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var a Action
	body, err := io.ReadAll(io.LimitReader(r.Body, 1<<20))
	if err == nil {
		err = config.DecodeJSON(body, &a)
	}
	if err == nil {
		err = h.act(r.Context(), a)
	}
	listing, listErr := h.list()
	if err = errors.Join(err, listErr); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(w).Encode(listing)
}

func (h *held) resolve(names []string) (nodes []*run.Node, homes []int, err error) {
	for _, name := range names {
		found := false
		for _, n := range h.Nodes {
			if name == "all" || name == n.Name || name == h.Plan.Homes[n.Home].Name {
				if found = true; !slices.Contains(nodes, n) {
					nodes, homes = append(nodes, n), append(homes, n.Home)
				}
			}
		}
		if !found {
			return nil, nil, fmt.Errorf("no node or home is named %q", name)
		}
	}
	slices.Sort(homes)
	return nodes, slices.Compact(homes), nil
}

func (h *held) act(ctx context.Context, a Action) error {
	nodes, homes, err := h.resolve(a.On)
	if err != nil {
		return err
	}
	if len(nodes) == 0 && !slices.Contains([]string{"list", "shape", "unshape", "heal"}, a.Do) {
		return fmt.Errorf("%q needs the names of nodes or homes, or \"all\"", a.Do)
	}
	if a.Do == "await" {
		return h.AwaitReady(ctx, nodes)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if a.Binary != "" {
		for _, n := range nodes {
			n.Argv = append([]string{a.Binary}, n.Argv[1:]...)
		}
	}
	simple := map[string]func(*run.Node){"sleep": (*run.Node).Sleep, "wake": (*run.Node).Wake, "stop": (*run.Node).Stop, "kill": (*run.Node).Kill}
	switch a.Do {
	case "list":
	case "sleep", "wake", "stop", "kill":
		return run.Each(nodes, 64, func(n *run.Node) error {
			simple[a.Do](n)
			return nil
		})
	case "wipe":
		return run.Each(nodes, 16, (*run.Node).Wipe)
	case "start":
		return run.Each(nodes, 1, (*run.Node).Start)
	case "restart":
		return run.Each(nodes, 16, func(n *run.Node) error { return n.Restart(workload.PowerCut) })
	case "crash":
		return run.Each(nodes, 16, func(n *run.Node) error { return n.Restart(workload.Crash) })
	case "shape", "unshape":
		h.Net.Shape(a.Do == "shape")
	case "partition":
		h.heals = append(h.heals, h.Net.Partition(run.CutOf(homes, a.OneWay)))
	case "heal":
		for _, heal := range h.heals {
			heal()
		}
		h.heals = nil
	case "nat_reset":
		for _, home := range homes {
			h.Net.ResetNAT(home)
		}
	case "cross_traffic":
		for _, home := range homes {
			h.Net.SetCrossTraffic(home, a.Mbit)
		}
	default:
		return fmt.Errorf("there is no action %q", a.Do)
	}
	return nil
}

// ReadListing reads the file that Hold keeps.
func ReadListing(path string) (listing Listing, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &listing)
	}
	return listing, err
}

// Do applies an action to the listed cooperative, and returns its listing afterwards.
func (l Listing) Do(ctx context.Context, a Action) (after Listing, err error) {
	body, _ := json.Marshal(a)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://lab/", bytes.NewReader(body))
	if err != nil {
		return after, err
	}
	client := http.Client{Timeout: run.ReadyTimeout + time.Minute, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", l.Socket)
		},
	}}
	resp, err := client.Do(req)
	if err != nil {
		return after, err
	}
	body, err = io.ReadAll(resp.Body)
	if err = errors.Join(err, resp.Body.Close()); err != nil {
		return after, err
	}
	if resp.StatusCode != http.StatusOK {
		return after, errors.New(string(bytes.TrimSpace(body)))
	}
	return after, json.Unmarshal(body, &after)
}
