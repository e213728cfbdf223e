package console

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster"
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

func newSetup(t testing.TB) Setup {
	return Setup{Dir: t.TempDir(), Device: "device", TLS: new(false), Out: io.Discard, Private: io.Discard}
}

func codeOf(t testing.TB, s Setup) string {
	code, err := os.ReadFile(filepath.Join(s.Dir, api.CodeFile))
	must(t, err)
	return string(code)
}

func pledgeOf(t testing.TB, founder Setup) string {
	laptop := newSetup(t)
	must(t, laptop.Donate(codeOf(t, founder), api.Gift{Capacity: 1e9, Address: "192.0.2.1:7475"}))
	return codeOf(t, laptop)
}

func founders(t testing.TB, names ...string) (own []Setup, pledges string) {
	for _, name := range names {
		s := newSetup(t)
		must(t, s.Found(name))
		own, pledges = append(own, s), pledges+pledgeOf(t, s)
	}
	return own, pledges
}

func charterOf(t testing.TB, pledges string) string {
	var out strings.Builder
	must(t, Finish(&out, pledges, 3, 0))
	return out.String()
}

func TestFoundingTakesThreePeople(t *testing.T) {
	own, pledges := founders(t, "Ann", "Bob")
	wantError(t, Finish(io.Discard, pledges+pledgeOf(t, own[0]), 3, 0), "these are from 2")
	_, third := founders(t, "Cat")
	wantError(t, Finish(io.Discard, pledges+third, 1, 0), "at least 2")
	wantError(t, Finish(io.Discard, pledges+third, 4, 0), "from 4 different people")
	if charterOf(t, pledges+third) != charterOf(t, third+pledges) {
		t.Error("two founders who both finish must get one charter")
	}
	wantError(t, newSetup(t).Join(charterOf(t, pledges+third), ""), "none of this charter's devices")
}

func TestWrongCodesSayWhatToDo(t *testing.T) {
	own, pledges := founders(t, "Ann", "Bob", "ann")
	must(t, own[0].Join(charterOf(t, pledges), ""))
	desk, err := open(own[0].Dir, io.Discard)
	must(t, err)
	elsewhere := paste.Encode(paste.Invitation, api.Invitation{Cooperative: roster.Hash{1}})
	newcomer := newSetup(t)
	wantError(t, newcomer.Join(elsewhere, ""), "--name")
	wantError(t, newcomer.Join(elsewhere[:60], "Dan"), "damaged")
	wantError(t, newcomer.Join(pledges, "Dan"), "keyroute found finish")
	must(t, newcomer.Join(elsewhere, "Dan"))
	wantError(t, newcomer.Found("Dan"), "left alone")
	wantError(t, own[0].Join(elsewhere, ""), "another cooperative")
	wantError(t, desk.Vouch(t.Context(), codeOf(t, newcomer)), "another cooperative")
	wantError(t, desk.Vouch(t.Context(), elsewhere), "keyroute join")
	wantError(t, desk.Expel(t.Context(), "ANN"), "more than one")
	wantError(t, desk.Expel(t.Context(), "Eve"), "keyroute members")
}

func TestExpelAsksFirst(t *testing.T) {
	own, pledges := founders(t, "Ann", "Bob", "Cat")
	must(t, own[0].Join(charterOf(t, pledges), ""))
	var out strings.Builder
	desk, err := open(own[0].Dir, &out)
	must(t, err)
	desk.Confirm = func() error { return errors.New("asked after: " + out.String()) }
	wantError(t, desk.Expel(t.Context(), "bob"), "removes 1 of the cooperative's 3 laptops")
	if desk, err = open(own[0].Dir, &out); err != nil || len(desk.state.Open()) > 0 {
		t.Errorf("a vote was cast all the same: %v", err)
	}
}

func TestAPhraseIsKeptApartFromCodes(t *testing.T) {
	var out, private strings.Builder
	s := newSetup(t)
	s.Out, s.Private = &out, &private
	must(t, s.Found("Ann"))
	must(t, newSetup(t).Donate(out.String(), api.Gift{Capacity: 1e9}))
	lines := strings.Split(private.String(), "\n")
	for _, leaked := range []string{private.String(), strings.ToUpper(private.String()), strings.Join(lines[4:], "\r\n> ")} {
		wantError(t, newSetup(t).Donate(out.String()+leaked, api.Gift{Capacity: 1e9}), "holds a recovery phrase")
	}
	for _, page := range []string{"members/README", "security", "contributors/roster"} {
		prose, err := os.ReadFile(filepath.Join("..", "..", "docs", page+".md"))
		if must(t, err); phrase.In(string(prose)) {
			t.Errorf("%s.md passes for a phrase", page)
		}
	}
}

func TestAVoteWaitsForAStoppedNode(t *testing.T) {
	own, pledges := founders(t, "Ann", "Bob", "Cat")
	must(t, own[0].Join(charterOf(t, pledges), ""))
	var out strings.Builder
	desk, err := open(own[0].Dir, &out)
	must(t, err)
	must(t, desk.Expel(t.Context(), "bob"))
	wantError(t, desk.Expel(t.Context(), "cat"), "keyroute settle")
	desk, err = open(own[0].Dir, &out)
	must(t, err)
	must(t, desk.Members())
	if !strings.Contains(out.String(), "not running") || strings.Count(out.String(), "1 of 3 votes") != 2 {
		t.Error(out.String())
	}
}

func TestSizes(t *testing.T) {
	for text, want := range map[string]Size{"300GB": 300e9, " 1.5 tb": 1.5e12, "2GiB": 2 << 30, "500m": 500e6, "300": 0, "1,500GB": 0, "-1GB": 0, "101TB": 0} {
		var got Size
		if err := got.UnmarshalText([]byte(text)); got != want || (err == nil) != (want != 0) {
			t.Errorf("%q: %d, %v", text, got, err)
		}
	}
	for size, want := range map[Size]string{5: "5 B", 1500: "1.5 kB", 300e9: "300 GB"} {
		if got := size.String(); got != want {
			t.Errorf("%s prints as %s", want, got)
		}
	}
}
