package portmap

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/jackpal/gateway"
)

const (
	pcpPort    = 5351
	pcpVersion = 2
	pcpMap     = 1
	pcpReply   = 0x80
	pcpTCP     = 6
	pcpUDP     = 17
	pcpLongest = 1100
)

// pcpMessage is a MAP request or its reply (RFC 6887, sections 7 and 11.1).
type pcpMessage struct {
	Version, Opcode, _, Result uint8
	Lifetime                   uint32   // seconds; zero removes the mapping
	Client                     [16]byte // in a reply, the router's uptime
	Nonce                      [12]byte
	Protocol                   uint8
	_                          [3]byte
	Inside, OutsidePort        uint16
	OutsideAddr                [16]byte
}

// pcp speaks the Port Control Protocol to the default gateway.
type pcp struct {
	port  uint16
	tcp   bool
	nonce [12]byte
}

func (*pcp) String() string { return "PCP" }

func (p *pcp) protocol() uint8 {
	if p.tcp {
		return pcpTCP
	}
	return pcpUDP
}

func (p *pcp) open(_ context.Context, want uint16) (netip.AddrPort, time.Duration, error) {
	m, err := p.ask(want, lease)
	return netip.AddrPortFrom(netip.AddrFrom16(m.OutsideAddr).Unmap(),
		m.OutsidePort), time.Duration(m.Lifetime) * time.Second, err
}

func (p *pcp) remove(context.Context) error {
	_, err := p.ask(0, 0)
	return err
}

func (p *pcp) ask(want uint16, life time.Duration) (reply pcpMessage, _ error) {
	router, err := gateway.DiscoverGateway()
	if err != nil {
		return reply, err
	}
	conn, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: router, Port: pcpPort})
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	request, err := binary.Append(nil, binary.BigEndian, pcpMessage{
		Version: pcpVersion, Opcode: pcpMap, Lifetime: uint32(life.Seconds()),
		Client: conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().As16(),
		Nonce:  p.nonce, Protocol: p.protocol(), Inside: p.port, OutsidePort: want,
		OutsideAddr: netip.IPv4Unspecified().As16(),
	})
	if err != nil {
		return reply, err
	}
	// One request only: the caller repeats it, after the pause that the standard asks for.
	if _, err := conn.Write(request); err != nil {
		return reply, err
	}
	_ = conn.SetReadDeadline(time.Now().Add(answerWait)) // it fails only on a closed socket
	packet := make([]byte, pcpLongest)
	size, err := conn.Read(packet)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return reply, errors.New("no answer")
	}
	if err != nil {
		return reply, err
	}
	return p.parse(packet[:size])
}

// parse accepts only the grant of this client's own request.
func (p *pcp) parse(packet []byte) (m pcpMessage, _ error) {
	_, err := binary.Decode(packet, binary.BigEndian, &m)
	switch {
	case err != nil || m.Version != pcpVersion || m.Opcode != pcpMap|pcpReply:
		return pcpMessage{}, errors.New("the router speaks something else")
	case m.Result != 0:
		return pcpMessage{}, fmt.Errorf("refused with result %d", m.Result)
	case m.Nonce != p.nonce || m.Protocol != p.protocol() || m.Inside != p.port:
		return pcpMessage{}, errors.New("the answer is to another request")
	}
	return m, nil
}
