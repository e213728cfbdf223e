package s3

import (
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/s3test"
)

func TestJoinedCRCIsTheCRCOfTheWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := rapid.SampledFrom(algorithms[:3]).Draw(t, "algorithm")
		var whole string
		var parts []object.Part
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, 70000), 1, 5).Draw(t, "sizes") {
			whole += random(size)
			parts = append(parts, object.Part{Size: int64(size), Attributes: object.Attributes{a.header: s3test.ChecksumOf(a.name, random(size))}})
		}
		if got, _ := a.join(fullObject, parts); got != s3test.ChecksumOf(a.name, whole) {
			t.Fatalf("joined %s is %s, want %s", a.name, got, s3test.ChecksumOf(a.name, whole))
		}
	})
}
