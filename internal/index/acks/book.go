package acks

import (
	"bytes"
	"errors"
	"sync"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
)

// ErrForgotten refuses the answers of seats that a leap has left behind.
var ErrForgotten = errors.New("the laptops that answer have not heard that others went on without them")

// Key names a partition of the original index, or of a successor.
type Key struct {
	_         struct{} `cbor:",toarray"`
	Successor roster.Hash
	Partition uint16
}

// Book is safe for concurrent use. The zero value is that of a new device, and keeps its entries only in memory.
type Book struct {
	mu      sync.Mutex
	entries map[Key]Entry
	partial bool  // entries may have been lost
	file    *file // nil if there is none
}

// Entry returns what is noted of a partition.
func (b *Book) Entry(key Key) Entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.entry(key)
}

// entry needs b.mu.
func (b *Book) entry(key Key) Entry {
	e, noted := b.entries[key]
	if !noted && b.partial {
		e.Blind = seat.Whole
	}
	return e
}

// Check fails if the device must not use an epoch's answers.
func (b *Book) Check(key Key, epoch seat.Config) error {
	if !b.Entry(key).allows(epoch.Leaps) {
		return ErrForgotten
	}
	return nil
}

// Note is Check for answers that name the seats' commits, by seat. Once it returns nil, they are on the disk.
func (b *Book) Note(key Key, epoch seat.Config, commits []uint64, era int) error {
	_, err := b.change(key, func(e Entry) (Entry, error) {
		if !e.allows(epoch.Leaps) {
			return e, ErrForgotten
		}
		return e.note(epoch, commits, era), nil
	})
	return err
}

// Confirm agrees to the open leaps of an epoch that has been decided, if they have left none of the device's writes out.
func (b *Book) Confirm(key Key, epoch seat.Config) (Entry, error) {
	return b.change(key, func(e Entry) (Entry, error) {
		if !e.ConfirmsAll(epoch.Leaps) {
			return e, nil
		}
		return e.enter(epoch), nil
	})
}

// Disclaim notes that the device cannot speak for the writes of an epoch, or of any before it.
func (b *Book) Disclaim(key Key, epoch uint64) error {
	_, err := b.change(key, func(e Entry) (Entry, error) {
		e.Blind = max(e.Blind, epoch)
		return e, nil
	})
	return err
}

// change returns once the entry is on the disk. That may take a sync even if it stays as it was, as another call may only
// just have changed it.
func (b *Book) change(key Key, edit func(Entry) (Entry, error)) (Entry, error) {
	b.mu.Lock()
	before := b.entry(key)
	after, err := edit(before)
	if err != nil {
		b.mu.Unlock()
		return before, err
	}
	if !bytes.Equal(codec.Marshal(before), codec.Marshal(after)) {
		if b.entries == nil {
			b.entries = map[Key]Entry{}
		}
		b.entries[key] = after
		b.file.write(key, after)
	}
	file := b.file
	b.mu.Unlock()
	return after, file.sync(key)
}
