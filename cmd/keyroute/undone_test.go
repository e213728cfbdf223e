package main

import (
	"io"
	"testing"

	"keyroute.example/keyroute/internal/object/undo"
)

func TestAnUndoFailsUnlessAllIsAsItWas(t *testing.T) {
	t.Parallel()
	all := map[undo.Action]*undo.Tally{undo.Undelete: {Objects: 29}}
	if err := new(undoCmd).printUndone(io.Discard, undo.Request{}, undo.Plan{Objects: all}); err != nil {
		t.Error(err)
	}
	for _, done := range []undo.Plan{
		{Objects: all, Unshown: undo.Tally{Objects: 1}},
		{Objects: all, Earlier: undo.Tally{Objects: 1}},
		{Objects: all, Unseen: undo.Tally{Objects: 1}},
		{Objects: all, BucketChanged: true},
	} {
		if new(undoCmd).printUndone(io.Discard, undo.Request{}, done) == nil {
			t.Errorf("it succeeds after %+v", done)
		}
	}
}
