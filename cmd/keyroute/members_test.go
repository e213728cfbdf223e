package main

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/console"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
)

func TestACommandThatFailsBesideAnOlderNodeSaysToRestartIt(t *testing.T) {
	dir, signer := t.TempDir(), rostertest.NewSigner(3, 3)
	store, err := ledger.Create(dir, signer.Cooperative, signer.Charter)
	if err = errors.Join(err, config.Save(dir, config.Default()), config.SaveDeviceSecret(dir, rostertest.Secret("m0-host"))); err != nil {
		t.Fatal(err)
	}
	store.Close()
	for protocol, older := range map[int]bool{rpc.Protocol - 1: true, rpc.Protocol: false} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"protocol": %d}`, protocol) }))
		defer node.Close()
		if err := os.WriteFile(filepath.Join(dir, control.AddressFile), fmt.Appendf(nil, `{"url": %q}`, node.URL), 0o600); err != nil {
			t.Fatal(err)
		}
		failure := errors.New("a statement is malformed")
		err := dirFlag{Dir: dir}.atDesk(func(*console.Desk) error { return failure })
		if !errors.Is(err, failure) || strings.Contains(err.Error(), "Restart the node") != older {
			t.Errorf("beside protocol %d: %v", protocol, err)
		}
	}
}
