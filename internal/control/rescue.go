package control

import (
	"context"
	"fmt"
	"net/http"

	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/node"
)

func init() {
	handleJSON("GET /v1/rescue", func(n *node.Node, r *http.Request) ([]stuck.Case, error) {
		return surveyForRescue(r.Context(), n)
	})
}

// surveyForRescue refuses while a laptop only seems to be gone, because it speaks another protocol.
func surveyForRescue(ctx context.Context, n *node.Node) ([]stuck.Case, error) {
	overview, err := stuck.Look(ctx, n.RPC, n.Roster)
	cases := overview.DeadEnds()
	if err != nil || len(cases) == 0 {
		return nil, err
	}
	hosts := n.Roster.Current().Hosts()
	protocols := n.Status.OtherProtocols(ctx, hosts)
	for _, host := range hosts {
		if protocols[host.Key] != 0 {
			return nil, fmt.Errorf("laptop %s runs another version of Keyroute. Upgrade instead of rescuing: "+
				"`keyroute status` names the laptops", host.Key.Short())
		}
	}
	return cases, nil
}
