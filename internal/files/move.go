package files

// Where a Change puts files: under a new name, in another folder, or as copies in another bucket.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"keyroute.example/keyroute/internal/object"
)

// route gives the new key of each file and folder that was chosen, by its present key. It is nil for a deletion.
type route struct {
	bucket string
	keys   map[string]string
}

func parentOf(key string) string {
	return key[:strings.LastIndex(strings.TrimSuffix(key, "/"), "/")+1]
}

// commonFolder is the deepest that holds all the keys.
func commonFolder(keys []string) string {
	folder := parentOf(keys[0])
	for _, key := range keys {
		for !strings.HasPrefix(parentOf(key), folder) {
			folder = parentOf(folder)
		}
	}
	return folder
}

func (c Change) copies() bool { return c.Into != nil && c.Into.Bucket != c.Bucket }

func (c Change) route() (*route, error) {
	switch {
	case c.To == "" && c.Into == nil:
		return nil, nil
	case len(c.Keys) == 0, c.Into != nil && (c.To != "" || !c.Into.IsFolder()):
		return nil, fmt.Errorf("%w: choose some files, and either a name or a folder", ErrBadRequest)
	case c.Into == nil && len(c.Keys) > 1:
		return nil, fmt.Errorf("%w: only one thing can be renamed at a time", ErrBadRequest)
	case c.Into == nil:
		return &route{c.Bucket, map[string]string{c.Keys[0]: c.To}}, checkRenaming(c.Keys[0], c.To)
	}
	r, common := &route{c.Into.Bucket, map[string]string{}}, commonFolder(c.Keys)
	for _, key := range c.Keys {
		if c.copies() { // photos from several folders stay apart, as their names may be alike
			r.keys[key] = c.Into.Key + key[len(common):]
			continue
		}
		if parentOf(key) == c.Into.Key {
			continue
		}
		r.keys[key] = c.Into.Key + key[len(parentOf(key)):]
		if err := checkRenaming(key, r.keys[key]); err != nil {
			return nil, err
		}
	}
	if len(r.keys) == 0 {
		return nil, fmt.Errorf("%w: it is in that folder already", ErrBadRequest)
	}
	return r, nil
}

func checkRenaming(from, to string) error {
	isFolder := Path{Key: from}.IsFolder()
	switch {
	case from == to:
		return ErrTaken
	case isFolder != Path{Key: to}.IsFolder():
		return fmt.Errorf("%w: only a folder's name ends with a slash", ErrBadRequest)
	case isFolder && (strings.HasPrefix(to, from) || strings.HasPrefix(from, to)):
		return fmt.Errorf("%w: the one folder is inside the other", ErrBadRequest)
	}
	return checkNewKey(to)
}

// target is where a file goes. It must be one of those chosen, or lie in one.
func (r *route) target(key string) Path {
	chosen := key
	for _, has := r.keys[chosen]; !has && chosen != ""; _, has = r.keys[chosen] {
		chosen = parentOf(chosen)
	}
	return Path{r.bucket, r.keys[chosen] + key[len(chosen):]}
}

// arrivals finds out whether files can take their new names.
type arrivals struct {
	*route
	there map[string]string // the ETags of the files that have such names now
	taken map[string]bool   // by the files so far
}

func (s *Service) arrivalsOf(ctx context.Context, r *route) (*arrivals, error) {
	a := &arrivals{route: r, there: map[string]string{}, taken: map[string]bool{}}
	var wanted []string
	twins := map[string]bool{} // no disk holds a file and a folder of one name
	for key := range maps.Values(r.keys) {
		twin, wasFolder := strings.CutSuffix(key, "/")
		if !wasFolder {
			twin += "/"
		}
		twins[twin] = true
		wanted = append(wanted, key, twin)
	}
	return a, walkAll(ctx, s.list, r.bucket, wanted, func(o object.Summary) error {
		for key := o.Key; key != ""; key = parentOf(key) {
			if twins[key] {
				return fmt.Errorf("%w: %s", ErrTaken, key)
			}
		}
		a.there[o.Key] = o.ETag
		return nil
	})
}

func (a *arrivals) admit(o object.Summary) error {
	to := a.target(o.Key).Key
	if len(to) > object.MaxKey {
		return checkNewKey(to)
	}
	etag, isThere := a.there[to]
	if isThere && etag != o.ETag || a.taken[to] {
		return fmt.Errorf("%w: %s", ErrTaken, to)
	}
	a.taken[to] = true
	return nil
}

// joinsFolders reports whether a folder gets the name of one that has files.
func (a *arrivals) joinsFolders() bool {
	files := map[string]bool{}
	for key := range maps.Values(a.keys) {
		files[key] = !Path{Key: key}.IsFolder()
	}
	for key := range a.there {
		if !files[key] {
			return true
		}
	}
	return false
}

var errCopied = errors.New("the copy is there already")

// copyTo stores a file in another bucket too, with its date and its tiles. It replaces nothing.
func (r request) copyTo(ctx context.Context, o object.Object, from string, to Path) error {
	isFree := func(there *object.Object) error {
		if err := freeOr(o)(there); err != nil || there == nil {
			return err
		}
		return errCopied
	}
	attributes := dated(o)
	maps.DeleteFunc(attributes, func(name, _ string) bool {
		return !strings.HasPrefix(name, "content-") && !strings.HasPrefix(name, "x-amz-meta-")
	})
	made := o.Summary
	err := r.check(ctx, to, isFree)
	if err == nil {
		made, err = r.If(isFree).Copy(ctx, o, to.Bucket, to.Key, attributes)
	}
	if errors.Is(err, errCopied) {
		return nil
	}
	if err == nil && isPictured(o.Key) {
		_ = r.copyTiles(ctx, Photo{from, o.ETag}, Photo{to.Bucket, made.ETag}) // a browser makes those that are missing
	}
	return err
}
