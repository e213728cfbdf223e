package s3

import (
	"io/fs"
	"testing"

	"keyroute.example/keyroute/internal/config"
)

func TestKeysThatCannotBeReadAreAnOutage(t *testing.T) {
	unreadable := func(string) (config.S3Key, error) { return config.S3Key{}, fs.ErrPermission }
	equal(t, "status", record(New(Config{Keys: unreadable}), signedPut(t, "x")).Code, 503)
}
