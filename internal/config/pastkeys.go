package config

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keyroute.example/keyroute/internal/kept"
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
func readPastKeys(own kept.Folder) (p pastKeys, _ error) {
	note, err := own.Read(pastKeysFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return p, err
	}
	if json.Unmarshal(note, &p) != nil || p.Editions == nil {
		p = pastKeys{Editions: map[string][]string{}}
	}
	return p, nil
}

// notePastKeys takes a list that counts, or has counted.
func notePastKeys(own kept.Folder, list s3KeyList) error {
	p, err := readPastKeys(own)
	if err != nil || len(list.Keys) == 0 {
		return err
	}
	_, knowsEdition := p.Editions[list.Edition]
	known := len(p.Ever)
	for _, key := range list.Keys {
		if !knowsEdition {
			p.Editions[list.Edition] = append(p.Editions[list.Edition], fingerprint(key))
		}
		if !slices.Contains(p.Ever, fingerprint(key)) {
			p.Ever = append(p.Ever, fingerprint(key))
		}
	}
	if knowsEdition && known == len(p.Ever) {
		return nil
	}
	return own.Write(pastKeysFile, encodeJSON(p))
}

// keepList replaces the node's own list, and notes the one that it had.
func keepList(own kept.Folder, list s3KeyList) error {
	data, err := own.Read(S3KeysFile)
	if before, err := decodeS3KeyList(S3KeysFile, data, err); err == nil {
		_ = notePastKeys(own, before) // a failure must not hold up a removal
	}
	return own.Write(S3KeysFile, encodeJSON(list))
}
