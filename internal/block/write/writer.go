// Package write gets a gateway's blocks into two homes.
package write

import (
	"log/slog"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// placementMemory is how many objects' volumes are remembered for their later parts.
	placementMemory = 256
)

// Config configures a Writer.
type Config struct {
	Endpoint rpc.Endpoint
	Roster   roster.Source
	Secret   identity.Secret
	Log      *slog.Logger
	Events   block.Events
}

// Writer stores a gateway's blocks.
type Writer struct {
	cfg        Config
	contacts   *contact.Book
	placements *lru.Cache[block.UploadID, *spread]
	passing    passing

	mu     sync.Mutex
	recent recent
	turns  map[uint16]int // objects of backups so far, by partition
}

// New makes a writer.
func New(cfg Config) *Writer {
	cfg.Log = orDiscard(cfg.Log)
	c := &Writer{cfg: cfg, turns: map[uint16]int{}, contacts: contact.New(cfg.Endpoint, cfg.Log)}
	c.placements, _ = lru.New[block.UploadID, *spread](placementMemory) // fails only for a size below one
	return c
}

func (c *Writer) count(event string) { c.cfg.Events.Count(event) }
