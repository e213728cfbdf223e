//go:build unix

package e2e

import (
	"net/http"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/s3/s3test"
)

func TestS3FromOutside(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--homes", "3", "--laptops-per-home", "1")
	s3test.Run(t, func(t *testing.T) *s3test.Client {
		client := &s3test.Client{
			T: t, URL: c.Gateway(0).S3Endpoint, HTTP: &http.Client{Transport: &http.Transport{DisableCompression: true}},
			Key: config.S3Key{ID: c.Env["AWS_ACCESS_KEY_ID"], Secret: c.Env["AWS_SECRET_ACCESS_KEY"]},
		}
		t.Cleanup(client.HTTP.CloseIdleConnections)
		client.Wipe()
		client.Do("PUT", "/box", "").Is(200)
		return client
	})
}
