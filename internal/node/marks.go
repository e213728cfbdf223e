package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"keyroute.example/keyroute/internal/index/acks"
)

// marksFile holds the latest stamps that this device has written or read, below which it takes no answer.
const marksFile = "marks.cbor"

// acksFile notes how far each laptop's disk had got when it last answered this device. See package acks.
const acksFile = "acks/book"

func (n *Node) recallMarks() {
	marks, book := filepath.Join(n.Dir, marksFile), filepath.Join(n.Dir, acksFile)
	err := n.Index.RecallMarks(marks)
	if _, missing := os.Stat(marks); err != nil || missing != nil { // its owner may have deleted it, to accept older answers
		err = errors.Join(err, acks.Spoil(book))
	}
	if err = errors.Join(err, n.Index.OpenAcks(book)); err != nil {
		n.Log.Warn("this device starts again to note which versions it has seen", "error", err)
	}
	n.closers = append(n.closers, n.Index.CloseAcks)
}

func (n *Node) keepMarks(ctx context.Context) error {
	n.Index.KeepMarks(ctx, filepath.Join(n.Dir, marksFile))
	return nil
}
