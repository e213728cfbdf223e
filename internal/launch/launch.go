// Package launch starts a node in the background, and opens its page in a browser. After an upgrade it tries the new
// program, and runs that in place of the installed one.
package launch

import (
	"context"
	"errors"
	"fmt"
	"html"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// logFile takes the log of the latest node that Page has started.
	logFile = "node.log"
	// doorFile leads a browser to the page.
	doorFile = "open.html"

	poll = 50 * time.Millisecond
	// answerWait is for a question that needs no other node.
	answerWait = 5 * time.Second
	// changeWait is for a node that is starting or stopping.
	changeWait = 2 * time.Minute
)

var errSilent = errors.New("the node runs, but has not answered for two minutes. It may still be starting or stopping")

// Page returns a link that opens the page of the directory's node once. It starts that node unless it is running.
func Page(ctx context.Context, dir string) (string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, changeWait, errSilent)
	defer cancel()
	if err := config.Claim(dir); err != nil {
		return "", err
	}
	var ended <-chan struct{} // nil until this has started the node
	for {
		link, err := askForLink(ctx, dir)
		if !errors.Is(err, control.ErrNotRunning) {
			return link, err
		}
		if ended == nil && !isOccupied(dir) {
			ended, err = start(dir)
			if err != nil {
				return "", err
			}
		}
		select {
		case <-ctx.Done():
			return "", context.Cause(ctx)
		case <-time.After(poll):
		case <-ended:
			if !isOccupied(dir) {
				return "", fmt.Errorf("the node could not start: %s", lastWords(dir))
			}
			ended = nil // another command was quicker
		}
	}
}

func askForLink(ctx context.Context, dir string) (string, error) {
	node, err := control.Dial(dir)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	return node.LinkToPage(ctx)
}

func isOccupied(dir string) bool {
	return errors.Is(config.EditStopped(dir, func() error { return nil }), config.ErrRunning)
}

// start runs the node, which outlives the command and its terminal.
func start(dir string) (ended <-chan struct{}, _ error) {
	program, err := autostart.Installed()
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(filepath.Join(dir, logFile), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	node := exec.Command(program, "run", "--await-setup", "--dir", dir)
	node.Dir = dir
	node.Stdout = log
	node.Stderr = log
	node.SysProcAttr = detached()
	if err := node.Start(); err != nil {
		return nil, err
	}
	done := make(chan struct{})
	go func() {
		_ = node.Wait() // its log says more
		close(done)
	}()
	return done, nil
}

// lastWords is the error with which the node has ended.
func lastWords(dir string) string {
	path := filepath.Join(dir, logFile)
	log, _ := os.ReadFile(path)
	_, words, found := strings.Cut(string(log), "keyroute: error: ")
	if !found {
		return "see " + path
	}
	return strings.TrimSpace(words)
}

// Stop ends the directory's node, and waits until another can start.
func Stop(ctx context.Context, dir string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, changeWait, errSilent)
	defer cancel()
	err := askToStop(ctx, dir)
	// A node has its directory for some time before it answers. Looking leaves lock files, so there must be a node.
	for errors.Is(err, control.ErrNotRunning) && config.IsThere(dir) && isOccupied(dir) {
		if !wake.After(ctx, poll) {
			return context.Cause(ctx)
		}
		err = askToStop(ctx, dir)
	}
	if err != nil {
		return err
	}
	for isOccupied(dir) {
		if !wake.After(ctx, poll) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func askToStop(ctx context.Context, dir string) error {
	node, err := control.Dial(dir)
	if err != nil {
		return err
	}
	return node.Stop(ctx)
}

// Browser opens a link in the user's browser. Other users can read a program's arguments, and would race it to the
// link. So the browser is given a file that only this user can read, which leads there.
func Browser(dir, link string) error {
	door := filepath.Join(dir, doorFile)
	text := fmt.Sprintf(`<!doctype html><title>Keyroute</title><meta http-equiv="refresh" content="0;url=%s">`,
		html.EscapeString(link))
	if err := safefile.Write(door, []byte(text), 0o600); err != nil {
		return err
	}
	browser := opener(door)
	browser.SysProcAttr = detached()
	return browser.Start()
}
