package demo

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// Ports come from below every system's ephemeral range, so that no outgoing connection takes the port
// of a node while it is down.
const firstPort, lastPort = 10000, 32000

// reserved has a socket for each port that this process has chosen, and keeps it open until the process ends.
// Nodes get even ports, and that socket has the next odd one. So no other demo chooses the port of a node that is down,
// or has yet to start.
var reserved sync.Map

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// freeAddresses reserves loopback ports that are free for both TCP and UDP.
func freeAddresses(n int) (addresses []string, err error) {
	for _, pair := range rand.Perm((lastPort - firstPort) / 2) {
		port := firstPort + 2*pair
		if err = reserve(port); err == nil {
			addresses = append(addresses, loopback(port))
			if len(addresses) == n {
				return addresses, nil
			}
		}
	}
	return nil, fmt.Errorf("there are not %d free ports on loopback: %w", n, err)
}

func reserve(port int) error {
	next, err := net.ListenPacket("udp", loopback(port+1))
	if err != nil {
		return err
	}
	if err := tryBind(loopback(port)); err != nil {
		next.Close()
		return err
	}
	reserved.Store(port, next)
	return nil
}

func tryBind(address string) error {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	return udp.Close()
}
