package versioning

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"testing"

	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/seal"
)

// unclosing fails to delete an upload's record, as a gateway does that dies just before that.
type unclosing struct{ index.Index }

func (u unclosing) Put(ctx context.Context, in index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	if r.Fleeting && r.Entry.Deleted {
		return index.Result{}, index.ErrNoQuorum
	}
	return u.Index.Put(ctx, in, r, generation)
}

// stalling runs meanwhile once it has agreed on an upload's ending.
type stalling struct {
	index.Index
	meanwhile *func()
}

func (s stalling) Update(ctx context.Context, in index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	if name.Guarded() {
		defer (*s.meanwhile)()
	}
	return s.Index.Update(ctx, in, name, edit)
}

// nameFor lets a member write to the bucket, and returns their name for it.
func (s street) nameFor(member string) string {
	if member == "owner" {
		return bucket
	}
	guest := s.device(member, nil)
	offer, err := s.owner.Share(s.t.Context(), bucket, guest.seats.Member.Key(), true)
	s.must(err)
	shared, err := guest.Accept(s.t.Context(), offer)
	s.must(err)
	return shared
}

// upload begins an upload to "k", and returns the request that completes it.
func (s street) upload(d device, in, value string) (complete func(device) error) {
	ctx := s.t.Context()
	id, err := d.CreateUpload(ctx, in, "k", nil)
	s.must(err)
	part, err := d.PutPart(ctx, in, "k", id, 1, body(value))
	s.must(err)
	return func(d device) error {
		_, err := d.CompleteUpload(ctx, in, "k", id, []object.Part{part}, nil)
		return err
	}
}

func TestARepeatedCompleteReplacesNoLaterWrite(t *testing.T) {
	for _, member := range []string{"owner", "friend"} {
		for write, later := range map[string]string{"PUT": "later", "DELETE": ""} {
			t.Run(member+" "+write, func(t *testing.T) {
				inStreet(t, 3, plain, func(s street) {
					in := s.nameFor(member)
					s.put("k", "old")
					dying := s.device(member, func(c *object.Config) { c.Index = unclosing{c.Index} })
					complete := s.upload(dying, in, "upload")
					s.want(complete(dying), object.ErrUnavailable)
					s.reads("k", "upload")
					if later == "" {
						s.hide("k")
					} else {
						s.put("k", later)
					}
					s.must(complete(s.device(member, nil)))
					s.reads("k", later)
				})
			})
		}
	}
}

func TestACompleteThatIsRepeatedOnceItsEndingIsForgottenReplacesNothing(t *testing.T) {
	long(t)
	inStreet(t, 3, plain, func(s street) {
		dying := s.device("owner", func(c *object.Config) { c.Index = unclosing{c.Index} })
		complete := s.upload(dying, bucket, "upload")
		s.want(complete(dying), object.ErrUnavailable)
		s.put("k", "later")
		s.age(index.Retention + 3)
		s.want(complete(s.owner), object.ErrNoUpload)
		s.reads("k", "later")
	})
}

func TestARepeatedCompleteGetsTheChecksumOfTheFirst(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		ctx := s.t.Context()
		id, err := s.owner.CreateUpload(ctx, bucket, "k", nil)
		s.must(err)
		part, err := s.owner.PutPart(ctx, bucket, "k", id, 1, body("upload"))
		s.must(err)
		sum := func(object.Upload, []object.Part) (object.Attributes, error) {
			return object.Attributes{"checksum": "1"}, nil
		}
		for range 2 {
			done, err := s.owner.CompleteUpload(ctx, bucket, "k", id, []object.Part{part}, sum)
			if err != nil || done.Attributes["checksum"] != "1" {
				s.t.Fatalf("it got %v, %v", done.Attributes, err)
			}
			s.put("k", "later")
		}
	})
}

func TestASlowCompleteReplacesNothingThatFollowedItsRepeat(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		var meanwhile func()
		slow := s.device("owner", func(c *object.Config) { c.Index = stalling{c.Index, &meanwhile} })
		complete := s.upload(slow, bucket, "upload")
		meanwhile = func() {
			s.must(complete(s.owner))
			s.put("k", "later")
		}
		s.must(complete(slow))
		s.reads("k", "later")
	})
}

func TestASlowCompleteStoresNothingInTheBucketsNextLife(t *testing.T) {
	for name, versioning := range map[string]object.Versioning{"plain": plain, "versioned": versioned} {
		t.Run(name, func(t *testing.T) {
			inStreet(t, 3, versioning, func(s street) {
				meanwhile := func() {
					s.must(s.owner.DeleteBucket(s.t.Context(), bucket))
					s.must(s.owner.CreateBucketWith(s.t.Context(), bucket, versioning))
				}
				slow := s.device("owner", func(c *object.Config) { c.Index = stalling{c.Index, &meanwhile} })
				s.want(s.upload(slow, bucket, "upload")(slow), object.ErrNoUpload)
				s.holds("k")
			})
		})
	}
}

