//go:build unix

package status

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/need"
)

func TestTheDoctorNamesAnAWSCLIThatHidesFailures(t *testing.T) {
	need.Programs(t, "aws")
	version, err := exec.Command("aws", "--version").Output()
	if err != nil || !strings.HasPrefix(string(version), "aws-cli/2.36.") {
		t.Skipf("the fault is known of 2.36, and this is %s, %v", version, err)
	}
	found := DiagnoseAWSCLI(t.Context())
	if len(found) != 1 || found[0].Level != Notice || !strings.Contains(found[0].Text, "aws-cli/2.36.") {
		t.Errorf("%+v", found)
	}
}

func TestTheDoctorTrustsOnlyAnAWSCLIThatReportsABrokenUpload(t *testing.T) {
	need.Programs(t, "bash")
	bash, _ := exec.LookPath("bash")
	const connects = `exec 3<>/dev/tcp/127.0.0.1/${2##*:}; echo PUT >&3; read <&3; `
	for script, says := range map[string]string{connects + "exit 1": "It reports", "exit 1": "unknown", "exit 0": "unknown"} {
		folder := t.TempDir()
		if err := os.WriteFile(filepath.Join(folder, "aws"), []byte("#!"+bash+"\n"+script), 0o700); err != nil {
			t.Fatal(err)
		}
		t.Setenv("PATH", folder)
		if found := DiagnoseAWSCLI(t.Context()); len(found) != 1 || !strings.Contains(found[0].Text, says) {
			t.Errorf("%s: %+v", script, found)
		}
	}
}
