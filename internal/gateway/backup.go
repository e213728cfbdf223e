package gateway

import (
	"net/http"

	"keyroute.example/keyroute/internal/backup"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
)

func (g *Gateway) openBackup(cfg Config, s3 http.Handler) {
	g.Backup = backup.New(backup.Config{
		Dir: cfg.Dir, Name: cfg.Settings.Name, Device: cfg.Secret.Key(), Member: cfg.Member,
		Store: g.Objects.For(object.Caller{AccessKey: backup.KeyID}),
		S3:    s3, Now: cfg.Now, Log: cfg.Log, History: undo.Deletions{Objects: g.Objects},
	})
}

type keyLookup = func(id string) (config.S3Key, error)

// withBackupKey adds restic's key to the member's.
func (g *Gateway) withBackupKey(keys keyLookup) keyLookup {
	return func(id string) (config.S3Key, error) {
		if id == backup.KeyID {
			return g.Backup.Key, nil
		}
		return keys(id)
	}
}
