package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/mesh/identity"
)

// The list is made up, as that many files would take minutes to write.
func TestAVolumeOfMoreBlocksThanOneMessageListsIsListedWhole(t *testing.T) {
	withCooperative(t, 2, func(c *cooperative) {
		h, other := c.hosts[0], c.hosts[1]
		theirs := make([]store.Info, maxEntries*3/2)
		for i := range theirs {
			theirs[i] = store.Info{Ref: block.Ref{ID: block.ID{Seq: uint32(i)}}, Generation: 1, Size: 1, Stored: time.Now()}
		}
		listMethod.Handle(other.endpoint, func(_ context.Context, _ identity.Key, request listRequest) (listReply, error) {
			return other.page(slices.Clone(theirs), request), nil
		})
		l := h.askLists(c.Context(), []identity.Key{other.Key}, 0, theirs[:10], false)[other.Key]
		if listed := count(theirs, l.has); listed != len(theirs) || l.partial {
			c.Errorf("%d of %d blocks are listed", listed, len(theirs))
		}
	})
}
