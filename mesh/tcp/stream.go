package tcp

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"keyroute.example/keyroute/mesh/wire"
)

const (
	// Each end begins with the greeting, so that no packet is sent to some other server on the port.
	greeting  = "keyroute packets 1\n"
	greetWait = 5 * time.Second
	// idleLife is three of a link's keepalives.
	idleLife = 30 * time.Second
	// A stream drops what does not fit in its queue, as a router would. With the system's buffer, that bounds both the
	// memory and the delay that a slow reader causes.
	maxQueued, systemBuffer = 128 << 10, 256 << 10
)

var errStranger = errors.New("the other end does not carry the mesh's packets")

// stream is one connection, which may still be being opened. Each packet on it follows two bytes of length.
type stream struct {
	dialled bool
	end     context.CancelFunc
	wake    chan struct{}

	mu     sync.Mutex
	queued []byte
}

func (s *stream) queue(packets [][]byte) {
	s.mu.Lock()
	for _, packet := range packets {
		if len(s.queued)+len(packet) < maxQueued {
			s.queued = append(binary.BigEndian.AppendUint16(s.queued, uint16(len(packet))), packet...)
		}
	}
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// greet closes the connection if the other end is no node, or if ctx ends first.
func greet(ctx context.Context, conn net.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, greetWait)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err := io.WriteString(conn, greeting); err != nil {
		return err
	}
	heard := make([]byte, len(greeting))
	if _, err := io.ReadFull(conn, heard); err != nil {
		return err
	}
	if string(heard) != greeting || !keep() {
		return errStranger
	}
	return nil
}

// carry moves packets both ways until the connection fails, falls silent or ctx ends.
func (s *stream) carry(ctx context.Context, conn net.Conn, deliver func([]byte)) {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetWriteBuffer(systemBuffer) // the system's own choice only costs more
	}
	go s.write(ctx, conn)
	r, packet := bufio.NewReaderSize(conn, 16<<10), make([]byte, wire.MaxPacket)
	for conn.SetReadDeadline(time.Now().Add(idleLife)) == nil {
		var size uint16
		if binary.Read(r, binary.BigEndian, &size) != nil || int(size) > len(packet) {
			return
		}
		if _, err := io.ReadFull(r, packet[:size]); err != nil {
			return
		}
		deliver(packet[:size])
	}
}

func (s *stream) write(ctx context.Context, conn net.Conn) {
	defer s.end()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		s.mu.Lock()
		packets := s.queued
		s.queued = nil
		s.mu.Unlock()
		if _, err := conn.Write(packets); err != nil {
			return
		}
	}
}
