//go:build unix

package e2e

import (
	"errors"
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
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/internal/status/notice"
)

func (m *machine) newestKey() config.S3Key {
	keys, err := config.S3Keys(m.dir)
	coop.Must(m.t, err)
	return keys[len(keys)-1]
}

// serves reports whether a key is taken. It asks for something that the gateway refuses by itself, with no laptop.
func (m *machine) serves(key config.S3Key) bool {
	client := s3.New(m.s3().Options(), func(o *s3.Options) {
		o.Credentials, o.Retryer = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, ""), aws.NopRetryer{}
	})
	_, err := client.UploadPart(m.t.Context(), &s3.UploadPartInput{
		Bucket: aws.String("photos"), Key: aws.String("beach"), UploadId: aws.String("none"), PartNumber: aws.Int32(-1),
	})
	return err != nil && strings.Contains(err.Error(), "partNumber must be")
}

func TestADeviceThatGoesBackInTimeGetsItsKeysAndSettingsBack(t *testing.T) {
	need.Programs(t, "restic")
	v := town(t, 3, 3, time.Hour)
	for i, how := range []string{"a restore that deletes", "a disk image"} {
		device, image, papers := v.people[i], filepath.Join(t.TempDir(), "image"), t.TempDir()
		device.store("photos", "beach", []byte("sand"))
		device.run("key", "add", "leaked", "--all-buckets")
		device.run("key", "add", "spare", "--all-buckets")
		device.run("key", "remove", "spare")
		leaked := device.newestKey()

		// The node's own files are set aside, so that they can come back as from an image. It goes on in a copy.
		device.kill()
		old := device.copyFiles()
		coop.Must(t, os.Rename(device.dir, image))
		device.restoreFiles(old, restorers["in place"])
		device.start()
		device.run("accept", "keys")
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
		if device.serves(leaked) {
			t.Errorf("after %s, the removed key works", how)
		}
		device.awaitOwnRestart()
		device.sees(want, "key", "list")
		device.sees(papers, "backup")
		device.refuses("accept keys", "settings")
		device.sees("count", "accept", "keys")
		if device.serves(leaked) {
			t.Errorf("after %s and its owner's word, the removed key works", how)
		}
		device.sees("AWS_ENDPOINT_URL", "settings")
		device.holds("photos", "beach", []byte("sand"))
		if settings, err := config.Load(device.dir); err != nil || !settings.Metered || !settings.NoDesktopNotices {
			t.Errorf("after %s, the settings are %+v, %v", how, settings, err)
		}
	}

	device := v.people[0]
	device.kill()
	device.refuses("could bring the key back", "key", "remove", "later")
}

func TestARestoreThatDeletesServesNoKeyWithoutItsOwnersWord(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	device, other := v.people[0], v.people[1]
	var keys []config.S3Key
	var backups []backup
	for _, m := range []*machine{device, other} {
		m.store("photos", "beach", []byte("sand"))
		m.run("key", "add", "leaked", "--all-buckets")
		m.run("key", "add", "spare", "--all-buckets")
		m.run("key", "remove", "spare") // so the laptops have just what the backup has
		m.kill()
		keys, backups = append(keys, m.newestKey()), append(backups, m.copyFiles())
	}
	device.refuses("have not recorded", "key", "remove", "leaked")
	for i, whose := range []string{"its own", "another device's"} {
		coop.Must(t, os.RemoveAll(device.dir))
		device.restoreFiles(backups[i], restorers["as new files"])
		device.start()
		device.run("key", "add", "spare", "--all-buckets")
		device.sees("accept keys", "notices")
		coop.Eventually(t, time.Minute, func() error {
			_, err := control.StoreChoices.At(t.Context(), control.Site{Dir: device.dir}, control.None{})
			return err
		})
		if device.serves(keys[i]) {
			t.Errorf("with %s backup, the key works", whose)
		}
		once := func(o *s3.Options) { o.Retryer = aws.NopRetryer{} }
		if _, err := device.s3().ListBuckets(t.Context(), nil, once); err == nil || !strings.Contains(err.Error(), "accept keys") {
			t.Errorf("with %s backup, a client is told %v", whose, err)
		}
		if device.run("accept", "keys"); !device.serves(keys[i]) {
			t.Errorf("with %s backup, its owner's word does nothing", whose)
		}
		device.kill()
	}
}

// Any start may be from a disk image.
func TestNoKeyCountsUntilTheLaptopsOrItsOwnerVouchForIt(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	device := v.people[0]
	device.store("photos", "beach", []byte("sand"))
	device.run("key", "add", "spare", "--all-buckets")
	device.run("key", "remove", "spare")
	for _, laptop := range v.laptops {
		laptop.kill()
	}
	if device.restart(); device.serves(device.newestKey()) {
		t.Error("the key works unchecked")
	}
	if device.run("accept", "keys"); !device.serves(device.newestKey()) {
		t.Error("its owner's word does nothing")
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

// Nothing in such an image shows that the node has run since.
func TestAnImageFromJustAfterSetUpBringsNoRemovedKeyBack(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	owner, device, image := v.people[0], v.machine("new"), filepath.Join(t.TempDir(), "image")
	device.setUp("recover", "--phrase-file", owner.phrase, "--s3", "127.0.0.1:0", owner.run("ticket"))
	device.run("key", "add", "leaked", "--all-buckets")
	leaked, old := device.newestKey(), device.copyFiles()
	coop.Must(t, os.Rename(device.dir, image))
	device.restoreFiles(old, restorers["in place"])
	device.start()
	device.awaitComparison()
	device.run("accept", "keys")
	device.run("key", "remove", "leaked")

	for _, m := range append([]*machine{device}, v.laptops...) {
		m.kill()
	}
	coop.Must(t, errors.Join(os.RemoveAll(device.dir), os.Rename(image, device.dir)))
	if device.start(); device.serves(leaked) {
		t.Error("the removed key works")
	}
}

// The owner may have changed them in the directory that is lost, while the laptops were out of reach.
func TestACopyActsOnNoOldSettingOrBackupFolderWithoutItsOwnersWord(t *testing.T) {
	need.Programs(t, "restic", "touch")
	device, ran := town(t, 3, 3, time.Hour).people[0], filepath.Join(t.TempDir(), "ran")
	device.store("photos", "beach", []byte("sand"))
	device.run("lend", "1GB")
	device.run("backup", "add", t.TempDir())
	device.kill()
	device.set(map[string]any{"notice_command": []string{"touch", ran}, "timers": map[string]any{"repair_wait": "40s"}})
	old := device.copyFiles()
	coop.Must(t, os.RemoveAll(device.dir))
	device.restoreFiles(old, restorers["as new files"])

	device.start()
	device.refuses("accept keys", "backup", "now")
	device.sees("metered", "lend")
	coop.Eventually(t, time.Minute, func() error {
		_, err := os.Stat(filepath.Join(device.dir, notice.File))
		return err
	})
	if _, err := os.Stat(ran); err == nil {
		t.Error("the copy has run the program that its settings name")
	}

	device.run("accept", "keys")
	device.stopsSeeing(time.Minute, "metered", "lend")
	device.holds("photos", "beach", []byte("sand"))
}
