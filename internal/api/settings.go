package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/gateway"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/s3"
)

// answerWait is how long a node that accepts a connection gets to say that it is not this one.
const answerWait = 2 * time.Second

// FindGateway says how S3 clients reach this device's gateway, whether or not its node is running. It takes the name
// of an S3 key, and an empty one means the member's own.
var FindGateway = question("/v1/gateway", control.Everything, (*desk).findGateway)

// Gateway is what an S3 client must be told.
type Gateway struct {
	Endpoint    string       `json:"endpoint"`
	Key         config.S3Key `json:"key"`
	Certificate [][]byte     `json:"certificate,omitempty"` // the chain to trust, in DER, if it uses TLS
	// Plain is the same endpoint without TLS, if the gateway takes both.
	Plain string `json:"plain,omitempty"`
}

func (d *desk) findGateway(ctx context.Context, key Named) (g Gateway, err error) {
	keys, err := d.loadKeys()
	if err != nil {
		return g, err
	}
	if err := nodestate.CheckOriginal(d.site.Dir); err != nil {
		return g, err
	}
	i, err := findKey(keys, key.Name)
	if key.Name == "" {
		i, err = findOwnKey(keys)
	}
	if err != nil {
		return g, err
	}
	g.Key = keys[i]
	g.Endpoint, err = s3Endpoint(ctx, d.site.Dir)
	if err != nil || !strings.HasPrefix(g.Endpoint, "https:") {
		return g, err
	}
	if settings, err := config.Load(d.site.Dir); err == nil && settings.AsServed().S3Plain {
		g.Plain = strings.Replace(g.Endpoint, "https:", "http:", 1)
	}
	certificate, err := s3.LoadCertificate(d.site.Dir)
	g.Certificate = certificate.Certificate
	return g, err
}

// findOwnKey never takes a key that is limited. To a client with one, all other buckets seem gone, and a mirror deletes
// its copies of them.
func findOwnKey(keys []config.S3Key) (int, error) {
	found := -1
	for i, key := range keys {
		if key.Bucket == "" && !key.ReadOnly && (found < 0 || key.Label == defaultKey) {
			found = i
		}
	}
	if found < 0 {
		return 0, errors.New("there is no S3 key that reads and writes every bucket: make one with `keyroute key add " +
			defaultKey + " --all-buckets`, or name another with --key")
	}
	return found, nil
}

var errNoS3 = errors.New(`this node serves no S3: set "s3" to "` + ownS3 + `" in its config.json, and start it again`)

// s3Endpoint is where the gateway listens, or will once its node has started.
func s3Endpoint(ctx context.Context, dir string) (string, error) {
	if node := runningNode(ctx, dir); node != nil {
		if node.S3Endpoint == "" {
			return "", errNoS3
		}
		return node.S3Endpoint, nil
	}
	settings, err := config.Load(dir)
	if err != nil {
		return "", err
	}
	if settings.S3 == "" {
		return "", errNoS3
	}
	address, err := net.ResolveTCPAddr("tcp", settings.S3)
	if err != nil {
		return "", err
	}
	if address.Port == 0 {
		return "", fmt.Errorf("S3 gets its port only when the node starts, and %w", control.ErrNotRunning)
	}
	return gateway.Endpoint(address, settings.AsServed().S3TLS), nil
}

// runningNode is nil if the node's address was left by a crash, or came from a backup. A paused node still has its
// ports.
func runningNode(ctx context.Context, dir string) *control.Client {
	node, err := control.Dial(dir)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	if _, err := node.Self(ctx); err != nil && ctx.Err() == nil {
		return nil
	}
	return node
}
