package port

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/internal/s3/conn"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// restartWait is how long after a node's end clients are left to wait for the next, before they get 503.
	restartWait = 10 * time.Second
	// takeOverEvery is how soon a keeper that has ended is replaced.
	takeOverEvery = 500 * time.Millisecond
	// lastCall is how long a keeper that ends takes the connections that are waiting, which would otherwise be reset.
	lastCall = 50 * time.Millisecond
)

// keeper accepts from its sockets only while no node has them.
type keeper struct {
	dir     string
	follows bool // it listens where the settings say, even if no node has asked

	address  string
	sockets  Sockets
	refusing Sockets // second descriptors of the same, while it answers 503
	servers  sync.WaitGroup
}

func keep(dir string, follows bool) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	bind := func() (*net.UnixListener, error) { return net.ListenUnix("unixpacket", keeperAddress(dir)) }
	nodes, err := bind() // before this process's own node asks
	var running sync.WaitGroup
	running.Go(func() {
		for err != nil {
			if !wake.After(ctx, takeOverEvery) {
				return
			}
			nodes, err = bind()
		}
		k := &keeper{dir: dir, follows: follows}
		k.run(ctx, nodes)
	})
	return func() { cancel(); running.Wait() }
}

func (k *keeper) run(ctx context.Context, nodes *net.UnixListener) {
	serving, endServers := context.WithCancel(context.Background())
	calls := make(chan *net.UnixConn)
	go acceptNodes(serving, nodes, calls)
	for rest := time.Duration(0); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case node := <-calls:
			k.lend(ctx, node)
			rest = restartWait
		case <-time.After(rest):
			k.standIn(serving)
			rest = lookEvery
		}
	}
	if k.address != "" {
		k.standIn(serving)
		time.Sleep(lastCall)
	}
	k.move("") // before the next keeper can begin
	_ = nodes.Close()
	endServers()
	k.servers.Wait()
}

func acceptNodes(ctx context.Context, nodes *net.UnixListener, calls chan<- *net.UnixConn) {
	for ctx.Err() == nil {
		node, err := nodes.AcceptUnix()
		if err != nil {
			wake.After(ctx, takeOverEvery)
			continue
		}
		if isOwnUser(node) {
			select {
			case calls <- node:
				continue
			case <-ctx.Done():
			}
		}
		_ = node.Close()
	}
}

// lend returns once the node has given the sockets back, or has ended.
func (k *keeper) lend(ctx context.Context, node *net.UnixConn) {
	defer node.Close()
	defer context.AfterFunc(ctx, func() { _ = node.Close() })()
	address := make([]byte, maxAddress)
	size, err := node.Read(address)
	if err != nil {
		return
	}
	k.stopRefusing()
	k.move(string(address[:size]))
	if k.address != "" && k.sockets.sendTo(node) == nil {
		_, _ = io.Copy(io.Discard, node)
	}
}

// move closes the old sockets first, as the new address may have the same port. If that cannot be had, the keeper has
// none, and the node finds out why by trying for itself.
func (k *keeper) move(address string) {
	if address == k.address {
		return
	}
	k.stopRefusing()
	k.sockets.Close()
	k.address, k.sockets = "", Sockets{}
	if address == "" {
		return
	}
	if first, err := Listen(context.Background(), address); err == nil {
		k.address, k.sockets.Listeners = address, []net.Listener{first}
		_ = k.sockets.addTwin()
	}
}

func (k *keeper) stopRefusing() {
	k.refusing.Close()
	k.refusing = Sockets{}
}

// standIn answers 503 from now on. Settings or a certificate that cannot be read close the port, as they do the node's.
func (k *keeper) standIn(ctx context.Context) {
	if k.address == "" && !k.follows {
		return
	}
	settings, err := config.Load(k.dir)
	settings = settings.AsServed()
	var secure *tls.Config
	if err == nil && settings.S3TLS {
		secure = &tls.Config{Certificates: make([]tls.Certificate, 1), MinVersion: tls.VersionTLS12}
		secure.Certificates[0], err = s3.LoadCertificate(k.dir)
	}
	switch {
	case err != nil:
		k.move("")
	case k.follows:
		k.move(settings.S3)
	}
	if len(k.refusing.Listeners) > 0 {
		return
	}
	k.refusing.Listeners = adopt(k.sockets.duplicate())
	for _, listener := range k.refusing.Listeners {
		k.servers.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			_ = conn.ServeEither(ctx, listener, s3.Absent(), secure, s3.Absent()) // stopRefusing ends it with an error
		})
	}
}
