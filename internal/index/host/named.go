package host

import (
	"context"

	"keyroute.example/keyroute/internal/index/store"
)

// naming makes the answer to a call that asks which of some uploads pass a test.
func naming(test func(*store.Tx, [16]byte) bool) func(*request, context.Context, [][16]byte) ([][16]byte, error) {
	return func(r *request, _ context.Context, uploads [][16]byte) (named [][16]byte, err error) {
		err = r.Store.View(r.partition, func(tx *store.Tx) error {
			if err := r.enter(tx, tx.State().Readable(r.Self)); err != nil {
				return err
			}
			for _, upload := range uploads {
				if test(tx, upload) {
					named = append(named, upload)
				}
			}
			return nil
		})
		return named, err
	}
}
