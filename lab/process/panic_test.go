//go:build unix

package process

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPanicThatAServerSurvivesIsFoundInItsLog(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	if trace := Panic(log.Name()); trace != "" {
		t.Errorf("an empty log has the panic %q", trace)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a slip") }))
	server.Config.ErrorLog = slog.NewLogLogger(slog.NewJSONHandler(log, nil), slog.LevelWarn)
	server.Start()
	if response, err := server.Client().Get(server.URL); err == nil {
		response.Body.Close()
	}
	server.Close()
	if trace := Panic(log.Name()); !strings.Contains(trace, "a slip") {
		t.Errorf("found %q", trace)
	}
}
