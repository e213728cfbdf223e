package object_test

import (
	"bytes"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// cheat is a bucket whose guest runs an altered program, which keeps the secret that signs its upload's chunks.
type cheat struct {
	t                    *testing.T
	hosts                *objecttest.Hosts
	roster               *rostertest.Source
	owner, guest, reader *object.Gateway
	name, readersName    string // of the bucket, for the guest and for a second one
	guestsKey            identity.Key
	kept                 identity.Secret
	segment              format.Segment
	history              []index.Version
}

func newCheat(t *testing.T, madeAt level.Level) *cheat {
	c := &cheat{t: t, hosts: objecttest.NewHosts(), roster: rostertest.New(), kept: identity.Generate()}
	gateway := func(member identity.Secret) *object.Gateway {
		config := c.hosts.Config(member)
		config.Roster, config.Index = c.roster, remembering{config.Index, &c.history}
		return object.New(config)
	}
	invite := func(write bool) (*object.Gateway, string) {
		member := identity.Generate()
		offer, err := c.owner.Share(t.Context(), bucket, member.Key(), write)
		want(t, err, nil)
		if write {
			c.guestsKey = member.Key()
		}
		g := gateway(member)
		name, err := g.Accept(t.Context(), offer)
		want(t, err, nil)
		return g, name
	}
	c.roster.SetLevel(madeAt)
	c.owner = gateway(identity.Generate())
	want(t, c.owner.CreateBucket(t.Context(), bucket), nil)
	c.guest, c.name = invite(true)
	c.reader, c.readersName = invite(false)
	return c
}

// upload stores "k" under the kept secret, and with a segment that the guest may alter.
func (c *cheat) upload(data []byte, alter func(*format.Segment)) {
	want(c.t, put(c.t, c.guest, c.name, "k", data), nil)
	o, err := c.guest.Stat(c.t.Context(), c.name, "k")
	want(c.t, err, nil)
	c.segment = o.Segments()[0]
	c.segment.Signer = c.kept.Key()
	c.plant(data)
	altered := c.segment
	alter(&altered)
	want(c.t, o.StoreSegments(c.t.Context(), []format.Segment{altered}), nil)
}

// plant gives the upload's blocks other bytes, which open and are signed.
func (c *cheat) plant(data []byte) {
	c.hosts.Tamper(func(_ records, held blocks) {
		for id, sealed := range held {
			if id.Upload != c.segment.Upload {
				continue
			}
			cipher, number := c.segment.Cipher(id.Seq)
			plain := data[int(id.Seq)*format.PlainBlock:]
			for chunk := range slices.Chunk(sealed, seal.SealedChunk) {
				plain = plain[copy(chunk[:len(chunk)-seal.Overhead], plain):]
				cipher.Seal(c.kept, number, chunk)
				number++
			}
		}
	})
}

func readRange(t *testing.T, g *object.Gateway, bucket string, offset, length int) ([]byte, error) {
	t.Helper()
	o, err := g.Stat(t.Context(), bucket, "k")
	want(t, err, nil)
	var out bytes.Buffer
	err = o.WriteRange(t.Context(), &out, int64(offset), int64(length))
	return out.Bytes(), err
}

func TestAFormerGuestCannotChangeWhatTheyUploaded(t *testing.T) {
	t.Parallel()
	const mib = format.PlainBlock
	for name, size := range map[string]int{"a chunk": 4, "a hash for each MiB": 9*mib + 5, "a hash for each stretch": 66*mib + 5} {
		t.Run(name, func(t *testing.T) {
			if size > format.Stretch {
				skipIfShort(t)
			}
			c, data := newCheat(t, level.Fourth), random(1, size)
			c.upload(data, func(*format.Segment) {})
			ranges := [][2]int{{0, size}, {1, size - 1}, {0, size - 1}, {size / 2, 1}, {size / 9, size / 2}}
			for _, r := range ranges {
				if got, err := readRange(t, c.owner, bucket, r[0], r[1]); err != nil || !bytes.Equal(got, data[r[0]:][:r[1]]) {
					t.Fatalf("the range %v has %d bytes: %v", r, len(got), err)
				}
			}
			for _, changed := range []int{1, size / 2} {
				forged := slices.Clone(data)
				forged[changed]++
				c.plant(forged)
				for _, r := range slices.DeleteFunc(slices.Clone(ranges), func(r [2]int) bool { return changed < r[0] || changed >= r[0]+r[1] }) {
					for g, name := range map[*object.Gateway]string{c.owner: bucket, c.reader: c.readersName} {
						got, err := readRange(t, g, name, r[0], r[1])
						if err == nil || len(got) == r[1] {
							t.Errorf("the range %v is read, although byte %d has changed: %v", r, changed, err)
						}
						if !bytes.HasPrefix(data[r[0]:], got) {
							t.Errorf("the range %v begins with forged bytes", r)
						}
					}
				}
			}
		})
	}
}

func TestNoForgedByteGoesOutUnderACoarseHash(t *testing.T) {
	t.Parallel()
	const size = format.Stretch + 2*format.PlainBlock + 5
	data := random(1, size)
	var hasher format.Hasher
	hasher.Add(data)
	for name, hashes := range map[string][]format.Digest{"of each stretch": hasher.Stretches(), "of the upload": {hasher.Sum()}} {
		t.Run(name, func(t *testing.T) {
			c := newCheat(t, level.Fourth)
			c.upload(data, func(s *format.Segment) { s.Hashes = hashes })
			holds(t, c.owner, bucket, "k", data)
			for _, changed := range []int{1, format.Stretch + 1} {
				forged := slices.Clone(data)
				forged[changed]++
				c.plant(forged)
				for g, name := range map[*object.Gateway]string{c.owner: bucket, c.reader: c.readersName} {
					if got, err := readRange(t, g, name, 0, size); err == nil || !bytes.HasPrefix(data, got) {
						t.Errorf("%d bytes went out, although byte %d has changed: %v", len(got), changed, err)
					}
				}
			}
		})
	}
}

func TestAGuestCannotLeaveTheHashesOutInABucketOfTheFourthLevel(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*format.Segment){
		"none":         func(s *format.Segment) { s.Hashes = nil },
		"too many":     func(s *format.Segment) { s.Hashes = append(s.Hashes, s.Hashes...) },
		"as 0.4 wrote": func(s *format.Segment) { s.Digests = format.Digests{} },
		"its own word": func(s *format.Segment) {
			s.Hashes = nil
			*s = format.Vouched(identity.Generate(), []format.Segment{*s})[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCheat(t, level.Fourth)
			c.upload([]byte("true"), alter)
			if name == "as 0.4 wrote" {
				c.hosts.Tamper(func(_ records, held blocks) {
					for id := range held {
						held[id] = encrypt(c.segment.Key, 0, []byte("true"))
					}
				})
			}
			refusesToRead(t, c.owner, bucket, "k")
			refusesToRead(t, c.reader, c.readersName, "k")
		})
	}
}

