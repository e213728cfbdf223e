package config

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// DeviceFile holds the key that names the node.
	DeviceFile = "device.key"
	// MemberFile holds the member's key, on their own devices.
	MemberFile   = "member.key"
	secretPrefix = "keyroute-secret-1:"
)

// DeviceSecret reads the key that names this node. The error wraps fs.ErrNotExist if there is none.
func DeviceSecret(dir string) (identity.Secret, error) {
	return readSecret(dir, DeviceFile, "has no device key: "+setUpAdvice)
}

// MemberSecret reads the key of the member who owns this device. The error wraps fs.ErrNotExist
// on a donated laptop, which never holds one.
func MemberSecret(dir string) (identity.Secret, error) {
	return readSecret(dir, MemberFile,
		"holds no member's key: do this on one of your own devices, not on a donated laptop")
}

// SaveDeviceSecret stores the device's key. It refuses to replace a different one.
func SaveDeviceSecret(dir string, s identity.Secret) error { return writeSecret(dir, DeviceFile, s) }

// SaveMemberSecret stores the member's key. It refuses to replace a different one.
func SaveMemberSecret(dir string, s identity.Secret) error { return writeSecret(dir, MemberFile, s) }

func readSecret(dir, name, advice string) (identity.Secret, error) {
	path, err := nodestate.In(dir).Find(name)
	if err != nil {
		return identity.Secret{}, err
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return identity.Secret{}, missing(dir + " " + advice)
	} else if err != nil {
		return identity.Secret{}, err
	}
	// The public half is stored too, so that a flipped digit cannot pass for another key.
	digits, ok := bytes.CutPrefix(bytes.TrimSpace(data), []byte(secretPrefix))
	raw, err := hex.AppendDecode(nil, digits)
	if ok && err == nil && len(raw) == 64 {
		if s := identity.FromSeed([32]byte(raw)); s.Key() == identity.Key(raw[32:]) {
			return s, nil
		}
	}
	return identity.Secret{}, fmt.Errorf("%s is damaged: restore it from a copy, or set this device up again in a "+
		"new directory", path)
}

func writeSecret(dir, name string, s identity.Secret) error {
	switch old, err := readSecret(dir, name, ""); {
	case err == nil && old.Key() == s.Key():
		return nil
	case err == nil:
		return fmt.Errorf("%s already holds another key, and is left alone: choose another directory with --dir", dir)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return nodestate.In(dir).Write(name, fmt.Appendf(nil, "%s%x%s\n", secretPrefix, s.Seed(), s.Key()))
}
