package repair

// A host drops a copy only once three others have vouched for theirs. After an absence, dozens of stand-ins ask that of
// one laptop at once. So they ask for many blocks in one call, and it gives them a quarter of its disk's time.

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A batch has at most batchBlocks, and ends with the block that passes batchBytes.
	batchBlocks, batchBytes = 64, 4 << 20
	// longestVouch is the longest queue on the disk that a batch may join. Three must fit in a receipt's life.
	longestVouch = receiptLife / 6
)

var vouchMethod = rpc.Typed[vouchRequest, vouchReply]{Method: rpc.Method{
	ID: 133, Name: "repair.prove_all", Level: level.Fourth, MaxRequest: 64 << 10, MaxReply: 8 << 10, Patience: answerPatience,
}}

var errDiskBusy = errors.New("the host has too many blocks to vouch for")

type vouchRequest struct {
	Headers []block.Header `cbor:"1,keyasint"`
	Nonce   [32]byte       `cbor:"2,keyasint"`
}

type vouchReply struct {
	Placement roster.Hash `cbor:"1,keyasint"`
	Proofs    []proof     `cbor:"2,keyasint,omitempty"` // of the copies that are good and durable; none if it is busy
}

func (s *Service) serveVouch(ctx context.Context, from identity.Key, request vouchRequest) (vouchReply, error) {
	bytes := 0
	for _, h := range request.Headers {
		if h.Volume >= layout.Volumes {
			return vouchReply{}, errNoVolume
		}
		if bytes >= batchBytes || len(request.Headers) > batchBlocks {
			return vouchReply{}, rpc.ErrTooLarge
		}
		bytes += h.Size
	}
	// The roster is taken first, so that the blocks are known to be here under it.
	view := s.cfg.Roster.Current()
	reply := vouchReply{Placement: view.Placement()}
	if s.replicator.Disk.Backlog(queue.Placing) > longestVouch {
		return reply, nil
	}
	use := s.replicator.Disk.UseGently
	if caller, _ := view.Device(from); caller.Retiring { // its keeper is waiting
		use = s.replicator.Disk.Use
	}
	proofs := make([]proof, len(request.Headers))
	err := use(ctx, queue.Placing, func() error {
		return s.cfg.Store.ConfirmAll(request.Headers, func(i int, b block.Block, err error) {
			if err == nil {
				proofs[i] = proofOf(request.Nonce, b.Data)
			} else if errors.Is(err, block.ErrDamaged) {
				s.doubt(request.Headers[i].Ref)
			}
		})
	})
	if err != nil {
		return vouchReply{}, err
	}
	reply.Proofs = proofs
	return reply, nil
}

// vouched returns the blocks for which a host, under this one's roster, says that its copy is durable, and proves that
// it has the bytes.
func (s *Service) vouched(ctx context.Context, o outlook, host identity.Key, blocks []block.Block) (good []block.Block, _ error) {
	if o.view.Level() < level.Fourth {
		for _, b := range blocks {
			receipt, err := s.cfg.Blocks.Confirm(ctx, host, b.Header)
			if err == nil && receipt.Holder == host && receipt.Placement == o.view.Placement() && s.prove(ctx, host, b) == proved {
				good = append(good, b)
			}
		}
		return good, nil
	}
	var request vouchRequest
	rand.Read(request.Nonce[:])
	for _, b := range blocks {
		request.Headers = append(request.Headers, b.Header)
	}
	reply, err := ask(ctx, s, vouchMethod, rpc.Call{To: host, Class: pace.Copy}, request)
	switch {
	case err != nil:
		return nil, err
	case reply.Placement != o.view.Placement():
		return nil, errOtherRoster
	case len(reply.Proofs) != len(blocks):
		return nil, errDiskBusy
	}
	for i, b := range blocks {
		if reply.Proofs[i] == proofOf(request.Nonce, b.Data) {
			good = append(good, b)
		}
	}
	return good, nil
}

// busyPause is about how long a host is left alone that is too busy to vouch.
const busyPause = 10 * time.Second
