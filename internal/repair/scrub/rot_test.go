package scrub

import (
	"testing"

	"keyroute.example/keyroute/internal/block"
)

func TestDamageHastensOnePassAndRelapsesGiveTheDiskUp(t *testing.T) {
	const usual = 1.0 / 43200
	var r Rot
	for seq := range uint32(100) {
		if r.Note(block.Ref{ID: block.ID{Seq: seq}}) {
			t.Fatal("a disk was given up before it had been mended")
		}
	}
	read := 0.0
	for part := r.Pace(usual); part > usual; part = r.Pace(usual) {
		read += part
	}
	if read < 1 || read > 1.01 {
		t.Fatalf("%.3f of the disk was read in haste", read)
	}
	for seq := range uint32(maxRelapses) {
		if r.Note(block.Ref{ID: block.ID{Seq: seq}}) != (seq == maxRelapses-1) {
			t.Fatalf("wrong judgement at relapse %d", seq+1)
		}
	}
}

func TestAfterItsRelapsesADiskIsNotGivenUpForEveryNewFind(t *testing.T) {
	var r Rot
	for n := range maxRelapses + 1 {
		if given := r.Note(block.Ref{}); given != (n == maxRelapses) {
			t.Fatalf("after %d relapses, given up: %v", n, given)
		}
	}
	if r.Note(block.Ref{Volume: 1}) {
		t.Error("one new damaged block gave the disk up again")
	}
}
