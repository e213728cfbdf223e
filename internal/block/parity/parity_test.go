package parity

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/mesh/identity"
)

// sample is a stripe of blocks of many sizes and of both kinds of header, with its rows.
func sample(t *testing.T) (l Location, all []block.Block) {
	writer := fixture.SecretOf("writer", 0)
	key := block.UploadKeyOf(writer.Key(), fixture.SecretOf("upload", 0))
	for v := range Width {
		ref := block.Ref{Volume: block.Volume(100 + v), ID: block.ID{Upload: key.ID}}
		data := bytes.Repeat([]byte{byte(v), 7, byte(v * v)}, 50*v)
		b := block.Sign(writer, ref, 1, data)
		if v%2 == 0 {
			b = key.Sign(writer, ref, 1, data)
		}
		all = append(all, b)
		l.Stripe.Parts = append(l.Stripe.Parts, Part{Ref: ref, Size: uint32(len(data))})
	}
	l.Stripe.Rows = MaxRows
	rows, err := l.Stripe.Encode(all)
	fixture.Must(t, err)
	for row, data := range rows {
		all = append(all, block.Block{Header: block.Header{Ref: l.Row(row)}, Data: data})
	}
	return l, all
}

// Rows stay on disks through upgrades, of this program and of its library.
func TestTheFormatStaysTheSame(t *testing.T) {
	l, all := sample(t)
	_, stored := Batch{Serial: 1, Bearers: make([]identity.Key, MaxRows), Stripes: []Stripe{l.Stripe}}.Manifest()
	for _, row := range all[Width:] {
		stored = append(row.Ref.Append(stored), row.Data...)
	}
	if got := fmt.Sprintf("%.8x", sha256.Sum256(stored)); got != "91332cd140602174" {
		t.Errorf("the sum is %s", got)
	}
}

func TestAnyEightOfTwelveRebuildABlockWithItsSignature(t *testing.T) {
	l, all := sample(t)
	for lost := range uint(1 << len(all)) {
		first, missing := bits.TrailingZeros(lost), bits.OnesCount(lost)
		if first >= Width || missing < MaxRows || missing > MaxRows+1 {
			continue
		}
		left := map[block.Ref]block.Block{}
		for i, b := range all {
			if lost>>i&1 == 0 {
				left[b.Ref] = b
			}
		}
		got, err := l.Rebuild(all[first].Ref, left)
		if (err == nil) != (missing == MaxRows) || err == nil && got.Header != all[first].Header {
			t.Fatalf("without %012b: %v", lost, err)
		}
	}
}

func TestAFalseShardIsLeftOut(t *testing.T) {
	for spoilt := 2; spoilt < Width+2; spoilt++ {
		l, all := sample(t)
		all[spoilt].Data[3]++
		left := map[block.Ref]block.Block{all[0].Ref: all[0]}
		for _, b := range all[2 : Width+2] {
			left[b.Ref] = b
		}
		if got, err := l.Rebuild(all[1].Ref, left); err != nil || !bytes.Equal(got.Data, all[1].Data) {
			t.Errorf("with shard %d false: %v", spoilt, err)
		}
	}
}

func FuzzManifest(f *testing.F) {
	_, good := Batch{Bearers: make([]identity.Key, 1), Stripes: []Stripe{{Parts: make([]Part, 2), Rows: 1}}}.Manifest()
	_, bad := Batch{Stripes: []Stripe{{Parts: make([]Part, 2), Rows: 1}}}.Manifest()
	f.Add(good)
	f.Add(bad)
	f.Fuzz(func(_ *testing.T, data []byte) {
		if batch, err := ParseManifest(idOf(data), data); err == nil {
			l := newMade(nil)
			l.Adopt(idOf(data), batch)
			l.review(0)
		}
	})
}

func parts(v block.Volume, n int, size uint32) (parts []Part) {
	for seq := range n {
		id := block.ID{Upload: block.UploadID{byte(size), byte(size >> 8), byte(size >> 16), byte(n)}, Seq: uint32(seq)}
		parts = append(parts, Part{Ref: block.Ref{Volume: v, ID: id}, Size: size})
	}
	return parts
}

func TestStripesAreSoundAndAffordableWhateverTheBlocks(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var loose []Part
		for v := range block.Volume(random.IntN(40)) {
			loose = append(loose, parts(v, random.IntN(1<<random.IntN(8)), block.MaxSize)...)
			loose = append(loose, parts(v, random.IntN(4), random.Uint32N(block.MaxSize>>random.IntN(16)))...)
		}
		seen, spent := map[Part]bool{}, 0
		for _, s := range Arrange(loose, MaxRows) {
			if !s.valid() || len(countVolumes(s.Parts)) < len(s.Parts) {
				t.Fatalf("seed %d: %+v", seed, s)
			}
			for _, part := range s.Parts {
				if seen[part] {
					t.Fatalf("seed %d: a block is in two stripes", seed)
				}
				seen[part] = true
			}
			spent += s.Rows * s.RowSize()
		}
		if float64(spent) > mostPadded*float64(sizeOf(loose)) {
			t.Fatalf("seed %d: %d bytes of rows for %d", seed, spent, sizeOf(loose))
		}
	}
}
