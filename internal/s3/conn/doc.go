// Package conn is the HTTP side of a gateway: its connections, the bodies that come over them, and the signs of life
// that keep a client waiting. It knows nothing of S3's operations.
//
// A home line is slow, and clients give up on a silent server. Package client says which of these ways suits which:
//
//   - One that sends "Expect: 100-continue" with a long body is given leave only when that can move. Any other is given
//     leave at once, and its body is read no faster than the line takes it.
//   - The aws cli and boto3 cannot be held for long, so their body then waits on the device's disk, if that has room.
//   - A client that waits hears something at least every 22 s. Before its answer that is a "100 Continue", sent a byte
//     at a time. During a download it is single bytes of the object.
//
// A write must not take effect after its client has given up. On the same machine, the connection shows that. A client
// on another machine is sent one byte, and its system must acknowledge that. Behind a proxy neither shows anything, and
// package bucket goes by the request's date.
package conn
