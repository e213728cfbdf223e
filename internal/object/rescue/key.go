package rescue

import (
	"slices"

	"keyroute.example/keyroute/internal/bucket/format"
)

// rememberedKeys spares each version of a key the opening of all its heads.
const rememberedKeys = 64

// foundKey is what has been found of a key with versions. As for a client, a version's own record has the word if it
// is locked, then the newest head, and then that record in any case.
type foundKey struct {
	judge *judge
	key   string
	heads history // that count, the newest first
}

func (j *judge) keyOf(key string) (k foundKey, err error) {
	k, known := j.recent.Get(key)
	if known {
		return k, nil
	}
	k = foundKey{judge: j, key: key}
	if k.heads, err = j.counted(format.KindObject + key); err == nil {
		j.recent.Add(key, k)
	}
	return k, err
}

// counted returns a name's records that count, from the newest.
func (j *judge) counted(name string) (history, error) {
	versions, err := j.versionsOf(format.Hash(j.keys.NameKey(), name))
	return j.open(versions).counted(), err
}

func (k foundKey) head() format.Head {
	if len(k.heads) == 0 {
		return format.Head{Key: k.key, Current: format.Content{Deleted: true}}
	}
	return format.HeadOf(k.heads[0].Content)
}

// decidedBy lists the versions that one of the key's records has the word on. So each belongs to just one record.
func (k foundKey) decidedBy(o opened) (versions []format.Content, _ error) {
	if format.IsVersion(o.Summary.Name) {
		_, mentioned := k.head().Word(o.ID())
		if mentioned && o.Detail.Lock.IsZero() && !o.apart {
			return nil, nil
		}
		return o.Versions(), nil
	}
	for _, version := range o.Versions() {
		own, err := k.judge.counted(version.Summary.Name)
		if err != nil {
			return nil, err
		}
		if len(own) == 0 || own[0].Detail.Lock.IsZero() || o.apart {
			versions = append(versions, version)
		}
	}
	return versions, nil
}

// statesOf lists all that the records say of a version. The first has the word.
//
// A version that is deleted while it is current leaves no trace. So an earlier head does not show that its current
// version lasted, and a deletion comes before those.
func (k foundKey) statesOf(id format.VersionID) (states []format.Content, _ error) {
	own, err := k.judge.counted(format.VersionName(k.key, id))
	if word, said := k.head().Word(id); said && (len(own) == 0 || own[0].Detail.Lock.IsZero()) {
		states = append(states, word)
	}
	for _, o := range own {
		states = append(states, format.AsVersion(k.key, o.Content))
	}
	current := []format.Content{format.Gone(k.key, id)}
	for _, o := range k.heads {
		head := format.HeadOf(o.Content)
		if word, _ := head.Word(id); head.Change(id) != nil {
			states = append(states, word)
		} else if head.IsCurrent(id) {
			current = append(current, word)
		}
	}
	return slices.Concat(states, current), err
}
