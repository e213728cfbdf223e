package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/repair/lend"
)

// Lending is how this device stands as a lender of disk.
type Lending = lend.Lending

var (
	// ShowLending says what this device lends.
	ShowLending = post("/v1/lending", Everything, lending)
	// ChangeLending sets how many bytes it lends. Zero ends it. Nothing can be lost by either, so there is no plan.
	ChangeLending = post("/v1/lending/change", Everything, changeLending)
)

func lending(_ context.Context, n *node.Node, _ None) (Lending, error) {
	if n.Gateway == nil {
		return Lending{}, errNoGateway
	}
	return n.Gateway.Lender.State(), nil
}

func changeLending(ctx context.Context, n *node.Node, bytes int64) (Lending, error) {
	if n.Gateway == nil {
		return Lending{}, errNoGateway
	}
	if bytes < 0 || bytes > config.MaxLendGB*1e9 {
		return Lending{}, fmt.Errorf("a device can lend from 0 to %d GB", config.MaxLendGB)
	}
	settings, err := config.Change(n.Dir, func(c *config.Config) { c.LendGB = float64(bytes) / 1e9 })
	if err != nil {
		return Lending{}, err
	}
	n.Gateway.Lender.SetOffer(ctx, settings.LendBytes())
	return n.Gateway.Lender.State(), nil
}

// lentBlocks lists what a member's device keeps for others, as a host lists its blocks.
func lentBlocks(n *node.Node, w http.ResponseWriter) {
	if n.Gateway == nil || n.Gateway.Lender.Store() == nil {
		refuse(w, errNoHost)
		return
	}
	held, out := n.Gateway.Lender.Store(), json.NewEncoder(w)
	for info, err := range held.All() {
		listed := Block{
			ID: blockName(info.ID, info.Volume), Volume: uint16(info.Volume), Size: info.Size,
			Stored: info.Stored, Path: held.Path(info.Ref), Spare: true,
		}
		if err != nil || out.Encode(listed) != nil {
			panic(http.ErrAbortHandler) // a cut list must not look complete
		}
	}
}
