package status

import (
	"context"
	"fmt"
	"net/netip"
	"strings"

	"keyroute.example/keyroute/mesh/identity"
)

// Find turns what a person typed, which is a device's name, an address or a key, into a key. resolve looks
// up an address that no admitted device has.
func Find(
	ctx context.Context, target string, names map[identity.Key]string,
	resolve func(context.Context, netip.Addr) (identity.Key, error),
) (identity.Key, error) {
	target = strings.TrimSpace(target)
	// Keys and addresses come first, so that no device can take another's by choosing it as a name.
	if key, err := identity.ParseKey(target); err == nil {
		return key, nil
	}
	address, notAddress := netip.ParseAddr(strings.Trim(target, "[]"))
	var found []string
	var last identity.Key
	for key, name := range names {
		if notAddress == nil && key.Address() == address || notAddress != nil && strings.EqualFold(name, target) {
			found, last = append(found, key.Address().String()), key
		}
	}
	switch {
	case len(found) == 1:
		return last, nil
	case len(found) > 1:
		return identity.Key{}, fmt.Errorf("%d devices are named %q: use one of their addresses, %s",
			len(found), target, strings.Join(found, ", "))
	case notAddress != nil:
		return identity.Key{}, fmt.Errorf("%q is not a device's name, an address or a key; "+
			"`keyroute status --json` lists the laptops", target)
	}
	key, err := resolve(ctx, address)
	if err != nil {
		return key, fmt.Errorf("no node with the address %s was found: %w", address, err)
	}
	return key, nil
}
