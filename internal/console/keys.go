package console

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/console/clientenv"
	"keyroute.example/keyroute/internal/shell"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/identity"
)

// Keys runs the commands for the S3 keys of one device's gateway.
type Keys struct {
	Dir   string
	Out   io.Writer
	Group identity.Key // whose buckets a new key opens, unless it is zero
}

func (k Keys) terminal() terminal { return newTerminal(k.Dir, k.Out) }

// Add makes a key for one application. An empty bucket means all of the member's.
func (k Keys) Add(label, bucket string, readOnly bool) error {
	terms := api.KeyTerms{Label: label, Bucket: bucket, ReadOnly: readOnly, Group: k.Group}
	return carryOut(context.Background(), k.terminal(), api.AddKey, terms, talk[api.KeyTerms, config.S3Key]{
		result: func(terms api.KeyTerms, key api.Done[config.S3Key]) {
			say(k.Out, "Made a key that %s, through this device only.\n\n  Access key: %s\n  Secret key: %s\n\n"+
				"For settings to paste, run: keyroute settings --key %s",
				reach(terms), key.Result.ID, key.Result.Secret, shell.Quote(label))
		},
	})
}

// errUnrecorded ends a removal that only this device knows of.
var errUnrecorded = errors.New("the key is refused here, but the laptops have not recorded its removal. They do once the " +
	"node runs and reaches them, from level 4. Until then, a disk image of this computer could bring the key back")

// Remove ends a key.
func (k Keys) Remove(name string) error {
	var unrecorded error
	how := talk[api.Key, api.KeyRemoved]{result: func(_ api.Key, done api.Done[api.KeyRemoved]) {
		if done.Result.Unconfirmed {
			unrecorded = errUnrecorded
			return
		}
		say(k.Out, "Removed %s.", name)
	}}
	if err := carryOut(context.Background(), k.terminal(), api.RemoveKey, api.Named{Name: name}, how); err != nil {
		return err
	}
	return unrecorded
}

// List prints the keys, without their secrets.
func (k Keys) List() error {
	keys, err := api.ListKeys.At(context.Background(), k.terminal().site, api.None{})
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(k.Out, 0, 0, 2, ' ', 0)
	say(table, "NAME\tACCESS KEY\tWHAT IT DOES")
	for _, key := range keys {
		say(table, "%s\t%s\t%s", status.Printable(cmp.Or(key.Label, "-")), status.Printable(key.ID),
			status.Printable(reach(key.KeyTerms)))
	}
	return table.Flush()
}

func reach(key api.KeyTerms) string {
	verb, buckets := "reads and writes", "every bucket"
	if key.ReadOnly {
		verb = "reads"
	}
	if key.Bucket != "" {
		buckets = "the bucket " + key.Bucket
	}
	if !key.Group.IsZero() {
		buckets += " of the group " + key.Group.Short()
	}
	return verb + " " + buckets
}

// Settings prints the commands with which the aws cli, rclone and restic reach this device's gateway, whether or not
// its node is running. An empty name means the member's own key. If it fails, it prints commands that fail.
func (k Keys) Settings(ctx context.Context, name string, shell clientenv.Shell) error {
	var script string
	found, err := k.gateway(ctx, name)
	if err == nil {
		script, err = shell.Script(found, os.Getenv)
	}
	if err != nil {
		script = shell.Failure(os.Getenv)
	}
	_, writing := io.WriteString(k.Out, script)
	return cmp.Or(err, writing)
}

func (k Keys) gateway(ctx context.Context, name string) (clientenv.Gateway, error) {
	found, err := api.FindGateway.At(ctx, k.terminal().site, api.Named{Name: name})
	g := clientenv.Gateway{Endpoint: found.Endpoint, Key: found.Key}
	if err == nil {
		g.Wide, _ = clientenv.WriteWide(k.Dir) // a full disk must not keep a member from their files
	}
	if found.Certificate != nil {
		g.Trust = clientenv.Trusting(filepath.Join(k.Dir, "trust"), found.Certificate)
	}
	return g, err
}
