package host

import (
	"context"

	"keyroute.example/keyroute/internal/index/store"
)

func (r *request) named(_ context.Context, uploads [][16]byte) (named [][16]byte, err error) {
	err = r.Store.View(r.partition, func(tx *store.Tx) error {
		if err := r.enter(tx, tx.State().Readable(r.Self)); err != nil {
			return err
		}
		for _, upload := range uploads {
			if tx.Names(upload) {
				named = append(named, upload)
			}
		}
		return nil
	})
	return named, err
}
