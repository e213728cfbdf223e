//go:build linux

package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func emptyCoop() *Coop { return &Coop{Record: &Record{began: time.Now()}, Verdict: newVerdict()} }

// mockNode is a node whose local API always gives one answer.
func mockNode(t *testing.T, home string, answer any) *Node {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(server.Close)
	n := &Node{Home: home, dir: t.TempDir()}
	writeJSON(filepath.Join(n.dir, "control.json"), object{"URL": server.URL})
	return n
}

func TestARefusalIsExcusedOnlyWhileItsBucketIsDeleted(t *testing.T) {
	for start, promise := range map[float64]string{-9: "", -5: "P31"} {
		c := emptyCoop()
		c.add(&Op{Kind: "DELETE-BUCKET", Bucket: racePrefix, Start: -10, End: -8, Status: 409})
		c.add(&Op{Kind: "PUT", Bucket: racePrefix, Start: start, End: -4, Status: 503})
		c.demandNoRefusal("P31", -20)
		demandNamed(t, c.Verdict, promise)
	}
}

func TestABlockInOneHomeIsNamed(t *testing.T) {
	const id = "0001-a-b"
	for second, promise := range map[string]string{"b": "", "a": "P1 "} {
		c := emptyCoop()
		for _, home := range []string{"a", second} {
			h := &Node{Home: home, dir: t.TempDir()}
			os.MkdirAll(filepath.Join(h.dir, "blocks", "00"), 0o700)
			os.WriteFile(filepath.Join(h.dir, "blocks", "00", id), nil, 0o600)
			c.nodes = append(c.nodes, h)
		}
		gateway := &Client{Node: mockNode(t, "", object{"blocks": []object{{"id": id}}})}
		(&Load{Coop: c}).checkHomes(gateway, &Op{Status: 200, Start: 1, End: 3600})
		demandNamed(t, c.Verdict, promise)
	}
}

func TestPlantedFaultsOfSeatsAreNamed(t *testing.T) {
	sound := seat{Epoch: 4, Records: 1, Seats: []string{"11111111", "22222222"}, Serving: true, Digest: "a"}
	for _, p := range []struct {
		what, promise string
		discord       bool
		plant         func(*Coop, *seat)
	}{
		{"nothing", "", false, func(*Coop, *seat) {}},
		{"other records", "", true, func(_ *Coop, s *seat) { s.Digest = "b" }},
		{"a seat that does not serve", "", true, func(_ *Coop, s *seat) { s.Serving = false }},
		{"an old epoch", "", true, func(_ *Coop, s *seat) { s.Epoch-- }},
		{"a silent seat", "", true, func(_ *Coop, s *seat) { *s = seat{Partition: 9} }},
		{"one home", "P1 ", false, func(c *Coop, _ *seat) {
			c.homeOf = map[string]string{"11111111": "a", "22222222": "a"}
		}},
	} {
		t.Run(p.what, func(t *testing.T) {
			c := emptyCoop()
			other := sound
			p.plant(c, &other)
			c.nodes = []*Node{mockNode(t, "a", []seat{sound}), mockNode(t, "b", []seat{other})}
			if trouble := c.discord(); (trouble != "") != p.discord {
				t.Errorf("the audit says %q", trouble)
			}
			demandNamed(t, c.Verdict, p.promise)
		})
	}
}

func TestPlantedFaultsOfAnUndoOfVersionsAreNamed(t *testing.T) {
	a, b, junk, copyOfB := Listed{"a", 2}, Listed{"b", 3}, Listed{"j", 4}, Listed{"c", 3}
	then, before := []Listed{b, a}, []Listed{junk, b}
	if !undone(then, before, []Listed{copyOfB, junk, b, a}) {
		t.Error("a true undo is refused")
	}
	for what, now := range map[string][]Listed{
		"a version stays deleted": {copyOfB, junk, b},
		"junk stays current":      {junk, b, a},
		"a later version is lost": {b, a},
	} {
		if undone(then, before, now) {
			t.Errorf("missed: %s", what)
		}
	}
}
