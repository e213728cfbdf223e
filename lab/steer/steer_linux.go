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
	// Crashes describes the processes that have ended by themselves.
	Crashes []string `json:"crashes,omitempty"`
	// Found is the answer to a query, by node, or the violations that an attack has brought about, by kind.
	Found map[string][]string `json:"found,omitempty"`
}

// ListedNode is one device. Its endpoints are inside its namespace.
type ListedNode struct {
	Name      string        `json:"name"`
	Role      workload.Role `json:"role"`
	Home      string        `json:"home"`
	Member    string        `json:"member"`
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
	Text   string   `json:"text,omitempty"`    // what search looks for
}

// held is a lab that other programs steer.
type held struct {
	*run.Lab
	path    string
	listing Listing
	life    context.Context
	turn    sync.Mutex // held while the machines carry out one action

	mu    sync.Mutex
	heals []func()
}

// Hold starts a cooperative, shapes it, describes it in a file and keeps it open until ctx ends.
// On several machines, only the first has that file. Of the workload's faults only the attacks stay, for the action.
func Hold(ctx context.Context, w *workload.Workload, opts run.Options, preload bool, path string) error {
	opts.Adjust.NoFaults = true
	attacks := slices.DeleteFunc(slices.Clone(w.Faults), func(f workload.Fault) bool { return opts.Attacks[f.Do] == nil })
	w, err := w.Adjust(opts.Adjust)
	if err != nil {
		return err
	}
	if opts.Garage == "" {
		w.Faults = attacks
	}
	opts.Adjust = workload.Options{FullStore: opts.Adjust.FullStore}
	l, ctx, err := run.Open(ctx, w, opts)
	if err != nil {
		return err
	}
	defer l.Close(nil)
	h := &held{Lab: l, life: ctx, path: path, listing: Listing{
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
	if opts.Shard > 0 {
		return l.Urgently(h.follow)
	}
	listener, err := (&net.ListenConfig{}).Listen(ctx, "unix", h.listing.Socket)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: h, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if _, err := h.do(Action{Do: "list"}); err != nil {
		return err
	}
	defer func() { _ = os.Remove(path) }()
	l.Logf("up: see %s", path)
	if err := l.Urgently(func() error { return server.Serve(listener) }); ctx.Err() == nil {
		return err
	}
	return nil
}

// do carries out an action, and brings the file up to date.
func (h *held) do(a Action) (Listing, error) {
	listing, err := h.everywhere(a)
	if err != nil || len(listing.Nodes) < len(h.Plan.Devices) {
		return listing, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	data, _ := json.MarshalIndent(listing, "", " ") // plain data always encodes
	return listing, safefile.Write(h.path, append(data, '\n'), 0o600)
}

// describe lists this machine's nodes.
func (h *held) describe() (nodes []ListedNode) {
	h.mu.Lock()
	defer h.mu.Unlock()
	traffic := h.Net.Stats().Devices
	for _, n := range h.Nodes {
		listed := ListedNode{
			Name: n.Name, Role: n.Role, Home: h.Plan.Homes[n.Home].Name, Member: h.MemberOf(n.Index), NAT: string(h.NAT(n.Home)),
			Key: identity.FromSeed(h.DeviceSeed(n.Index)).Key(), State: n.State(), PID: n.PID(), Dir: n.Dir, Log: n.Log, Argv: n.Argv,
			Namespace: n.Namespace.Path(), Public: h.PublicAddr(n.Index).String(), Control: "http://" + run.ControlAddr,
			SentBytes: traffic[h.ID(n.Index)].UpBytes,
		}
		if n.Role == workload.Gateway {
			listed.S3 = "http://" + run.S3Addr
		}
		nodes = append(nodes, listed)
	}
	return nodes
}

func (h *held) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var a Action
	var listing Listing
	body, err := io.ReadAll(io.LimitReader(r.Body, 1<<20))
	if err == nil {
		err = config.DecodeJSON(body, &a)
	}
	if err == nil {
		listing, err = h.do(a)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(w).Encode(listing)
}

// resolve gives those of the named nodes that are on this machine, and the homes of them all.
func (h *held) resolve(names []string) (nodes []*run.Node, homes []int, err error) {
	named := map[int]bool{}
	for _, name := range names {
		found := false
		for i, d := range h.Plan.Devices {
			if name == "all" || name == d.Name || name == h.Plan.Homes[d.Home].Name {
				found, named[i], homes = true, true, append(homes, d.Home)
			}
		}
		if !found {
			return nil, nil, fmt.Errorf("no node or home is named %q", name)
		}
	}
	slices.Sort(homes)
	nodes = slices.DeleteFunc(slices.Clone(h.Nodes), func(n *run.Node) bool { return !named[n.Index] })
	return nodes, slices.Compact(homes), nil
}

func (h *held) act(ctx context.Context, a Action) error {
	nodes, homes, err := h.resolve(a.On)
	if err != nil {
		return err
	}
	if len(homes) == 0 && !slices.Contains([]string{"list", "shape", "unshape", "heal"}, a.Do) {
		return fmt.Errorf("%q needs the names of nodes or homes, or \"all\"", a.Do)
	}
	if a.Do == "await" {
		return h.AwaitReady(ctx, nodes)
	}
	simple := map[string]func(*run.Node){
		"sleep": (*run.Node).Sleep, "freeze": (*run.Node).Freeze, "wake": (*run.Node).Wake, "stop": (*run.Node).Stop, "kill": (*run.Node).Kill,
	}
	if do := simple[a.Do]; do != nil { // without the lock, as a stop may take ten seconds
		return run.Each(nodes, 64, func(n *run.Node) error {
			do(n)
			return nil
		})
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if a.Binary != "" {
		for _, n := range nodes {
			n.Argv = append([]string{a.Binary}, n.Argv[1:]...)
		}
	}
	switch a.Do {
	case "list":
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
