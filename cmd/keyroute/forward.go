package main

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/launch"
)

// forward hands a command to the release that its node has upgraded to. It returns if this program is to run it.
//
// A later release has commands and flags that this one cannot parse, so it looks only for the directory.
func forward(args []string, defaultDir string) {
	_ = autostart.NoteInstalled() // whatever needs the path asks again, and reports the failure
	// The first supervises later programs itself. The second must register the installed one, which stays where it is.
	if len(args) > 0 && (args[0] == "run" || args[0] == "service") {
		return
	}
	flag := dirFlag{Dir: kong.ExpandPath(cmp.Or(dirAmong(args), os.Getenv("KEYROUTE_DIR"), defaultDir))}
	if !launch.IsSuperseded(flag.Dir) {
		return
	}
	err := flag.AfterApply()
	if err == nil {
		err = launch.Forward(flag.Dir, args)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "The node has a later Keyroute, but this older one runs the command: %v.\n", err)
	}
}

func dirAmong(args []string) (dir string) {
	for i, arg := range args {
		value, joined := strings.CutPrefix(arg, "--dir=")
		switch {
		case arg == "--":
			return dir
		case joined:
			dir = value
		case arg == "--dir" && i+1 < len(args):
			dir = args[i+1]
		}
	}
	return dir
}