func TestWhatWasStoredBelowTheFourthLevelIsReadAndClonedAboveIt(t *testing.T) {
	t.Parallel()
	c, data := newCheat(t, level.Checks), random(1, 2*format.PlainBlock)
	want(t, put(t, c.guest, c.name, "k", data), nil)
	want(t, c.owner.CreateBucket(t.Context(), "old"), nil)
	want(t, put(t, c.owner, "old", "k", data), nil)
	old := segmentOf(t, c.owner, "old", "k")
	if old.IsHashed() || segmentOf(t, c.owner, bucket, "k").IsHashed() {
		t.Fatal("an upload below the level has hashes")
	}

	c.roster.SetLevel(level.Fourth)
	holds(t, c.owner, bucket, "k", data)
	holds(t, c.reader, c.readersName, "k", data)
	want(t, c.owner.CreateBucket(t.Context(), "new"), nil)
	source, err := c.owner.Stat(t.Context(), "old", "k")
	want(t, err, nil)
	_, err = c.owner.Copy(t.Context(), source, "new", "k", nil)
	want(t, err, nil)
	if segmentOf(t, c.owner, "new", "k").Key != old.Key {
		t.Error("the copy was sealed anew")
	}
	friend := identity.Generate()
	offer, err := c.owner.Share(t.Context(), "new", friend.Key(), false)
	want(t, err, nil)
	guest := c.hosts.Gateway(friend)
	name, err := guest.Accept(t.Context(), offer)
	want(t, err, nil)
	holds(t, guest, name, "k", data)
}

func TestAGuestsRangeOfTheOwnersFilmNeedsNoOtherBlock(t *testing.T) {
	t.Parallel()
	c, data := newCheat(t, level.Fourth), random(1, 3*format.PlainBlock)
	want(t, put(t, c.owner, bucket, "k", data), nil)
	c.hosts.Tamper(func(_ records, held blocks) {
		for id := range held {
			if id.Seq != 1 {
				delete(held, id)
			}
		}
	})
	if got, err := readRange(t, c.reader, c.readersName, format.PlainBlock+9, 9); !bytes.Equal(got, data[format.PlainBlock+9:][:9]) {
		t.Errorf("got %x: %v", got, err)
	}
}
