package gateway

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/backup"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

func (g *Gateway) openBackup(cfg Config, s3 http.Handler) {
	g.Backup = backup.New(backup.Config{
		Dir: cfg.Dir, Name: cfg.Settings.Name, Device: cfg.Secret.Key(), Member: cfg.Member,
		Store: g.Rescue.For(object.Caller{AccessKey: backup.KeyID}),
		S3:    s3, Now: cfg.Now, Log: cfg.Log, History: undo.Deletions{Objects: g.Objects},
		LaptopsTime: g.timeOfBackups,
		CheckChoices: func() error {
			if err := cfg.AwaitKeys(); err != nil {
				return err
			}
			return nodestate.CheckOriginal(cfg.Dir)
		},
		IsRetired: func(repository string) bool {
			view := cfg.Roster.Current()
			return !slices.ContainsFunc(slices.Concat(view.Gateways(), view.Hosts()), func(d roster.Device) bool {
				return strings.HasPrefix(d.Key.String(), repository)
			})
		},
		IsRevoked: func(device identity.Key) bool {
			view := cfg.Roster.Current()
			_, wasAdmitted := view.Owner(device)
			_, isAdmitted := view.Device(device)
			return wasAdmitted && !isAdmitted
		},
	})
}

// timeOfBackups is the time by the clocks of the backups' seats.
func (g *Gateway) timeOfBackups(ctx context.Context) (time.Time, error) {
	past, err := g.Objects.Past(ctx, backup.Bucket)
	if err != nil {
		return time.Time{}, err
	}
	skew, err := past.Skew(ctx)
	return g.Objects.Now().Round(0).Add(skew.Ahead - skew.Behind), err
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
