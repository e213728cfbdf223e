package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%v, want %q", err, want)
	}
}

// shown plans an action, and returns what confirms that plan.
func shown[Q, P, R any](t testing.TB, site control.Site, a Action[Q, P, R], q Q) (P, Confirmation[Q]) {
	t.Helper()
	planned, err := a.Plan.At(t.Context(), site, q)
	must(t, err)
	return planned.Plan, Confirmation[Q]{Request: q, Digest: planned.Digest, Phrase: planned.Phrase}
}

func do[Q, P, R any](t testing.TB, site control.Site, a Action[Q, P, R], q Q) R {
	t.Helper()
	_, yes := shown(t, site, a, q)
	done, err := a.Confirm.At(t.Context(), site, yes)
	must(t, err)
	return done.Result
}

func founders(t testing.TB, names ...string) (own []control.Site, pledges string) {
	for _, name := range names {
		site := control.Site{Dir: t.TempDir()}
		code := do(t, site, Found, SetupRequest{Name: name}).Code
		laptop := do(t, control.Site{Dir: t.TempDir()}, Donate, SetupRequest{Text: code, Gift: Gift{Capacity: 1e9}})
		own, pledges = append(own, site), pledges+laptop.Code+"\n"
	}
	return own, pledges
}

func charterOf(t testing.TB, pledges string) string {
	charter, err := DrawUpCharter.At(t.Context(), control.Site{}, CharterRequest{Text: pledges, Threshold: 3})
	must(t, err)
	return charter.Code
}

func join(site control.Site, text string) error {
	_, err := Join.Plan.At(context.Background(), site, SetupRequest{Text: text})
	return err
}

// office is the own device of m0, whose node is stopped.
type office struct {
	*rostertest.Signer
	control.Site
	t *testing.T
}

func newOffice(t *testing.T, members, homes int) office {
	o := office{rostertest.NewSigner(members, homes), control.Site{Dir: t.TempDir()}, t}
	must(t, errors.Join(config.Save(o.Dir, config.Default()), config.SaveDeviceSecret(o.Dir, rostertest.Secret("m0-pc")),
		config.SaveMemberSecret(o.Dir, rostertest.Secret("m0"))))
	store, err := ledger.Create(o.Dir, o.Cooperative, o.Charter)
	must(t, err)
	store.Close()
	return o
}

func (o office) hear(statements ...statement.Statement) { must(o.t, addToFile(o.Dir, statements)) }

func (o office) desk() *desk {
	d := &desk{site: o.Site, phrase: rostertest.Phrase("m0")}
	must(o.t, d.open())
	return d
}

// refused checks that a confirmation fails, and changes nothing.
func refused[Q, P, R any](o office, a Action[Q, P, R], yes Confirmation[Q], want string) {
	o.t.Helper()
	before := filesIn(o.t, o.Dir)
	_, err := a.Confirm.At(o.t.Context(), o.Site, yes)
	wantError(o.t, err, want)
	if filesIn(o.t, o.Dir) != before {
		o.t.Error("the directory has changed all the same")
	}
}

func filesIn(t *testing.T, dir string) string {
	var all strings.Builder
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(path)
		all.WriteString(path + string(text))
		return err
	}))
	return all.String()
}

const changed = "things have changed"

func expulsion(name string) *statement.Motion {
	return &statement.Motion{Kind: statement.Expel, Subject: rostertest.Key(name)}
}

func TestOnlyThePlanThatWasShownIsCarriedOut(t *testing.T) {
	t.Run("an expulsion that would take another laptop", func(t *testing.T) {
		o := newOffice(t, 8, 7)
		_, yes := shown(t, o.Site, Expel, Named{"m1"})
		o.hear(o.Claim("m1", "second", "m1"))
		refused(o, Expel, yes, changed)
	})
	t.Run("a settlement that would close another motion", func(t *testing.T) {
		o := newOffice(t, 12, 10)
		o.hear(o.Votes(expulsion("m11"), "m1 m2 m3")...)
		plan, yes := shown(t, o.Site, Settle, SettleRequest{})
		if len(plan.Closes) != 1 {
			t.Fatalf("the plan is %+v", plan)
		}
		o.hear(o.Votes(expulsion("m10"), "m4 m5 m6")...)
		refused(o, Settle, yes, changed)
	})
	t.Run("a name that has passed to another device", func(t *testing.T) {
		o := newOffice(t, 3, 3)
		o.hear(o.Claim("m0", "phone", ""))
		_, yes := shown(t, o.Site, Revoke, Named{"phone"})
		yes.Phrase = WordsOf(rostertest.Phrase("m0"))
		o.hear(o.Revoke("m0", "phone"))
		refused(o, Revoke, yes, changed)
		offer := statement.NewOffer(o.Cooperative, rostertest.Secret("new phone"), rostertest.Key("m0"), "phone", 0)
		o.hear(statement.NewClaim(o.Cooperative, rostertest.Phrase("m0").Recovery(), offer, [16]byte{}))
		shown(t, o.Site, Revoke, Named{"phone"})
		refused(o, Revoke, yes, changed)
	})
	t.Run("a name that has passed to another S3 key", func(t *testing.T) {
		o := newOffice(t, 3, 3)
		must(t, config.SaveS3Keys(o.Dir, []config.S3Key{config.NewS3Key("app")}))
		_, yes := shown(t, o.Site, RemoveKey, Named{"app"})
		do(t, o.Site, RemoveKey, Named{"app"})
		do(t, o.Site, AddKey, KeyTerms{Label: "app"})
		refused(o, RemoveKey, yes, changed)
	})
	t.Run("another request, another action, or no plan at all", func(t *testing.T) {
		o := newOffice(t, 8, 7)
		_, yes := shown(t, o.Site, Expel, Named{"m1"})
		refused(o, Expel, Confirmation[Named]{Request: Named{"m2"}, Digest: yes.Digest}, changed)
		refused(o, Expel, Confirmation[Named]{Request: Named{"m1"}}, changed)
		motion := MotionNames{[]string{do(t, o.Site, Expel, Named{"m1"})[0].ID}}
		_, withdraw := shown(t, o.Site, Withdraw, motion)
		refused(o, Object, withdraw, changed)
	})
}

