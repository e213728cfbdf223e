// Package port keeps a gateway's S3 port from the device's other users while the node is stopped.
//
// A second process binds the port and does not listen, so clients are refused at once. If it listened, they would
// time out, which the aws cli does not report. Linux lets only the same user share such a port.
package port

import (
	"context"
	"io"
	"net"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/wake"
)

// lookEvery is how soon a changed setting is followed, or a port that was busy is tried again.
const lookEvery = 10 * time.Second

// Hold keeps the port of the node in dir until ctx ends. It reports the result of each try.
func Hold(ctx context.Context, dir string, report func(address string, err error)) {
	held := io.Closer(io.NopCloser(nil))
	defer func() { _ = held.Close() }()
	for at, going := "", true; going; going = wake.After(ctx, lookEvery) {
		settings, err := config.Load(dir)
		if err != nil || settings.S3 == at { // a bad setting stops the node, and is no reason to let go
			continue
		}
		next, err := reserveAddress(settings.S3)
		if report(settings.S3, err); err == nil {
			_ = held.Close()
			held, at = next, settings.S3
		}
	}
}

// reserveAddress holds only a port on loopback. Any other has TLS, by which clients know their gateway.
func reserveAddress(address string) (io.Closer, error) {
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || !at.IP.IsLoopback() {
		return io.NopCloser(nil), err
	}
	return reserve(at)
}
