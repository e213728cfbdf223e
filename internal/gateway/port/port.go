// Package port keeps a gateway's S3 port from the device's other users while the node is stopped.
//
// A second process binds the port and does not listen, so clients are refused at once. If it listened, they would
// time out, which the aws cli does not report. Linux lets only the same user share such a port.
package port

import (
	"context"
	"fmt"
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
	var named, twin reservation
	defer named.release()
	defer twin.release()
	for going := true; going; going = wake.After(ctx, lookEvery) {
		settings, err := config.Load(dir)
		if err != nil { // a bad setting stops the node, and is no reason to let go
			continue
		}
		_ = twin.move(Twin(settings.S3)) // the node reports one that is taken
		if settings.S3 != named.address {
			report(settings.S3, named.move(settings.S3))
		}
	}
}

// Twin is the same port on the other address of "localhost", where clients that are given that name may go. It is empty
// if there is none.
func Twin(address string) string {
	switch at, err := net.ResolveTCPAddr("tcp", address); {
	case err != nil:
	case at.IP.Equal(net.IPv4(127, 0, 0, 1)):
		return fmt.Sprint("[::1]:", at.Port)
	case at.IP.Equal(net.IPv6loopback):
		return fmt.Sprint("127.0.0.1:", at.Port)
	}
	return ""
}

type reservation struct {
	address string
	held    io.Closer
}

// move keeps the old address if it cannot have the new one.
func (r *reservation) move(address string) error {
	if address == r.address {
		return nil
	}
	next, err := reserveAddress(address)
	if err == nil {
		r.release()
		*r = reservation{address, next}
	}
	return err
}

func (r *reservation) release() {
	if r.held != nil {
		_ = r.held.Close()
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
