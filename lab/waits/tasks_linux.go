package waits

import (
	"context"
	"slices"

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
	huge    = files{1, 300e6, 0}
	large   = files{1, 100e6, 0}
	small   = files{5000, 7000, 0.8}
	photos  = files{100, 1_770_000, 0.5}
	album   = files{300, 140_000, 0.4}
	preview = files{1, 140_000, 0}
	keys    = files{count: 20_000} // only their names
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
	later  bool // it begins once the hosts have made their further copies, and not a second after the task before it
	script string
	call   func(ctx context.Context, m *member) error // in place of a script
	times  int                                        // that it is done, each time from an empty cache; the result is the median
	check  string                                     // a script that must succeed afterwards, and is not timed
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
	aws    = "aws s3 --only-show-errors "
	s3api  = "aws s3api "
	rclone = "rclone --quiet "
	restic = "restic --quiet --repo s3:http://" + run.S3Addr + "/$B "

	isEmpty = `left=$(rclone --quiet lsf keyroute:$B); test -z "$left"`
)

var (
	awsUp   = task{name: "aws up", move: up, script: aws + "cp files/" + first + " s3://$B/" + first}
	awsDown = task{name: "aws down", move: down, script: aws + "cp s3://$B/" + first + " back/" + first}
	// everyWay moves one file in parts and whole. The cli's s3api makes one request.
	everyWay = []task{
		awsUp, awsDown, awsLater,
		{name: "rclone up", move: up, script: rclone + "copy files keyroute:$B/parts"},
		{name: "rclone down", move: down, script: rclone + "copy keyroute:$B/parts back"},
		{name: "one PUT", move: up, script: s3api + "put-object --bucket $B --key whole --body files/" + first},
		{name: "one GET", move: down, script: "mkdir -p back/d00; " + s3api + "get-object --bucket $B --key whole back/" + first},
	}
	awsLater = task{name: "aws down later", move: down, later: true, script: awsDown.script}
	share    = task{name: "share", call: shareWithAll}
	play     = []task{
		{name: "a film's first byte", call: watch(false, 1), times: 9},
		{name: "a seek's first byte", call: watch(true, 1), times: 9},
		{name: "a seek's first MB", call: watch(true, 1e6), times: 9},
		{name: "1 MiB of a clip", call: fetchRange, times: 15},
	}

	tracks = []track{
		{"large", "usual", huge, slices.Concat([]task{awsUp, awsDown, awsLater}, play)},
		{"move", "usual", huge, []task{awsUp, {
			name: "aws mv in a bucket", script: aws + "mv s3://$B/" + first + " s3://$B/moved",
			check: "aws s3 cp s3://$B/moved - | cmp - files/" + first,
		}}},
		{"aws-copy", "usual", huge, []task{awsUp, {name: "aws mb", script: "aws s3 mb s3://$B-copy"}, {
			name: "aws copy to another bucket", script: aws + "cp s3://$B/" + first + " s3://$B-copy/copied",
			check: "aws s3 cp s3://$B-copy/copied - | cmp - files/" + first,
		}}},
		{"copy", "usual", huge, []task{
			{name: "rclone up", move: up, script: rclone + "copy files keyroute:$B"},
			{name: "rclone copy to another bucket", script: rclone + "copy keyroute:$B keyroute:$B-copy"},
			{name: "rclone down", move: down, script: rclone + "copy keyroute:$B-copy back"},
		}},
		{"rclone", "usual", small, []task{
			{name: "rclone up", move: up, script: rclone + "copy files keyroute:$B"},
			{name: "rclone sync with no change", listed: true, script: rclone + "sync files keyroute:$B"},
			{name: "rclone down", move: down, script: rclone + "copy keyroute:$B back"},
			{
				name: "rclone move of one folder", script: rclone + "move keyroute:$B/d00 keyroute:$B/moved",
				check: rclone + "check --download files/d00 keyroute:$B/moved",
			},
			{name: "rclone delete", listed: true, script: rclone + "delete keyroute:$B", check: isEmpty},
		}},
		{"aws", "usual", small, []task{
			{name: "aws sync up", move: up, script: aws + "sync files s3://$B"},
			{name: "aws sync with no change", listed: true, script: aws + "sync files s3://$B"},
			{name: "aws sync down", move: down, script: aws + "sync s3://$B back"},
			{name: "DeleteObjects", listed: true, call: deleteAll, check: isEmpty},
		}},
		{"empty", "usual", keys, []task{
			{name: "PUT of empty objects", call: fill},
			{name: "LIST and DeleteObjects", listed: true, call: empty, check: isEmpty},
		}},
		{"album", "usual", album, []task{
			share,
			{name: "rclone up", move: up, script: rclone + "copy files keyroute:$B"},
			{name: "a guest's LIST", call: listAlbum, times: 15},
			{name: "rclone down", move: down, script: rclone + "copy keyroute:$B back"},
		}},
		{"put", "usual", preview, []task{{
			name: "a small PUT", move: up, call: putFirst, times: 31, check: rclone + "check --download files keyroute:$B",
		}}},
		{"restic", "usual", photos, []task{
			{name: "restic init", script: restic + "init"},
			{name: "restic backup", move: up, script: restic + "backup files"},
			{name: "restic backup with no change", script: restic + "backup files"},
			{name: "restic restore", move: down, script: restic + "restore latest:files --target back"},
		}},
		{"fast", "fast", huge, everyWay},
		{"shared", "fast", huge, slices.Concat([]task{share}, everyWay, play)},
		{"gigabit", "gigabit", huge, everyWay},
		{"symmetric", "symmetric", large, []task{awsUp, awsDown, awsLater}},
	}
)
