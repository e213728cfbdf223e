package indextest

import "keyroute.example/keyroute/internal/index"

// BeforePut returns an edit that passes hook each record, between its reservation and its put.
func BeforePut(edit index.Edit, hook func(*index.Record) error) index.Edit {
	next := edit.Next
	edit.Next = func(reserved index.Reservation) (index.Record, uint64, error) {
		r, generation, err := next(reserved)
		if err == nil {
			err = hook(&r)
		}
		return r, generation, err
	}
	return edit
}
