// Package provision founds a whole cooperative at once from a plan, for demonstrations and tests.
package provision

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

// PhrasesFile, beside the nodes' directories, maps each member who has a node of their own there to
// their recovery phrase.
const PhrasesFile = "phrases.json"

// writers is how many directories are written at once. They mostly wait for fsync.
const writers = 64

// Plan describes a cooperative. The same plan gives the same bytes, so a key is only as secret as
// its seed: one with no seed of its own follows from Seed and its name.
type Plan struct {
	Seed      string   `json:"seed,omitempty"` // any text
	Threshold int      `json:"threshold,omitempty"`
	QuotaGB   float64  `json:"quota_gb,omitempty"` // per member; zero follows the cooperative's size
	Members   []Member `json:"members"`
	Homes     []string `json:"homes"`
	Nodes     []Node   `json:"nodes"`
}

// Member is a founder.
type Member struct {
	Name string `json:"name"`
	Seed string `json:"seed,omitempty"` // 32 bytes in hexadecimal
}

// Node is a device. It is a host if it has a home, whose keeper is the member of its first host.
type Node struct {
	Name       string          `json:"name"`
	Seed       string          `json:"seed,omitempty"` // 32 bytes in hexadecimal
	Member     string          `json:"member"`
	Home       string          `json:"home,omitempty"`
	CapacityGB float64         `json:"capacity_gb,omitempty"`
	Founding   *bool           `json:"founding,omitempty"` // false keeps a host out of the index's epoch 0
	Skip       bool            `json:"skip,omitempty"`     // in the roster, but with no directory here
	Config     json.RawMessage `json:"config,omitempty"`   // fields of config.json
	S3Keys     []config.S3Key  `json:"s3_keys,omitempty"`
}

