package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// One host takes one kind of call and never replies, though its transport answers polls. Every block of a lost home
// that another host has and is to get must soon be copied, and nobody may take the mute host for a liar.
func TestAHostThatNeverRepliesStopsNobodysRepair(t *testing.T) {
	for _, method := range []rpc.Method{compareMethod.Method, listMethod.Method, transfer.PullMethod.Method, proveMethod.Method, vouchMethod.Method, {ID: 113, Name: "repair.testify"}} {
		t.Run(method.Name, func(t *testing.T) {
			withCooperative(t, 6, func(c *cooperative) {
				lost, mute := c.hosts[0], c.hosts[1]
				blocks := slices.DeleteFunc(c.fill(120, 1), func(b block.Block) bool {
					return !lost.has(b) || c.ranking(b.Volume, 4)[3] == mute
				})
				mute.endpoint.Handle(method, func(ctx context.Context, _ identity.Key, _ []byte) ([]byte, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				})
				time.Sleep(10 * time.Minute)
				lost.kill()
				time.Sleep(verdictTime + 12*time.Minute)
				if short := count(blocks, func(b block.Block) bool { return c.homes(b) < 3 }); short > 0 {
					c.Errorf("%d of %d blocks lack a copy; %d hosts are judged gone", short, len(blocks), len(c.hosts[2].Progress().Gone))
				}
				for _, h := range c.hosts[2:] {
					if h.liars.has(mute.Key) {
						c.Error("silence was taken for a lie")
					}
				}
			}, func(c *cooperative) { c.timers.Reconcile = config.Duration(time.Hour) })
		})
	}
}

// Every source leaves its orders unanswered for a while, as it seems to a host that naps, or when all lines are full.
func TestRepairGoesOnWhenEverySourceHasStalled(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		blocks, lost := c.fill(10, 8), c.hosts[0]
		recovered := time.Now().Add(verdictTime + queue.OrderPatience + time.Minute)
		for _, h := range c.hosts {
			transfer.PullMethod.Handle(h.endpoint, func(ctx context.Context, from identity.Key, request transfer.Request) (transfer.Reply, error) {
				if time.Now().Before(recovered) {
					<-ctx.Done()
					return transfer.Reply{}, ctx.Err()
				}
				return h.replicator.Serve(ctx, from, request)
			})
		}
		lost.kill()
		time.Sleep(time.Until(recovered) + queue.OrderPatience + 2*time.Minute)
		if short := count(blocks, func(b block.Block) bool { return c.homes(b) < 3 }); short > 0 {
			c.Errorf("%d of %d blocks lack a copy", short, len(blocks))
		}
	})
}
