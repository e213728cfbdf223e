// Package gateway joins the parts that serve S3 on a member's own device.
package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/backup"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/gateway/port"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle/sweep"
	"keyroute.example/keyroute/internal/object/offers"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/repair/lend"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/internal/s3/conn"
	"keyroute.example/keyroute/internal/s3/spool"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/identity"
)

// Config is what a Gateway is built from.
type Config struct {
	Dir       string
	Settings  config.Config
	Secret    identity.Secret
	Member    identity.Secret
	Eras      seal.Eras
	Endpoint  rpc.Endpoint
	Roster    roster.Source
	Presence  presence.View
	Index     index.Index
	Successor func(roster.Hash) index.Index
	Signer    rescue.Signer
	// Inform and RecoveredFile are as in rescue.Config.
	Inform        func(context.Context, []identity.Key) map[identity.Key]bool
	RecoveredFile string
	ShutOut       func() error                              // why the cooperative refuses this device, if it does
	AwaitKeys     func() error                              // fails while no S3 key counts
	Contested     func() bool                               // whether the household is using the uplink
	Groups        func(config.S3Key) (object.Stores, error) // as in s3.Config
	Now           func() time.Time
	Log           *slog.Logger
	Metrics       prometheus.Registerer
}

// Gateway is an S3 endpoint and the member's view of the cooperative behind it.
type Gateway struct {
	URL     string
	Objects *object.Gateway
	Blocks  block.Blocks
	Rescue  *rescue.Service
	Offers  *offers.Service
	Files   *files.Service
	Backup  *backup.Service
	Sweeper *sweep.Sweeper
	IsIdle  func() bool
	Lender  *lend.Lender

	nodeDir string
	queue   *admit.Queue
	reader  *read.Reader
	keys    func(id string) (config.S3Key, error)
	sockets port.Sockets
	serve   func(context.Context, net.Listener) error
}

// Open starts listening. Requests wait until Run.
func Open(cfg Config) (*Gateway, error) {
	g := &Gateway{}
	var secure *tls.Config
	if cfg.Settings.S3TLS {
		var err error
		if secure, err = s3.TLSConfig(cfg.Dir, cfg.Settings.S3Hosts()...); err != nil {
			return nil, err
		}
	}
	sockets, err := port.Open(cfg.Dir, cfg.Settings.S3, cfg.Log)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another \"s3\" address in config.json", err)
	}
	g.URL = Endpoint(sockets.Listeners[0].Addr().(*net.TCPAddr), secure != nil)
	g.sockets = sockets
	g.openBlocks(cfg)
	listed := config.S3KeyLookup(cfg.Dir, func(err error) { cfg.Log.Error("cannot read the S3 keys", "error", err) })
	g.keys = func(id string) (config.S3Key, error) {
		if err := cfg.AwaitKeys(); err != nil {
			return config.S3Key{}, err
		}
		return listed(id)
	}
	g.nodeDir, g.queue = cfg.Dir, admit.NewQueue()
	g.IsIdle = g.queue.IsIdle
	g.openStore(cfg, identity.Key{})
	handler := s3.New(s3.Config{
		Names: cfg.Settings.S3Names,
		Store: g.Rescue, Groups: cfg.Groups, Keys: g.withBackupKey(g.keys),
		RefusedLinks: config.RefusedLinksIn(cfg.Dir), Spool: spool.In(g.temporary()),
		Queue: g.queue, ShutOut: cfg.ShutOut, Now: cfg.Now, Log: cfg.Log, Metrics: cfg.Metrics,
		Attempts: object.NewAttempts(filepath.Join(cfg.Dir, "unanswered")),
	})
	plain := s3.OnlyTLS()
	if cfg.Settings.S3Plain {
		plain = handler
	}
	g.serve = func(ctx context.Context, on net.Listener) error {
		return conn.ServeEither(ctx, on, handler, secure, plain)
	}
	g.openBackup(cfg, handler)
	return g, nil
}

func (g *Gateway) temporary() string { return filepath.Join(g.nodeDir, "waiting") }

// openStore makes the parts that work on one owner's buckets. The group is zero for the member's own.
func (g *Gateway) openStore(cfg Config, group identity.Key) {
	g.Objects = object.New(object.Config{
		Member: cfg.Member, Eras: cfg.Eras, Device: cfg.Secret.Key(), Index: cfg.Index, Blocks: g.Blocks,
		Roster: cfg.Roster, Successor: cfg.Successor, Scratch: g.temporary(),
		Generation:   time.Duration(cfg.Settings.Timers.Generation),
		UploadExpiry: time.Duration(cfg.Settings.Timers.UploadExpiry), Now: cfg.Now, Log: cfg.Log,
	})
	g.Objects.HelpGuests(cfg.Endpoint, cfg.Roster)
	g.Offers = offers.New(offers.Config{
		File: filepath.Join(cfg.Dir, "offers.cbor"), Member: cfg.Member, Eras: g.Objects.Eras,
		Endpoint: cfg.Endpoint, Roster: cfg.Roster, Log: cfg.Log,
	})
	g.Rescue = rescue.New(rescue.Config{
		Dir: filepath.Join(cfg.Dir, "found"), Objects: g.Objects, Endpoint: cfg.Endpoint, Roster: cfg.Roster,
		Signer: cfg.Signer, Inform: cfg.Inform, RecoveredFile: cfg.RecoveredFile,
		Lacks: func(ctx context.Context, laptop identity.Key, refs []block.Ref) ([]block.Ref, error) {
			return status.Lacking(ctx, cfg.Endpoint, laptop, refs)
		},
	})
	g.Sweeper = sweep.New(g.Objects, func(id, bucket string) bool {
		key, err := g.keys(id)
		return err == nil && key.Group == group && !key.ReadOnly && (key.Bucket == "" || key.Bucket == bucket)
	})
	g.Files = &files.Service{Stores: g.Rescue, Queue: g.queue, Now: cfg.Now, Dir: g.nodeDir}
	g.Files.KeepsTiles = func() bool { return g.Objects.HasLevel(level.Fourth) }
}

// Endpoint is the URL at which this device's own clients reach a gateway that listens on an address.
func Endpoint(listening *net.TCPAddr, secure bool) string {
	scheme := "http://"
	if secure {
		scheme = "https://"
	}
	if listening.IP == nil || listening.IP.IsUnspecified() {
		return fmt.Sprint(scheme, "127.0.0.1:", listening.Port)
	}
	return scheme + listening.String()
}

// Run serves until ctx ends.
func (g *Gateway) Run(ctx context.Context) error {
	defer g.sockets.Close()
	group, ctx := errgroup.WithContext(ctx)
	for _, listener := range g.sockets.Listeners {
		group.Go(func() error { return g.serve(ctx, listener) })
	}
	group.Go(func() error { return g.RunStore(ctx) })
	group.Go(func() error { return g.Lender.Run(ctx) })
	group.Go(func() error { return g.Backup.Run(ctx) })
	return group.Wait()
}

// RunStore is the part of Run that looks after the buckets, and all that a group's gateway needs.
func (g *Gateway) RunStore(ctx context.Context) error {
	defer g.Rescue.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.Objects.Run(ctx) })
	group.Go(func() error { g.Rescue.CompareRosters(ctx); return nil })
	group.Go(func() error { return g.Offers.Run(ctx) })
	group.Go(func() error {
		select {
		case <-g.Rescue.Compared():
			return g.Sweeper.Run(ctx)
		case <-ctx.Done():
			return nil
		}
	})
	group.Go(func() error { return g.Files.Sweep(ctx) })
	return group.Wait()
}
