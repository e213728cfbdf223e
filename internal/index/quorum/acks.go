package quorum

// A device notes how far each seat's disk had got, before it uses that seat's answer. See package acks.

import (
	"context"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/index/acks"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// ErrObjected is the ErrNoQuorum of a bucket whose seats have lost a version that a device has seen.
var ErrObjected = fmt.Errorf("%w (its laptops have lost changes, as when disks are put back from images)", ErrNoQuorum)

var errUnconfirmed = fmt.Errorf("%w (its laptops restarted while another was away, and may lack its last changes. Switch on all "+
	"devices of its owner and of guests who may write to it, or the laptops that `keyroute status` names)", ErrNoQuorum)

// bookkeeping is where a Directory notes answers.
type bookkeeping struct {
	book      *acks.Book // nil on a node that writes nothing
	successor roster.Hash
	era       func() int
}

// KeepAcks has answers noted in a book, under a successor or zero. era gives that of the member's keys. It must come before
// any request.
func (d *Directory) KeepAcks(book *acks.Book, successor roster.Hash, era func() int) {
	d.acks = bookkeeping{book: book, successor: successor, era: era}
}

// AcksKey names a partition in the book.
func (d *Directory) AcksKey(p uint16) acks.Key {
	return acks.Key{Successor: d.acks.successor, Partition: p}
}

// noteAcks fails if the round's answers must not be used.
func (r *run[Q, A]) noteAcks() (err error) {
	if r.acks.book == nil {
		return nil
	}
	commits := make([]uint64, len(r.current.Seats))
	for place, s := range r.current.Seats {
		c := r.contact(s.Key)
		if !r.has(c) {
			continue
		}
		commits[place] = c.reply.Head.Commit
		if r.Write && commits[place] == 0 { // a seat of release 0.6 names none
			commits[place] = seat.Whole
		}
	}
	if slices.Max(commits) == 0 {
		err = r.acks.book.Check(r.AcksKey(r.Partition), r.current.Config)
	} else {
		err = r.acks.book.Note(r.AcksKey(r.Partition), r.current.Config, commits, r.acks.era())
	}
	if err != nil {
		return fmt.Errorf("%w (%w)", ErrNoQuorum, err)
	}
	return nil
}

// Believe takes a host's chain, and returns the partition's latest epoch if that is to be believed. A device would
// otherwise promise itself to a branch that one laptop has made up.
func (d *Directory) Believe(ctx context.Context, p uint16, from identity.Key, chain seat.Chain) (seat.Config, bool) {
	d.learn(p, from, chain)
	e := d.epoch(p)
	return e.Config, d.confirm(ctx, e)
}

func (c *contact[A]) noteWait(head wire.Head) {
	c.waits = wire.Head{}
	if c.unready {
		c.waits.Unconfirmed, c.waits.Objector = head.Unconfirmed, head.Objector
	}
}

// unconfirmed returns why the bucket waits for its writers, if a seat has said that it does.
func (r *run[Q, A]) unconfirmed() error {
	for _, key := range r.current.Keys() {
		switch waits := r.contact(key).waits; {
		case waits.Objector != nil:
			return fmt.Errorf("%w. Device %s has seen them. To accept the older contents, stop that device, delete marks.cbor in its "+
				"directory, and start it", ErrObjected, waits.Objector.Short())
		case waits.Unconfirmed:
			return errUnconfirmed
		}
	}
	return nil
}
