package autostart

import "os"

// serviceVariable tells a program that a service manager has started it. An installed 0.5 would refuse a flag.
const serviceVariable = "KEYROUTE_SERVICE"

// Interrupted is what a program ends with after a signal. A service manager leaves a node stopped that has ended with 0,
// which is right only after `keyroute stop`: a signal may come from a program that frees memory.
func Interrupted() error {
	if os.Getenv(serviceVariable) == "" {
		return nil
	}
	return errInterrupted{}
}

type errInterrupted struct{}

func (errInterrupted) Error() string { return "a signal has stopped the service" }
func (errInterrupted) ExitCode() int { return 75 }
