package transfer

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// A pull is at most MaxBlocks, and ends with the block that passes MaxBytes.
const MaxBlocks, MaxBytes = 32, 1 << 20

// A pull has patience, and byteTime more for each byte that has come. So it never ends while it gets 8 kbit/s,
// and a source that trickles cannot hold it for long.
const patience, byteTime = 5 * time.Minute, time.Millisecond

var pullMethod = rpc.Typed[Request, reply]{Method: rpc.Method{ID: 124, Name: "repair.pull", ReadOnly: true, MaxRequest: 4 << 10, MaxReply: MaxBytes + block.MaxSize + 16<<10}}

// Request asks for whole blocks of one volume.
type Request struct {
	Volume block.Volume `cbor:"1,keyasint,omitempty"`
	IDs    []block.ID   `cbor:"2,keyasint,omitempty"`
	Spare  bool         `cbor:"3,keyasint,omitempty"` // they are to be spare copies, so anything else goes first
	Wanted bool         `cbor:"4,keyasint,omitempty"` // readers are queueing for them, so more copies will free the line
}

// Class is how the blocks are sent.
func (r Request) Class() pace.Class {
	if r.Wanted {
		return pace.Copy
	}
	return pace.Repair
}

type reply struct {
	Busy   bool     `cbor:"1,keyasint,omitempty"`
	Blocks []parcel `cbor:"2,keyasint,omitempty"`
}

type parcel struct {
	Header block.Header `cbor:"1,keyasint"`
	Data   []byte       `cbor:"2,keyasint,omitempty"`
}

// Serve answers pulls. busy says whether to turn one away for now. read returns a verified block.
func Serve(e rpc.Endpoint, busy func(Request) bool, read func(block.Ref) (block.Block, error)) {
	pullMethod.Handle(e, func(_ context.Context, _ identity.Key, request Request) (r reply, _ error) {
		if len(request.IDs) > MaxBlocks {
			return r, rpc.ErrTooLarge
		}
		if busy(request) {
			return reply{Busy: true}, nil
		}
		for size := 0; len(request.IDs) > 0 && size < MaxBytes; request.IDs = request.IDs[1:] {
			if b, err := read(block.Ref{ID: request.IDs[0], Volume: request.Volume}); err == nil {
				r.Blocks, size = append(r.Blocks, parcel{b.Header, b.Data}), size+b.Size
			}
		}
		return r, nil
	})
}

// Pull returns those of the blocks that a laptop has, or rpc.ErrBusy. The caller verifies them.
func Pull(ctx context.Context, e rpc.Endpoint, from identity.Key, request Request) (blocks []block.Block, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, deadline := time.Now(), time.AfterFunc(patience, cancel)
	defer deadline.Stop()
	extend := func(_, received int) { deadline.Reset(patience + time.Duration(received)*byteTime - time.Since(began)) }
	r, err := pullMethod.Call(ctx, e, rpc.Call{To: from, Class: request.Class(), Punch: true, Progress: extend}, request)
	if r.Busy {
		return nil, rpc.ErrBusy
	}
	for _, p := range r.Blocks[:min(len(r.Blocks), len(request.IDs))] {
		if p.Header.Volume == request.Volume && slices.Contains(request.IDs, p.Header.ID) {
			blocks = append(blocks, block.Block{Header: p.Header, Data: p.Data})
		}
	}
	return blocks, err
}
