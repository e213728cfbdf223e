package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/internal/s3/s3test"
)

// watchedBody is s3fs's. It gives up after two minutes in which its kernel, which holds 4 MiB, has taken nothing.
type watchedBody struct {
	*bytes.Reader
	giveUp *time.Timer
}

func (b watchedBody) Read(p []byte) (int, error) {
	if b.Len() > 4<<20 {
		b.giveUp.Reset(2 * time.Minute)
	}
	return b.Reader.Read(p)
}

func TestAClientThatGetsNoSignsFinishesItsPartsOnANarrowLine(t *testing.T) {
	const parts, tries = 4, 5
	withBackup(t, 1, parts, 20, 1, func(b backupRun) {
		key, content := config.S3Key{ID: "id", Secret: "secret"}, make([]byte, 10<<20)
		handler := s3.New(s3.Config{Store: b.gateways[0], Keys: func(string) (config.S3Key, error) { return key, nil }})
		send := func(part int) bool {
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			body := watchedBody{bytes.NewReader(content), time.AfterFunc(2*time.Minute, cancel)}
			defer body.giveUp.Stop()
			r, w := httptest.NewRequestWithContext(ctx, http.MethodPut, fmt.Sprint("http://localhost/photos/", part), body), httptest.NewRecorder()
			r.ContentLength = int64(len(content))
			s3test.Sign(b, r, key, time.Now())
			handler.ServeHTTP(w, r)
			return w.Code == http.StatusOK
		}
		var all sync.WaitGroup
		for part := range parts {
			all.Go(func() {
				for try := 1; !send(part); try++ {
					if try == tries {
						b.Errorf("part %d has used up its tries", part)
						return
					}
					time.Sleep(4 * time.Second)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		all.Wait()
	})
}
