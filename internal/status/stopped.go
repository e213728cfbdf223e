package status

import (
	"context"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/roster/ledger"
)

// checkOtherBackups looks for the member's other devices whose backups have stopped.
func (s *Service) checkOtherBackups(ctx context.Context, state *ledger.State) {
	var needs Needs
	if s.cfg.StoppedBackups == nil {
		s.noteAll(StoppedBackup, needs)
		return
	}
	all, err := s.cfg.StoppedBackups(ctx)
	if err != nil {
		s.noteUnknown(StoppedBackup)
		return
	}
	for _, stopped := range all {
		device, _ := state.Enrolled(stopped.Device)
		text := fmt.Sprintf("Its last complete backup was %s ago. Switch it on, and look under Backup there. "+
			"If you no longer use it, run `keyroute device revoke %s`: its backups stay.",
			roughly(int64(s.cfg.Now().Sub(stopped.Good)/time.Second)), stopped.Device.Short())
		needs.add(StoppedBackup, "The backups of "+device.Name+" have stopped", Answer{Trouble, text}, stopped.Device.String())
	}
	s.noteAll(StoppedBackup, needs)
}
