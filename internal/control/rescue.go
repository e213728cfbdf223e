package control

import (
	"context"
	"fmt"
	"net/http"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/rescue"
	"keyroute.example/keyroute/internal/node"
)

func init() {
	handleJSON("GET /v1/rescue", func(n *node.Node, r *http.Request) ([]rescue.Case, error) {
		return surveyForRescue(r.Context(), n, !r.URL.Query().Has("without_removed"))
	})
	handlePost("/v1/rescue", func(ctx context.Context, n *node.Node, code []byte) (bool, error) {
		var plan rescue.Plan
		if err := codec.Unmarshal(code, &plan); err != nil {
			return false, err
		}
		if _, err := surveyForRescue(ctx, n, false); err != nil {
			return false, err
		}
		return true, plan.Apply(ctx, n.RPC, n.Roster)
	})
}

// surveyForRescue refuses while a laptop only seems to be gone, because it speaks another protocol. It may hold
// the newest records, and may be serving them. Removed laptops can be left out, as their keepers may never upgrade them.
func surveyForRescue(ctx context.Context, n *node.Node, withRemoved bool) ([]rescue.Case, error) {
	cases, err := rescue.Survey(ctx, n.RPC, n.Roster)
	if err == nil && len(cases) == 0 {
		return nil, nil
	}
	hosts := n.Roster.Current().Hosts()
	protocols := n.Status.OtherProtocols(ctx, hosts)
	for _, host := range hosts {
		if protocols[host.Key] != 0 {
			return nil, fmt.Errorf("laptop %s runs another version of Keyroute. Upgrade instead of rescuing: `keyroute status` names the laptops", host.Key.Short())
		}
	}
	for _, laptop := range n.Roster.Current().Removed() {
		if withRemoved && n.RPC.Health().Of(laptop.Key).Protocol != 0 {
			return nil, fmt.Errorf("the removed laptop %s runs another version of Keyroute, and may hold what is missing. Upgrade instead of rescuing: "+
				"`keyroute status` names the laptops. If that cannot be done, add --without-removed", laptop.Key.Short())
		}
	}
	return cases, err
}
