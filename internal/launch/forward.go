package launch

import (
	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/release"
)

// IsSuperseded reports whether the directory's node has upgraded to a later release than this program.
func IsSuperseded(dir string) bool {
	return release.ShelfOf(dir).InUse().Version.After(release.Running())
}

// Forward hands a command to the node's own program, and exits as that does. It returns only if it cannot.
func Forward(dir string, args []string) error {
	program, err := laterProgram(dir, release.ShelfOf(dir).InUse())
	if program == "" {
		return err
	}
	if err := checkForward(dir); err != nil {
		return err
	}
	if err := autostart.NoteInstalled(); err != nil {
		return err
	}
	return become(program, args)
}
