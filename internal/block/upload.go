package block

// No host can tell which of two versions of a block is the true one. So nobody may be able to sign a second: not even
// a thief who has the writer's device. Each upload is therefore signed with a key of its own as well, which is never
// stored, and whose hash is the upload's ID. Once the upload has ended, nobody can add to it or alter it.

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// UploadID names the blocks of one PUT or one part. It is never used for other bytes.
type UploadID [16]byte

// NewAffinity draws an ID under which no blocks are stored, such as that of a multipart upload.
func NewAffinity() (id UploadID) {
	rand.Read(id[:])
	return id
}

// UploadKey is the right to store blocks under one ID.
type UploadKey struct {
	ID     UploadID
	secret identity.Secret
}

// NewUploadKey begins an upload of a device.
func NewUploadKey(writer identity.Key) UploadKey { return UploadKeyOf(writer, identity.Generate()) }

// UploadKeyOf is NewUploadKey with a secret that has been drawn already.
func UploadKeyOf(writer identity.Key, secret identity.Secret) UploadKey {
	return UploadKey{ID: uploadID(writer, secret.Key()), secret: secret}
}

func uploadID(writer, upload identity.Key) UploadID {
	sum := sha256.Sum256(slices.Concat([]byte("keyroute upload v2\x00"), writer[:], upload[:]))
	return UploadID(sum[:])
}

// For is the writer's ID with the same first half, as releases up to 0.4 made them: the second half hashes the first
// with the writer's key.
func (id UploadID) For(writer identity.Key) UploadID {
	const half = len(id) / 2
	sum := sha256.Sum256(slices.Concat([]byte("keyroute upload v1\x00"), writer[:], id[:half]))
	copy(id[half:], sum[:])
	return id
}

// Sign makes a block of this upload from data, which it keeps. ref must have the upload's ID.
func (k UploadKey) Sign(writer identity.Secret, ref Ref, generation uint64, data []byte) Block {
	return Block{Header: k.sign(writer, newHeader(writer.Key(), ref, generation, data)), Data: data}
}

// SignAs makes the header of a block of this upload that has the bytes of another.
func (k UploadKey) SignAs(writer identity.Secret, ref Ref, generation uint64, other Header) Header {
	return k.sign(writer, Header{Ref: ref, Generation: generation, Size: other.Size, Hash: other.Hash, Writer: writer.Key()})
}

func (k UploadKey) sign(writer identity.Secret, h Header) Header {
	h.UploadKey = k.secret.Key()
	h.UploadSignature = k.secret.Sign(uploadPurpose, h.appendBody(nil))
	h.Signature = writer.Sign(headerPurpose, h.statement())
	return h
}

// Final reports whether the block was signed with its upload's own key. Those of releases up to 0.4 were not.
func (h Header) Final() bool { return !h.UploadKey.IsZero() }

// OwnsName reports whether those who signed the block have the right to its name. A host checks that before it takes a
// block, or believes in another host's. The writer's signature covers the rest, so Signed is enough to find rot.
func (h Header) OwnsName() bool {
	if !h.Final() {
		return h.ID.Upload == h.ID.Upload.For(h.Writer)
	}
	return h.ID.Upload == uploadID(h.Writer, h.UploadKey) && h.UploadKey.Verify(uploadPurpose, h.appendBody(nil), h.UploadSignature)
}
