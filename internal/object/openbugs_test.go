package object_test

import (
	"bytes"
	"maps"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/knownbug"
)

func TestADownloadThatLacksItsLastBlockFailsBeforeItsFirstByte(t *testing.T) {
	if knownbug.Open(t, "lid-closes-on-a-download", `it broke off after \d+ bytes`) {
		return
	}
	const last = 20 // further than a read goes ahead
	hosts, owner, _ := pair(t)
	want(t, put(t, owner, bucket, "k", random(1, last*format.PlainBlock+1)), nil)
	hosts.Tamper(func(_ records, held blocks) {
		maps.DeleteFunc(held, func(id block.ID, _ []byte) bool { return id.Seq == last })
	})
	var out bytes.Buffer
	o := statK(t, owner)
	if err := o.WriteRange(t.Context(), &out, 0, o.Size); out.Len() > 0 {
		t.Errorf("it broke off after %d bytes: %v", out.Len(), err)
	}
}