// halfCompleteAsBefore leaves an upload as release 0.5 did if it stopped after the ending, or after its plain write.
// That was resumed if a conditional one had barred it.
func (s street) halfCompleteAsBefore(id string, part object.Part, stores, resumed bool) {
	ctx, old := s.t.Context(), s.thief()
	name := format.Hash(old.keys.NameKey(), format.KindUpload+id+"k").Ending()
	ending := format.Ending{Parts: sha256.Sum256(fmt.Appendf(nil, "1 %q\n", part.ETag))}
	next := func(reserved index.Reservation) (index.Record, uint64, error) {
		r, err := format.SealEnding(old.keys, seal.KeyID{}, name, reserved.Stamp, ending)
		return r, reserved.Generation, err
	}
	_, err := old.seats.Update(ctx, s.Bucket, name, index.Edit{Next: next})
	s.must(err)
	if stores {
		s.storeAsBefore(id, part, resumed)
	}
}

// storeAsBefore makes the write with which release 0.5 completed an upload, and returns its summary.
func (s street) storeAsBefore(id string, part object.Part, resumed bool) format.Summary {
	ctx, old := s.t.Context(), s.thief()
	b, err := s.owner.OpenBucket(ctx, bucket)
	s.must(err)
	stored, err := b.Read(ctx, format.KindPart+id+"00001")
	s.must(err)
	c := stored.Content
	c.Detail.Segments[0].MD5 = c.Summary.MD5
	c.Detail.Segments = format.Trimmed(c.Detail.Segments)
	c.Summary = format.Summary{Name: format.KindObject + "k", Size: part.Size, MD5: md5.Sum(c.Summary.MD5[:]), Parts: 1}
	if resumed {
		_, err = b.Commit(ctx, buckets.Write{Name: c.Summary.Name, Edit: buckets.AsItIs(c)})
	} else {
		err = old.write(c)
	}
	s.must(err)
	s.reads("k", "upload")
	return c.Summary
}

func TestACompleteThatAnEarlierReleaseBeganStoresItsObjectOnce(t *testing.T) {
	for how, wanted := range map[string]string{"stored": "later", "resumed": "later", "not stored": "upload"} {
		t.Run(how, func(t *testing.T) {
			inStreet(t, 3, plain, func(s street) {
				ctx := s.t.Context()
				id, err := s.owner.CreateUpload(ctx, bucket, "k", nil)
				s.must(err)
				part, err := s.owner.PutPart(ctx, bucket, "k", id, 1, body("upload"))
				s.must(err)
				s.halfCompleteAsBefore(id, part, how != "not stored", how == "resumed")
				var later object.Store = s.owner
				if how == "resumed" { // so that the key has had no plain record
					later = later.If(func(*object.Object) error { return nil })
				}
				_, err = later.Put(ctx, bucket, "k", nil, body("later"))
				s.must(err)
				_, err = s.owner.CompleteUpload(ctx, bucket, "k", id, []object.Part{part}, nil)
				s.must(err)
				s.reads("k", wanted)
			})
		})
	}
}

// The part's new record has its stamp when the Complete begins, and is stored when that has stopped.
func TestARepeatedCompleteIsNotRefusedForAPartThatWasReplacedMeanwhile(t *testing.T) {
	for _, versioning := range []object.Versioning{plain, versioned} {
		for _, replaced := range []bool{false, true} {
			t.Run(fmt.Sprint(versioning.Status, replaced), func(t *testing.T) {
				inStreet(t, 3, versioning, func(s street) {
					ctx := s.t.Context()
					id, err := s.owner.CreateUpload(ctx, bucket, "k", object.Attributes{"color": "red"})
					s.must(err)
					part, err := s.owner.PutPart(ctx, bucket, "k", id, 1, body("upload"))
					s.must(err)
					dying := s.device("owner", func(c *object.Config) { c.Index = unclosing{c.Index} })
					complete := func(index.Record) {
						_, err := dying.CompleteUpload(ctx, bucket, "k", id, []object.Part{part}, nil)
						s.want(err, object.ErrUnavailable)
					}
					slow := s.device("owner", func(c *object.Config) { c.Index = beforePut{c.Index, complete} })
					_, err = slow.PutPart(ctx, bucket, "k", id, 1, body("other bytes"))
					s.must(err)
					first, err := s.owner.Stat(ctx, bucket, "k")
					s.must(err)
					if replaced {
						s.put("k", "later")
					}

					done, err := s.owner.CompleteUpload(ctx, bucket, "k", id, []object.Part{part}, nil)
					s.must(err)
					if done.ETag != first.ETag || done.VersionID != first.VersionID || done.Attributes["color"] != "red" {
						s.t.Errorf("the repeat got %+v, and the object is %+v", done, first.Summary)
					}
				})
			})
		}
	}
}

