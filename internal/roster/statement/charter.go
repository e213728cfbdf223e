package statement

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"unicode"
	"unicode/utf8"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Format is that of the charters that this program makes. It is the level at which their cooperatives begin.
	Format = int(level.Supported)
	// DefaultThreshold is how many members an admission takes unless the charter says otherwise.
	DefaultThreshold = 3
	// MaxName is the longest name of a member or a device, in bytes.
	MaxName = 64
	// MaxCapacity is the most that one host may offer. It keeps every sum far from overflow.
	MaxCapacity = 1e14
)

// Charter is what a cooperative starts from. It carries no signatures: to join by its hash is to
// accept it.
type Charter struct {
	_         struct{} `cbor:",toarray"`
	Format    int
	Threshold int
	Quota     int64 // bytes per member; zero follows the cooperative's size
	Members   []Card
	Homes     []FoundingHome
	Devices   []FoundingDevice
}

// Card introduces a member.
type Card struct {
	_        struct{}     `cbor:",toarray"`
	Key      identity.Key // its secret is on each of the member's own devices, and signs votes
	Recovery identity.Key // its secret is only in the phrase, and adds and revokes devices
	Name     string
}

// FoundingHome is a home in the charter.
type FoundingHome struct {
	_      struct{} `cbor:",toarray"`
	ID     roster.HomeID
	Keeper identity.Key
}

// FoundingDevice is a device in the charter.
type FoundingDevice struct {
	_        struct{} `cbor:",toarray"`
	Key      identity.Key
	Member   identity.Key
	Name     string
	Home     roster.HomeID // zero unless it is a host
	Capacity int64
	Seatless bool // a host that takes no part in epoch 0 of the index
}

// NewCharter checks and assembles a charter.
func NewCharter(
	threshold int, quota int64, members []Card, homes []FoundingHome, devices []FoundingDevice,
) (*Charter, error) {
	c := &Charter{Format: Format, Threshold: threshold, Quota: quota, Members: members, Homes: homes, Devices: devices}
	return c, c.Check()
}

// Hash names the cooperative.
func (c *Charter) Hash() roster.Hash { return HashOf("charter", c) }

// Level is the one at which the cooperative began.
func (c *Charter) Level() level.Level { return level.Level(c.Format) }

// HomeOf names the one home that a member can keep.
func HomeOf(keeper identity.Key) roster.HomeID {
	sum := HashOf("home", keeper)
	return roster.HomeID(sum[:16])
}

// Check says what is wrong with a charter, if anything.
func (c *Charter) Check() error {
	switch {
	case c.Format < int(level.First) || c.Format > Format:
		return fmt.Errorf("the charter has format %d, but this Keyroute reads formats 1 to %d: install a newer one",
			c.Format, Format)
	case c.Threshold < 1 || c.Quota < 0 || len(c.Members) == 0:
		return errors.New("a charter needs a member, a threshold of at least 1 and a quota of zero or more")
	}
	members := make(map[identity.Key]bool, len(c.Members))
	for _, m := range c.Members {
		if members[m.Key] {
			return fmt.Errorf("member %q is in the charter twice", m.Name)
		}
		if err := CheckName(m.Name); err != nil {
			return err
		}
		members[m.Key] = true
	}
	homes := make(map[roster.HomeID]bool, len(c.Homes))
	for _, h := range c.Homes {
		if homes[h.ID] || h.ID == (roster.HomeID{}) || !members[h.Keeper] {
			return fmt.Errorf("home %x is in the charter twice, or has no keeper", h.ID)
		}
		homes[h.ID] = true
	}
	devices := make(map[identity.Key]bool, len(c.Devices))
	for _, d := range c.Devices {
		if devices[d.Key] || !members[d.Member] {
			return fmt.Errorf("device %q is in the charter twice, or belongs to no member", d.Name)
		}
		if err := errors.Join(CheckName(d.Name), checkCapacity(d.Capacity)); err != nil {
			return err
		}
		if host := d.Capacity > 0; host != homes[d.Home] || !host && d.Home != (roster.HomeID{}) {
			return fmt.Errorf("device %q needs both a founding home and a capacity, or neither", d.Name)
		}
		devices[d.Key] = true
	}
	return nil
}

// CheckName refuses names that are empty, long, or able to garble the terminal they are printed on.
func CheckName(name string) error {
	ok := name != "" && len(name) <= MaxName && utf8.ValidString(name)
	for _, r := range name {
		ok = ok && (unicode.IsGraphic(r) || unicode.Is(unicode.Join_Control, r))
	}
	if !ok {
		return fmt.Errorf("%q cannot be a name: use 1 to %d bytes of printable text", name, MaxName)
	}
	return nil
}

func checkCapacity(capacity int64) error {
	if capacity < 0 || capacity > MaxCapacity {
		return errors.New("a laptop may offer at most 100 TB")
	}
	return nil
}

// HashOf hashes a value, after a word that tells kinds of value apart.
func HashOf(kind string, v any) roster.Hash {
	h := sha256.New()
	h.Write([]byte("keyroute roster v1 " + kind + "\x00"))
	h.Write(codec.Marshal(v))
	return roster.Hash(h.Sum(nil))
}
