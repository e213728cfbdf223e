package launch

import (
	"errors"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
)

func TestANodeThatIsStartingIsNotCalledStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		leave, err := config.Occupy(dir)
		if err := errors.Join(err, config.Save(dir, config.Default())); err != nil {
			t.Fatal(err)
		}
		if err := Stop(t.Context(), dir); !errors.Is(err, errSilent) {
			t.Errorf("while it has the directory: %v", err)
		}
		if err := errors.Join(leave(), Stop(t.Context(), dir)); !errors.Is(err, control.ErrNotRunning) {
			t.Errorf("afterwards: %v", err)
		}
	})
}
