package pages

import (
	"os"

	"keyroute.example/keyroute/internal/safefile"
)

type systemFile struct{ *os.File }

func (f systemFile) Sync() error { return safefile.SyncData(f.File) }
