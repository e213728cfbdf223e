//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/provision"
)

// A thief overwrites one object again and again, to push the past out.
func TestJunkIsRefusedAtTwoQuotasAndFlushesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for hosts to count")
	}
	t.Parallel()
	const quota, size = 20e6, 500_000
	v := planned(t, provision.Plan{QuotaGB: quota / 1e9}, 3)
	ann := v.people[0]
	var reach control.Reach
	v.laptops[0].ask("/v1/reach", &reach)
	for _, m := range append(v.laptops[1:], ann) {
		m.set(map[string]any{"peers": []string{reach.Ticket.Endpoints[0].String()}})
		m.start()
	}
	photo := coop.Random("photo", size)
	ann.store("album", "photo", photo)
	time.Sleep(2 * time.Second)
	before := time.Now().Format(time.RFC3339)
	time.Sleep(2 * time.Second)

	stored := 1
	coop.Eventually(t, 2*time.Minute, func() error {
		for ; ; stored++ {
			err := ann.put("album", "photo", coop.Random(fmt.Sprint(stored), size))
			if stored*size > 3*quota || err != nil && strings.Contains(err.Error(), "keyroute history forget") {
				return nil
			} else if err != nil {
				return err // the hosts have yet to count what was overwritten
			}
		}
	})
	if share := float64(stored) * size / quota; share < 1.9 || share > 2.2 {
		t.Fatalf("refused at %.2f quotas", share)
	}
	ann.sees("used up their room", "status")

	coop.Must(t, ann.put("album", "lock", coop.Random("lock", 200)))
	_, err := ann.s3().DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("album"), Key: new("lock")})
	coop.Must(t, err)
	ann.run("undo", "album", "--to", before)
	ann.holds("album", "photo", photo)

	var phrases map[string]string
	raw, err := os.ReadFile(filepath.Join(filepath.Dir(ann.dir), provision.PhrasesFile))
	coop.Must(t, err)
	coop.Must(t, json.Unmarshal(raw, &phrases))
	phrase := filepath.Join(t.TempDir(), "phrase")
	coop.Must(t, os.WriteFile(phrase, []byte(phrases[ann.name]), 0o600))
	ann.run("history", "forget", "album", "--phrase-file", phrase)
	coop.Eventually(t, time.Minute, func() error { return ann.put("album", "film", coop.Random("film", 5e6)) })
}
