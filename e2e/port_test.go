//go:build unix

package e2e

import (
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
)

// Clients try both of loopback's addresses for "localhost" and "BUCKET.localhost", most of them ::1 first.
func TestARunningNodeHasBothAddressesOfLocalhost(t *testing.T) {
	needIPv6(t)
	owner := town(t, 3, 3, time.Hour).people[0]
	endpoint, err := url.Parse(*owner.s3().Options().BaseEndpoint)
	coop.Must(t, err)
	other := "[::1]:" + endpoint.Port()
	if taken, err := new(net.ListenConfig).Listen(t.Context(), "tcp", other); err == nil {
		taken.Close()
		t.Fatalf("another program took %s", other)
	}
	coop.Eventually(t, time.Minute, func() error {
		_, err := owner.s3().ListBuckets(t.Context(), nil, func(o *s3.Options) { o.BaseEndpoint = new("http://" + other) })
		return err
	})
}

func needIPv6(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "[::1]:0")
	if err != nil {
		t.Skipf("needs IPv6 on loopback: %v", err)
	}
	listener.Close()
}
