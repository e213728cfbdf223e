package control

import (
	"context"

	"keyroute.example/keyroute/internal/backup"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/gateway"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/status"
)

// These read and write this device's disk, so only its owner may use them.
var (
	// Backups says what is backed up, and how that has gone.
	Backups = post("/v1/backup", Everything, backups)
	// ChangeBackups changes what is backed up, or asks for a backup at once.
	ChangeBackups = post("/v1/backup/change", Everything, withBackup((*backup.Service).Change))
	// ListBackups lists the backups of all the member's devices.
	ListBackups = post("/v1/backup/list", Everything, withBackup(listBackups))
	// BackedUpFiles lists a folder in one of those.
	BackedUpFiles = post("/v1/backup/files", Everything, withBackup((*backup.Service).Entries))
	// RestoreBackup restores a file or a folder into a new folder. Its steps are percent.
	RestoreBackup = job("/v1/backup/restore", Everything, work.planRestoring, work.restoreFiles)
	// ReleaseBackup gives up the unfinished restores of a backup, which have kept it from being removed.
	ReleaseBackup = post("/v1/backup/release", Everything, withBackup(releaseBackup))

	_ = Declare("/v1/backup/browse", Everything, func(_ context.Context, _ Site, path string) (backup.Folder, error) {
		return backup.Browse(path)
	})
	_ = post("/v1/backup/usual", Everything, withBackup(usualFolders))
	_ = Declare("/v1/backup/restic", Everything, func(ctx context.Context, _ Site, _ None) (None, error) {
		return None{}, backup.FindRestic(ctx)
	})
)

// BackupState is the reply of Backups.
type BackupState struct {
	backup.State
	Verdict *status.Answer `json:"verdict,omitempty"`
	Outside []string       `json:"outside,omitempty"` // the skipped paths that are in no chosen folder
}

func withBackup[Request, Reply any](
	answer func(*backup.Service, context.Context, Request) (Reply, error),
) nodeAnswer[Request, Reply] {
	return withPart(func(g *gateway.Gateway) *backup.Service { return g.Backup }, answer)
}

func backups(ctx context.Context, n *node.Node, _ None) (BackupState, error) {
	if n.Gateway == nil {
		return BackupState{}, errNoGateway
	}
	n.Gateway.Backup.Glance(ctx)
	state := n.Gateway.Backup.State()
	return BackupState{State: state, Verdict: status.JudgeBackups(state, n.Now()), Outside: state.Outside()}, nil
}

// usualFolders offers none to a device that has chosen its own, or that lacks restic.
func usualFolders(s *backup.Service, ctx context.Context, _ None) ([]string, error) {
	if s.State().Asked > 0 || backup.FindRestic(ctx) != nil {
		return []string{}, nil
	}
	return backup.UsualFolders(), nil
}

func listBackups(s *backup.Service, ctx context.Context, _ None) (backup.Catalogue, error) {
	return s.List(ctx)
}

func releaseBackup(s *backup.Service, ctx context.Context, ref backup.Ref) (None, error) {
	return None{}, s.Release(ctx, ref)
}

func (w work) planRestoring(ctx context.Context, wish backup.Wish) (backup.Restoration, error) {
	plan, err := withBackup((*backup.Service).PlanRestore)(ctx, w.Node, wish)
	w.steps.Show(consent.StepOf(plan.Into))
	return plan, err
}

func (w work) restoreFiles(ctx context.Context, wish backup.Wish) (backup.Restored, error) {
	into, err := wish.Target()
	if err != nil || !w.steps.Allows(consent.StepOf(into)) {
		return backup.Restored{}, consent.ErrChanged
	}
	return w.Gateway.Backup.Restore(ctx, wish, w.progress)
}
