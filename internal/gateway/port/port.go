// Package port opens a gateway's S3 port, and on Linux looks after it while the node is not running.
//
// A keeper owns the listening sockets and lends them to the node, so a restart refuses no connection. While no node has
// them, the keeper answers 503. It never leaves a client to time out, which the aws cli does not report.
//
// The keeper is the process of `keyroute run`, which outlasts upgrades, or else that of Hold, which outlasts the node.
// Hold also binds the port at all times. Linux then lets only the same user listen there.
package port

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"syscall"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/wake"
)

// lookEvery is how soon a changed setting is followed, or a port that was busy is tried again.
const lookEvery = 10 * time.Second

// Sockets listen at an S3 address, and then at its Twin if they can.
type Sockets struct {
	Listeners []net.Listener
	loan      io.Closer // nil unless they are a keeper's
}

// Open borrows the sockets from the keeper of the node in dir, or opens them if it gets none.
func Open(dir, address string, log *slog.Logger) (Sockets, error) {
	s := borrow(dir, address)
	if len(s.Listeners) == 0 {
		first, err := Listen(context.Background(), address)
		if err != nil {
			return s, err
		}
		s.Listeners = append(s.Listeners, first)
	}
	err := s.addTwin()
	if err != nil && !errors.Is(err, syscall.EADDRNOTAVAIL) && !errors.Is(err, syscall.EAFNOSUPPORT) { // no IPv6
		// Stopping the node would not protect them.
		log.Warn("another program may receive what S3 clients send to localhost: give them this node's address instead",
			"address", s.Listeners[0].Addr().String(), "error", err)
	}
	return s, nil
}

// addTwin keeps another user from what clients send to "localhost".
func (s *Sockets) addTwin() error {
	address := Twin(s.Listeners[0].Addr().String())
	if address == "" || len(s.Listeners) > 1 {
		return nil
	}
	twin, err := Listen(context.Background(), address)
	if err == nil {
		s.Listeners = append(s.Listeners, twin)
	}
	return err
}

// Close gives the sockets back, or closes the port if they were not borrowed.
func (s Sockets) Close() {
	for _, listener := range s.Listeners {
		_ = listener.Close() // its server may have done so
	}
	if s.loan != nil {
		_ = s.loan.Close()
	}
}

// Keep makes this process the keeper for the node in dir, whenever no other is. It opens no port until a node asks.
func Keep(dir string) (stop func()) { return keep(dir, false) }

// Hold keeps the port of the node in dir until ctx ends. It reports the result of each try.
func Hold(ctx context.Context, dir string, report func(address string, err error)) {
	var named, twin reservation
	defer named.release()
	defer twin.release()
	defer keep(dir, true)()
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
