package store

// A seat that alone has a record must be able to show that it was properly written. The records of earlier epochs are on
// all the seats, and so are most others within moments. So a seat keeps only the proofs of its latest writes in the present
// epoch, in a ring. They are no part of any digest, and mending drops them.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

// proofsTable has the epoch and its number of proofs under the partition alone. Under each slot it has how many stamps
// the proof is for, their tie-breaks, and the proof.
var proofsTable = []byte("proofs1")

// keptProofs covers a few seconds of the busiest bucket, whose writes share proofs. The ring then takes about a megabyte.
const keptProofs = 1024

const wordSize = 8

// provenCount is how many proofs have been stored in the present epoch.
func (t *Tx) provenCount() uint64 {
	head := t.lookup(proofsTable, t.key())
	if head == nil || binary.BigEndian.Uint64(head) != t.state.Config.Epoch {
		return 0
	}
	return binary.BigEndian.Uint64(head[wordSize:])
}

// KeepProof stores the proof of the records with these stamps, in the place of the oldest.
func (t *Tx) KeepProof(stamps []record.Stamp, proof []byte) {
	count, value := t.provenCount(), words(uint64(len(stamps)))
	for _, stamp := range stamps {
		value = binary.BigEndian.AppendUint64(value, stamp.Tie)
	}
	t.set(proofsTable, t.key(words(count%keptProofs)), append(value, proof...))
	t.set(proofsTable, t.key(), words(t.state.Config.Epoch, count+1))
}

// Proofs returns the latest proof of each stamp that has one in the present epoch, until they have the given bytes.
func (t *Tx) Proofs(stamps []record.Stamp, budget int) (proofs [][]byte) {
	wanted := map[uint64]bool{}
	for _, stamp := range stamps {
		wanted[stamp.Tie] = true
	}
	count := t.provenCount()
	for number := count; number > count-min(count, keptProofs) && budget > 0 && len(wanted) > 0; number-- {
		value := t.lookup(proofsTable, t.key(words((number-1)%keptProofs)))
		end := wordSize * (1 + binary.BigEndian.Uint64(value))
		before := len(wanted)
		for tie := range slices.Chunk(value[wordSize:end], wordSize) {
			delete(wanted, binary.BigEndian.Uint64(tie))
		}
		if len(wanted) < before {
			proofs, budget = append(proofs, bytes.Clone(value[end:])), budget-len(value)
		}
	}
	return proofs
}

// dropProofs empties the ring.
func (t *Tx) dropProofs() {
	for rest := range t.scan(proofsTable, t.key(), nil) {
		t.set(proofsTable, t.key(rest), nil)
	}
}

// Has reports whether the record with this print is the name's current one, or is kept.
func (t *Tx) Has(key record.Key, stamp record.Stamp, printed record.Print) bool {
	if held := t.Get(key); held.Stamp == stamp && record.PrintOf(held.Body) == printed {
		return true
	}
	sought := record.NameStamp{Name: key.Name, Stamp: stamp}
	for kept := range t.past(key.Bucket, sought) {
		if kept.NameStamp != sought {
			break
		}
		if record.PrintOf(kept.Item().Body) == printed {
			return true
		}
	}
	return false
}
