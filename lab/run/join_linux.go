package run

// A laptop that joins is in the roster from the start, as admitting one takes its keeper's device and phrase. But it
// retires before any data is loaded, and is switched off. To the index and to the placement of blocks, taking that back
// is the same as being added.

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"
)

// gossipWait is how long a statement takes to reach every node, on unshaped lines.
const gossipWait = 10 * time.Second

// withholdJoiners takes away the laptops that will join.
func (l *Lab) withholdJoiners(ctx context.Context) error {
	if len(l.Plan.Joiners()) == 0 {
		return nil
	}
	var joiners []*Node
	for _, laptop := range l.Plan.Joiners() {
		if n := l.byDevice[laptop]; n != nil {
			joiners = append(joiners, n)
		}
	}
	err := Each(joiners, 8, func(n *Node) error { return n.Command(ctx, io.Discard, "host", "--retire") })
	if err != nil {
		return err
	}
	if err := sleep(ctx, gossipWait); err != nil {
		return err
	}
	_ = Each(joiners, 64, func(n *Node) error {
		n.Stop()
		return nil
	})
	return l.group.Barrier(ctx)
}

func (l *Lab) join(ctx context.Context, n *Node) error {
	if err := n.Start(); err != nil {
		return err
	}
	if err := l.AwaitReady(ctx, []*Node{n}); err != nil {
		return err
	}
	return n.Command(ctx, io.Discard, "host", "--no-retire")
}

// Command runs the program under test on a node's directory, as the laptop's owner would.
func (n *Node) Command(ctx context.Context, out io.Writer, args ...string) error {
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, n.lab.opts.Keyroute, append(args, "--dir", n.Dir)...) //nolint:gosec // the binary under test
	cmd.Stdout, cmd.Stderr = out, &complaint
	err := n.lab.spawner.start(cmd, n.Namespace)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return fmt.Errorf("%s: keyroute %s: %w\n%s", n.Name, strings.Join(args, " "), err, complaint.String())
	}
	return nil
}
