package rpc

import "keyroute.example/keyroute/mesh/identity"

// defaultMaxRequest applies to a method that states no limit.
const defaultMaxRequest = 64 << 10

// Allows reports whether key may call the method. A nil Gate allows everyone everything.
func (g Gate) Allows(key identity.Key, m Method) bool { return g == nil || g(key) <= m.Access }

// RequestLimit is the size of the largest request that the method accepts.
func (m Method) RequestLimit() int {
	if m.MaxRequest <= 0 {
		return defaultMaxRequest
	}
	return min(m.MaxRequest, MaxMessage)
}

// ReplyLimit is the size of the largest reply that the method's caller accepts.
func (m Method) ReplyLimit() int {
	if m.MaxReply <= 0 {
		return MaxMessage
	}
	return min(m.MaxReply, MaxMessage)
}

// AsRemote is what a caller sees when a handler returns err. A handler turns work away by returning ErrBusy
// and refuses a caller by returning ErrDenied: those two arrive as themselves, but only unwrapped,
// because one that a handler met in a call of its own says nothing about the handler's node.
func AsRemote(err error) error {
	if err == ErrBusy || err == ErrDenied { //nolint:errorlint // identity is the point
		return err
	}
	return &RemoteError{Message: err.Error()}
}
