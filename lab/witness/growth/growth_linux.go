// Package growth grows a cooperative from three homes under the witness's load, with the commands that members type.
// Everything runs on the loopback of one network namespace.
package growth

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/witness"
	"keyroute.example/keyroute/lab/witness/street"
)

const (
	founders = 3
	gateways = 4
)

var (
	phrase     = regexp.MustCompile(`(?m)(^    [a-z ]+\n){4}`)
	withLaptop = regexp.MustCompile(` on 1 laptop`)
)

type town struct{ *street.Street }

func member(i int) string { return fmt.Sprint("member", i) }
func laptop(i int) string { return fmt.Sprint("laptop", i) }

// Run founds the cooperative and grows it. No request may fail.
func Run(ctx context.Context, keyroute, logs string, homes int, cfg witness.Config) (*witness.Report, error) {
	st, err := street.New(ctx, keyroute, logs)
	if err != nil {
		return nil, err
	}
	defer st.Close()
	s := town{st}
	cfg.AccessKey, cfg.SecretKey, cfg.Epoch = "witness", "witness", time.Now()
	if cfg.Devices, err = s.found(ctx, cfg); err != nil {
		return nil, err
	}
	return witness.Watch(ctx, cfg, true, func(ctx context.Context) (added []witness.Device, err error) {
		for n := founders; n < homes && err == nil; {
			n, err = s.grow(ctx, n, homes)
			_, _ = fmt.Fprintf(cfg.Progress, "%6.1fs  %d homes\n", time.Since(cfg.Epoch).Seconds(), n)
		}
		for i := founders; i < homes && err == nil; i++ {
			var d witness.Device
			d, err = witness.Ready(ctx, s.Street, laptop(i), true)
			added = append(added, d)
		}
		if err == nil {
			time.Sleep(cfg.Length) // for seats and volumes to spread
		}
		return added, err
	})
}

func (s town) found(ctx context.Context, cfg witness.Config) (devices []witness.Device, err error) {
	type object = street.Object
	var members, nodes []object
	var homes []string
	peers := []string{street.Address(2000), street.Address(2001), street.Address(2002)}
	for i := range founders {
		members, homes = append(members, object{"name": member(i)}), append(homes, laptop(i))
		nodes = append(nodes,
			object{"name": laptop(i), "member": member(i), "home": laptop(i), "capacity_gb": 300, "config": object{"listen": peers[i], "peers": peers}},
			object{"name": member(i), "member": member(i), "config": object{"listen": street.Address(3000 + i), "peers": peers}})
	}
	for i := range gateways {
		nodes = append(nodes, object{
			"name": fmt.Sprint("gateway", i), "member": member(0), "s3_keys": []object{{"id": cfg.AccessKey, "secret": cfg.SecretKey}},
			"config": object{"listen": street.Address(4000 + i), "peers": peers, "s3": street.Address(0)},
		})
	}
	if err := s.Found(ctx, cfg.Seed, members, homes, nodes); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if host := node["home"] != nil; host || node["s3_keys"] != nil {
			d, err := witness.Ready(ctx, s.Street, node["name"].(string), host)
			if err != nil {
				return nil, err
			}
			devices = append(devices, d)
		}
	}
	return devices, nil
}

// grow admits as many homes as n keepers' allowances permit, settles, and returns the new number.
func (s town) grow(ctx context.Context, n, most int) (int, error) {
	next := min(most, n+n/founders*2)
	var newcomers errgroup.Group
	for i := n; i < next; i++ {
		newcomers.Go(func() error { return s.admit(ctx, i, (i-n)/2*founders) })
	}
	if err := newcomers.Wait(); err != nil {
		for i := range n {
			_ = s.logged(ctx, member(i), "members")
		}
		return n, err
	}
	for i := range n {
		if err := street.Retry(ctx, func() error {
			list, err := s.Once(ctx, member(i), "", "members")
			if err == nil && len(withLaptop.FindAllString(list, -1)) != next {
				err = fmt.Errorf("%s does not see %d homes:\n%s", member(i), next, list)
			}
			return err
		}); err != nil {
			return n, err
		}
	}
	for i := range min(n, max(founders, next/2+1)) {
		if err := s.logged(ctx, member(i), "settle"); err != nil {
			return n, err
		}
	}
	return next, nil
}

// logged runs a command, and keeps what it printed with the nodes' logs.
func (s town) logged(ctx context.Context, node, command string) error {
	out, err := s.Command(ctx, node, "", command)
	path := s.Log("commands")
	earlier, _ := os.ReadFile(path)
	return errors.Join(err, os.WriteFile(path, fmt.Appendf(earlier, "%s: keyroute %s\n%s\n", node, command, out), 0o600))
}

// admit follows docs/members/votes.md for one newcomer with a laptop. The voters are the three members from first on.
func (s town) admit(ctx context.Context, i, first int) (err error) {
	do := func(node, input string, args ...string) (out string) {
		if err == nil {
			out, err = s.Command(ctx, node, input, args...)
		}
		return out
	}
	request := do(member(i), do(member(first), "", "invite"), "join", "--no-s3-tls", "--name", member(i), "--device", member(i), "--listen", street.Address(3000+i), "--s3", street.Address(0))
	words := filepath.Join(s.Dir, member(i)+".phrase")
	if err != nil {
		return err
	}
	err = errors.Join(os.WriteFile(words, []byte(phrase.FindString(request)), 0o600), s.Start(member(i)))
	for voter := first; voter < first+founders; voter++ {
		do(member(voter), phrase.ReplaceAllString(request, ""), "vouch")
	}
	for voter := first; voter < first+founders; voter++ {
		do(member(voter), "", "home", "add", member(i))
	}
	if err != nil {
		return err
	}
	var offer string
	// An invitation is of no use until its maker's node has heard that it is admitted.
	if err = street.Retry(ctx, func() error {
		invitation, err := s.Once(ctx, member(i), "", "invite")
		if err == nil {
			offer, err = s.Once(ctx, laptop(i), invitation, "donate", "--disk", "300GB", "--device", laptop(i), "--listen", street.Address(2000+i))
		}
		return err
	}); err == nil {
		err = s.Start(laptop(i))
	}
	do(member(i), offer, "device", "add", "--phrase-file", words)
	return err
}
