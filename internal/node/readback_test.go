package node

import (
	"bytes"
	"context"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

// oneInEachVolume is a store whose blocks are filled with their volume's number.
type oneInEachVolume struct{}

func (oneInEachVolume) List(v block.Volume) ([]store.Info, error) {
	return []store.Info{{Ref: block.Ref{Volume: v}}}, nil
}

func (oneInEachVolume) Get(ref block.Ref) (block.Block, error) {
	return block.Block{Header: block.Header{Ref: ref}, Data: bytes.Repeat([]byte{byte(ref.Volume)}, 100_000)}, nil
}

func TestALaptopThatGivesWrongBytesOrNoneFailsItsReadBack(t *testing.T) {
	for name, c := range map[string]struct {
		lacks, spoils func(block.Volume) bool
		passes        bool
	}{
		"it is sound":      {passes: true},
		"it has slept":     {lacks: func(v block.Volume) bool { return v != 3 }, passes: true},
		"it has lost all":  {lacks: func(block.Volume) bool { return true }},
		"it mixes them up": {spoils: func(v block.Volume) bool { return v == 5 }},
	} {
		network, other := rpctest.New(), identity.Key{2}
		network.Add(other, nil).Handle(serve.PullMethod, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
			var q serve.Query
			err := codec.Unmarshal(body, &q)
			if c.lacks != nil && c.lacks(q.Ref.Volume) {
				return codec.Marshal(serve.Offer{Status: block.StatusAbsent}), err
			}
			if c.spoils != nil && c.spoils(q.Ref.Volume) {
				q.Ref.Volume++
			}
			b, _ := oneInEachVolume{}.Get(q.Ref)
			return append(codec.Marshal(serve.Offer{Status: block.StatusOK}), b.Data[:q.Length]...), err
		})
		volumes := []uint16{1, 2, 3, 4, 5, 6, 7, 8, 9}
		err := readBack(t.Context(), network.Add(identity.Key{1}, nil), oneInEachVolume{}, other, volumes)
		if (err == nil) != c.passes {
			t.Errorf("%s: %v", name, err)
		}
	}
}
