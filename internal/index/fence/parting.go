package fence

// To the other hosts a restart is like a short sleep, so it need not cause a doubt. After a reboot it must: the clock may
// have started again from where it stopped.

import (
	"maps"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
)

const partingNote = "parting"

// parting is what a run was sure of when it was stopped.
type parting struct {
	_     struct{} `cbor:",toarray"`
	Run   seat.Boot
	Touch int64 // in Unix milliseconds
	Sure  wire.PartitionSet
	Known wire.Rescues
}

// Depart precedes a clean stop.
func (f *Fence) Depart() {
	f.mu.Lock()
	f.checkTouch()
	last := parting{Run: f.Self.Boot, Touch: time.Now().Add(-age(f.touch)).UnixMilli(), Sure: f.sure, Known: maps.Clone(f.known)}
	f.mu.Unlock()
	if last.Sure != (wire.PartitionSet{}) && !f.Removed() && !f.Ailing() {
		_ = f.Store.Remember(partingNote, last) // or the next run doubts
	}
}

// resume carries on from the last run, if that was stopped since the system started.
func (f *Fence) resume() {
	var last parting
	if f.Store.Recall(partingNote, &last) && f.Store.Resumes(last.Run) && maps.Equal(last.Known, f.known) {
		f.touch, f.sure = time.Now().Add(-age(time.UnixMilli(last.Touch))), last.Sure
	}
}
