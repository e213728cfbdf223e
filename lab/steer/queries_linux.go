package steer

// What a program on the first machine cannot see for itself of the nodes on the others.

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"keyroute.example/keyroute/lab/run"
)

// A query says what it has found of one node. Its text is the action's.
type query func(ctx context.Context, n *run.Node, text string) []string

var queries = map[string]query{"seats": seats, "blocks": blocks, "search": search}

func (h *held) ask(ctx context.Context, a Action, q query) (map[string][]string, error) {
	nodes, _, err := h.resolve(a.On)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	found := map[string][]string{}
	return found, run.Each(nodes, 16, func(n *run.Node) error {
		answer := q(ctx, n, a.Text)
		mu.Lock()
		defer mu.Unlock()
		found[n.Name] = answer
		return nil
	})
}

// seats gives the node's answer to /v1/seats, or nothing if it is silent.
func seats(ctx context.Context, n *run.Node, _ string) []string {
	if n.State() != run.Awake {
		return nil
	}
	reply, err := n.Seats(ctx)
	if err != nil {
		return nil
	}
	return []string{string(reply)}
}

// blocks names the files of the node's blocks and spare copies, relative to its directory.
func blocks(_ context.Context, n *run.Node, _ string) []string {
	required, _ := fs.Glob(os.DirFS(n.Dir), "blocks/??/*-*")
	spare, _ := fs.Glob(os.DirFS(n.Dir), "spares/??/*-*")
	return append(required, spare...)
}

// search names the node's files, its log among them, that have the text in their names or contents.
func search(_ context.Context, n *run.Node, text string) (found []string) {
	for _, root := range []string{n.Dir, n.Log} {
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() { // a running node may remove files
				data, _ := os.ReadFile(path)
				if bytes.Contains(data, []byte(text)) || strings.Contains(path, text) {
					found = append(found, path)
				}
			}
			return nil
		})
	}
	return found
}

// attack plays the workload's attacks, and says what they got away with.
func (h *held) attack(ctx context.Context) (map[string][]string, error) {
	violations, err := h.PlayAttacks(ctx)
	found := map[string][]string{}
	for _, v := range violations {
		found[v.Kind] = append(found[v.Kind], v.Detail)
	}
	return found, err
}
