package run

import (
	"context"
	"slices"
)

// lend has members' devices begin to lend their disks. They begin after the preload, as one that has found
// nothing to keep waits for up to an hour.
func (l *Lab) lend(ctx context.Context) error {
	offers := map[string]int64{}
	for _, group := range l.Plan.Workload.Gateways {
		if group.LendMB > 0 {
			offers[group.Name] = int64(group.LendMB * 1e6)
		}
	}
	lenders := slices.DeleteFunc(l.InState(Awake), func(n *Node) bool {
		return !slices.Contains(l.Plan.Gateways, n.Index) || offers[n.Group] == 0
	})
	err := Each(lenders, 16, func(n *Node) error {
		_, err := n.control(ctx, controlTimeout, "/v1/lending/change", offers[n.Group])
		return err
	})
	if err != nil || len(offers) == 0 {
		return err
	}
	return l.awaitSpares(ctx, l.declaresRoom())
}
