package notice

import (
	"context"

	"keyroute.example/keyroute/internal/status"
)

// The script is always the same, and takes its arguments as text.
const script = `on run texts
display notification (item 2 of texts) with title "Keyroute" subtitle (item 1 of texts)
end run`

func showOnDesktop(ctx context.Context, need status.Need) error {
	return run(ctx, []string{"/usr/bin/osascript", "-e", script, "--", need.Title, need.Text}, need, "")
}
