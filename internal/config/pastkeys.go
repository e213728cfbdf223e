package config

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keyroute.example/keyroute/internal/nodestate"
)

// pastKeysFile is kept apart from the list, as release 0.5 refuses any further field in that.
const pastKeysFile = S3KeysFile + "-past"

// pastKeys has the fingerprints of the S3 keys that a device has had. It lets a list of any age or date remove keys,
// and bring none back.
type pastKeys struct {
	Ever     []string            `json:"ever"`
	Editions map[string][]string `json:"editions"` // the keys with which each began
}

func fingerprint(k S3Key) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q%q", k.ID, k.Secret)))
}

// readPastKeys gives nothing for a note that is missing or damaged. Editions and dates then count alone.
func readPastKeys(own nodestate.Folder) (p pastKeys, _ error) {
	note, err := own.Read(pastKeysFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return p, err
	}
	if json.Unmarshal(note, &p) != nil || p.Editions == nil {
		p = pastKeys{Editions: map[string][]string{}}
	}
	return p, nil
}

// keepList replaces the node's own list. It first notes the keys that have counted so far, and those with which a new
// edition begins. A failure to note them must not hold up a removal.
func keepList(own nodestate.Folder, list s3KeyList) error {
	data, err := own.Read(S3KeysFile)
	before, err := decodeS3KeyList(S3KeysFile, data, err)
	if past, unread := readPastKeys(own); err == nil && unread == nil {
		past.Ever = slices.Compact(slices.Sorted(slices.Values(append(past.Ever, fingerprints(before.Keys)...))))
		if list.Edition != before.Edition {
			past.Editions[list.Edition] = fingerprints(list.Keys)
		}
		_ = own.Write(pastKeysFile, encodeJSON(past))
	}
	return own.Write(S3KeysFile, encodeJSON(list))
}

func fingerprints(keys []S3Key) (all []string) {
	for _, key := range keys {
		all = append(all, fingerprint(key))
	}
	return all
}
