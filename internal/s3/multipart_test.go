package s3

import (
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/checksum"
	"keyroute.example/keyroute/internal/s3/s3test"
)

func TestJoinedCRCIsTheCRCOfTheWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := rapid.SampledFrom(checksum.All[:3]).Draw(t, "algorithm")
		var whole string
		var parts []object.Part
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, 70000), 1, 5).Draw(t, "sizes") {
			whole += random(size)
			parts = append(parts, object.Part{Size: int64(size), Attributes: object.Attributes{a.Header: s3test.ChecksumOf(a.Name, random(size))}})
		}
		if got, _ := a.Join(checksum.FullObject, parts); got != s3test.ChecksumOf(a.Name, whole) {
			t.Fatalf("joined %s is %s, want %s", a.Name, got, s3test.ChecksumOf(a.Name, whole))
		}
	})
}
