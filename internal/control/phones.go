package control

// Each phone has a server of its own, with its own port, certificate, token and secret. So nothing listens on the
// network until a phone is added, and to close its server ends all that it has: its token, links and transfers.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"rsc.io/qr"

	"keyroute.example/keyroute/internal/admit/lobby"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/s3"
)

const (
	maxPhones = 8
	// Anyone on the network can connect, and must not use up the node's memory or its files.
	phoneConnections = 32
	phoneIdle        = time.Minute
	phoneHeaderBytes = 16 << 10
)

var (
	_ = Declare("/v1/phones", Everything, listPhones)
	_ = Declare("/v1/phones/add", Everything, addPhone)
	_ = Declare("/v1/phones/revoke", Everything, revokePhone)
)

func revokePhone(ctx context.Context, site Site, url string) (None, error) {
	wasStored := false
	isMeant := func(p *phone) bool {
		wasStored = p.Address.URL == url && p.used
		return p.Address.URL == url
	}
	if err := site.server.phones.revoke(site.Dir, isMeant); err != nil || !wasStored {
		return None{}, err
	}
	if err := site.Node.SyncChoices(ctx); err != nil {
		return None{}, fmt.Errorf("the phone is shut out here, but the laptops have not recorded that (%s). This node "+
			"tells them when it can. Until then, a disk image of this computer could let the phone back in", err.Error())
	}
	return None{}, nil
}

// Phone is one that may use the member's files until it is revoked.
type Phone struct {
	Name   string `json:"name"`
	URL    string `json:"url"`
	Used   bool   `json:"used"`   // its link has been followed
	Served bool   `json:"served"` // this device has had its address since the node started
}

// Phones is those that have been added, and the addresses at which another could reach this device.
type Phones struct {
	Added     []Phone      `json:"added"`
	Addresses []netip.Addr `json:"addresses"`
}

// PhoneRequest adds a phone.
type PhoneRequest struct {
	Name    string     `json:"name"`
	Address netip.Addr `json:"address"`
}

// PhonePass is what a new phone is shown.
type PhonePass struct {
	Link        string `json:"link"`
	QR          []byte `json:"qr"`          // the link, as a PNG
	Fingerprint string `json:"fingerprint"` // of the certificate, which no authority vouches for
}

// homeAddresses lists this device's private addresses. A node that has been told to listen at one uses no other.
func homeAddresses(listen string) (found []netip.Addr) {
	only, _ := netip.ParseAddrPort(listen)
	anywhere := !only.IsValid() || only.Addr().IsUnspecified()
	all, _ := net.InterfaceAddrs() // the member is told that there is none
	for _, address := range all {
		network, _ := netip.ParsePrefix(address.String())
		ip := network.Addr()
		chosen := ip == only.Addr()
		if ip.Is4() && (ip.IsPrivate() && anywhere || isNearby(ip) && chosen) {
			found = append(found, ip)
		}
	}
	// Homes mostly have 192.168.x.x, and containers and VPNs the lower ranges.
	slices.SortFunc(found, func(a, b netip.Addr) int { return b.Compare(a) })
	return found
}

func isNearby(ip netip.Addr) bool { return ip.IsPrivate() || ip.IsLoopback() }

func listPhones(_ context.Context, site Site, _ None) (list Phones, _ error) {
	if site.Node == nil || site.Node.Gateway == nil {
		return list, errNoGateway
	}
	all := &site.server.phones
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range all.added {
		list.Added = append(list.Added, Phone{Name: p.Name, URL: p.Address.URL, Used: p.used, Served: p.server != nil})
	}
	list.Addresses = homeAddresses(site.Node.Config.Listen)
	return list, nil
}

func addPhone(ctx context.Context, site Site, q PhoneRequest) (pass PhonePass, _ error) {
	present, err := listPhones(ctx, site, None{})
	switch {
	case err != nil:
		return pass, err
	case len(present.Added) >= maxPhones:
		return pass, fmt.Errorf("%d phones are enough: revoke one first", maxPhones)
	case !slices.Contains(present.Addresses, q.Address):
		return pass, errors.New("that is not this computer's address on a home network")
	}
	if err := statement.CheckName(q.Name); err != nil {
		return pass, err
	}
	certificate, err := s3.SelfSigned("Keyroute", q.Address.WithZone("").String())
	if err != nil {
		return pass, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return pass, err
	}
	anyPort := netip.AddrPortFrom(q.Address, 0)
	address := Address{URL: "https://" + anyPort.String(), Token: rand.Text(), Secret: rand.Text()}
	added := &phone{pairing: pairing{Name: q.Name, Address: address, Certificate: certificate.Certificate[0], Key: key}}
	all := &site.server.phones
	all.mu.Lock()
	defer all.mu.Unlock()
	if err := all.listenFor(ctx, site, added); err != nil {
		return pass, err
	}
	all.added = append(all.added, added)
	isUnused := func(p *phone) bool { return p == added && !p.used }
	time.AfterFunc(passLife, func() { _ = all.revoke(site.Dir, isUnused) }) // which stores nothing

	pass = PhonePass{Link: added.server.newLink()}
	pass.Fingerprint = fmt.Sprintf("% X", sha256.Sum256(certificate.Certificate[0]))
	code, err := qr.Encode(pass.Link, qr.M)
	if err == nil {
		pass.QR = code.PNG()
	}
	return pass, err
}

// listenFor begins to serve a phone, and notes its port. The caller holds the lock.
func (all *phones) listenFor(ctx context.Context, site Site, p *phone) error {
	key, err := x509.ParsePKCS8PrivateKey(p.Key)
	if err != nil {
		return err
	}
	certificate := tls.Certificate{Certificate: [][]byte{p.Certificate}, PrivateKey: key}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", strings.TrimPrefix(p.Address.URL, "https://"))
	if err != nil {
		return err
	}
	host := listener.Addr().String()
	p.Address.URL = "https://" + host
	s := newServer(site, p.Address)
	p.server = s
	s.entered = func() { all.noteUsed(site, p) }
	s.most, s.phone = Files, p.Name
	s.http = &http.Server{
		Handler:           nearbyOnly(host, s.routes()),
		ReadHeaderTimeout: headerTimeout, IdleTimeout: phoneIdle, MaxHeaderBytes: phoneHeaderBytes,
		ErrorLog: slog.NewLogLogger(site.Node.Log.Handler(), slog.LevelWarn),
	}
	listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}})
	listener = lobby.Limit(s.http, listener, phoneConnections)
	go func() { s.ended <- s.http.Serve(listener) }()
	return nil
}

// nearbyOnly is loopbackOnly for a phone. It also refuses the internet, which a router may forward to this device.
func nearbyOnly(host string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, _ := netip.ParseAddrPort(r.RemoteAddr)
		if r.Host != host || !isNearby(from.Addr()) {
			http.Error(w, "use the address in the code, on the same network", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
