package object_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object"
)

const previewSize = 200_000

// countedGuesses counts the bytes that are fetched ahead.
type countedGuesses struct {
	block.Blocks
	bytes int
}

func (c *countedGuesses) Prefetch(read block.Read) { c.bytes += read.Length }

// inGallery runs a test with a gateway that has listed 100 previews. show fetches one, and checks that it has a seed's bytes.
func inGallery(t *testing.T, test func(t *testing.T, writer *object.Gateway, guesses *countedGuesses, show func(n, seed int))) {
	synctest.Test(t, func(t *testing.T) {
		_, writer, reader := pair(t)
		for n := range 100 {
			want(t, put(t, writer, bucket, fmt.Sprint(100+n), bytes.Repeat([]byte{byte(n)}, previewSize)), nil)
		}
		guesses := &countedGuesses{Blocks: reader.Blocks}
		reader.Blocks = guesses
		_, err := reader.List(t.Context(), bucket, object.Query{Max: 1000})
		want(t, err, nil)
		test(t, writer, guesses, func(n, seed int) {
			o, err := reader.Open(t.Context(), bucket, fmt.Sprint(100+n), whole)
			want(t, err, nil)
			var got bytes.Buffer
			if want(t, o.WriteRange(t.Context(), &got, 0, o.Size), nil); !bytes.Equal(got.Bytes(), bytes.Repeat([]byte{byte(seed)}, previewSize)) {
				t.Fatal("other bytes came for preview", n)
			}
		})
	})
}

func TestAGalleryIsFetchedAheadAndStillShowsWhatIsCurrent(t *testing.T) {
	inGallery(t, func(t *testing.T, writer *object.Gateway, guesses *countedGuesses, show func(n, seed int)) {
		for n := range 99 {
			show(n, n)
		}
		if previews := guesses.bytes / previewSize; previews != 97 {
			t.Errorf("%d previews were fetched ahead, and not each after the third, once", previews)
		}
		want(t, put(t, writer, bucket, "199", bytes.Repeat([]byte{200}, previewSize)), nil)
		show(99, 200)
	})
}

func TestWrongGuessesAboutAFolderAreFew(t *testing.T) {
	inGallery(t, func(t *testing.T, _ *object.Gateway, guesses *countedGuesses, show func(n, seed int)) {
		for n := 0; n < 100; n += 3 {
			show(n, n)
		}
		if guesses.bytes > 0 {
			t.Error("GETs that follow nothing had bytes fetched ahead")
		}
	})
	inGallery(t, func(t *testing.T, _ *object.Gateway, guesses *countedGuesses, show func(n, seed int)) {
		for first := 0; first < 100; first += 20 {
			for n := first; n < first+3; n++ {
				show(n, n)
			}
		}
		if guesses.bytes == 0 || guesses.bytes > 4<<20 {
			t.Errorf("short runs had %d bytes fetched in vain", guesses.bytes)
		}
	})
}
