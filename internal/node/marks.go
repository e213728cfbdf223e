package node

import (
	"context"
	"path/filepath"
)

// marksFile holds the latest stamps that this device has written or read, below which it takes no answer.
const marksFile = "marks.cbor"

func (n *Node) recallMarks() {
	if err := n.Index.RecallMarks(filepath.Join(n.Dir, marksFile)); err != nil {
		n.Log.Warn("this device starts again to note which versions it has seen", "error", err)
	}
}

func (n *Node) keepMarks(ctx context.Context) error {
	n.Index.KeepMarks(ctx, filepath.Join(n.Dir, marksFile))
	return nil
}

func (n *Node) answerSummons(ctx context.Context) error {
	n.Index.AnswerSummons(ctx)
	return nil
}
