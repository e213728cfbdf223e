package waits

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/lab/run"
)

// pageKeys is the most keys in a listing's page, or in one DeleteObjects.
const pageKeys = 1000

// files is a folder of made-up files, whose sizes are log-normal.
type files struct {
	count, median int
	sigma         float64
}

var (
	huge   = files{1, 300e6, 0}
	large  = files{1, 100e6, 0}
	small  = files{5000, 7000, 0.8}
	photos = files{100, 1_770_000, 0.5}
)

// move is where a task must take its files' bytes.
type move int

const (
	nowhere move = iota
	up
	down
)

// task is one thing that a member waits for. The files are in "files", and $B is an empty bucket at first. What a task
// fetches goes to "back", and is then compared with them.
type task struct {
	name   string
	move   move
	listed bool // it must list the bucket first
	script string
	call   func(ctx context.Context, gateway *run.Node, bucket string, names []string) error // in place of a script
}

// track is tasks that follow each other on one gateway.
type track struct {
	name, group string // of gateways
	files       files
	tasks       []task
}

const (
	first = "d00/f0000"
	// The aws cli shows no error under --quiet, and can then end with status 0 and no object.
	aws    = "exec aws s3 --only-show-errors "
	rclone = "exec rclone --quiet "
	restic = "exec restic --quiet --repo s3:http://" + run.S3Addr + "/$B "
)

var (
	awsUp   = task{name: "aws up", move: up, script: aws + "cp files/" + first + " s3://$B/" + first}
	awsDown = task{name: "aws down", move: down, script: aws + "cp s3://$B/" + first + " back/" + first}

	tracks = []track{
		{"large", "usual", huge, []task{
			awsUp, awsDown,
			{name: "a film's first byte", call: firstByte},
			{name: "aws mv in a bucket", script: aws + "mv s3://$B/" + first + " s3://$B/moved"},
		}},
		{"copy", "usual", huge, []task{
			{name: "rclone up", move: up, script: rclone + "copy files keyroute:$B"},
			{name: "rclone copy to another bucket", script: rclone + "copy keyroute:$B keyroute:$B-copy"},
			{name: "rclone down", move: down, script: rclone + "copy keyroute:$B-copy back"},
		}},
		{"rclone", "usual", small, []task{
			{name: "rclone up", move: up, script: rclone + "copy files keyroute:$B"},
			{name: "rclone sync with no change", listed: true, script: rclone + "sync files keyroute:$B"},
			{name: "rclone down", move: down, script: rclone + "copy keyroute:$B back"},
			{name: "rclone move of one folder", script: rclone + "move keyroute:$B/d00 keyroute:$B/moved"},
			{name: "rclone delete", listed: true, script: rclone + "delete keyroute:$B"},
		}},
		{"aws", "usual", small, []task{
			{name: "aws sync up", move: up, script: aws + "sync files s3://$B"},
			{name: "aws sync with no change", listed: true, script: aws + "sync files s3://$B"},
			{name: "aws sync down", move: down, script: aws + "sync s3://$B back"},
			{name: "DeleteObjects", listed: true, call: deleteAll},
		}},
		{"restic", "usual", photos, []task{
			{name: "restic init", script: restic + "init"},
			{name: "restic backup", move: up, script: restic + "backup files"},
			{name: "restic backup with no change", script: restic + "backup files"},
			{name: "restic restore", move: down, script: restic + "restore latest:files --target back"},
		}},
		{"fast", "fast", huge, []task{awsUp, awsDown}},
		{"gigabit", "gigabit", huge, []task{awsUp, awsDown}},
		{"symmetric", "symmetric", large, []task{awsUp, awsDown}},
	}
)

// firstByte asks for a whole file, as a player does, and hangs up at its first byte.
func firstByte(ctx context.Context, gateway *run.Node, bucket string, names []string) error {
	reply, err := gateway.S3().GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &names[0], Range: new("bytes=0-")})
	if err != nil {
		return err
	}
	_, err = io.ReadFull(reply.Body, make([]byte, 1))
	return errors.Join(err, reply.Body.Close())
}

func deleteAll(ctx context.Context, gateway *run.Node, bucket string, names []string) error {
	for from := 0; from < len(names); from += pageKeys {
		var batch types.Delete
		for _, name := range names[from:min(from+pageKeys, len(names))] {
			batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: &name})
		}
		reply, err := gateway.S3().DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &bucket, Delete: &batch})
		if err != nil {
			return err
		}
		if len(reply.Deleted) < len(batch.Objects) {
			return fmt.Errorf("%d of %d keys were deleted", len(reply.Deleted), len(batch.Objects))
		}
	}
	return nil
}
