package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// minPrefix is the fewest digits of a key or a motion that name it.
const minPrefix = 6

// desk is where one request is worked on. It ends with the request, and so does the phrase in it.
type desk struct {
	site   control.Site
	phrase phrase.Phrase // set before a plan that needs it is carried out

	// admitted sets these.
	self  identity.Secret
	state *ledger.State

	// What has become of the request's news. Done explains the last two.
	published, stopped, unheard bool
}

// admitted gives a planner the roster, and refuses on a device that has none.
func admitted[Request, Reply any](answer planner[Request, Reply]) planner[Request, Reply] {
	return func(d *desk, ctx context.Context, request Request) (reply Reply, err error) {
		if err := d.open(); err != nil {
			return reply, err
		}
		return answer(d, ctx, request)
	}
}

func (d *desk) open() (err error) {
	d.self, err = config.DeviceSecret(d.site.Dir)
	if err != nil {
		return err
	}
	if err := d.refresh(); err != nil {
		return err
	}
	if !d.state.Known() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		self, _ := control.Self.At(ctx, d.site, control.None{}) // a stopped node knows of no votes
		if self.Waiting != "" {
			return errors.New("this device is not admitted yet. " + self.Waiting)
		}
		return errors.New("this device is not admitted yet, or has reached nobody. Leave `keyroute run` running, and " +
			"check that the members have run `keyroute vouch` (for a donated laptop, " +
			"`keyroute device add`) with the code in " +
			CodeFile + ". If they have, swap tickets with one: see `keyroute connect --help`")
	}
	return nil
}

// refresh reads the roster again. A node in another process keeps it current on disk.
func (d *desk) refresh() error {
	if d.site.Node != nil {
		d.state = d.site.Node.Roster.State()
		return nil
	}
	store, err := ledger.Open(d.site.Dir)
	if err != nil {
		return err
	}
	defer store.Close()
	d.state = store.State()
	return nil
}

// me is the member whose own device this is. So no plan asks for the phrase on a donated laptop.
func (d *desk) me() (identity.Key, error) {
	member, err := config.MemberSecret(d.site.Dir)
	if err != nil {
		return identity.Key{}, err
	}
	return member.Key(), nil
}

func (d *desk) memberName(key identity.Key) string { return d.state.Name(key) }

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
		byName := name != "" && sameName(name, typed)
		byID := len(typed) >= minPrefix && strings.HasPrefix(id, strings.ToLower(typed))
		if byName || byID {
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

// findMember finds a member who is admitted now, by name or by the start of their key.
func (d *desk) findMember(typed string) (ledger.Member, error) {
	return pick(d.presentMembers(), typed, "member", "keyroute members", labelMember)
}

func (d *desk) presentMembers() []ledger.Member {
	return slices.DeleteFunc(d.state.Members(), func(m ledger.Member) bool { return m.Expelled })
}

func (d *desk) findFormerMember(typed string) (ledger.Member, error) {
	members := slices.DeleteFunc(d.state.Members(), func(m ledger.Member) bool { return !m.Expelled })
	for _, g := range d.state.Groups() {
		if g.Expelled {
			members = append(members, g.Member)
		}
	}
	return pick(members, typed, "former member", "keyroute members", labelMember)
}

func labelMember(m ledger.Member) (name, id string) { return m.Name, m.Key.String() }
