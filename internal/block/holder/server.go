// Package holder is a host's side of the volumes.
package holder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// slowPass is how long a second copy may take, beyond twice its time on an idle line, before the third
	// holder is sent the block as well.
	slowPass = 700 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	Store    *store.Store
	Shelf    serve.Shelf // what readers are served from; nil for Store alone
	Endpoint rpc.Endpoint
	Roster   roster.Source
	Presence presence.View // may be nil
	Secret   identity.Secret
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// Server is a host's side of the volumes: it serves its Store, and passes new blocks on.
type Server struct {
	cfg      Config
	contacts *contact.Book
	reads
	onFresh atomic.Pointer[func(Fresh)]
	gone    atomic.Pointer[func() map[identity.Key]bool]
}

// New starts serving on the endpoint.
func New(cfg Config) *Server {
	cfg.Log = orDiscard(cfg.Log)
	s := &Server{cfg: cfg, contacts: contact.New(cfg.Endpoint, cfg.Presence, cfg.Log)}
	e := cfg.Endpoint
	s.serveReads()
	block.LoadMethod.Handle(e, s.load)
	e.Handle(block.PutMethod, storeHandler(s.put))
	e.Handle(block.CopyMethod, storeHandler(s.copy))
	e.Handle(block.PingMethod, func(context.Context, identity.Key, []byte) ([]byte, error) { return nil, nil })
	block.AdmitMethod.Handle(e, s.admit)
	block.ConfirmMethod.Handle(e, s.confirm)
	return s
}

// Push sends a block to another host and returns its fresh, verified receipt. A refusal is ErrFull or
// ErrConflict, among others.
func (s *Server) Push(ctx context.Context, to identity.Key, b block.Block, class pace.Class) (block.Receipt, error) {
	return s.receipt(ctx, rpc.Call{To: to, Method: block.CopyMethod, Class: class, Punch: true}, b.Header, b.Data)
}

// Confirm has another host read and verify its copy of a block, and returns its fresh, verified
// receipt, or ErrNotHeld.
func (s *Server) Confirm(ctx context.Context, to identity.Key, h block.Header) (block.Receipt, error) {
	return s.receipt(ctx, rpc.Call{To: to, Method: block.ConfirmMethod.Method, Class: pace.Index}, h, nil)
}

func (s *Server) receipt(ctx context.Context, call rpc.Call, h block.Header, data []byte) (block.Receipt, error) {
	request := block.StoreRequest{Header: h, Nonce: block.NewNonce()}
	call.Body, call.Tail = codec.Marshal(request), data
	d := s.contacts.Store(ctx, call, request)
	if d.Err != nil {
		return block.Receipt{}, d.Err
	}
	return d.Receipts[0], nil
}

func (s *Server) admit(_ context.Context, from identity.Key, request block.AdmitRequest) (block.AdmitReply, error) {
	view, size := s.cfg.Roster.Current(), int(min(request.Size, block.MaxSize))
	member, _ := view.Owner(from)
	status, err := block.StatusOf(s.accepts(view, member, size, true))
	queue, _ := s.writeQueue(from)
	return block.AdmitReply{Status: status, Wait: block.ToMillis(queue)}, err
}

func (s *Server) confirm(_ context.Context, _ identity.Key, request block.StoreRequest) (block.StoreReply, error) {
	receipt := s.sign(request) // first, so that the block is known to be here under the roster that it names
	if err := s.cfg.Store.Confirm(request.Header); errors.Is(err, block.ErrNotHeld) || errors.Is(err, block.ErrDamaged) {
		return block.StoreReply{Status: block.StatusAbsent}, nil
	} else if err != nil {
		return block.StoreReply{}, err
	}
	return block.StoreReply{Status: block.StatusOK, Receipts: []block.Receipt{receipt}}, nil
}

func (s *Server) sign(request block.StoreRequest) block.Receipt {
	return block.SignReceipt(s.cfg.Secret, s.cfg.Roster.Current().Placement(), request.Header, request.Nonce)
}

// storeHandler decodes and verifies a block for handle.
func storeHandler(handle func(context.Context, identity.Key, block.StoreRequest, block.Block) (block.StoreReply, error)) rpc.Handler {
	return func(ctx context.Context, from identity.Key, body []byte) ([]byte, error) {
		var request block.StoreRequest
		data, err := codec.UnmarshalFirst(body, &request)
		if err != nil {
			return nil, fmt.Errorf("malformed block: %w", err)
		}
		if len(request.Pass) >= layout.Copies {
			return nil, errors.New("too many holders")
		}
		b := block.Block{Header: request.Header, Data: data}
		if err := b.Verify(); err != nil {
			return nil, err
		}
		if b.ID.Upload != b.ID.Upload.For(b.Writer) {
			return nil, errors.New("the block's name is not its writer's")
		}
		reply, err := handle(ctx, from, request, b)
		if reply.Status, err = block.StatusOf(err); err != nil {
			return nil, err
		}
		return codec.Marshal(reply), nil
	}
}

