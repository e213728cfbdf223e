package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var (
	getMethod  = Method{ID: 1, Name: "get", Access: Members, ReadOnly: true}
	putMethod  = Method{ID: 2, Name: "put", Access: Members, MaxRequest: MaxMessage}
	echoMethod = Method{ID: 3, Name: "echo", Access: Anyone, ReadOnly: true, MaxRequest: MaxMessage}

	content = func() []byte {
		b := make([]byte, MaxMessage)
		_, _ = rand.NewChaCha8([32]byte{}).Read(b)
		return b
	}()
)

func serveTestMethods(e Endpoint) {
	e.Handle(getMethod, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
		if len(body) != 4 || binary.BigEndian.Uint32(body) > MaxMessage {
			return nil, ErrTooLarge
		}
		return content[:binary.BigEndian.Uint32(body)], nil
	})
	e.Handle(putMethod, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
		if !bytes.Equal(body, content[:len(body)]) {
			return nil, &RemoteError{"wrong bytes"}
		}
		return nil, nil
	})
	e.Handle(echoMethod, func(_ context.Context, _ identity.Key, body []byte) ([]byte, error) { return body, nil })
}

func getCall(from *simnode, class pace.Class, size int) Call {
	return Call{To: from.Key, Method: getMethod, Class: class, Body: binary.BigEndian.AppendUint32(nil, uint32(size))}
}

// get fetches and checks size bytes, and returns how long that took.
func (d *simnode) get(from *simnode, class pace.Class, size int) time.Duration {
	start := time.Now()
	reply, err := d.Call(context.Background(), getCall(from, class, size))
	if err != nil || !bytes.Equal(reply, content[:size]) {
		d.net.t.Errorf("get of %d bytes gave %d: %v", size, len(reply), err)
	}
	return time.Since(start)
}

func (d *simnode) put(to *simnode, class pace.Class, size int) time.Duration {
	start := time.Now()
	if _, err := d.Call(context.Background(), Call{To: to.Key, Method: putMethod, Class: class, Body: content[:size]}); err != nil {
		d.net.t.Errorf("put of %d bytes: %v", size, err)
	}
	return time.Since(start)
}
