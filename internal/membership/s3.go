package membership

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/shell"
)

// defaultKey labels the S3 key that set-up makes.
const defaultKey = "default"

// Keys manages the S3 keys of one device's gateway, which sees each change at its next request.
type Keys struct {
	Dir string
	Out io.Writer
}

func (k Keys) load() ([]config.S3Key, error) {
	if _, err := config.Load(k.Dir); err != nil {
		return nil, err
	}
	if _, err := config.MemberSecret(k.Dir); err != nil {
		return nil, err
	}
	return config.S3Keys(k.Dir)
}

// edit changes the keys under the directory's lock, so that no other command's change is undone.
func (k Keys) edit(change func([]config.S3Key) ([]config.S3Key, error)) error {
	if _, err := k.load(); err != nil {
		return err
	}
	return config.Edit(k.Dir, func() error {
		keys, err := config.S3Keys(k.Dir)
		if err == nil {
			keys, err = change(keys)
		}
		if err != nil {
			return err
		}
		return config.SaveS3Keys(k.Dir, keys)
	})
}

func findKey(keys []config.S3Key, name string) (int, error) {
	i := slices.IndexFunc(keys, func(key config.S3Key) bool { return key.Label == name || key.ID == name })
	if i < 0 {
		return 0, fmt.Errorf("there is no S3 key %q: `keyroute key list` lists them, and `keyroute key add` makes one", name)
	}
	return i, nil
}

// Add makes a key for one application. An empty bucket means all of the member's.
func (k Keys) Add(label, bucket string, readOnly bool) error {
	if err := statement.CheckName(label); err != nil {
		return err
	}
	if bucket != "" && !bucketName.MatchString(bucket) {
		return fmt.Errorf("%q is not a bucket's name: use 3 to 63 lower-case letters, digits, dots and hyphens", bucket)
	}
	key := config.NewS3Key(label)
	key.Bucket, key.ReadOnly = bucket, readOnly
	err := k.edit(func(keys []config.S3Key) ([]config.S3Key, error) {
		if _, err := findKey(keys, label); err == nil {
			return nil, fmt.Errorf("there is an S3 key %q already: choose another name, or remove it with `keyroute key remove`", label)
		}
		return append(keys, key), nil
	})
	if err != nil {
		return err
	}
	say(k.Out, "Made a key that %s, through this device only.\n\n  Access key: %s\n  Secret key: %s\n\n"+
		"For settings to paste, run: keyroute settings --key %s", reach(key), key.ID, key.Secret, shell.Quote(label))
	return nil
}

// Remove ends a key.
func (k Keys) Remove(name string) error {
	err := k.edit(func(keys []config.S3Key) ([]config.S3Key, error) {
		i, err := findKey(keys, name)
		if err != nil {
			return nil, err
		}
		return slices.Delete(keys, i, i+1), nil
	})
	if err != nil {
		return err
	}
	say(k.Out, "Removed %s.", name)
	return nil
}

// List prints the keys, without their secrets.
func (k Keys) List() error {
	keys, err := k.load()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(k.Out, 0, 0, 2, ' ', 0)
	say(table, "NAME\tACCESS KEY\tWHAT IT DOES")
	for _, key := range keys {
		say(table, "%s\t%s\t%s", cmp.Or(key.Label, "-"), key.ID, reach(key))
	}
	return table.Flush()
}

func reach(key config.S3Key) string {
	verb, buckets := "reads and writes", "every bucket"
	if key.ReadOnly {
		verb = "reads"
	}
	if key.Bucket != "" {
		buckets = "the bucket " + key.Bucket
	}
	return verb + " " + buckets
}

var bucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
