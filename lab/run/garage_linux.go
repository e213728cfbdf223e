package run

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"keyroute.example/keyroute/lab/workload"
)

// garageNodes is the most that Garage's layout holds.
const garageNodes = 256

// garage runs Garage 2 for comparison: three copies in distinct homes, fsync on, and no NAT, which it cannot cross.
type garage struct{ *Lab }

func (garage) name() string { return "garage" }

func (g garage) key(device int) ed25519.PrivateKey {
	seed := g.DeviceSeed(device)
	return ed25519.NewKeyFromSeed(seed[:])
}

func (g garage) id(device int) string { return hex.EncodeToString(g.key(device)[ed25519.SeedSize:]) }

func (g garage) peer(device int) string { return g.id(device) + "@" + g.PublicAddr(device).String() }

func (g garage) secret(purpose string) string {
	secret := g.Plan.Secret("garage", purpose)
	return hex.EncodeToString(secret[:])
}

// The objects are random, so compressing them would only cost Garage time.
const garageConfig = `metadata_dir = %q
data_dir = %q
replication_factor = 3
metadata_fsync = true
data_fsync = true
compression_level = "none"
lmdb_map_size = "8G"
rpc_bind_addr = "0.0.0.0:%d"
rpc_public_addr = %q
rpc_secret = %q
bootstrap_peers = [%s]

[s3_api]
s3_region = %q
api_bind_addr = %q

[admin]
api_bind_addr = %q
admin_token = %q
`

func (g garage) provision(context.Context) error {
	if n := len(g.Plan.Devices); n > garageNodes {
		return fmt.Errorf("%d devices are more than Garage's %d: use a smaller --scale", n, garageNodes)
	}
	return Each(g.Nodes, 8, func(n *Node) error {
		var peers []string
		for _, peer := range n.Peers {
			peers = append(peers, strconv.Quote(g.peer(peer)))
		}
		addr, key, dir := g.PublicAddr(n.Index), g.key(n.Index), g.pristine(n)
		settings := fmt.Sprintf(garageConfig, filepath.Join(n.Dir, "meta"), filepath.Join(n.Dir, "data"), addr.Port(), addr,
			g.secret("rpc"), strings.Join(peers, ", "), Region, S3Addr, ControlAddr, g.secret("admin"))
		settings = strings.Join(g.opts.Set, "\n") + "\n" + settings // FIELD=VALUE is a line of TOML
		n.Argv = []string{g.opts.Garage, "-c", filepath.Join(n.Dir, "garage.toml"), "server"}
		n.Env = []string{"TOKIO_WORKER_THREADS=2", "RUST_LOG=garage=warn", "NO_COLOR=1"}
		return errors.Join(
			os.MkdirAll(filepath.Join(dir, "meta"), 0o700),
			os.WriteFile(filepath.Join(dir, "garage.toml"), []byte(settings), 0o600),
			os.WriteFile(filepath.Join(dir, "meta", "node_key"), key, 0o600),
			os.WriteFile(filepath.Join(dir, "meta", "node_key.pub"), key[ed25519.SeedSize:], 0o600),
			copyDir(n.Dir, dir))
	})
}

func (g garage) admin(ctx context.Context, n *Node, call string, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, ReadyTimeout)
	defer cancel()
	body, err := controlPort{n, g.secret("admin")}.call(ctx, "/v2/"+call, request)
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(body, reply)
}

type garageHealth struct {
	Status                       string
	ConnectedNodes, StorageNodes int
}

func (g garage) connected(ctx context.Context, n *Node) error {
	var h garageHealth
	if err := g.admin(ctx, n, "GetClusterHealth", nil, &h); err != nil || h.ConnectedNodes >= len(g.Plan.Devices) {
		return err
	}
	if h.ConnectedNodes <= len(n.Peers) && n.Index != 0 {
		// Its own peers may not have been listening yet, and it would not try again for a minute.
		if err := g.admin(ctx, n, "ConnectClusterNodes", []string{g.peer(0)}, nil); err != nil {
			return err
		}
	}
	return fmt.Errorf("connected to %d nodes", h.ConnectedNodes)
}

func (g garage) ready(ctx context.Context, n *Node) error {
	var h garageHealth
	if err := g.admin(ctx, n, "GetClusterHealth", nil, &h); err != nil || h.Status != "unavailable" && h.StorageNodes == len(g.Plan.Laptops) {
		return err
	}
	return fmt.Errorf("%s, with %d storage nodes", h.Status, h.StorageNodes)
}

// assemble does an operator's work from the first laptop: it applies a layout, then imports the S3 key.
func (g garage) assemble(ctx context.Context) error {
	var roles []object
	for i, d := range g.Plan.Devices {
		role := object{"id": g.id(i), "zone": g.Plan.Homes[d.Home].Name, "tags": []string{}, "capacity": nil}
		if d.Role == workload.Laptop {
			role["capacity"] = int64(d.DiskGB * 1e9)
		}
		roles = append(roles, role)
	}
	keyCall := "?id=" + g.AccessKey
	hasKey := func(ctx context.Context, n *Node) error {
		var key struct{ Permissions struct{ CreateBucket bool } }
		if err := g.admin(ctx, n, "GetKeyInfo"+keyCall, nil, &key); err != nil || key.Permissions.CreateBucket {
			return err
		}
		return errors.New("the key has not arrived")
	}
	for _, step := range []struct {
		call    string
		request object
		then    func(context.Context, *Node) error
	}{
		{then: g.connected},
		{call: "UpdateClusterLayout", request: object{"roles": roles}},
		{call: "ApplyClusterLayout", request: object{"version": 1}, then: g.ready},
		{call: "ImportKey", request: object{"accessKeyId": g.AccessKey, "secretAccessKey": g.SecretKey, "name": "lab"}},
		{call: "UpdateKey" + keyCall, request: object{"allow": object{"createBucket": true}}, then: hasKey},
	} {
		if first := g.byDevice[0]; first != nil && step.call != "" {
			if err := g.admin(ctx, first, step.call, step.request, nil); err != nil {
				return err
			}
		}
		if step.then != nil {
			if err := g.awaitAll(ctx, g.Nodes, step.then); err != nil {
				return err
			}
		}
		if err := g.group.Barrier(ctx); err != nil {
			return err
		}
	}
	return nil
}
