package holder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// slowPass is how long a second copy may take, beyond twice its time on an idle line, before the third
// holder is sent the block as well.
const slowPass = 700 * time.Millisecond

func (s *Server) admit(ctx context.Context, from identity.Key, request block.AdmitRequest) (block.AdmitReply, error) {
	view, size := s.cfg.Roster.Current(), int(min(max(request.Total, 0), block.MaxSize))
	member, _ := view.Owner(from)
	status, err := block.StatusOf(s.accepts(ctx, view, quota.Write{Member: member, Total: request.Total}))
	queue, overloaded := s.writeQueue(from)
	disk := s.cfg.Store.WriteDelay()
	return block.AdmitReply{
		Status: status, Queue: block.ToMillis(queue + disk),
		Wait: block.ToMillis(s.cfg.Endpoint.Backlog(pace.Live, size) + disk), Overloaded: overloaded,
	}, err
}

// storeHandler decodes and verifies a block for handle.
func storeHandler(
	handle func(context.Context, identity.Key, block.StoreRequest, block.Block) (block.StoreReply, error),
) rpc.Handler {
	return func(ctx context.Context, from identity.Key, body []byte) ([]byte, error) {
		var request block.StoreRequest
		data, err := codec.UnmarshalReceivedFirst(body, &request)
		if err != nil {
			return nil, fmt.Errorf("malformed block: %w", err)
		}
		if len(request.Pass) >= layout.Copies {
			return nil, errors.New("too many holders")
		}
		b := block.Block{Header: request.Header, Data: data}
		if err := verify(b); err != nil {
			return nil, err
		}
		reply, err := handle(ctx, from, request, b)
		if reply.Status, err = block.StatusOf(err); err != nil {
			return nil, err
		}
		return codec.Marshal(reply), nil
	}
}

func verify(b block.Block) error {
	if !b.OwnsName() {
		return errors.New("the block's name is not its writer's")
	}
	return b.Verify()
}

// others keeps the hosts that are in distinct homes other than this one.
func (s *Server) others(view roster.View, hosts []identity.Key) (kept []identity.Key) {
	self, _ := view.Device(s.cfg.Secret.Key())
	homes := []roster.HomeID{{}, self.Home}
	for _, key := range hosts {
		if host, ok := view.Device(key); ok && !slices.Contains(homes, host.Home) {
			kept, homes = append(kept, key), append(homes, host.Home)
		}
	}
	return kept
}

// put stores a block from its writer.
func (s *Server) put(
	ctx context.Context, from identity.Key, request block.StoreRequest, b block.Block,
) (block.StoreReply, error) {
	view := s.cfg.Roster.Current()
	member, ok := view.Owner(from)
	if writer, _ := view.Device(from); !ok || from != b.Writer || writer.IsHost() {
		return block.StoreReply{}, errors.New("only a block's writer, a member's own device, may put it")
	}
	if !b.Final() { // or a thief could sign other bytes under the names of the device's oldest blocks
		return block.StoreReply{}, errors.New("a new block must be signed with its upload's key")
	}
	request.Total = max(request.Total, int64(b.Size), 1)
	err := s.seconded(ctx, view, member, b.Header, request.Total)
	if err == nil {
		err = s.accepts(ctx, view, quota.Write{
			Member: member, Total: request.Total, Size: max(b.Size, 1), Others: request.Pass,
		})
	}
	if err != nil && !s.cfg.Store.Has(b.Ref, b.Size) {
		return block.StoreReply{}, err
	}
	if request.Duty != block.MakeSecond {
		return s.keep(view, member, request, b)
	}
	s.writeQueue(from)
	return s.pass(ctx, view, member, request, b)
}

// copy stores a block that another host passes on. Its writer need not be a member any longer.
func (s *Server) copy(
	ctx context.Context, from identity.Key, request block.StoreRequest, b block.Block,
) (block.StoreReply, error) {
	view := s.cfg.Roster.Current()
	member, ok := view.Owner(b.Writer)
	if _, laptop := roster.Laptop(view, b.Writer); !ok || laptop {
		return block.StoreReply{}, errors.New("the block's writer was never a member's own device")
	}
	account, err := member, s.acceptsCopy(ctx, view, member, b.Size, request.Total > 0)
	if err == nil {
		account, err = s.guardReserve(ctx, view, member, from, request)
	}
	if err != nil && !s.cfg.Store.Has(b.Ref, 0) {
		return block.StoreReply{}, err
	}
	if err := s.corroborate(ctx, from, b.Header); err != nil {
		return block.StoreReply{}, err
	}
	taking := s.takesReserve(view, member, b.Header)
	reply, err := s.keep(view, account, request, b)
	if err == nil && taking {
		s.takers.add(member, b.Size)
	}
	return reply, err
}

