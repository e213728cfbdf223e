package api

// A workshop finishes a laptop without knowing its home. The laptop then shows a code, and its keeper's computer calls it
// twice on the home's network: for its offer, and to say that the offer has been accepted. Only the second call sets the
// laptop up. So a claim that is given up leaves it unclaimed, and one that breaks off can be made again.

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/claim"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// seedFile holds what an unclaimed laptop makes its key from, so that it offers the same key after a restart.
	seedFile = "unclaimed.key"
	// offerWait is how soon a mistyped code is reported. acceptedWait allows for writes to a slow disk.
	offerWait, acceptedWait = 8 * time.Second, 30 * time.Second
	// claimLinger is how long a claimed laptop still answers, in case its answer was lost.
	claimLinger = 3 * time.Second
)

type claimCall struct {
	Invitation string `cbor:"1,keyasint"`
	Accepted   bool   `cbor:"2,keyasint,omitempty"`
}

type claimAnswer struct {
	Offer   string `cbor:"1,keyasint,omitempty"`
	Refusal string `cbor:"2,keyasint,omitempty"`
}

// AwaitClaim shows a new code, and waits until a keeper on this network claims the laptop with it. It then makes dir a
// host in their home.
func AwaitClaim(ctx context.Context, dir string, q SetupRequest, show func(name string, code claim.Code)) error {
	d := &desk{site: control.Site{Dir: dir}}
	plan, err := d.planNode(OfferedLaptop, q, Invitation{})
	if err != nil {
		return err
	}
	if !plan.Settings.LANDiscovery {
		return errors.New("a laptop that listens only on loopback cannot be claimed: leave out --listen")
	}
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp4", fmt.Sprint(":", claim.Port))
	if err != nil {
		return fmt.Errorf("only one laptop on a machine can wait to be claimed: %w", err)
	}
	defer conn.Close()
	seed, err := keepSeed(dir)
	if err != nil {
		return err
	}

	serving, stop := context.WithCancel(ctx)
	defer stop()
	laptop := unclaimed{desk: d, request: q, seed: seed, claimed: func() { time.AfterFunc(claimLinger, stop) }}
	code := claim.NewCode()
	key := code.Key()
	show(plan.Settings.Name, code)
	if err := key.Serve(serving, conn, laptop.answer); err != nil {
		return err
	}
	if laptop.accepted == "" {
		return ctx.Err()
	}
	return os.Remove(filepath.Join(dir, seedFile))
}

func keepSeed(dir string) ([]byte, error) {
	path := filepath.Join(dir, seedFile)
	seed, err := os.ReadFile(path)
	if err == nil && len(seed) != sha256.Size {
		return nil, fmt.Errorf("%s is damaged, or another program's: move it away", path)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return seed, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	seed = make([]byte, sha256.Size)
	rand.Read(seed)
	return seed, safefile.Write(path, seed, 0o600)
}

// unclaimed is the laptop's side of a claim.
type unclaimed struct {
	desk     *desk
	request  SetupRequest
	seed     []byte
	claimed  func()
	accepted string // the offer with which it has been set up
}

func (u *unclaimed) answer(body []byte) []byte {
	offer, err := u.offer(body)
	if err != nil {
		return codec.Marshal(claimAnswer{Refusal: err.Error()})
	}
	return codec.Marshal(claimAnswer{Offer: offer})
}

func (u *unclaimed) offer(body []byte) (string, error) {
	var call claimCall
	if err := codec.Unmarshal(body, &call); err != nil {
		return "", err
	}
	if u.accepted != "" {
		return u.accepted, nil // a keeper for whom that is not meant refuses it
	}
	u.request.Text = call.Invitation
	plan, err := u.desk.planOffer(u.request)
	if err != nil {
		return "", err
	}
	contents := u.desk.contentsOf(plan, u.keyFor(plan.invitation))
	if !call.Accepted {
		return contents.code, nil
	}
	if _, err := u.desk.directory().write(contents); err != nil {
		return "", err
	}
	u.accepted = contents.code
	u.claimed()
	return contents.code, nil
}

// keyFor gives each keeper another key. Otherwise one whose claim broke off would have a hold on the next one's laptop.
func (u *unclaimed) keyFor(inv Invitation) identity.Secret {
	mac := hmac.New(sha256.New, u.seed)
	mac.Write(inv.Cooperative[:])
	mac.Write(inv.Member[:])
	return identity.FromSeed([sha256.Size]byte(mac.Sum(nil)))
}

// calledLaptop is an unclaimed laptop, as its keeper's computer knows it.
type calledLaptop struct {
	code       claim.Code
	key        claim.Key
	invitation string
	offer      statement.Offer
}

// callUnclaimed asks the laptops that show these codes for their offers.
func (d *desk) callUnclaimed(ctx context.Context, codes []claim.Code) ([]calledLaptop, error) {
	settings, err := config.Load(d.site.Dir)
	if err != nil {
		return nil, err
	}
	if !settings.LANDiscovery {
		return nil, errors.New(`this device may not look for laptops on its network, as "lan_discovery" is false in ` +
			config.File)
	}
	ticket, err := d.makeTicket(ctx, TicketRequest{})
	if err != nil {
		return nil, err
	}
	laptops := make([]calledLaptop, len(codes))
	var calls errgroup.Group
	for i, code := range codes {
		laptops[i] = calledLaptop{code: code, key: code.Key(), invitation: ticket.Code} // in turn, as each takes memory
		calls.Go(func() (err error) {
			laptops[i].offer, err = laptops[i].call(ctx, false, offerWait)
			return err
		})
	}
	return laptops, calls.Wait()
}

func (l calledLaptop) call(ctx context.Context, accepted bool, wait time.Duration) (offer statement.Offer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	networks, err := claim.HomeNetworks()
	if err != nil {
		return offer, err
	}
	body, err := l.key.Call(ctx, networks, codec.Marshal(claimCall{Invitation: l.invitation, Accepted: accepted}))
	if err != nil {
		return offer, fmt.Errorf("%w to the code %s. Check it, and that the laptop and this computer are on one network: "+
			"a guests' Wi-Fi keeps its devices apart", err, l.code)
	}
	var answer claimAnswer
	if err := codec.Unmarshal(body, &answer); err != nil {
		return offer, err
	}
	if answer.Refusal != "" {
		return offer, fmt.Errorf("the laptop with the code %s says %q", l.code, answer.Refusal)
	}
	return decodeOne[statement.Offer](answer.Offer, paste.Offer)
}

// tellAccepted has the laptop set itself up.
func (l calledLaptop) tellAccepted(ctx context.Context) error {
	offer, err := l.call(ctx, true, acceptedWait)
	if err == nil && offer.Device != l.offer.Device {
		return fmt.Errorf("somebody else has just claimed %s, so revoke it", l.offer.Name)
	}
	if err != nil {
		return fmt.Errorf("%s is in your home, but may not know it. If it still shows a code, add it again with that: %w",
			l.offer.Name, err)
	}
	return nil
}
