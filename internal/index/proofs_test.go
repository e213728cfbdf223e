package index

import (
	"testing"

	"keyroute.example/keyroute/internal/index/record"
)

func TestLargeProofsPushOutTheOldestButNoPolicy(t *testing.T) {
	p, body := newProofs(), make([]byte, proofBytes/8)
	for counter := range uint64(3) {
		for name := range byte(20) {
			p.add(proof{Item: record.Item{Key: record.Key{Name: Name{name % 10}}, Stamp: Stamp{Counter: counter + 1, Tie: uint64(name)}, Body: body}})
		}
	}
	items := p.items()
	if len(items) != 9 || items[0].Key.Name != PolicyName || items[1].Key.Name != (Name{2}) || p.bytes.Load() != proofBytes {
		t.Errorf("it has %d, in %d bytes", len(items), p.bytes.Load())
	}
}
