package portmap

import (
	"context"
	"net/netip"
	"time"

	"github.com/jackpal/gateway"
	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmp speaks NAT-PMP (RFC 6886) to the default gateway.
type pmp struct {
	port uint16
	tcp  bool
}

func (pmp) String() string { return "NAT-PMP" }

func (p pmp) open(_ context.Context, want uint16) (outside netip.AddrPort, life time.Duration, err error) {
	router, err := gateway.DiscoverGateway()
	if err != nil {
		return outside, 0, err
	}
	client := natpmp.NewClientWithTimeout(router, answerWait)
	address, err := client.GetExternalAddress()
	if err != nil {
		return outside, 0, err
	}
	mapping, err := client.AddPortMappingWithDuration(transport(p.tcp), int(p.port), int(want), lease)
	if err != nil {
		return outside, 0, err
	}
	outside = netip.AddrPortFrom(netip.AddrFrom4(address.ExternalIPAddress), mapping.MappedExternalPort)
	return outside, time.Duration(mapping.PortMappingLifetimeInSeconds) * time.Second, nil
}

func (p pmp) remove(context.Context) error {
	router, err := gateway.DiscoverGateway()
	if err == nil {
		_, err = natpmp.NewClientWithTimeout(router, answerWait).AddPortMapping(transport(p.tcp), int(p.port), 0, 0)
	}
	return err
}
