//go:build unix

package versions

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/provision"
)

// phraseFile holds the recovery phrase of the member whose gateways a demo runs.
func phraseFile(t *testing.T, gateway *coop.Node) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(gateway.Dir, "..", provision.PhrasesFile))
	coop.Must(t, err)
	var phrases map[string]string
	coop.Must(t, json.Unmarshal(text, &phrases))
	path := filepath.Join(t.TempDir(), "phrase")
	for _, words := range phrases {
		coop.Must(t, os.WriteFile(path, []byte(words), 0o600))
	}
	return path
}

func TestStatusSaysThatRulesStopWithTheirKeyOrDevice(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cooperative")
	}
	c := coop.Start(t, "--homes", "3", "--laptops-per-home", "1", "--gateways", "2")
	own, stolen := c.Gateway(0), c.Gateway(1)
	camera := own.CreateBucket("camera")
	setRule := func(client *s3.Client) {
		t.Helper()
		rule := types.LifecycleRule{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{},
			Expiration: &types.LifecycleExpiration{Date: new(time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC))},
		}
		_, err := client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
			Bucket:                 &camera.Name,
			LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
		})
		coop.Must(t, err)
	}
	says := func(want bool, text string) {
		t.Helper()
		if status := own.Keyroute("status", "--json"); strings.Contains(status, text) != want {
			t.Fatalf("that the status says %q should be %t:\n%s", text, want, status)
		}
	}

	own.Keyroute("key", "add", "leaked", "--bucket", camera.Name)
	keys, err := config.S3Keys(own.Dir)
	coop.Must(t, err)
	leaked := keys[len(keys)-1]
	setRule(s3.New(camera.Client.Options(), func(o *s3.Options) {
		o.Credentials = credentials.NewStaticCredentialsProvider(leaked.ID, leaked.Secret, "")
	}))
	says(false, "have stopped")
	own.Keyroute("key", "remove", "leaked")
	says(true, "camera have stopped: the S3 key")

	setRule(stolen.Bucket(camera.Name).Client)
	says(false, "have stopped")
	own.Keyroute("device", "revoke", stolen.Name, "--yes", "--phrase-file", phraseFile(t, own))
	says(true, "camera have stopped: the device")

	coop.Must(t, camera.Put("clip", []byte("old")))
	setRule(camera.Client)
	says(false, "have stopped")
	coop.Eventually(t, time.Minute, func() error {
		left, err := camera.List()
		if len(left) > 0 {
			return fmt.Errorf("the owner's rule has left %v", left)
		}
		return err
	})
}
