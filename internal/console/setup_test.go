package console

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

func setUpCommands() map[string]func(Setup) error {
	inv := api.Invitation{Cooperative: roster.Hash{1}, Member: rostertest.Key("keeper")}
	code := paste.Encode(paste.Invitation, inv)
	impatient, cancel := context.WithCancel(context.Background()) // the ticket names no peer to wait for
	cancel()
	return map[string]func(Setup) error{
		"found":   func(s Setup) error { return s.Found("Ann") },
		"join":    func(s Setup) error { return s.Join(code, "Ann") },
		"recover": func(s Setup) error { return s.Recover(impatient, code, phraseOf("Ann")) },
		"donate":  func(s Setup) error { return s.Donate(code, api.Gift{Capacity: 1e9}) },
	}
}

func TestSetUpLeavesAnotherProgramsFilesAlone(t *testing.T) {
	for command, setUp := range setUpCommands() {
		for _, file := range [][2]string{{"config.json", `{"my": "settings"}`}, {"config.json", `{"name": "app"}`}, {"code.txt", "1234"}, {"s3-keys.json", "[]"}} {
			s := newSetup(t)
			path := filepath.Join(s.Dir, file[0])
			must(t, os.WriteFile(path, []byte(file[1]), 0o600))
			wantError(t, setUp(s), "left alone")
			left, _ := os.ReadDir(s.Dir)
			if got, _ := os.ReadFile(path); string(got) != file[1] || len(left) != 1 {
				t.Errorf("%s changed the directory that held %s", command, file)
			}
		}
	}
}

func TestAnInterruptedSetUpCanBeRunAgain(t *testing.T) {
	for first, interrupted := range setUpCommands() {
		for second, again := range setUpCommands() {
			s := newSetup(t)
			must(t, interrupted(s))
			must(t, os.Remove(filepath.Join(s.Dir, "device.key"))) // which is written last but for this:
			must(t, os.RemoveAll(filepath.Join(s.Dir, nodestate.Name)))
			old, _ := os.ReadFile(filepath.Join(s.Dir, "member.key"))
			if err := again(s); err != nil {
				t.Errorf("%s after %s: %v", second, first, err)
				continue
			}
			if _, err := config.MemberSecret(s.Dir); (err == nil) == (second == "donate") {
				t.Errorf("%s after %s: a member's key: %v", second, first, err)
			}
			aside, _ := filepath.Glob(filepath.Join(s.Dir, "unfinished-*", "member.key"))
			if moved, _ := os.ReadFile(append(aside, "")[0]); string(moved) != string(old) {
				t.Errorf("%s after %s: the earlier key is gone", second, first)
			}
		}
	}
}

func TestSetUpRefusesADirectoryWhereTheNodeWouldTakeAUsersFile(t *testing.T) {
	for command, setUp := range setUpCommands() {
		for file, refused := range map[string]bool{
			"waiting/letter.txt": true, "found/letter.txt": true, "peers.json": true, "backup.json": true, "node.log": true,
			"pending/letter.txt": false, "blocks/incoming/letter.txt": false, "spares/lost+found/1": false,
		} {
			s := newSetup(t)
			path := filepath.Join(s.Dir, file)
			must(t, os.MkdirAll(filepath.Dir(path), 0o700))
			must(t, os.WriteFile(path, []byte("the only copy"), 0o600))
			err := setUp(s)
			if got, _ := os.ReadFile(path); string(got) != "the only copy" || api.IsSetUp(s.Dir) == refused {
				t.Errorf("%s beside %s: %v", command, file, err)
			}
		}
	}
}

func TestALaptopThatIsDonatedToStayAwakeIsSetSo(t *testing.T) {
	code := paste.Encode(paste.Invitation, api.Invitation{Cooperative: roster.Hash{1}, Member: rostertest.Key("keeper")})
	for _, stays := range []bool{false, true} {
		s := newSetup(t)
		must(t, s.Donate(code, api.Gift{Capacity: 1e9, StayAwake: stays}))
		settings, err := config.Load(s.Dir)
		must(t, err)
		if (settings.Sleep == config.SleepNever) != stays {
			t.Errorf("with StayAwake %v, sleep is %q", stays, settings.Sleep)
		}
	}
}
