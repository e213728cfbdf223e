//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/kept"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/need"
)

func TestADeviceThatGoesBackInTimeGetsItsKeysAndSettingsBack(t *testing.T) {
	need.Programs(t, "restic")
	v := town(t, 3, 3, time.Hour)
	for i, how := range []string{"a restore that deletes", "a disk image"} {
		device, image, papers := v.people[i], filepath.Join(t.TempDir(), "image"), t.TempDir()
		device.store("photos", "beach", []byte("sand"))
		device.run("key", "add", "leaked", "--all-buckets")
		device.run("key", "add", "spare", "--all-buckets")
		device.run("key", "remove", "spare")
		keys, err := config.S3Keys(device.dir)
		coop.Must(t, err)
		leaked := keys[len(keys)-1]

		// The node's own files are set aside, so that they can come back as from an image. It goes on in a copy.
		device.kill()
		old := device.copyFiles()
		coop.Must(t, os.Rename(device.dir, image))
		device.restoreFiles(old, restorers["in place"])
		device.start()
		coop.Eventually(t, time.Minute, func() error { return kept.CheckOriginal(device.dir) })
		device.run("key", "add", "later", "--bucket", "photos")
		device.run("backup", "add", papers)
		device.run("notices", "desktop", "off")
		device.set(map[string]any{"metered": true})
		device.restart()
		if said := device.run("key", "remove", "leaked"); said != "Removed leaked.\n" {
			t.Fatalf("with the laptops on: %q", said)
		}
		want := device.run("key", "list")

		device.kill()
		coop.Must(t, os.RemoveAll(device.dir))
		if how == "a disk image" {
			coop.Must(t, os.Rename(image, device.dir))
		} else {
			device.restoreFiles(old, restorers["as new files"])
		}
		device.start()
		thief := s3.New(device.s3().Options(), func(o *s3.Options) {
			o.Credentials = credentials.NewStaticCredentialsProvider(leaked.ID, leaked.Secret, "")
		})
		if _, err := thief.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String("photos"), Key: aws.String("beach")}); err == nil {
			t.Errorf("after %s, the removed key works", how)
		}
		device.sees(want, "key", "list")
		device.sees(papers, "backup")
		device.sees("AWS_ENDPOINT_URL", "settings")
		device.holds("photos", "beach", []byte("sand"))
		if settings, err := config.Load(device.dir); err != nil || !settings.Metered || !settings.NoDesktopNotices {
			t.Errorf("after %s, the settings are %+v, %v", how, settings, err)
		}
	}

	device := v.people[0]
	device.kill()
	device.prints("could bring the key back", "key", "remove", "later")
}

func TestARestoreThatDeletesBringsNoKeyBackThatWasRemovedOnAStoppedNode(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "removed-key-returns", `the removed key is back`) {
		return
	}
	device := town(t, 3, 3, time.Hour).people[0]
	device.store("photos", "beach", []byte("sand"))
	device.run("key", "add", "leaked", "--all-buckets")
	device.run("key", "add", "spare", "--all-buckets")
	device.run("key", "remove", "spare")
	device.kill()
	old := device.copyFiles()
	device.run("key", "remove", "leaked")
	coop.Must(t, os.RemoveAll(device.dir))
	device.restoreFiles(old, restorers["as new files"])
	device.start()
	time.Sleep(15 * time.Second) // longer than the node waits for its stored choices
	if kept.CheckOriginal(device.dir) == nil && strings.Contains(device.run("key", "list"), "leaked") {
		t.Error("the removed key is back")
	}
}

func TestSettingsThatReturnWaitForTheirOwnersWord(t *testing.T) {
	device := town(t, 3, 3, time.Hour).people[0]
	path := filepath.Join(device.dir, config.File)
	old, err := os.ReadFile(path)
	coop.Must(t, err)
	device.set(map[string]any{"metered": true})
	device.restart()
	coop.Must(t, os.WriteFile(path, old, 0o600))
	device.sees("metered", "notices")
	device.prints("next start", "accept", config.File)
	if settings, err := config.Load(device.dir); err != nil || settings.Metered {
		t.Errorf("after its owner's word: %+v, %v", settings, err)
	}
}
