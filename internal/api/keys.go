package api

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// These manage the S3 keys of one device's gateway, which sees each change at its next request.
var (
	// ListKeys lists the keys, without their secrets.
	ListKeys = question("/v1/keys", control.Everything, (*desk).listKeys)
	// AddKey makes a key for one application.
	AddKey = action("/v1/key/add", control.Everything, (*desk).planKey, (*desk).addKey)
	// RemoveKey ends a key, which is named by its label or its ID.
	RemoveKey = action("/v1/key/remove", control.Everything, (*desk).planKeyRemoval, (*desk).removeKey)
)

// defaultKey labels the S3 key that set-up makes.
const defaultKey = "default"

var bucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// KeyTerms is what an S3 key is called, and what it opens.
type KeyTerms struct {
	Label    string       `json:"label"`
	Bucket   string       `json:"bucket,omitempty"` // empty for all of the member's
	ReadOnly bool         `json:"read_only,omitempty"`
	Group    identity.Key `json:"group,omitzero"` // whose buckets it opens, in place of the member's own
}

// Key is an S3 key without its secret.
type Key struct {
	KeyTerms
	ID string `json:"id"`
}

func keyOf(key config.S3Key) Key {
	return Key{ID: key.ID, KeyTerms: KeyTerms{Label: key.Label, Bucket: key.Bucket, ReadOnly: key.ReadOnly, Group: key.Group}}
}

func (d *desk) loadKeys() ([]config.S3Key, error) {
	if _, err := config.Load(d.site.Dir); err != nil {
		return nil, err
	}
	if _, err := d.me(); err != nil {
		return nil, err
	}
	return config.S3Keys(d.site.Dir)
}

// editKeys changes the keys under the directory's lock, so that no other change is undone.
func (d *desk) editKeys(change func([]config.S3Key) ([]config.S3Key, error)) error {
	return config.Edit(d.site.Dir, func() error {
		keys, err := config.S3Keys(d.site.Dir)
		if err == nil {
			keys, err = change(keys)
		}
		if err != nil {
			return err
		}
		return config.SaveS3Keys(d.site.Dir, keys)
	})
}

func findKey(keys []config.S3Key, name string) (int, error) {
	i := slices.IndexFunc(keys, func(key config.S3Key) bool { return key.Label == name || key.ID == name })
	if i < 0 || name == "" { // a key need not have a label
		return 0, fmt.Errorf("there is no S3 key %q: `keyroute key list` lists them, and `keyroute key add` makes one",
			name)
	}
	return i, nil
}

func (d *desk) listKeys(context.Context, None) (list []Key, _ error) {
	keys, err := d.loadKeys()
	for _, key := range keys {
		list = append(list, keyOf(key))
	}
	return list, err
}

func (d *desk) planKey(_ context.Context, terms KeyTerms) (KeyTerms, error) {
	if err := statement.CheckName(terms.Label); err != nil {
		return terms, err
	}
	if terms.Bucket != "" && !bucketName.MatchString(terms.Bucket) {
		return terms, fmt.Errorf("%q is not a bucket's name: use 3 to 63 lower-case letters, digits, dots and hyphens",
			terms.Bucket)
	}
	keys, err := d.loadKeys()
	if err != nil {
		return terms, err
	}
	return terms, checkLabelFree(keys, terms.Label)
}

func checkLabelFree(keys []config.S3Key, label string) error {
	if _, err := findKey(keys, label); err == nil {
		return fmt.Errorf("there is an S3 key %q already: choose another name, or remove it with `keyroute key remove`",
			label)
	}
	return nil
}

func (d *desk) addKey(_ context.Context, terms KeyTerms) (config.S3Key, error) {
	key := config.NewS3Key(terms.Label)
	key.Bucket = terms.Bucket
	key.ReadOnly = terms.ReadOnly
	key.Group = terms.Group
	return key, d.editKeys(func(keys []config.S3Key) ([]config.S3Key, error) {
		return append(keys, key), checkLabelFree(keys, key.Label) // another command may have been quicker
	})
}

func (d *desk) planKeyRemoval(_ context.Context, which Named) (Key, error) {
	keys, err := d.loadKeys()
	if err != nil {
		return Key{}, err
	}
	i, err := findKey(keys, which.Name)
	if err != nil {
		return Key{}, err
	}
	return keyOf(keys[i]), nil
}

// KeyRemoved is the result of RemoveKey. The key has ended either way.
type KeyRemoved struct {
	// Unconfirmed says that the laptops do not know yet. Until they do, a disk image can bring it back.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

func (d *desk) removeKey(ctx context.Context, key Key) (KeyRemoved, error) {
	err := d.editKeys(func(keys []config.S3Key) ([]config.S3Key, error) {
		return slices.DeleteFunc(keys, func(other config.S3Key) bool { return keyOf(other) == key }), nil
	})
	if err != nil {
		return KeyRemoved{}, err
	}
	_, unheard := control.StoreChoices.At(ctx, d.site, None{})
	return KeyRemoved{Unconfirmed: unheard != nil}, nil
}
