package provision

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/roster/ledger"
)

func plan() Plan {
	return Plan{Members: []Member{{Name: "ann"}}, Homes: []string{"h1", "h2"}, Nodes: []Node{
		{Name: "a", Member: "ann", Home: "h1", CapacityGB: 1},
		{Name: "b", Member: "ann", Home: "h2", CapacityGB: 1, Founding: new(false), Skip: true},
		{Name: "g", Member: "ann", Config: json.RawMessage(`{"s3": "127.0.0.1:0"}`), S3Keys: []config.S3Key{{ID: "i", Secret: "s"}}},
	}}
}

func written(t *testing.T, p Plan, out string) map[string]string {
	if err := Write(p, out); err != nil {
		t.Fatal(err)
	}
	files := map[string]string{}
	fs.WalkDir(os.DirFS(out), ".", func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(filepath.Join(out, path))
		files[path] = string(data)
		return nil
	})
	return files
}

func TestSamePlanSameBytes(t *testing.T) {
	out := t.TempDir()
	first := written(t, plan(), out)
	if !maps.Equal(first, written(t, plan(), t.TempDir())) || !maps.Equal(first, written(t, plan(), out)) {
		t.Error("the same plan gave other bytes")
	}
	store, err := ledger.Open(filepath.Join(out, "g"))
	if err != nil || len(store.Current().Hosts()) != 2 || len(store.Current().FoundingHosts()) != 1 {
		t.Fatalf("wrong hosts: %v", err)
	}
	if _, err := config.MemberSecret(filepath.Join(out, "a")); !errors.Is(err, fs.ErrNotExist) || first["g/member.key"] == "" || first["b/device.key"] != "" {
		t.Error("a member's key belongs on their own device alone, and a skipped node has no directory")
	}
	if c, _ := config.Load(filepath.Join(out, "g")); c.PortMapping || c.LANDiscovery || c.S3 == "" {
		t.Errorf("%+v", c)
	}
	other := plan()
	other.Seed = "other"
	if Write(other, out) == nil || !maps.Equal(first, written(t, plan(), out)) {
		t.Error("another plan replaced keys")
	}
}

func TestAFaultyPlanWritesNothing(t *testing.T) {
	for want, spoil := range map[string]func(*Node){
		"unique":           func(n *Node) { n.Name = "a" },
		"fit to be":        func(n *Node) { n.Name = "../x" },
		`not in "members"`: func(n *Node) { n.Member = "bob" },
		`not in "homes"`:   func(n *Node) { n.Home = "h3" },
		"capacity_gb":      func(n *Node) { n.CapacityGB = 0 },
		"64 hexadecimal":   func(n *Node) { n.Seed = "ab" },
		"cannot serve S3":  func(n *Node) { n.Config = json.RawMessage(`{"s3": "127.0.0.1:0"}`) },
		"unknown field":    func(n *Node) { n.Config = json.RawMessage(`{"s4": 1}`) },
	} {
		p, out := plan(), filepath.Join(t.TempDir(), "out")
		spoil(&p.Nodes[1])
		err := Write(p, out)
		if _, stat := os.Stat(out); err == nil || !strings.Contains(err.Error(), want) || stat == nil {
			t.Errorf("%s: %v", want, err)
		}
	}
}

func TestASecondRunBringsNoS3KeyBack(t *testing.T) {
	out := t.TempDir()
	written(t, plan(), out)
	if err := config.SaveS3Keys(filepath.Join(out, "g"), []config.S3Key{{ID: "replacement", Secret: "t"}}); err != nil {
		t.Fatal(err)
	}
	if keys := written(t, plan(), out)["g/"+config.S3KeysFile]; !strings.Contains(keys, "replacement") {
		t.Errorf("the keys are %s", keys)
	}
}
