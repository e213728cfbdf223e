package status

import (
	"errors"
	"fmt"
	"os"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/s3"
)

// DiagnoseFiles reads every file that the node needs to start and to serve S3. A running node has some of
// them in memory, so their loss would otherwise show only at its next start.
func DiagnoseFiles(dir string) Diagnosis {
	if err := checkFiles(dir); err != nil {
		return Diagnosis{"Files", Answer{Trouble, err.Error()}}
	}
	settings, _ := config.Load(dir) // it has been checked
	if settings.NeverRestored {
		return Diagnosis{"Files", Answer{Notice, config.NeverRestoredIsGone}}
	}
	if settings.S3 != "" && settings.S3TrustsAccounts && config.IsSharedMachine() {
		return Diagnosis{"Files", Answer{Notice,
			"Other people have accounts on this machine. While the node is stopped, their programs could " +
				`receive your uploads. Take "s3_trusts_accounts" out of config.json, start the node again, and apply ` +
				"`keyroute settings`."}}
	}
	if settings.S3 != "" && settings.AsServed().S3TLS != settings.S3TLS {
		return Diagnosis{"Files", Answer{Notice,
			"Other people have accounts on this machine, so S3 is served only over TLS. Apply `keyroute settings` " +
				`to your programs, and set "s3_tls" to true in config.json.`}}
	}
	return Diagnosis{
		"Files", Answer{Good, "The settings, keys and list of members can be read, and the directory can be written."},
	}
}

func checkFiles(dir string) error {
	settings, err := config.Load(dir)
	if err != nil {
		return err
	}
	if _, err := config.DeviceSecret(dir); err != nil {
		return err
	}
	members, err := ledger.Open(dir)
	if err != nil {
		return err
	}
	members.Close()
	probe, err := os.CreateTemp(dir, ".doctor.*")
	if err != nil {
		return fmt.Errorf("the node cannot save its state: %w", err)
	}
	if err := errors.Join(probe.Close(), os.Remove(probe.Name())); err != nil || settings.S3 == "" {
		return err
	}
	if _, err := config.MemberSecret(dir); err != nil {
		return err
	}
	keys, err := config.S3Keys(dir)
	if err != nil {
		return fmt.Errorf("S3 refuses every client: %w", err)
	} else if len(keys) == 0 {
		return errors.New("S3 refuses every client, as this device has no S3 key: " +
			"make one with `keyroute key add NAME --all-buckets`")
	}
	if settings.S3TLS {
		_, err = s3.LoadCertificate(dir)
	}
	return err
}
