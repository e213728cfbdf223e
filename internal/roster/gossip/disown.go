package gossip

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// Nothing is pulled from a device that is shut out, so it hands in its member's revocations itself. Otherwise a
// readmission would let a lost device back in. The reply says whether they hold.
var disownMethod = rpc.Typed[[][]byte, bool]{
	Method: rpc.Method{
		ID: 4, Name: "roster.disown", Access: rpc.Anyone, AnyProgram: true, MaxRequest: 160 << 10, MaxReply: 16,
	},
}

// maxTold is how many peers a device that is shut out remembers having told.
const maxTold = 64

// disown reports whether a peer that shuts this device out has all its member's revocations, or has now taken them.
func (g *Service) disown(ctx context.Context, peer identity.Key) bool {
	s := g.Store.State()
	member, _ := s.Owner(g.Endpoint.Self())
	ids := s.Disowned(member)
	if told, _ := g.told.Get(peer); slices.Equal(told, ids) {
		return true
	}
	statements := g.read(ids...)
	// After any failure, held is false.
	held, _ := disownMethod.Call(ctx, g.Endpoint, rpc.Call{To: peer, Class: pace.Index}, statements)
	held = held && len(statements) == len(ids)
	if held {
		g.told.Add(peer, ids)
	}
	return held
}

func (g *Service) onDisown(_ context.Context, from identity.Key, statements [][]byte) (bool, error) {
	member, known := g.Store.State().Owner(from)
	switch {
	case !known || g.ShutOut() != nil:
		return false, rpc.ErrDenied
	case !g.disownings.Allow():
		return false, rpc.ErrBusy
	}
	return g.Store.MergeDisowned(member, statements)
}

// informed reports whether a peer's summary shows that it has all that it will take from this node.
func (g *Service) informed(ctx context.Context, peer identity.Key, theirs summary) bool {
	if theirs.ShutOut {
		return g.disown(ctx, peer)
	}
	return theirs.Digest != roster.Hash{} && theirs.Digest == g.Store.State().Digest()
}