// The second Complete finds the version that the first has made, and leaves the answer for the third.
func TestEveryRepeatOfACompleteGetsItsVersionID(t *testing.T) {
	for name, versioning := range map[string]object.Versioning{"plain": plain, "versioned": versioned, "suspended": {Status: object.Suspended}} {
		t.Run(name, func(t *testing.T) {
			inStreet(t, 3, versioning, func(s street) {
				ctx := s.t.Context()
				id, err := s.owner.CreateUpload(ctx, bucket, "k", nil)
				s.must(err)
				part, err := s.owner.PutPart(ctx, bucket, "k", id, 1, body("upload"))
				s.must(err)
				dying := s.device("owner", func(c *object.Config) { c.Index = unclosing{c.Index} })
				_, err = dying.CompleteUpload(ctx, bucket, "k", id, []object.Part{part}, nil)
				s.want(err, object.ErrUnavailable)
				first, err := s.owner.Stat(ctx, bucket, "k")
				s.must(err)
				for repeat := range 2 {
					done, err := s.owner.CompleteUpload(ctx, bucket, "k", id, []object.Part{part}, nil)
					s.must(err)
					if done.VersionID != first.VersionID {
						s.t.Errorf("repeat %d got the version %q, want %q", repeat+1, done.VersionID, first.VersionID)
					}
				}
			})
		})
	}
}

func TestARepeatedCompleteGetsItsVersionIDThoughThatVersionIsDeleted(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		ctx := s.t.Context()
		id, err := s.owner.CreateUpload(ctx, bucket, "k", nil)
		s.must(err)
		part, err := s.owner.PutPart(ctx, bucket, "k", id, 1, body("upload"))
		s.must(err)
		dying := s.device("owner", func(c *object.Config) { c.Index = unclosing{c.Index} })
		_, err = dying.CompleteUpload(ctx, bucket, "k", id, []object.Part{part}, nil)
		s.want(err, object.ErrUnavailable)
		first, err := s.owner.Stat(ctx, bucket, "k")
		s.must(err)
		s.must(s.erase("k", first.VersionID))
		done, err := s.owner.CompleteUpload(ctx, bucket, "k", id, []object.Part{part}, nil)
		s.must(err)
		if done.VersionID != first.VersionID {
			s.t.Errorf("the repeat got the version %q, want %q", done.VersionID, first.VersionID)
		}
	})
}

// A client that is told of no such upload believes that it has written nothing.
func TestARepeatedCompleteIsNotDeniedAfterAnAbortGaveItUp(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced=", replaced), func(t *testing.T) {
			inStreet(t, 3, plain, func(s street) {
				ctx := s.t.Context()
				complete := s.upload(s.owner, bucket, "upload")
				s.want(complete(s.device("owner", func(c *object.Config) { c.Index = unclosing{c.Index} })), object.ErrUnavailable)
				open, err := s.owner.Uploads(ctx, bucket, "")
				s.must(err)
				s.want(s.owner.AbortUpload(ctx, bucket, "k", open[0].ID), object.ErrUnavailable)
				if replaced {
					s.put("k", "later")
					s.must(complete(s.owner))
					s.reads("k", "later")
					return
				}
				s.must(complete(s.owner))
				s.must(complete(s.owner))
				s.reads("k", "upload")
			})
		})
	}
}

func TestASlowCompleteGetsTheVersionIDOfARepeatThatFollowedTheStartOfVersioning(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		ctx := s.t.Context()
		var meanwhile func()
		slow := s.device("owner", func(c *object.Config) { c.Index = stalling{c.Index, &meanwhile} })
		id, err := slow.CreateUpload(ctx, bucket, "k", nil)
		s.must(err)
		part, err := slow.PutPart(ctx, bucket, "k", id, 1, body("upload"))
		s.must(err)
		var ids []string
		complete := func(d device) {
			done, err := d.CompleteUpload(ctx, bucket, "k", id, []object.Part{part}, nil)
			s.must(err)
			ids = append(ids, done.VersionID)
		}
		meanwhile = func() {
			s.must(s.owner.SetVersioning(ctx, bucket, object.Enabled))
			complete(s.owner)
		}
		complete(slow)
		complete(s.owner)
		if ids[0] == "" || ids[1] != ids[0] || ids[2] != ids[0] {
			s.t.Errorf("the answers named the versions %q", ids)
		}
	})
}

func TestARepeatAfterAnAbortFindsItsObjectThoughVersioningHasBegun(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		ctx := s.t.Context()
		complete := s.upload(s.owner, bucket, "upload")
		s.want(complete(s.device("owner", func(c *object.Config) { c.Index = unclosing{c.Index} })), object.ErrUnavailable)
		open, err := s.owner.Uploads(ctx, bucket, "")
		s.must(err)
		s.want(s.owner.AbortUpload(ctx, bucket, "k", open[0].ID), object.ErrUnavailable)
		s.must(s.owner.SetVersioning(ctx, bucket, object.Enabled))
		s.must(complete(s.owner))
	})
}
