package rescue

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/seal"
)

const (
	// batchBytes bounds the records that are in memory at once.
	batchBytes = 1 << 20
	lockWait   = 5 * time.Second
)

// The tables of a file.
var (
	aboutTable   = []byte("about")   // aboutKey -> about
	recordsTable = []byte("records") // name, stamp, print -> kept
	seenTable    = []byte("seen")    // likewise -> mark

	aboutKey = []byte("about")
)

// file has every record of one bucket that this device has found. Laptops may be on at different times, so each
// gathering adds to it. All of it can be gathered again while those laptops last.
type file struct {
	db     *bbolt.DB
	path   string // changes, under the Service's lock
	opened os.FileInfo
	bucket index.Bucket
	keys   *seal.Bucket
}

// about is what a file says of itself.
type about struct {
	Bucket      index.Bucket    `cbor:"1,keyasint"`
	Name        string          `cbor:"2,keyasint,omitempty"` // as it is shown
	Homes       []roster.HomeID `cbor:"3,keyasint,omitempty"` // that have shown a copy of the partition with the bucket
	Views       uint64          `cbor:"4,keyasint,omitempty"` // the number of the tables that are shown
	Records     int64           `cbor:"5,keyasint,omitempty"`
	Compared    []record.Sum    `cbor:"6,keyasint,omitempty"` // see markCompared
	Lacking     int64           `cbor:"7,keyasint,omitempty"`
	As          string          `cbor:"8,keyasint,omitempty"` // the bucket into which RestoreAs has begun to copy
	ComparedFor mark            `cbor:"10,keyasint,omitempty"`
	Readings    readings        `cbor:"11,keyasint,omitzero"`
	AsSince     uint64          `cbor:"12,keyasint,omitempty"` // the first epoch of that copy. Zero if release 0.5 began it.
}

// kept is one record in a file.
type kept struct {
	_     struct{} `cbor:",toarray"`
	Body  []byte
	Homes []roster.HomeID // whose copies of the partition have it; no more than witnesses
}

// tagOf is short for a bucket, in the names of its file and its views.
func tagOf(bucket index.Bucket) string {
	id := bucket.ID()
	return hex.EncodeToString(id[:4])
}

func keyOf(v found.Version) []byte {
	key := binary.BigEndian.AppendUint64(v.Name[:], v.Stamp.Counter)
	key = binary.BigEndian.AppendUint64(key, v.Stamp.Tie)
	return append(key, v.Print[:]...)
}

// openFile starts the file for the bucket, unless it has been started or that is nil.
func openFile(path string, member seal.Member, bucket *index.Bucket) (*file, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockWait, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w. If it is damaged, `keyroute rescue forget` removes it", path, err)
	}
	var a about
	err = db.Update(func(tx *bbolt.Tx) (err error) {
		if tx.Bucket(aboutTable) == nil {
			if bucket == nil {
				return os.ErrNotExist
			}
			if err := start(tx, *bucket); err != nil {
				return err
			}
		}
		a, err = aboutIn(tx)
		return err
	})
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	opened, _ := os.Stat(path) // without it, the file is only opened once more
	return &file{db: db, opened: opened, bucket: a.Bucket, keys: member.Own(a.Bucket.Salt)}, nil
}

func start(tx *bbolt.Tx, bucket index.Bucket) error {
	for _, table := range [][]byte{aboutTable, recordsTable, seenTable} {
		if _, err := tx.CreateBucket(table); err != nil {
			return err
		}
	}
	return about{Bucket: bucket}.put(tx)
}

func aboutIn(tx *bbolt.Tx) (a about, err error) {
	err = codec.Unmarshal(tx.Bucket(aboutTable).Get(aboutKey), &a)
	return a, err
}

func (a about) put(tx *bbolt.Tx) error { return tx.Bucket(aboutTable).Put(aboutKey, codec.Marshal(a)) }

// view turns the panic that a damaged file causes into an error.
func (f *file) view(read func(*bbolt.Tx) error) error {
	return surviveDamage("a file of found records", func() error { return f.db.View(read) })
}

// update does the same for a change.
func (f *file) update(write func(*bbolt.Tx) error) error {
	return surviveDamage("a file of found records", func() error { return f.db.Update(write) })
}

func (f *file) about() (a about, err error) {
	err = f.view(func(tx *bbolt.Tx) (err error) {
		a, err = aboutIn(tx)
		return err
	})
	return a, err
}

func (f *file) change(edit func(*about)) error {
	return f.update(func(tx *bbolt.Tx) error {
		a, err := aboutIn(tx)
		if err != nil {
			return err
		}
		edit(&a)
		return a.put(tx)
	})
}

