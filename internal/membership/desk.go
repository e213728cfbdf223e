package membership

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/text/unicode/norm"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// minPrefix is the fewest digits of a key or a motion that name it.
const minPrefix = 6

// Desk acts on the roster from one admitted node's directory.
type Desk struct {
	// Confirm asks whether to go on with what was just described, and fails if not. Nil goes on.
	Confirm func() error
	// Unattended says that nobody can be asked, and that --yes was not given. What the command itself named goes ahead.
	Unattended bool

	dir   string
	out   io.Writer
	self  identity.Secret
	state *ledger.State
}

// Open reads a node's roster, which its running process keeps current on disk.
func Open(dir string, out io.Writer) (*Desk, error) {
	self, err := config.DeviceSecret(dir)
	if err != nil {
		return nil, err
	}
	d := &Desk{dir: dir, out: out, self: self}
	if err := d.refresh(); err != nil {
		return nil, err
	}
	if !d.state.Known() {
		return nil, errors.New("this device is not admitted yet, or has reached nobody. Leave `keyroute run` running, and " +
			"check that the members have run `keyroute vouch` (for a donated laptop, `keyroute device add`) with the code in " +
			codeFile + ". If they have, swap tickets with one: see `keyroute connect --help`")
	}
	return d, nil
}

// refresh reads the roster again.
func (d *Desk) refresh() error {
	store, err := ledger.Open(d.dir)
	if err != nil {
		return err
	}
	defer store.Close()
	d.state = store.State()
	return nil
}

func (d *Desk) memberName(key identity.Key) string { return d.state.Name(key) }

var errAmbiguous = errors.New("fits more than one")

// pick finds the one item that a person means by a name or by the start of an ID. It never guesses
// between several, since anyone may choose any name.
func pick[T any](items []T, typed, what, lister string, label func(T) (name, id string)) (T, error) {
	var (
		found T
		ids   []string
	)
	typed = strings.TrimSpace(typed)
	for _, item := range items {
		name, id := label(item)
		if name != "" && sameName(name, typed) || len(typed) >= minPrefix && strings.HasPrefix(id, strings.ToLower(typed)) {
			found, ids = item, append(ids, id[:16])
		}
	}
	switch len(ids) {
	case 0:
		return found, fmt.Errorf("there is no %s %q: `%s` lists them", what, typed, lister)
	case 1:
		return found, nil
	}
	return found, fmt.Errorf("%q %w %s: give one of %s", typed, errAmbiguous, what, strings.Join(ids, ", "))
}

// sameName ignores case, and whether a keyboard sends an accent with its letter or after it.
func sameName(a, b string) bool { return strings.EqualFold(norm.NFC.String(a), norm.NFC.String(b)) }

func plural(n int, noun string) string { return english.Plural(n, noun, "") }

// FindMember finds a member who is admitted now, by name or by the start of their key.
func (d *Desk) FindMember(typed string) (ledger.Member, error) { return d.findMember(typed, false) }

func (d *Desk) findMember(typed string, removed bool) (ledger.Member, error) {
	members, what := slices.DeleteFunc(d.state.Members(), func(m ledger.Member) bool { return m.Expelled != removed }), "member"
	if removed {
		what = "former member"
	}
	return pick(members, typed, what, "keyroute members", func(m ledger.Member) (string, string) { return m.Name, m.Key.String() })
}

func (d *Desk) confirm() error {
	if d.Confirm == nil {
		return nil
	}
	return d.Confirm()
}
