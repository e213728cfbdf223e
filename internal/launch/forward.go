package launch

import (
	"os"

	"keyroute.example/keyroute/internal/release"
)

// installedVariable tells a later program which one has handed it a command.
const installedVariable = "KEYROUTE_INSTALLED"

// Installed is the path of the program that the user has installed. Only that one may start a node or be given to
// sudo: a later one came by a vote, lies in a user's directory, and is deleted by the next upgrade.
func Installed() (string, error) {
	path := os.Getenv(installedVariable)
	if path != "" {
		return path, nil
	}
	return os.Executable()
}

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
	installed, err := Installed()
	if err != nil {
		return err
	}
	if err := os.Setenv(installedVariable, installed); err != nil {
		return err
	}
	return become(program, args)
}
