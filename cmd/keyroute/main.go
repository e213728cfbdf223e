// Keyroute is S3 storage on the donated laptops of a cooperative.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"keyroute.example/keyroute/mesh/identity"
)

// menu is the order in which the help lists the commands.
var menu = []struct{ title, names string }{
	{"Set up", "open join recover donate found invite ticket connect run stop service"},
	{"Store", "backup settings key bucket group device phrase usage history undo lend"},
	{"Decide", "members vouch home expel quota withdraw object settle upgrade leave"},
	{"On a donated laptop", "host retire"},
	{"Diagnose", "status doctor notices accept peers ping trace rescue selftest version"},
	{"Try out", "demo provision"},
}

var commands = map[string]func(group string) kong.Option{}

// register adds a command, which must be on the menu. Each command's file calls it from init.
func register(name, help string, command any) {
	commands[name] = func(group string) kong.Option { return kong.DynamicCommand(name, help, group, command) }
}

func commandOptions() (options []kong.Option) {
	for _, group := range menu {
		for name := range strings.FieldsSeq(group.names) {
			options = append(options, commands[name](group.title))
		}
	}
	return options
}

// dirFlag is embedded by every command that works on a node's directory.
type dirFlag struct {
	Dir string `help:"The node's directory." default:"${dir}" env:"KEYROUTE_DIR" type:"path"`

	group identity.Key // see groupFlag
}

func main() {
	// With no home directory, as under some service managers, this is ./keyroute.
	base, _ := os.UserConfigDir()
	defaultDir := filepath.Join(base, "keyroute")
	forward(os.Args[1:], defaultDir)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	var root struct{}
	parser := kong.Must(&root, append(commandOptions(),
		kong.Name("keyroute"),
		kong.Description("S3 storage on the donated laptops of a cooperative."),
		kong.Vars{"dir": defaultDir},
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)...)
	args := os.Args[1:]
	if len(args) == 0 || args[0] == "help" {
		args = append(args[min(1, len(args)):], "--help")
	}
	if args[0] == "--version" {
		args[0] = "version"
	}
	command, err := parser.Parse(args)
	if err == nil {
		err = checkNoneEmpty(command, args)
	}
	if err != nil {
		if asksForSettings(args) { // the shell is about to run what it prints, and must not go on with other settings
			fmt.Print(shellNamed("auto").Failure(os.Getenv))
		}
		parser.Fatalf("%v\nAdd --help to see how the command is used.", err)
	}
	parser.FatalIfErrorf(command.Run())
}

// checkNoneEmpty refuses an empty value, which is what a script's unset variable gives. A command would take it for
// one that was left out, and that often means every bucket, the member's own key, or another node's directory.
func checkNoneEmpty(command *kong.Context, args []string) error {
	for i, arg := range args {
		flag, value, joined := strings.Cut(arg, "=")
		switch {
		case arg == "--" && strings.HasSuffix(command.Command(), "<program>"): // the rest is another program's
			return nil
		case joined && value == "" && strings.HasPrefix(flag, "--"):
			return fmt.Errorf("%s is empty: give it a value, or leave it out", flag)
		case arg == "":
			return fmt.Errorf("the argument after %q is empty: give it a value, or leave it out", args[max(0, i-1)])
		}
	}
	return nil
}

// asksForSettings reports whether the first command that a line names is that one, even if the line cannot be parsed.
func asksForSettings(args []string) bool {
	for i, arg := range args {
		if commands[arg] != nil && (i == 0 || args[i-1] != "--dir" && args[i-1] != "--key") {
			return arg == "settings"
		}
	}
	return false
}
