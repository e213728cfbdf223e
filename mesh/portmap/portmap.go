// Package portmap has a home's router forward a port, by PCP, NAT-PMP or UPnP.
package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	// lease is how long a mapping is asked for, and so how long one outlives a crash or a closed lid.
	lease = 20 * time.Minute
	// renewInterval is far below the lease, because it also bounds how long the port stays shut after the
	// router has restarted or the laptop has woken.
	renewInterval = 30 * time.Second
	// renewalGap is the least time between two renewals (RFC 6887, section 11.2.1).
	renewalGap = 4 * time.Second
	// A router that opens nothing is asked again after firstRetry, since at boot the network may not be up
	// yet, and then ever more seldom.
	firstRetry = 2 * time.Second
	maxRetry   = 5 * time.Minute
	// A mapping is believed until the retries are this far apart, so a few lost packets do not withdraw it.
	doubtRetry = 8 * time.Second
	// answerWait is ample for a router on the same network. It also bounds the delay of an exit.
	answerWait = time.Second
)

// Mapping is a forwarded port. The zero value is none.
type Mapping struct {
	Protocol string         `json:"protocol"` // PCP, NAT-PMP or UPnP
	Outside  netip.AddrPort `json:"outside"`  // by the router's word
}

// Config describes the port to forward.
type Config struct {
	Port uint16
	TCP  bool // and not UDP
	// Outside is the port to ask for, if not Port. An earlier run's keeps the address that peers remember.
	Outside uint16
	// Nonce proves to a PCP router who owns the mapping. A node that comes back from a crash with another
	// cannot renew or remove it.
	Nonce [12]byte
	// Changed, if set, says that the device has woken or is on another network, so that the router is asked at once.
	Changed <-chan struct{}
	// Report is told the outcome of each attempt, and the mapping to believe after it.
	Report func(Mapping, error)
}

type protocol interface {
	fmt.Stringer
	// open makes or renews the mapping, at the wanted outside port if it can, and says how long it lasts.
	open(ctx context.Context, want uint16) (netip.AddrPort, time.Duration, error)
	// remove undoes the last open.
	remove(ctx context.Context) error
}

// Keep holds the port open until ctx ends, and then removes the mapping.
func Keep(ctx context.Context, cfg Config) error {
	return keep(ctx, cfg, &pcp{port: cfg.Port, tcp: cfg.TCP, nonce: cfg.Nonce}, pmp{port: cfg.Port, tcp: cfg.TCP},
		&upnp{port: cfg.Port, tcp: cfg.TCP})
}

// transport is as NAT-PMP's library spells it. UPnP has capitals.
func transport(tcp bool) string {
	if tcp {
		return "tcp"
	}
	return "udp"
}

func keep(ctx context.Context, cfg Config, protocols ...protocol) error {
	var mapping Mapping
	for want, retry := cmp.Or(cfg.Outside, cfg.Port), firstRetry; ctx.Err() == nil; {
		wait := retry
		outside, life, err := openAny(ctx, protocols, want)
		if err == nil {
			mapping, want = Mapping{protocols[0].String(), outside}, outside.Port()
			wait, retry = untilRenewal(life), firstRetry
		} else if retry = min(2*retry, maxRetry); wait >= doubtRetry {
			mapping = Mapping{}
		}
		cfg.Report(mapping, err)
		due := time.After(wait)
		if mapping != (Mapping{}) {
			select {
			case <-ctx.Done():
			case <-time.After(renewalGap):
			}
		}
		select {
		case <-ctx.Done():
		case <-cfg.Changed:
			retry = firstRetry
		case <-due:
		}
	}
	if mapping == (Mapping{}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerWait)
	defer cancel()
	return protocols[0].remove(ctx)
}

// untilRenewal is half to five eighths of a short lease, as the standard recommends. The random part keeps a home's
// devices from asking together.
func untilRenewal(life time.Duration) time.Duration {
	wait := min(life/2, renewInterval)
	return wait + rand.N(wait/4+1)
}

// openAny tries the protocols in turn, and moves the one that works to the front.
func openAny(
	ctx context.Context, protocols []protocol, want uint16,
) (_ netip.AddrPort, _ time.Duration, failures error) {
	for i, p := range protocols {
		outside, life, err := p.open(ctx, want)
		if err == nil && (!outside.Addr().IsGlobalUnicast() || outside.Port() == 0) {
			err = fmt.Errorf("the router names %s, so its line may be down", outside)
		}
		if err == nil {
			protocols[0], protocols[i] = p, protocols[0]
			return outside, life, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", p, err))
		if ctx.Err() != nil {
			break
		}
	}
	return netip.AddrPort{}, 0, failures
}
