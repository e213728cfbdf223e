package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// recordOverhead is about what a record's key, stamp and place in a page take.
const recordOverhead = 64

// keptOverhead is about what a kept item's entry in versionsTable takes.
const keptOverhead = 96

// Cost is the bytes that an item counts for. A release note, which expires, counts for none.
func Cost(item record.Item) int64 {
	if len(item.Body) == 0 {
		return 0
	}
	if item.Key.IsKept() {
		return int64(len(item.Body)) + recordOverhead + keptOverhead
	}
	return int64(len(item.Body)) + recordOverhead
}

// Account is what an item is charged to: the bucket's owner, or for a tombstone its writer's Deletions. So
// tombstones take no room from objects, and a guest's take none from the owner. The first releases charged
// theirs to the owner, where they stay until they expire.
// A kept item is charged to its writer's History.
func Account(item record.Item, signed record.Signed) identity.Key {
	if item.Key.IsKept() {
		return History(signed.Writer)
	}
	if signed.Record.Entry.Deleted && item.Key.Name != record.PolicyName && !record.IsFirstFormat(item.Body) {
		return Deletions(signed.Writer)
	}
	return signed.Owner()
}

// Deletions is the account of the tombstones that a member has written.
func Deletions(member identity.Key) identity.Key {
	return sha256.Sum256(append([]byte("keyroute deletions "), member[:]...))
}

// History is the account of the kept records that a member once wrote.
func History(member identity.Key) identity.Key {
	return sha256.Sum256(append([]byte("keyroute history "), member[:]...))
}

// Undoing is the account of the current and kept records with which a member has put earlier versions back. They count
// in their usual accounts too.
func Undoing(member identity.Key) identity.Key {
	return sha256.Sum256(append([]byte("keyroute undoing "), member[:]...))
}

// UndoingOn is the part of that which one device has written.
func UndoingOn(member identity.Key, device record.Tag) identity.Key {
	return sha256.Sum256(slices.Concat([]byte("keyroute undoing "), member[:], device[:]))
}

// Guests is the part of an owner's account that guests have written. It may fall short, as releases up to 0.3 did not keep it.
func Guests(owner identity.Key) identity.Key {
	return sha256.Sum256(append([]byte("keyroute guests "), owner[:]...))
}

// Usage is the cost of all the records in an account, in every partition of this store.
func (t *Tx) Usage(owner identity.Key) int64 {
	n, _ := binary.Varint(t.lookup(usageTable, owner[:]))
	return n
}

func (t *Tx) chargeFor(item record.Item, signed record.Signed, bytes int64) {
	account := Account(item, signed)
	if t.charge(account, bytes); signed.Permit != nil && account == signed.Owner() {
		t.charge(Guests(account), bytes)
	}
	if signed.Record.Undoes {
		t.charge(Undoing(signed.Writer), bytes)
		t.charge(UndoingOn(signed.Writer, signed.Record.By), bytes)
	}
}

func (t *Tx) charge(owner identity.Key, bytes int64) {
	if bytes == 0 {
		return
	}
	var value []byte
	if total := t.Usage(owner) + bytes; total > 0 {
		value = binary.AppendVarint(nil, total)
	}
	t.set(usageTable, owner[:], value)
}
