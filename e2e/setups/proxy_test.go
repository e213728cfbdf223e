package setups

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

func TestMain(m *testing.M) { coop.Main(m) }

func wantCause(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Fatalf("got %v, want a refusal that names %s", err, cause)
	}
}

// By default nginx and Apache replace the Host header, and nginx drops headers with an underscore.
func TestAProxyThatChangesTheHost(t *testing.T) {
	t.Parallel()
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	direct := gateway.CreateBucket("box")
	target, err := url.Parse(gateway.S3Endpoint)
	coop.Must(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		r.Out.Header.Del("X-Amz-Meta-A_b")
	}})
	defer proxy.Close()
	outside := *gateway
	outside.S3Endpoint = proxy.URL
	proxied, content := outside.Bucket("box"), coop.Random("proxy", 3<<20)
	wantCause(t, proxied.Put("a b+é", nil), "s3_names")

	gateway.Terminate()
	settings, err := config.Load(gateway.Dir)
	coop.Must(t, err)
	settings.S3Names = []string{proxy.Listener.Addr().String()}
	coop.Must(t, config.Save(gateway.Dir, settings))
	gateway.Restart()
	coop.Must(t, proxied.Put("a b+é", content))
	proxied.Holds("a b+é", content)
	direct.Holds("a b+é", content)

	_, err = proxied.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &proxied.Name, Key: new("k"), Metadata: map[string]string{"a_b": "c"},
	})
	wantCause(t, err, "x-amz-meta-a_b")
}