// has checks the record's signature, so that one which has rotted here is fetched again.
func (f *file) has(v found.Version) bool {
	return f.view(func(tx *bbolt.Tx) error { // if the file is closed, add says so
		stored, err := f.decode(tx.Bucket(recordsTable).Get(keyOf(v)))
		if err == nil {
			_, err = record.Verify(stored.item)
		}
		return err
	}) == nil
}

// add keeps a page of a copy.
func (f *file) add(from reading, page found.Page) error {
	if len(page.Known)+len(page.Items) == 0 {
		return nil
	}
	// What a laptop has set aside the seats lacked, so that is no witness that it was ever written.
	witnessed := func(homes []roster.HomeID) []roster.HomeID {
		if from.Aside() || len(homes) == witnesses || slices.Contains(homes, from.Laptop.Home) {
			return homes
		}
		return append(homes, from.Laptop.Home)
	}
	return f.update(func(tx *bbolt.Tx) error {
		records := tx.Bucket(recordsTable)
		a, err := aboutIn(tx)
		keep := func(v found.Version, body []byte) error {
			if err := from.note(tx, a.Readings, v.Name); err != nil {
				return err
			}
			var k kept
			if stored := records.Get(keyOf(v)); stored == nil {
				a.Records++
			} else if err := codec.Unmarshal(stored, &k); err != nil {
				if body == nil {
					return err
				}
				k = kept{} // it has rotted, and has been fetched again
			}
			if body == nil {
				body = k.Body
			}
			homes := witnessed(k.Homes)
			if bytes.Equal(body, k.Body) && len(homes) == len(k.Homes) {
				return nil
			}
			return records.Put(keyOf(v), codec.Marshal(kept{Body: body, Homes: homes}))
		}
		for _, v := range page.Known {
			err = errors.Join(err, keep(v, nil))
		}
		for _, item := range page.Items {
			err = errors.Join(err, keep(found.VersionOf(item), item.Body))
		}
		a.Homes = witnessed(a.Homes)
		return errors.Join(err, a.put(tx))
	})
}

// version is a record that has been read from a file.
type version struct {
	record.Signed
	item    record.Item
	homes   int
	sighted sighting // of its name
}

func (v version) key() []byte { return keyOf(found.VersionOf(v.item)) }

func (f *file) decode(stored []byte) (v version, err error) {
	var k kept
	if err := codec.Unmarshal(bytes.Clone(stored), &k); err != nil {
		return v, err
	}
	v.Signed, err = record.Decode(k.Body) // it was verified when it was added
	entry := v.Record.Entry
	v.item = record.Item{Key: record.Key{Bucket: f.bucket.ID(), Name: entry.Name}, Stamp: entry.Stamp, Body: k.Body}
	v.homes = len(k.Homes)
	return v, err
}

// walk passes visit the versions of each name, the highest first, for a batch of names at a time. No transaction
// is open meanwhile, so visit may write to the file.
func (f *file) walk(visit func(names [][]version) error) error {
	for from := []byte{}; from != nil; {
		var names [][]version
		err := f.view(func(tx *bbolt.Tx) (err error) {
			names, from, err = f.batch(tx, from, batchBytes)
			return err
		})
		if err == nil {
			err = visit(names)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// policies returns the versions of the bucket's policy, the highest first.
func (f *file) policies() ([]version, error) { return f.versionsOf(index.PolicyName) }

// versionsOf returns those of one name, the highest first.
func (f *file) versionsOf(name index.Name) (versions []version, err error) {
	err = f.view(func(tx *bbolt.Tx) error {
		names, _, err := f.batch(tx, name[:], 1)
		if len(names) > 0 && names[0][0].item.Key.Name == name {
			versions = names[0]
		}
		return err
	})
	return versions, err
}

// batch also returns the key at which the next one starts, or nil.
func (f *file) batch(tx *bbolt.Tx, from []byte, most int) (names [][]version, next []byte, err error) {
	c := tx.Bucket(recordsTable).Cursor()
	key, value := c.Seek(from)
	for size := 0; key != nil && size < most; {
		sighted, err := sightingIn(tx, index.Name(key))
		if err != nil {
			return nil, nil, err
		}
		var versions []version
		for name := key[:len(index.Name{})]; bytes.HasPrefix(key, name); key, value = c.Next() {
			v, err := f.decode(value)
			if err != nil {
				return nil, nil, err
			}
			v.sighted = sighted
			versions, size = append(versions, v), size+len(value)
		}
		slices.Reverse(versions)
		names = append(names, versions)
	}
	return names, bytes.Clone(key), nil
}
