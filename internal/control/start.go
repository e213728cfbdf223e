package control

import (
	"context"
	"errors"
	"os"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/node"
)

// setUpWait is how long a page may take over a device's set-up.
const setUpWait = 24 * time.Hour

// ErrNeverSetUp ends the wait for a set-up that has been given up.
var ErrNeverSetUp = errors.New("the device was not set up")

// A page asks for the node once it has set the directory up.
var _ = Declare("/v1/start", Everything, func(ctx context.Context, site Site, _ None) (None, error) {
	if site.Node != nil {
		return None{}, nil
	}
	started := make(chan error, 1)
	select {
	case site.server.starts <- started:
		return None{}, <-started
	case <-site.server.started:
		return None{}, nil
	case <-ctx.Done():
		return None{}, ctx.Err()
	}
})

// AwaitSetUp serves the page for a directory that holds no node yet, until the page has made one and open has opened
// it. The server then goes on as that node's. It keeps its port all the while, so no other user can take it over.
func AwaitSetUp(ctx context.Context, dir string, open func() (*node.Node, error)) (*node.Node, *Server, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	s, err := listen(ctx, config.Default().Control, Site{Dir: dir})
	if err != nil {
		return nil, nil, err
	}
	n, err := s.awaitStart(ctx, open)
	if err != nil {
		return nil, nil, errors.Join(err, s.http.Close())
	}
	return n, s, nil
}

func (s *Server) awaitStart(ctx context.Context, open func() (*node.Node, error)) (*node.Node, error) {
	if err := writeAddress(s.dir, s.address); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, setUpWait)
	defer cancel()
	for {
		select {
		case <-ctx.Done():
			return nil, ErrNeverSetUp
		case <-s.stops:
			return nil, ErrNeverSetUp
		case started := <-s.starts:
			n, err := open()
			s.node.Store(n)
			started <- err
			if err == nil {
				close(s.started)
				return n, nil
			}
		}
	}
}