// Adopt stores a block that this host has fetched itself, with all the checks of a copy that source had sent.
// source is zero if it is not known.
func (s *Server) Adopt(ctx context.Context, source identity.Key, b block.Block) error {
	err := verify(b)
	if err == nil {
		_, err = s.copy(ctx, source, block.StoreRequest{Header: b.Header}, b)
	}
	return err
}

// keep stores a block, and takes on the request's duty to its third copy.
func (s *Server) keep(
	view roster.View, account identity.Key, request block.StoreRequest, b block.Block,
) (block.StoreReply, error) {
	if err := s.store(request, b, account); err != nil {
		return block.StoreReply{}, err
	}
	if others := s.others(view, request.Pass); request.Duty != block.CheckThird && len(others) > 0 {
		s.fresh(Fresh{Header: b.Header, Third: others[0], First: others[len(others)-1]})
	}
	return block.StoreReply{Receipts: []block.Receipt{s.sign(request)}}, nil
}

func (s *Server) store(request block.StoreRequest, b block.Block, member identity.Key) error {
	put := s.cfg.Store.PutVerified
	if request.Total > 0 {
		put = s.cfg.Store.PutAwaited
		defer s.fresh(Fresh{Header: b.Header})
	}
	err := put(b, member)
	if err == nil {
		s.growth.note(member)
	} else if !errors.Is(err, store.ErrSick) {
		s.cfg.Log.Warn("cannot store a block", "block", b.Ref, "err", err)
	}
	return err
}

// pass stores a block and meanwhile has one more holder store it. If either stalls or fails, as this host's own
// disk may, the third holder takes its place. The other holder owes the last copy.
func (s *Server) pass(
	ctx context.Context, view roster.View, member identity.Key, request block.StoreRequest, b block.Block,
) (block.StoreReply, error) {
	self, others := s.cfg.Secret.Key(), s.others(view, request.Pass)
	rank := func(key identity.Key) int {
		return 2*boolInt(s.contacts.Doubted(key) ||
			slices.Contains(request.Doubted, key)) + boolInt(!s.contacts.Direct(key))
	}
	slices.SortStableFunc(others, func(x, y identity.Key) int { return rank(x) - rank(y) })
	holders, usual := append([]identity.Key{self}, others...), time.Duration(b.Size)*block.UsualByteTime
	result := contact.Gathering{
		Hosts: holders, Width: block.Quorum,
		Start: func(ctx context.Context, to identity.Key, soFar *contact.Gathered, news func(contact.Delivery)) {
			if to == self {
				go s.storeOwn(request, b, member, news)
				return
			}
			next := block.StoreRequest{
				Header: b.Header, Nonce: request.Nonce, Pass: soFar.Neediest(holders, to), Total: request.Total,
			}
			s.contacts.Deliver(ctx, rpc.Call{To: to, Method: block.CopyMethod, Class: pace.Live}, next, b.Data,
				contact.DiskPatience, news)
		},
		// The third holder needs the block too, and may have a better path, unless this line is the limit.
		HurryEvery: slowPass + 2*usual,
		Hurry: func() bool {
			return s.cfg.Endpoint.Backlog(pace.Live, 0) < slowPass+usual && s.contacts.MayRetry()
		},
	}.Run(ctx)
	if len(result.Receipts) == 0 {
		return block.StoreReply{}, result.Err
	}
	return block.StoreReply{Receipts: result.Receipts, Failed: result.Failed}, nil
}

// storeOwn is this host's own attempt in a gathering.
func (s *Server) storeOwn(request block.StoreRequest, b block.Block, member identity.Key, news func(contact.Delivery)) {
	d, done := contact.Delivery{To: s.cfg.Secret.Key()}, make(chan error, 1)
	go func() { done <- s.store(request, b, member) }()
	select {
	case d.Err = <-done:
	case <-time.After(contact.DiskPatience):
		news(contact.Delivery{To: d.To, Stalled: true, Alive: true})
		d.Err = <-done
	}
	if d.Err == nil {
		d.Receipts = []block.Receipt{s.sign(request)}
	}
	news(d)
}
