package autostart

import "os"

// installedVariable passes the installed program's path to the later releases that it runs.
const installedVariable = "KEYROUTE_INSTALLED"

// Installed is the path of the program that the user has installed. Only that one may start a node or be given to
// sudo: a later one came by a vote, lies in a user's directory, and is deleted by the next upgrade.
func Installed() (string, error) {
	program := os.Getenv(installedVariable)
	if program != "" {
		return program, nil
	}
	return os.Executable()
}

// NoteInstalled passes that path on to all programs that this one starts.
func NoteInstalled() error {
	program, err := Installed()
	if err != nil {
		return err
	}
	return os.Setenv(installedVariable, program)
}
