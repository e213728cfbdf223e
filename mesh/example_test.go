package mesh_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// Two nodes meet, and one greets the other by its key.
func Example() {
	ann, err := mesh.Listen(mesh.Config{Secret: identity.Generate(), Listen: "127.0.0.1:0", Punch: true})
	if err != nil {
		log.Fatal(err)
	}
	defer ann.Close()
	heard := make(chan string, 1)
	ann.Handle(func(d mesh.Datagram) { heard <- string(d.Payload) })

	bob, err := mesh.Listen(mesh.Config{
		Secret: identity.Generate(), Listen: "127.0.0.1:0", Punch: true, Peers: []string{ann.Stats().Local.String()},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer bob.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := bob.Ready(ctx); err != nil {
		log.Fatal(err)
	}

	// A datagram may be lost. A real program asks for an answer, and repeats it without one.
	if err := bob.Send(ann.Self(), mesh.SendOptions{}, []byte("hello")); err != nil {
		log.Fatal(err)
	}
	fmt.Println(<-heard)
	// Output: hello
}
