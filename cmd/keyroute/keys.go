package main

import (
	"context"
	"os"
	"runtime"

	"keyroute.example/keyroute/internal/console"
	"keyroute.example/keyroute/internal/console/clientenv"
)

func init() {
	register("settings", "Print settings for the aws cli, rclone and restic.", &settingsCmd{})
	register("key", "List, add and remove this device's S3 keys.", &keyCmd{})
}

func (f dirFlag) keys() console.Keys { return console.Keys{Dir: f.Dir, Out: os.Stdout, Group: f.group} }

type settingsCmd struct {
	dirFlag
	Key   string `help:"The S3 key to use. The default is your own, which opens every bucket." placeholder:"NAME"`
	Shell string `enum:"auto,sh,powershell" default:"auto" help:"The shell to write for: sh or powershell."`
}

func (*settingsCmd) Help() string {
	return "To apply them, run `eval \"$(keyroute settings)\"`, " +
		"or in PowerShell `keyroute settings | Out-String | iex`."
}

func (c *settingsCmd) Run(ctx context.Context) error {
	return c.keys().Settings(ctx, c.Key, shellNamed(c.Shell))
}

func shellNamed(name string) clientenv.Shell {
	if name == "powershell" || (name == "auto" && runtime.GOOS == "windows") {
		return clientenv.PowerShell
	}
	return clientenv.POSIX
}

type keyCmd struct {
	List   keyListCmd   `cmd:"" default:"withargs" help:"List the keys."`
	Add    keyAddCmd    `cmd:"" help:"Make a key for one application."`
	Remove keyRemoveCmd `cmd:"" help:"End a key."`
}

type keyListCmd struct{ dirFlag }

func (c *keyListCmd) Run() error { return c.keys().List() }

type keyAddCmd struct {
	dirFlag
	groupFlag
	Name       string `arg:"" help:"A name for the key, such as the application's."`
	Bucket     string `xor:"reach" required:"" help:"The one bucket that it opens."`
	AllBuckets bool   `xor:"reach" required:"" help:"Let it open every bucket."`
	ReadOnly   bool   `help:"Let it read, but not write or delete."`
}

func (c *keyAddCmd) Run() error { return c.keys().Add(c.Name, c.Bucket, c.ReadOnly) }

type keyRemoveCmd struct {
	dirFlag
	Name string `arg:"" help:"The key's name or access key."`
}

func (c *keyRemoveCmd) Run() error { return c.keys().Remove(c.Name) }