// In a cooperative of thousands, some news always arrives while a member reads.
func TestOtherNewsLeavesAPlanStanding(t *testing.T) {
	o := newOffice(t, 8, 7)
	before := filesIn(t, o.Dir)
	_, yes := shown(t, o.Site, Expel, Named{"m7"})
	if filesIn(t, o.Dir) != before {
		t.Error("planning has changed the directory")
	}
	o.hear(o.Claim("m2", "phone", ""))
	o.hear(o.Votes(expulsion("m7"), "m1")...)
	done, err := Expel.Confirm.At(t.Context(), o.Site, yes)
	if must(t, err); done.Result[0].Votes != 2 || !done.Stopped {
		t.Errorf("%+v", done)
	}
}

func TestAPlanThatNeedsThePhraseTakesNoOther(t *testing.T) {
	o := newOffice(t, 3, 3)
	_, yes := shown(t, o.Site, Revoke, Named{"m0-host"})
	refused(o, Revoke, yes, "this has 0")
	yes.Phrase = WordsOf(rostertest.Phrase("m1"))
	refused(o, Revoke, yes, "not the recovery phrase of m0")
}

// Another command has revoked the tablet between this one's last look at the roster and its signature.
func TestARevocationFromAStaleRosterChangesTheKeysAgain(t *testing.T) {
	o := newOffice(t, 3, 3)
	o.hear(o.Claim("m0", "phone", ""), o.Claim("m0", "tablet", ""))
	for name, d := range map[string]*desk{"phone": o.desk(), "tablet": o.desk()} {
		plan, err := d.planRevocation(t.Context(), Named{name})
		must(t, err)
		_, err = d.revoke(t.Context(), plan)
		must(t, err)
	}
	if o.desk().state.EraLeaked(rostertest.Key("m0")) {
		t.Error("a revoked device has the present keys")
	}
}

// This is what a page does on a device that has no node yet.
func TestSetUpWorksOverHTTPAndKeepsNoPhrase(t *testing.T) {
	site, address := control.Site{Dir: t.TempDir()}, control.Address{Token: "owner"}
	server := httptest.NewServer(control.Handler(site, address))
	defer server.Close()
	address.URL = server.URL
	page, request := &control.Client{Address: address, HTTP: server.Client()}, SetupRequest{Name: "Ann"}
	planned, err := Found.Plan.Call(t.Context(), page, request)
	must(t, err)

	yes := Confirmation[SetupRequest]{Request: request, Digest: planned.Digest, Phrase: WordsOf(phrase.New())}
	_, err = Found.Confirm.Call(t.Context(), page, yes)
	if wantError(t, err, "not the recovery phrase that was just shown"); filesIn(t, site.Dir) != "" {
		t.Fatal("a member has been made who does not have their phrase")
	}
	yes.Phrase = planned.Phrase
	done, err := Found.Confirm.Call(t.Context(), page, yes)
	must(t, err)
	p, err := phrase.Parse(string(planned.Phrase))
	must(t, err)
	if member, _ := config.MemberSecret(site.Dir); member.Key() != p.Member().Key() || done.Result.Member != member.Key() {
		t.Error("the member is not the phrase's")
	}
	_, err = Found.Confirm.Call(t.Context(), page, yes)
	if refusal, ok := errors.AsType[*control.Error](err); !ok || refusal.Status != http.StatusConflict {
		t.Errorf("confirming twice: %v", err)
	}
	_, err = MakeTicket.Call(t.Context(), page, TicketRequest{})
	wantError(t, err, "not running")

	var printed bytes.Buffer
	fmt.Fprintf(&printed, "%v %+v %#v %s %q", yes, planned, yes, yes.Phrase, yes.Phrase)
	slog.New(slog.NewJSONHandler(&printed, nil)).Info("", "phrase", yes.Phrase)
	if kept := filesIn(t, site.Dir) + printed.String(); phrase.In(kept) || strings.Contains(kept, string(p[:])) {
		t.Error("the phrase is in a file, or can be printed by mistake")
	}
}

// After a crash, another user of the machine may be listening at the node's last address.
func TestACommandSendsThePhraseNowhere(t *testing.T) {
	o := newOffice(t, 3, 3)
	var heard bytes.Buffer
	stranger := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { r.Write(&heard) }))
	must(t, os.WriteFile(filepath.Join(o.Dir, control.AddressFile), fmt.Appendf(nil, `{"url": %q}`, stranger.URL), 0o600))
	_, yes := shown(t, o.Site, Revoke, Named{"m0-host"})
	yes.Phrase = WordsOf(rostertest.Phrase("m0"))
	Revoke.Confirm.At(t.Context(), o.Site, yes)
	if stranger.Close(); heard.Len() == 0 || phrase.In(heard.String()) {
		t.Errorf("the stranger heard %q", &heard)
	}
}
