//go:build unix

package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

// Whoever has a backup program's access key encrypts its repository, deletes it, and deletes the bucket.
func TestARansomedBackupIsUndoneWithOneCommand(t *testing.T) {
	coop.Need(t, "restic")
	v := found(t)
	ann := v.people[0]
	ann.restic("backup", "init")
	var folder string
	for i := range 4 {
		folder = ann.backUp("backup", fmt.Sprint("day", i))
	}
	ann.run("key", "add", "stolen", "--bucket", "backup")
	keys, err := config.S3Keys(ann.dir)
	coop.Must(t, err)
	stolen := keys[len(keys)-1]
	thief := s3.New(ann.s3().Options(), func(o *s3.Options) {
		o.Credentials = credentials.NewStaticCredentialsProvider(stolen.ID, stolen.Secret, "")
	})
	listed, err := thief.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new("backup")})
	coop.Must(t, err)
	for _, o := range listed.Contents {
		_, err := thief.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("backup"), Key: o.Key, Body: strings.NewReader("encrypted")})
		coop.Must(t, err)
	}
	for _, o := range listed.Contents {
		_, err := thief.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("backup"), Key: o.Key})
		coop.Must(t, err)
	}
	_, err = thief.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new("backup")})
	coop.Must(t, err)

	ann.sees(`about 100% of the objects were overwritten by the S3 key "stolen" of this device`, "status")
	ann.run("key", "remove", "stolen")
	v.laptops[0].kill()
	history := ann.run("history", "backup")
	began := regexp.MustCompile(`(?m)^(\S+) .* overwritten +the S3 key`).FindStringSubmatch(history)
	if began == nil {
		t.Fatalf("the history has no overwrite:\n%s", history)
	}
	ann.sees("make the deleted bucket again", "undo", "backup", "--to", began[1], "--dry-run")
	ann.sees("The bucket is deleted.", "history", "backup")
	done := ann.run("undo", "backup", "--to", began[1])
	t.Log(history, done)
	ann.givesBack("backup", folder)
	if status := ann.run("status"); strings.Contains(status, "Large changes") {
		t.Errorf("the change is still reported:\n%s", status)
	}

	ann.run("undo", "backup", "--to", regexp.MustCompile(`run: keyroute undo backup --to (\S+)`).FindStringSubmatch(done)[1])
	ann.sees("undone", "history", "backup/config")
	ann.sees(fmt.Sprintf("bring back %d objects", len(listed.Contents)), "undo", "backup", "--to", began[1], "--dry-run")

	ann.refuses("not your recovery phrase", "history", "forget", "backup", "--phrase-file", v.people[1].phrase)
	ann.run("history", "forget", "backup", "--phrase-file", ann.phrase)
	ann.sees("Kept: 0 earlier versions", "history", "backup")
}

// The thief deletes a backup, and then overwrites one object with junk for as long as that is allowed.
func TestJunkDoesNotFlushThePast(t *testing.T) {
	coop.Need(t, "restic")
	v := found(t)
	ann := v.people[0]
	for _, laptop := range v.laptops {
		laptop.run("host", "--disk", "400MB")
	}
	ann.sees("of 200 MB", "status")
	ann.restic("backup", "init")
	folder := ann.backUp("backup", "first")
	before := time.Now().Format(time.RFC3339Nano)
	_, err := ann.s3().DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("backup"), Key: new("config")})
	coop.Must(t, err)

	junk := coop.Random("junk", 25e6)
	coop.Eventually(t, 3*time.Minute, func() error {
		for err = nil; err == nil; {
			err = ann.put("backup", "junk", junk)
		}
		if !strings.Contains(err.Error(), "keyroute history forget") { // until the laptops have looked, the junk counts as live
			return err
		}
		return nil
	})
	ann.run("undo", "backup", "--to", before)
	ann.givesBack("backup", folder) // which takes a lock

	ann.sees("of deleted and overwritten objects is kept", "status")
	ann.run("history", "forget", "backup", "--phrase-file", ann.phrase)
	ann.stopsSeeing(2*time.Minute, "is kept", "status")
}
