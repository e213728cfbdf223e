package attempt

// A client that does not name its requests sends one again if it gets no answer, or a failure. So each of its writes
// has a note until it has been answered, and the next request for the very same write takes that note over.

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/safefile"
)

// note is a write whose client has not been told what became of it.
type note struct {
	likeness string
	write    *Write
	holder   *Attempt // nil once that has ended
}

// isAbandoned reports whether the note's client waits for no answer.
func (n *note) isAbandoned() bool { return n.holder == nil || n.holder.client.StillWaits() != nil }

// endPatience is how long a request waits for a like one to end, whose client has gone.
const endPatience = time.Second

// unanswered has the notes, oldest first. Each is also an empty file, as a crash is what most often loses an answer.
type unanswered struct {
	dir   string
	notes []*note
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}

func loadUnanswered(dir string) unanswered {
	u := unanswered{dir: dir}
	files, _ := os.ReadDir(dir) // there may be none yet
	for _, file := range files {
		likeness, name, _ := strings.Cut(file.Name(), "-")
		write := &Write{Name: name, Presumed: true}
		write.MayFollow(index.Stamp{})
		u.notes = append(u.notes, &note{likeness: likeness, write: write})
	}
	return u
}

// noted returns a write once its note would outlast a power cut. Other requests do not wait for the disk meanwhile.
func (a *Attempt) noted(likeness string) (*Write, error) {
	a.awaitLeavers(likeness)
	u := &a.log.unanswered
	a.log.mu.Lock()
	write, err := u.take(a, likeness)
	a.log.mu.Unlock()
	if err == nil && u.dir != "" {
		err = errors.Join(safefile.SyncDir(u.dir), safefile.SyncDir(filepath.Dir(u.dir)))
	}
	if err != nil {
		return nil, fmt.Errorf("this device's disk cannot take the note of a conditional write: %w", err)
	}
	return write, nil
}

// awaitLeavers waits for the like requests whose clients have gone. An answer is sent before its note is dropped, so a
// client can have read it, closed its connection and sent a new request while the note is still there. Only the end of the
// earlier request shows whether it was answered.
func (a *Attempt) awaitLeavers(likeness string) {
	var leavers []*Attempt
	a.log.mu.Lock()
	for _, n := range a.log.unanswered.notes {
		if n.likeness == likeness && n.holder != nil && n.holder != a && n.isAbandoned() {
			leavers = append(leavers, n.holder)
		}
	}
	a.log.mu.Unlock()
	for _, leaver := range leavers {
		select {
		case <-leaver.ended:
		case <-time.After(endPatience):
			return
		}
	}
}

// take gives a request the note of a like write whose client has had no answer and waits for none, or else a new one.
// A like request whose client still waits is a rival.
func (u *unanswered) take(a *Attempt, likeness string) (*Write, error) {
	for _, n := range a.notes {
		if n.likeness == likeness {
			return n.write, nil
		}
	}
	for _, n := range u.notes {
		if n.likeness == likeness && n.isAbandoned() {
			n.holder = a
			a.repeats = a.repeats || n.write.WasSent()
			a.notes = append(a.notes, n)
			return n.write, nil
		}
	}
	n := &note{likeness: likeness, write: &Write{Name: rand.Text(), Presumed: true}, holder: a}
	if err := u.save(n); err != nil {
		return nil, err
	}
	if len(u.notes) >= maxUnanswered {
		u.drop(u.notes[0])
	}
	u.notes = append(u.notes, n)
	a.notes = append(a.notes, n)
	return n.write, nil
}

func (u *unanswered) release(a *Attempt, answered bool) {
	for _, n := range a.notes {
		if n.holder != a {
			continue
		}
		n.holder = nil
		if answered {
			u.drop(n)
		}
	}
}

func (u *unanswered) path(n *note) string { return filepath.Join(u.dir, n.likeness+"-"+n.write.Name) }

func (u *unanswered) save(n *note) error {
	if u.dir == "" {
		return nil
	}
	if err := os.MkdirAll(u.dir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(u.path(n), nil, 0o600)
}

func (u *unanswered) drop(n *note) {
	u.notes = slices.DeleteFunc(u.notes, func(other *note) bool { return other == n })
	if u.dir != "" {
		_ = os.Remove(u.path(n)) // one that stays costs at most one 409
	}
}
