package files

// A renaming copies a file, and then deletes the original. Somebody who sees it under both names may delete the copy.
// No write can depend on two keys, so only a look after the delete can rule that out. That look is owed even if the
// renaming is stopped, the machine sleeps or the node crashes. So each file has a note on the disk until it is made.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// checkWait is how long a renaming tries to make sure that a file is under one of its names.
	checkWait = 5 * time.Minute
	// notesFolder is in the node's directory.
	notesFolder = "renamings"
	// notesRetry is the pause before the notes that a crash has left are tried again.
	notesRetry = 5 * time.Second
)

var (
	errUnchecked = errors.New("a file may be under neither name, in which case undo brings it back")
	errReturned  = errors.New("the file has its old name again")
)

// move is the renaming of one file. A key need not be UTF-8, which a string in a note must be.
type move struct {
	Bucket string `cbor:"1,keyasint"`
	From   []byte `cbor:"2,keyasint"`
	To     []byte `cbor:"3,keyasint"`
	// Trace finds the original for a guest, who can read no history. It is noted just before that is deleted.
	Trace []byte `cbor:"4,keyasint,omitempty"`
}

func (s *Service) rename(ctx context.Context, c Change, key string, shown *consent.Steps) error {
	m := move{Bucket: c.Bucket, From: []byte(key), To: []byte(c.target(key).Key)}
	note := filepath.Join(s.Dir, notesFolder, rand.Text())
	if err := m.write(note); err != nil {
		return err
	}
	copied := func(original object.Object) error {
		if !bucket.IsShared(m.Bucket) {
			return nil
		}
		m.Trace = original.Trace()
		return m.write(note)
	}
	var (
		deleted *object.Object
		took    time.Duration
	)
	err := s.do(ctx, func(ctx context.Context, r request) (err error) {
		r.caller.AccessKey = undo.ByRenaming + s.accessKey
		r.Store = s.Stores.For(r.caller)
		began := time.Now()
		deleted, err = r.change(ctx, c, key, shown, copied)
		if err == nil {
			took = max(time.Since(began), time.Since(began.Round(0))) // only the wall clock counts a sleep
		}
		return err
	})
	if deleted != nil {
		ctx := context.WithoutCancel(ctx)
		trying, cancel := context.WithTimeout(ctx, checkWait)
		defer cancel()
		look := patiently(trying, func() error {
			if took == 0 {
				if err := s.settle(ctx, m); err != nil {
					return err
				}
			}
			return s.keepUnlessCopied(ctx, m, *deleted, took)
		})
		if look != nil && !errors.Is(look, errReturned) {
			return fmt.Errorf("%w: %s (%s)", errUnchecked, key, look.Error())
		}
		err = cmp.Or(err, look)
	}
	_ = os.Remove(note) // one that stays costs a look at the next start
	return err
}

func (m move) write(note string) error {
	err := os.MkdirAll(filepath.Dir(note), 0o700)
	if err == nil {
		err = safefile.WriteChecked(note, codec.Marshal(m))
	}
	if err != nil {
		return fmt.Errorf("a renaming needs a little room on this computer's disk, to be safe from a crash: %w", err)
	}
	return nil
}

// settle is for a delete with no answer. A seat that sleeps may hold it, and hand it on long after the look. So an
// original that is still there is stored again under a later stamp, which moves no bytes.
func (s *Service) settle(ctx context.Context, m move) error {
	return s.do(ctx, func(ctx context.Context, r request) error {
		r.caller.AccessKey = undo.ByRenaming + s.accessKey
		r.Store = s.Stores.For(r.caller)
		o, err := r.Stat(ctx, m.Bucket, string(m.From))
		if err == nil {
			_, err = r.Copy(ctx, o, m.Bucket, string(m.From), o.Attributes)
		}
		if errors.Is(err, object.ErrNoKey) || errors.Is(err, object.ErrChanged) { // that delete, or a later write, stands
			return nil
		}
		return err
	})
}

// keepUnlessCopied puts a renamed file back if its copy has gone, and then fails with errReturned. But a copy that was
// deleted once it was the only one stays deleted. took bounds how long after its date the original's delete took effect,
// and is zero if that is not known.
func (s *Service) keepUnlessCopied(ctx context.Context, m move, o object.Object, took time.Duration) error {
	return s.do(ctx, func(ctx context.Context, r request) error {
		_, err := r.Stat(ctx, m.Bucket, string(m.To)) // a copy that has been edited since is still the file
		if !errors.Is(err, object.ErrNoKey) {
			return err
		}
		if outlived, err := s.copyOutlived(ctx, m, took); outlived || err != nil {
			return err
		}
		body, stop := o.Body(ctx, 0, o.Size)
		defer stop()
		if _, err = r.If(freeOr(o)).Put(ctx, m.Bucket, string(m.From), o.Attributes, body); err != nil {
			return err
		}
		return errReturned
	})
}

// copyOutlived reports whether the history shows that a copy was deleted only after its original had gone.
func (s *Service) copyOutlived(ctx context.Context, m move, took time.Duration) (bool, error) {
	if took == 0 {
		return false, nil
	}
	original, err := s.History.LastDeletion(ctx, m.Bucket, string(m.From))
	if err != nil || !original.ByRenaming {
		return false, err
	}
	copied, err := s.History.LastDeletion(ctx, m.Bucket, string(m.To))
	return copied.At.After(original.At.Add(took)), err
}

// finishRenamings takes the looks that were owed when the node last ended. It returns once none is left.
func (s *Service) finishRenamings(ctx context.Context) {
	folder := filepath.Join(s.Dir, notesFolder)
	notes, _ := os.ReadDir(folder) // most devices have none
	for len(notes) > 0 {
		note := notes[0]
		notes = notes[1:]
		path := filepath.Join(folder, note.Name())
		switch err := s.finishRenaming(ctx, path); {
		case ctx.Err() != nil:
			return
		case mayPass(err) || errors.Is(err, object.ErrNoSpace):
			notes = append(notes, note)
			wake.After(ctx, notesRetry)
		default:
			_ = os.Remove(path) // as in rename
		}
	}
}

func (s *Service) finishRenaming(ctx context.Context, note string) error {
	data, err := safefile.ReadChecked(note)
	if err != nil {
		return err
	}
	var m move
	if err := codec.Unmarshal(data, &m); err != nil {
		return err
	}
	if err := s.settle(ctx, m); err != nil {
		return err
	}
	if m.Trace != nil {
		return s.finishAsGuest(ctx, m)
	}
	original, err := s.History.LastDeletion(ctx, m.Bucket, string(m.From))
	if err != nil || !original.ByRenaming {
		return err
	}
	return s.keepUnlessCopied(ctx, m, original.Of, 0)
}

func (s *Service) finishAsGuest(ctx context.Context, m move) error {
	original, err := s.History.Retrace(string(m.From), m.Trace)
	if err != nil {
		return err
	}
	err = s.keepUnlessCopied(ctx, m, original, 0)
	if mayPass(err) && original.IsLost(ctx) { // its blocks have been freed since, so no later try would find them
		return nil
	}
	return err
}
