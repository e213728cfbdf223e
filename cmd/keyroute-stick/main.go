// Keyroute-stick is the screen of the USB stick's system, which starts it. It is of no use elsewhere.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"

	"keyroute.example/keyroute/internal/claim"
	"keyroute.example/keyroute/internal/stick"
)

func main() {
	laptop := stick.Machine{Screen: stick.NewScreen(os.Stdin, os.Stdout), Root: "/", Exec: stick.Exec, IsOnline: isOnline}
	ctx := context.Background()
	var err error
	switch args := os.Args[1:]; {
	case len(args) == 2 && args[0] == "install":
		err = laptop.Install(ctx, args[1])
	case len(args) == 2 && args[0] == "serve":
		signal.Notify(make(chan os.Signal, 1), os.Interrupt) // Ctrl-C is for the command that the keeper has typed
		err = laptop.Serve(ctx, args[1])
	default:
		fmt.Fprintln(os.Stderr, "usage: keyroute-stick install CHECKSUM | serve NAME")
		os.Exit(2)
	}
	if err != nil {
		_, _ = laptop.Ask(ctx, "This has FAILED: "+err.Error()+".", "Press Enter to begin again.")
		os.Exit(1)
	}
}

func isOnline() bool {
	networks, _ := claim.HomeNetworks() // the screen then offers Wi-Fi, which says what is wrong
	return len(networks) > 0
}
