package stripe

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/placement"
)

func signed(size, rows int) (Stripe, Signer, []block.Block) {
	writer := fixture.SecretOf("writer", 0)
	w := Signer{Writer: writer, Key: block.UploadKeyOf(writer.Key(), fixture.SecretOf("upload", 0)), Generation: 3}
	s := Stripe{ID: block.StripeID(7, w.Key.ID, 5), Group: placement.Groups - 1, Size: size}
	return s, w, w.Sign(s, Deal(fixture.RandomBytes(1, size)), rows)
}

func TestAnySixteenSlicesAndRowsGiveBackTheStripe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := Stripe{Size: rapid.IntRange(1, 3*ColumnSize).Draw(t, "size")}
		data := fixture.RandomBytes(s.Size, s.Size)
		cut := rapid.IntRange(0, s.Size/block.ChunkSize).Draw(t, "cut") * block.ChunkSize
		dealt := Deal(data[:cut], data[cut:])
		coded, rows := Encode(dealt, block.MaxRows), map[int][]byte{}
		var columns [block.Slices][]byte
		for i := range columns {
			if columns[i] = []byte{}; i < len(dealt) {
				columns[i] = dealt[i]
			}
		}
		lost := rapid.SliceOfNDistinct(rapid.IntRange(0, block.Slices-1), 1, block.Slices, rapid.ID).Draw(t, "lost")
		for i, row := range rapid.SliceOfNDistinct(rapid.IntRange(0, block.MaxRows-1), len(lost), len(lost), rapid.ID).Draw(t, "rows") {
			columns[lost[i]], rows[row] = nil, coded[row]
		}
		for i, slice := range Decode(columns, rows)[:s.Slices()] {
			for at := 0; at < s.SliceSize(i); at += block.ChunkSize {
				if !bytes.HasPrefix(data[InStripe(i, at):], slice[at:min(at+block.ChunkSize, s.SliceSize(i))]) {
					t.Fatalf("slice %d differs at %d", i, at)
				}
			}
		}
	})
}

// Stored manifests have the hashes of rows that hosts must be able to make in any later release.
func TestTheFormatDoesNotChange(t *testing.T) {
	const want = "0004-0007-fff949e9781ec96fbf6d72e471bd884d-8000017f c633248a037505e98bd815a6dcdca584aef560428817948edb9e1caf65e590cb"
	_, _, blocks := signed(ColumnSize+100, block.MaxRows)
	manifest := blocks[len(blocks)-1]
	if got := fmt.Sprintf("%s %x", manifest.Ref, sha256.Sum256(manifest.Data)); got != want {
		t.Errorf("the manifest is %s", got)
	}
}

func TestAManifestListsItsOwnStripeOrIsRefused(t *testing.T) {
	for _, size := range []int{1, 3 * block.ChunkSize, block.MaxStripe} {
		s, w, blocks := signed(size, placement.UsualRows)
		b := blocks[len(blocks)-1]
		m, err := Parse(b)
		if err != nil || m.Stripe != s || len(m.Rows) != placement.UsualRows || SignedRows(b.Size) > len(m.Rows) {
			t.Fatalf("%+v: %v", m.Stripe, err)
		}
		for name, alter := range map[string]func(*Manifest){
			"no rows":           func(m *Manifest) { m.Rows = nil },
			"no first slice":    func(m *Manifest) { m.Slices = m.Slices[1:] },
			"a longer row":      func(m *Manifest) { m.Rows[2].Size++ },
			"another's slice":   func(m *Manifest) { m.Slices[0].ID.Upload[0]++ },
			"another volume":    func(m *Manifest) { m.Slices[0].Volume++ },
			"rows out of order": func(m *Manifest) { slices.Reverse(m.Rows) },
		} {
			altered := Manifest{m.Stripe, slices.Clone(m.Slices), slices.Clone(m.Rows)}
			alter(&altered)
			if _, err := Parse(w.Block(altered)); err == nil {
				t.Errorf("one of %d bytes with %s passes", size, name)
			}
		}
	}
}

// A writer can sign any manifest. One that passes has just the headers that were sent, and sizes that add up.
func FuzzManifest(f *testing.F) {
	var manifest block.Block
	for _, size := range []int{1, ColumnSize + 100} {
		_, _, blocks := signed(size, 2)
		manifest = blocks[len(blocks)-1]
		f.Add(manifest.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Parse(block.Block{Header: manifest.Header, Data: data})
		if err != nil {
			return
		}
		size := 0
		for i := range m.Stripe.Slices() {
			size += m.SliceSize(i)
		}
		if size != m.Size || len(data) != (len(m.Slices)+len(m.Rows))*block.LongestHeader || SignedRows(len(data)) > len(m.Rows) {
			t.Errorf("%d bytes pass for %+v", len(data), m)
		}
	})
}
