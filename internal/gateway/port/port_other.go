//go:build !linux

package port

import (
	"context"
	"errors"
	"io"
	"net"
)

// Listen opens the port.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

func reserve(*net.TCPAddr) (io.Closer, error) { return nil, errors.ErrUnsupported }

func borrow(string, string) Sockets { return Sockets{} }

func keep(string, bool) (stop func()) { return func() {} }
