package rows

import (
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// The calls between hosts. Slices travel by the replicator.
var (
	listMethod = rpc.Typed[listRequest, listReply]{Method: rpc.Method{
		ID: 101, Name: "rows.list", ReadOnly: true, Level: level.Fourth, MaxRequest: block.SmallRequest,
		MaxReply: 4 << 20, Patience: time.Minute,
	}}
	// keepMethod takes a keepRequest and the row's data. Its reply is empty.
	keepMethod = rpc.Method{
		ID: 102, Name: "rows.keep", Level: level.Fourth, MaxRequest: block.SmallRequest + block.MaxSize,
		MaxReply: block.SmallRequest, Patience: time.Minute,
	}
)

// A host may take onePatience to say whether it has a row of one stripe, and listPatience to list a volume.
const onePatience, listPatience = 3 * time.Second, time.Minute

var errBadRequest = errors.New("there is no such volume or row")

type keepRequest struct {
	Header block.Header `cbor:"1,keyasint"`
	Rank   queue.Rank   `cbor:"2,keyasint,omitempty"`
}

// listRequest asks what a host has of the stripes whose manifests lie in a volume: its rows, unless In is set.
type listRequest struct {
	Volume block.Volume `cbor:"1,keyasint,omitempty"`
	// In is a volume of the required store: the manifests' own, or one of their slices'.
	In *block.Volume `cbor:"2,keyasint,omitempty"`
	// Only asks for the row of just one stripe.
	Only *block.ID `cbor:"3,keyasint,omitempty"`
}

type listReply struct {
	// Has gives each row's number. Other blocks have zero.
	Has  map[tag]uint8 `cbor:"1,keyasint,omitempty"`
	Room int           `cbor:"2,keyasint,omitempty"` // as Room.Rows
}

// tag stands for a stripe in a list. Two that shared one could cost each other a row, and nothing more.
type tag uint64

func tagOf(id block.ID) tag { return tag(xxhash.Sum64(block.Ref{ID: id.Stripe()}.Append(nil))) }

func (s *Service) serveList(_ context.Context, _ identity.Key, request listRequest) (listReply, error) {
	if request.Volume >= layout.Volumes || request.In != nil && *request.In >= layout.Volumes {
		return listReply{}, errBadRequest
	}
	reply := listReply{Has: map[tag]uint8{}, Room: s.Room.Rows()}
	var held []store.Info
	var err error
	switch {
	case request.Only != nil:
		if row, has := s.bearer.find(block.Ref{ID: *request.Only, Volume: request.Volume}); has {
			held = []store.Info{{Ref: row}}
		}
	case request.In != nil:
		held, err = s.Required.List(*request.In)
	default:
		held, err = s.Spares.List(request.Volume)
	}
	for _, info := range held {
		switch {
		case request.In == nil && info.ID.IsRow():
			reply.Has[tagOf(info.ID)] = uint8(info.ID.RowNumber())
		case request.In == nil:
		case info.ID.IsManifest() && info.Volume == request.Volume, info.ID.IsSlice() && stripeOf(info.Ref).Manifest().Volume == request.Volume:
			reply.Has[tagOf(info.ID)] = 0
		}
	}
	return reply, err
}

// stripeOf is the stripe of a slice, without its size.
func stripeOf(slice block.Ref) stripe.Stripe {
	return stripe.Stripe{ID: slice.ID.Stripe(), Group: placement.GroupOf(uint16(slice.Volume))}
}

// lists is what each host that answered has said.
type lists map[identity.Key]listReply

func (s *Service) list(ctx context.Context, hosts []identity.Key, request listRequest) lists {
	patience, class := listPatience, pace.Copy
	if request.Only != nil {
		patience, class = onePatience, pace.Index
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return listMethod.CallAll(ctx, s.Endpoint, class, hosts, request)
}

// rowsOf gives a bearer for each row of a stripe that the lists show.
func (l lists) rowsOf(id block.ID) map[int]identity.Key {
	rows, wanted := map[int]identity.Key{}, tagOf(id)
	for host, reply := range l {
		if number, has := reply.Has[wanted]; has && number < block.MaxRows {
			rows[int(number)] = host
		}
	}
	return rows
}
