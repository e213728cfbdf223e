package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/block/stripe"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/repair"
	"keyroute.example/keyroute/internal/wake"
)

var (
	errNoGateway = errors.New("this node has no S3 endpoint; run the command on one of your own devices")
	errNoHost    = errors.New("this device stores nothing for others; run the command on a donated laptop")
	errNotRouted = errors.New("this node has not yet found the mesh")
)

// Block describes a block, in the replies to GET /v1/locate and, one to a line, GET /v1/blocks.
type Block struct {
	ID        string    `json:"id"`
	Volume    uint16    `json:"volume"`
	Size      int       `json:"size"`
	Stored    time.Time `json:"stored,omitzero"`     // when this host wrote its copy
	Path      string    `json:"path,omitempty"`      // the file that holds this host's copy
	Spare     bool      `json:"spare,omitempty"`     // it counts towards no promise
	StandIn   bool      `json:"stand_in,omitempty"`  // it is held for a required host, and goes there when it can
	HandedOff bool      `json:"handed_on,omitempty"` // it has gone there; listed only with ?handed_on
	Parity    bool      `json:"parity,omitempty"`    // it is a row of a stripe
	Stripe    []string  `json:"stripe,omitempty"`    // the 16 slices that such a row is worked out from; a short stripe lacks the last
}

// Location is the reply to GET /v1/locate?bucket=&key=.
type Location struct {
	Version string  `json:"version"`
	Size    int64   `json:"size"`
	Blocks  []Block `json:"blocks"`
}

// ObjectName names an object of the member's.
type ObjectName struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
}

// docs/contributors/control.md promises these to other programs.
var (
	isReady  = get("/v1/ready", Everything, ready)
	stopNode = declare(http.MethodPost, "/v1/stop", Everything, stop)
	_        = get("/v1/locate", Everything, withObjects(locate))
	_        = stream(http.MethodGet, "/v1/blocks", Everything, blocks)
	_        = get("/v1/seats", Everything, seats)
	_        = get("/v1/repair", Everything, repairProgress)
	_        = post("/v1/cache/drop", Everything, dropCache)
)

func stop(site Site, w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Length", "0")
	_ = http.NewResponseController(w).Flush() // answer before the server closes
	if site.Node == nil {
		wake.Signal(site.server.stops)
		return
	}
	site.Node.Dismiss()
}

func seats(_ context.Context, n *node.Node, _ None) ([]indexhost.SeatStatus, error) {
	if n.Host() == nil {
		return nil, errNoHost
	}
	return n.Host().Index.Seats(), nil
}

func repairProgress(_ context.Context, n *node.Node, _ None) (repair.Progress, error) {
	if n.Host() == nil {
		return repair.Progress{}, errNoHost
	}
	return n.Host().Repair.Progress(), nil
}

func dropCache(_ context.Context, n *node.Node, _ None) (bool, error) {
	if n.Gateway != nil {
		n.Gateway.Blocks.DropCache()
	}
	return true, nil
}

func ready(_ context.Context, n *node.Node, _ None) (bool, error) {
	if !n.Mesh.Stats().Routed {
		return false, errNotRouted
	}
	return true, nil
}

// objects fails on a device that may not use the member's buckets yet.
func objects(n *node.Node) (*object.Gateway, error) {
	if n.Gateway == nil {
		return nil, errNoGateway
	}
	return n.Gateway.Objects, n.Gateway.Rescue.AwaitCompared()
}

// blockName has the volume in it: a writer that changed volume may have left the same ID in two.
func blockName(id block.ID, v block.Volume) string { return block.Ref{ID: id, Volume: v}.String() }

func locate(ctx context.Context, _ *node.Node, g *object.Gateway, name ObjectName) (Location, error) {
	o, err := g.Stat(ctx, name.Bucket, name.Key)
	if err != nil {
		return Location{}, err
	}
	counter, tie := o.Version()
	reply := Location{Version: fmt.Sprintf("%d.%016x", counter, tie), Size: o.Size}
	for _, at := range o.Locations() {
		reply.Blocks = append(reply.Blocks, Block{
			ID: blockName(at.Block, at.Volume), Volume: uint16(at.Volume), Size: at.Size,
		})
	}
	return reply, nil
}

// stripeNames is empty for a block that is no row.
func stripeNames(row block.Ref) (names []string) {
	for i := 0; row.ID.IsRow() && i < block.Slices; i++ {
		names = append(names, stripe.OfManifest(row).Slice(i).String())
	}
	return names
}

func blocks(n *node.Node, w http.ResponseWriter, r *http.Request) {
	if n.Host() == nil {
		lentBlocks(n, w)
		return
	}
	out := json.NewEncoder(w)
	for _, held := range []*store.Store{n.Host().Store, n.Host().Spares} {
		spare := held == n.Host().Spares
		for info, err := range held.All() {
			if err == nil {
				err = out.Encode(Block{
					ID: blockName(info.ID, info.Volume), Volume: uint16(info.Volume), Size: info.Size,
					Stored: info.Stored, Path: held.Path(info.Ref), Spare: spare,
					StandIn: !spare && !n.Host().Repair.Requires(info.Volume), Parity: spare && info.ID.IsRow(),
					Stripe: stripeNames(info.Ref),
				})
			}
			if err != nil {
				panic(http.ErrAbortHandler) // a cut list must not look complete
			}
		}
	}
	if r.URL.Query().Has("handed_on") {
		for _, info := range n.Host().Repair.HandedOff() {
			if out.Encode(Block{ID: blockName(info.ID,
				info.Volume), Volume: uint16(info.Volume), Size: info.Size, Stored: info.Stored,
				HandedOff: true}) != nil {
				panic(http.ErrAbortHandler)
			}
		}
	}
}