// copy stores a block that another host passes on. It is held only loosely to the quota: the
// first holder checked that, and a refusal now leaves the block short of copies.
func (s *Server) copy(_ context.Context, from identity.Key, request block.StoreRequest, b block.Block) (block.StoreReply, error) {
	view := s.cfg.Roster.Current()
	member, ok := view.Owner(b.Writer)
	if writer, _ := view.Device(b.Writer); !ok || writer.IsHost() {
		return block.StoreReply{}, errors.New("the block's writer was never a member's own device")
	}
	self, ok := view.Device(s.cfg.Secret.Key())
	if !ok || self.Weight == 0 {
		return block.StoreReply{}, block.ErrRetiring
	}
	if err := s.acceptsCopy(view, self, member, b); err != nil {
		return block.StoreReply{}, err
	}
	if err := s.cfg.Store.PutVerified(b, member); err != nil {
		return block.StoreReply{}, err
	}
	for _, to := range s.others(view, request.Pass) {
		s.fresh(Fresh{Header: b.Header, Third: to, First: from})
	}
	return block.StoreReply{Receipts: []block.Receipt{s.sign(request)}}, nil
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

// put stores a block from its writer, and meanwhile has one more holder store it. That holder owes
// the third copy, and this one checks later that it was made.
func (s *Server) put(ctx context.Context, from identity.Key, request block.StoreRequest, b block.Block) (block.StoreReply, error) {
	view := s.cfg.Roster.Current()
	member, ok := view.Owner(from)
	if writer, _ := view.Device(from); !ok || from != b.Writer || writer.IsHost() {
		return block.StoreReply{}, errors.New("only a block's writer, a member's own device, may put it")
	}
	if err := s.accepts(view, member, b.Size, false); err != nil && !s.cfg.Store.Has(b.Ref, b.Size) {
		return block.StoreReply{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.writeQueue(from)
	holders := s.others(view, request.Pass)
	passed := make(chan block.StoreReply, 1)
	go func() { passed <- s.pass(ctx, holders, request.Nonce, b) }()
	if err := s.cfg.Store.PutVerified(b, member); err != nil {
		s.cfg.Log.Warn("cannot store a block", "block", b.Ref, "err", err)
		return block.StoreReply{}, err
	}
	reply := <-passed
	for _, to := range holders {
		if len(reply.Receipts) == 0 || reply.Receipts[0].Holder != to {
			s.fresh(Fresh{Header: b.Header, Third: to})
		}
	}
	reply.Receipts = append([]block.Receipt{s.sign(request)}, reply.Receipts...)
	return reply, nil
}

// pass gets one of holders to store a block, turning to the next when one stalls, refuses or is slow.
func (s *Server) pass(ctx context.Context, holders []identity.Key, nonce block.Nonce, b block.Block) (reply block.StoreReply) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	untried := slices.Clone(holders)
	rank := func(key identity.Key) int {
		return 2*boolInt(s.contacts.Asleep(key) || s.contacts.Refusal(key) != nil) + boolInt(!s.contacts.Direct(key))
	}
	slices.SortStableFunc(untried, func(x, y identity.Key) int { return rank(x) - rank(y) })
	news := make(chan contact.Delivery)
	var giveUp <-chan time.Time
	usual := time.Duration(b.Size) * block.UsualByteTime
	review := time.NewTicker(slowPass + 2*usual)
	defer review.Stop()
	for running, slow := 0, false; ; {
		// Every attempt so far has stalled or failed exactly when the two counts are equal.
		if tried := len(holders) - len(untried); len(reply.Failed) == tried || slow {
			slow = false
			switch {
			case len(untried) > 0:
				to := untried[0]
				rest := slices.DeleteFunc(slices.Clone(holders), func(k identity.Key) bool { return k == to })
				s.contacts.Deliver(ctx, rpc.Call{To: to, Method: block.CopyMethod, Class: pace.Live},
					block.StoreRequest{Header: b.Header, Nonce: nonce, Pass: rest}, b.Data, post(ctx, news))
				untried, running = untried[1:], running+1
			case running == 0:
				return reply
			case giveUp == nil:
				giveUp = time.After(block.PassPatience)
			}
		}
		select {
		case <-ctx.Done():
			return reply
		case <-giveUp:
			return reply
		case <-review.C:
			// The other holder needs the block too, and may have a better path, unless this line is the limit.
			slow = len(untried) > 0 && s.cfg.Endpoint.Backlog(pace.Live, 0) < slowPass+usual && s.contacts.Retries.Spend()
		case d := <-news:
			reply.Failed = slices.DeleteFunc(reply.Failed, func(k identity.Key) bool { return k == d.To })
			if len(d.Receipts) > 0 {
				reply.Receipts = d.Receipts[:1]
				return reply
			}
			reply.Failed = append(reply.Failed, d.To)
			running -= boolInt(!d.Stalled)
		}
	}
}

func (s *Server) load(_ context.Context, from identity.Key, request block.AdmitRequest) (block.LoadReply, error) {
	_, overloaded := s.writeQueue(from)
	return block.LoadReply{Wait: block.ToMillis(s.cfg.Endpoint.Backlog(pace.Live, int(min(request.Size, block.MaxSize)))), Overloaded: overloaded}, nil
}
