//go:build unix

package clientenv

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/config"
)

func TestTheAwsCliRunsWideUnlessThatWouldHideTheMembersSettings(t *testing.T) {
	const sync, own = "aws s3 sync . s3://club", "s3 =\n  max_bandwidth = 1MB/s\n"
	for name, c := range map[string]struct {
		command, config, credentials string
		wide                         bool
	}{
		"a sync":                  {command: sync, wide: true},
		"a folder":                {command: "aws s3 cp s3://club . --recursive", wide: true},
		"options between":         {command: "aws s3 --quiet sync . s3://club", wide: true},
		"one file":                {command: "aws s3 cp film s3://club"},
		"a change of settings":    {command: "aws configure set aws_access_key_id work"},
		"another account":         {command: sync + " --profile work"},
		"a profile by variable":   {command: "export AWS_PROFILE=work; " + sync},
		"other keys":              {command: "export AWS_ACCESS_KEY_ID=work; " + sync},
		"own settings":            {command: sync, config: "[default]\n" + own},
		"as saved on Windows":     {command: sync, config: "[profile default]\r\nS3=\r\n  max_bandwidth = 1MB/s\r\n"},
		"set after the eval":      {command: "printf '[default]\\ns3 =\\n a = b\\n' >>.aws/config; " + sync},
		"in another file":         {command: "mv .aws/config mine; export AWS_CONFIG_FILE='~/mine'; " + sync, config: "[default]\n" + own},
		"those of another":        {command: sync, config: "[default]\noutput = json\n[profile work]\n" + own, wide: true},
		"own keys":                {command: sync, credentials: "[default]\r\n# mine\r\naws_access_key_id = a\r\n\r\n", wide: true},
		"settings among its keys": {command: sync, credentials: "[default]\nca_bundle = mine\n"},
	} {
		t.Run(name, func(t *testing.T) {
			home := t.TempDir()
			if err := os.Mkdir(filepath.Join(home, ".aws"), 0o700); err != nil {
				t.Fatal(err)
			}
			cli := "#!/bin/sh\ncat \"${AWS_SHARED_CREDENTIALS_FILE:-.aws/credentials}\"\n"
			for path, text := range map[string]string{"aws": cli, ".aws/config": c.config, ".aws/credentials": c.credentials} {
				if err := os.WriteFile(filepath.Join(home, path), []byte(text), 0o700); err != nil {
					t.Fatal(err)
				}
			}
			wide, err := WriteWide(home)
			if err != nil {
				t.Fatal(err)
			}
			script, _ := POSIX.Script(Gateway{Endpoint: "http://127.0.0.1:0", Key: config.S3Key{ID: "id"}, Wide: wide}, func(string) string { return "" })
			command := exec.CommandContext(t.Context(), "sh", "-euc", script+c.command)
			command.Dir, command.Env = home, []string{"HOME=" + home, "PATH=" + home + ":" + os.Getenv("PATH")}
			out, err := command.CombinedOutput()
			if err != nil || strings.Contains(string(out), "max_concurrent_requests = 64") != c.wide {
				t.Errorf("%v, with these credentials:\n%s", err, out)
			}
		})
	}
}