// ReadPlan reads a plan from a file.
func ReadPlan(path string) (Plan, error) {
	var plan Plan
	data, err := os.ReadFile(path)
	if err != nil {
		return plan, err
	}
	if err := config.DecodeJSON(data, &plan); err != nil {
		return plan, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

// directory is what one node's directory holds.
type directory struct {
	config config.Config
	name   string
	device identity.Secret
	member *founder // nil on a host
	s3Keys []config.S3Key
}

type founder struct {
	name   string
	phrase phrase.Phrase
	secret identity.Secret
}

// Write founds the cooperative and writes out/NAME for each node. It writes nothing if the plan
// is faulty. It may be run again with the same plan, and never replaces a key or a roster.
func Write(plan Plan, out string) error {
	charter, dirs, err := plan.resolve()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(out, 0o700); err != nil {
		return err
	}
	cooperative, founding := charter.Hash(), logfile.Founding(charter)
	phrases := map[string]string{}
	var group errgroup.Group
	group.SetLimit(writers)
	for _, d := range dirs {
		group.Go(func() error { return d.write(filepath.Join(out, d.name), cooperative, founding) })
		if d.member != nil {
			phrases[d.member.name] = strings.Join(d.member.phrase.Words(), " ")
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	data, err := json.MarshalIndent(phrases, "", "  ")
	if err != nil {
		return err
	}
	return safefile.Write(filepath.Join(out, PhrasesFile), data, 0o600)
}

func (d directory) write(dir string, cooperative roster.Hash, founding []byte) error {
	if err := config.SaveDeviceSecret(dir, d.device); err != nil {
		return err
	}
	var err error
	path := filepath.Join(dir, logfile.Name)
	if _, err = os.Stat(path); err == nil {
		_, err = ledger.Create(dir, cooperative, nil)
	} else {
		err = safefile.Write(path, founding, 0o600)
	}
	if err == nil && d.member != nil {
		err = config.SaveMemberSecret(dir, d.member.secret)
	}
	if _, missing := os.Stat(filepath.Join(dir, config.S3KeysFile)); err == nil && missing != nil && len(d.s3Keys) > 0 {
		err = config.SaveS3Keys(dir, d.s3Keys)
	}
	if err != nil {
		return err
	}
	return config.Save(dir, d.config)
}

func (p Plan) resolve() (*statement.Charter, []directory, error) {
	founders, cards := map[string]*founder{}, make([]statement.Card, 0, len(p.Members))
	for _, m := range p.Members {
		seed, err := p.seed("member", m.Name, m.Seed)
		if err != nil {
			return nil, nil, err
		}
		if founders[m.Name] != nil {
			return nil, nil, fmt.Errorf("two members are named %q", m.Name)
		}
		f := &founder{m.Name, seed, phrase.Phrase(seed).Member()}
		founders[m.Name] = f
		cards = append(cards, statement.Card{Key: f.secret.Key(), Recovery: f.phrase.Recovery().Key(), Name: m.Name})
	}
	kept := map[string]bool{}
	for _, home := range p.Homes {
		kept[home] = false
	}
	var (
		homes   []statement.FoundingHome
		devices []statement.FoundingDevice
		dirs    []directory
		names   = map[string]bool{PhrasesFile: true}
	)
	for _, n := range p.Nodes {
		member := founders[n.Member]
		hasKeeper, listed := kept[n.Home]
		dir, err := p.directory(n, member)
		switch {
		case names[n.Name] || !filepath.IsLocal(n.Name) || n.Name != filepath.Base(n.Name) || n.Name == ".":
			err = errors.New("its name must be unique, and fit to be a directory's")
		case member == nil:
			err = fmt.Errorf(`member %q is not in "members"`, n.Member)
		case n.Home != "" && !listed:
			err = fmt.Errorf(`home %q is not in "homes"`, n.Home)
		case n.CapacityGB < 0 || n.CapacityGB*1e9 > statement.MaxCapacity || (n.Home != "") != (n.CapacityGB > 0):
			err = errors.New(`a host needs both "home" and a "capacity_gb" of up to 100000`)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("node %q: %w", n.Name, err)
		}
		names[n.Name] = true
		device := statement.FoundingDevice{Key: dir.device.Key(), Member: member.secret.Key(), Name: n.Name}
		if n.Home != "" {
			sum := sha256.Sum256([]byte("keyroute plan v1 home\x00" + n.Home))
			device.Home, device.Capacity = roster.HomeID(sum[:16]), int64(n.CapacityGB*1e9)
			device.Seatless = n.Founding != nil && !*n.Founding
			if !hasKeeper {
				homes, kept[n.Home] = append(homes, statement.FoundingHome{ID: device.Home, Keeper: device.Member}), true
			}
		}
		devices = append(devices, device)
		if !n.Skip {
			dirs = append(dirs, dir)
		}
	}
	charter, err := statement.NewCharter(cmp.Or(p.Threshold, statement.DefaultThreshold), int64(p.QuotaGB*1e9),
		cards, homes, devices)
	return charter, dirs, err
}

func (p Plan) directory(n Node, member *founder) (directory, error) {
	seed, err := p.seed("node", n.Name, n.Seed)
	if err != nil {
		return directory{}, err
	}
	d := directory{config: config.Default(), name: n.Name, device: identity.FromSeed(seed), s3Keys: n.S3Keys}
	// A planned cooperative leaves the real router, network and desktop alone unless the plan says otherwise.
	d.config.Name, d.config.PortMapping, d.config.LANDiscovery = n.Name, false, false
	d.config.NoDesktopNotices = true
	d.config.S3TrustsAccounts = config.IsSharedMachine() // its clients are given plain endpoints
	if len(n.Config) > 0 {
		if d.config, err = config.Parse(d.config, n.Config); err != nil {
			return directory{}, fmt.Errorf("config: %w", err)
		}
	}
	if n.Home == "" {
		d.member = member
	} else if d.config.S3 != "" {
		return directory{}, errors.New("a host cannot serve S3, since it holds no member's key")
	}
	return d, nil
}

func (p Plan) seed(kind, name, given string) ([32]byte, error) {
	if given == "" {
		return sha256.Sum256(fmt.Appendf(nil, "keyroute plan v1 %s %q %q", kind, p.Seed, name)), nil
	}
	raw, err := hex.DecodeString(given)
	if err != nil || len(raw) != 32 {
		return [32]byte{}, fmt.Errorf("the seed of %s %q must be 64 hexadecimal digits", kind, name)
	}
	return [32]byte(raw), nil
}
