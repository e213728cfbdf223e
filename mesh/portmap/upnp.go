package portmap

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
	"github.com/jackpal/gateway"
)

const (
	// upnpWait covers a search, which takes 2 s, and a slow router's answers.
	upnpWait = 8 * time.Second
	// upnpPorts are tried in turn, since a sibling laptop may hold the first.
	upnpPorts = 16
	// Routers of version 2 answer a search for version 1.
	upnpRouter = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
	// A router that has no leases should answer the first of these faults, but some answer the second.
	upnpOnlyPermanent, upnpInvalidArguments = 725, 402
)

// connection is a router's line. Three services have these same actions.
type connection interface {
	GetExternalIPAddressCtx(context.Context) (string, error)
	AddPortMappingCtx(
		_ context.Context, from string, outside uint16, proto string, inside uint16, to string, on bool,
		name string, lease uint32,
	) error
	DeletePortMappingCtx(_ context.Context, from string, outside uint16, proto string) error
}

// upnp speaks to a UPnP internet gateway device.
type upnp struct {
	port    uint16
	tcp     bool
	line    connection // of the last mapping
	router  string     // its address
	outside uint16
}

func (*upnp) String() string { return "UPnP" }

func (u *upnp) open(ctx context.Context, want uint16) (netip.AddrPort, time.Duration, error) {
	if u.line != nil {
		if outside, err := u.add(ctx, u.line, u.router, want); err == nil {
			return outside, lease, nil
		}
	}
	// A router that has restarted may listen on another port, so it is searched for afresh.
	search, cancel := context.WithTimeout(ctx, upnpWait)
	defer cancel()
	router, err := gateway.DiscoverGateway()
	if err != nil {
		return netip.AddrPort{}, 0, err
	}
	outside, err := u.find(search, router.String(), ssdpGroup, want)
	if err != nil {
		return outside, 0, err
	}
	return outside, lease, nil
}

// find maps the port on the first of the router's lines that takes it.
func (u *upnp) find(ctx context.Context, router string, group netip.AddrPort, want uint16) (outside netip.AddrPort, _ error) {
	err := locate(ctx, router, group, func(at *url.URL) error {
		root, err := goupnp.DeviceByURLCtx(withRation(ctx, router), at)
		lines := connections(goupnp.MaybeRootDevice{Root: root, Location: at, Err: err})
		if err == nil {
			err = errors.New("the router has no line")
		}
		for _, line := range lines {
			if outside, err = u.add(ctx, line, router, want); err == nil {
				break
			}
		}
		return err
	})
	return outside, err
}

// connections lists a router's lines. It has few of the services, so the lack of one is no error.
func connections(device goupnp.MaybeRootDevice) (lines []connection) {
	if device.Err != nil {
		return nil
	}
	ip2, _ := igd.NewWANIPConnection2ClientsFromRootDevice(device.Root, device.Location)
	ip1, _ := igd.NewWANIPConnection1ClientsFromRootDevice(device.Root, device.Location)
	ppp, _ := igd.NewWANPPPConnection1ClientsFromRootDevice(device.Root, device.Location)
	return appendLines(appendLines(appendLines(lines, ip2), ip1), ppp)
}

func appendLines[C interface {
	connection
	GetServiceClient() *goupnp.ServiceClient
}](lines []connection, more []C) []connection {
	for _, line := range more {
		line.GetServiceClient().SOAPClient.HTTPClient.Transport = rationed{}
		lines = append(lines, line)
	}
	return lines
}

func (u *upnp) add(ctx context.Context, line connection, router string, want uint16) (outside netip.AddrPort, _ error) {
	local, err := addressTowards(router)
	if err != nil {
		return outside, err
	}
	ctx, cancel := context.WithTimeout(withRation(ctx, router), upnpWait)
	defer cancel()
	text, err := line.GetExternalIPAddressCtx(ctx)
	if err != nil {
		return outside, err
	}
	address, err := netip.ParseAddr(text)
	if err != nil || address.IsUnspecified() {
		return outside, errors.New("the router's line is down")
	}
	seconds := uint32(lease.Seconds())
	for range upnpPorts {
		err = line.AddPortMappingCtx(ctx, "", want, strings.ToUpper(transport(u.tcp)), u.port, local, true, "Keyroute", seconds)
		switch fault, refused := errors.AsType[*soap.SOAPFaultError](err); {
		case err == nil:
			u.line, u.router, u.outside = line, router, want
			return netip.AddrPortFrom(address, want), nil
		case !refused:
			return outside, err
		case seconds != 0 && refusesLeases(fault):
			seconds = 0
		default:
			want = max(want+1, 1024)
		}
	}
	return outside, err
}

func refusesLeases(fault *soap.SOAPFaultError) bool {
	code := fault.Detail.UPnPError.Errorcode
	return code == upnpOnlyPermanent || code == upnpInvalidArguments
}

// addressTowards is this machine's address on a router's network, which may have changed since the last renewal.
// Connecting a UDP socket sends nothing.
func addressTowards(router string) (string, error) {
	conn, err := net.Dial("udp4", net.JoinHostPort(router, "1900"))
	if err != nil {
		return "", err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).IP.String(), nil
}

func (u *upnp) remove(ctx context.Context) error {
	return u.line.DeletePortMappingCtx(withRation(ctx, u.router), "", u.outside, strings.ToUpper(transport(u.tcp)))
}
