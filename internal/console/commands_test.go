package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
)

// office is the directory of one device of a cooperative, whose node is stopped.
type office struct {
	*rostertest.Signer
	t   *testing.T
	dir string
	out strings.Builder
}

// nobodyHasHeard is how a revocation ends in an office, where no node runs.
const nobodyHasHeard = "may still read and write in any of your buckets"

func newOffice(t *testing.T, members, homes int, device string) *office {
	o := &office{Signer: rostertest.NewSigner(members, homes), t: t, dir: t.TempDir()}
	must(t, errors.Join(config.Save(o.dir, config.Default()), config.SaveDeviceSecret(o.dir, rostertest.Secret(device))))
	if member, own := strings.CutSuffix(device, "-pc"); own {
		must(t, config.SaveMemberSecret(o.dir, rostertest.Secret(member)))
	}
	store, err := ledger.Create(o.dir, o.Cooperative, o.Charter)
	must(t, err)
	store.Close()
	return o
}

// hear adds news to the roster.
func (o *office) hear(statements ...statement.Statement) {
	o.t.Helper()
	store, err := ledger.Open(o.dir)
	must(o.t, err)
	defer store.Close()
	must(o.t, store.Add(statements...))
}

// openDesk is a desk, and the roster as it was when the test asked for that.
type openDesk struct {
	*Desk
	state *ledger.State
}

func open(dir string, out io.Writer) (openDesk, error) {
	store, err := ledger.Open(dir)
	if err != nil {
		return openDesk{}, err
	}
	defer store.Close()
	return openDesk{NewDesk(dir, out), store.State()}, nil
}

func (o *office) desk() openDesk {
	o.t.Helper()
	d, err := open(o.dir, &o.out)
	must(o.t, err)
	return d
}

func findKey(keys []config.S3Key, label string) (int, error) {
	i := slices.IndexFunc(keys, func(key config.S3Key) bool { return key.Label == label })
	if i < 0 {
		return 0, errors.New("there is no key " + label)
	}
	return i, nil
}

func (o *office) revoked(device string) bool {
	d, _ := o.desk().state.Enrolled(rostertest.Key(device))
	return d.Revoked
}

func phraseOf(member string) AskPhrase {
	return func() (phrase.Phrase, error) { return rostertest.Phrase(member), nil }
}

// The node has read its roster, and does not answer commands yet.
func TestARevocationIsNotWrittenUnderANodeThatIsStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t, 3, 3, "m0-pc")
		o.hear(o.Claim("m0", "phone", ""))
		release, err := config.Occupy(o.dir)
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := o.desk().Revoke(ctx, "phone", phraseOf("m0")); err == nil || o.revoked("phone") {
			t.Fatalf("the command wrote the file that the node will overwrite, and said: %v", err)
		}
		time.AfterFunc(time.Second, func() { release() }) // it fails to start
		if wantError(t, o.desk().Revoke(t.Context(), "phone", phraseOf("m0")), nobodyHasHeard); !o.revoked("phone") {
			t.Error("the revocation is lost")
		}
	})
}

func TestCommandsAtOnceAllTakeEffect(t *testing.T) {
	const n = 12
	o := newOffice(t, 3, 3, "m0-pc")
	keys := Keys{Dir: o.dir, Out: io.Discard}
	for i := range n {
		must(t, keys.Add(fmt.Sprint("old", i), "", false))
		o.hear(o.Claim("m0", fmt.Sprint("laptop", i), "m0"))
	}
	var all sync.WaitGroup
	for i := range n {
		desk := NewDesk(o.dir, io.Discard)
		for _, command := range []func() error{
			func() error {
				if err := keys.Remove(fmt.Sprint("old", i)); !errors.Is(err, errUnrecorded) { // no node runs
					return fmt.Errorf("the removal gives %w", err)
				}
				return nil
			},
			func() error { return keys.Add(fmt.Sprint("new", i), "", false) },
			func() error { return desk.Revoke(t.Context(), fmt.Sprint("laptop", i), phraseOf("m0")) },
		} {
			all.Go(func() {
				if err := command(); err != nil {
					t.Error(err)
				}
			})
		}
	}
	all.Wait()
	left, err := config.S3Keys(o.dir)
	must(t, err)
	for i := range n {
		if _, err := findKey(left, fmt.Sprint("new", i)); err != nil || len(left) != n {
			t.Fatalf("%d keys are left, want the %d new ones: %v", len(left), n, err)
		}
		if !o.revoked(fmt.Sprint("laptop", i)) {
			t.Fatalf("laptop%d is not revoked", i)
		}
	}
}

func TestRevocationsThatCrossLeaveNoRevokedDeviceWithTheKeys(t *testing.T) {
	o := newOffice(t, 3, 3, "m0-pc")
	o.hear(o.Claim("m0", "phone", ""), o.Claim("m0", "tablet", ""))
	wantError(t, o.desk().Revoke(t.Context(), "phone", func() (phrase.Phrase, error) {
		wantError(t, o.desk().Revoke(t.Context(), "tablet", phraseOf("m0")), nobodyHasHeard) // while the phrase is typed
		return rostertest.Phrase("m0"), nil
	}), nobodyHasHeard)
	if !o.revoked("phone") || !o.revoked("tablet") || o.desk().state.EraLeaked(rostertest.Key("m0")) {
		t.Error(o.out.String())
	}
}
