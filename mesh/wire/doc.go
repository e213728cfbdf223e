// Package wire holds every format that the mesh sends. Integers are big-endian. Each decoder reads a
// bounded number of bounded fields and rejects trailing bytes.
//
// This is version 1. Sizes are in bytes, and no packet exceeds 1,444.
//
//	Type       Form
//	address    0xfd, then bytes 1 to 15 of SHA-256 of "keyroute address v1", a zero and the key
//	id         bytes 1 to 8 of the address
//	hub        the first 4 bytes of an id; zero is a struck hub
//	endpoint   a length of 0, 4 or 16; unless 0, the IP address and a port (2)
//	list       a count (1), then the items
//	label      a length (1), then chains: a penalty and a count in four bits each, then hubs from the nearest. A
//	           chain with penalty 15 lists hubs to keep off.
//	signature  Ed25519 (64) of a purpose, a zero and the fields before it
//
// # Packets
//
// The first byte holds the version in its high four bits.
//
//	Hex     Packet           Fields
//	11, 12  Hello, Identity  nonce (8), key (32; zero in Hello)
//	13      Init             sender's index (4), cookie (8), Noise message 1, whose payload is the Ed25519 key and
//	                         frames
//	14      Response         receiver's index (4), Noise message 2, whose payload is the sender's index (4) and
//	                         frames
//	15      Sealed           receiver's index (4), counter (4), frames, tag (16)
//	16      Cookie           index (4), cookie (8)
//	17      Reset            the unknown index (4)
//	18      Knock            nonce (8), empty endpoint
//	19      Opener           none
//	1a      Trace            nonce (4), return label, list of key and microseconds (4)
//	1b      Part             number (2), whole length (2), count and index in four bits each, bytes
//
// The handshake is Noise_IK_25519_AESGCM_SHA256, with the prologue "keyroute session v1" and the initiator's index.
// Static keys are the Ed25519 keys in Montgomery form. The counter is the nonce, starts at 1, and may trail the newest
// by 959.
//
// # Frames
//
// Frames 0 to 7 run to the end of the packet. The others have a length (2) after their type, and unknown ones are
// skipped. Only Data, Self, Found, Ping, Pong, Punch, Spray and PunchedRelays are heeded in a packet that was relayed
// or routed. An Init may end in Data or Relay.
//
//	Type     Frame                    Fields
//	0        Data                     the datagram
//	1        Routed                   class, with 0x80 for a stranger's (1); acknowledgement number (2); hops,
//	                                  detours, distance (1 each); destination and source ids; the destination's
//	                                  label; origin (2), in a stranger's only; a packet
//	2, 3, 4  Relay, Relayed, Bounced  the relay's load and the class in four bits each, the other end's id, a packet
//	5        Padding                  ignored
//	8        Keepalive                flags (1); stamp and echo (4 each); held and next (2 each), all in
//	                                  milliseconds; clients of its public relay (1); the receiver's endpoint; list
//	                                  of beats
//	9        Unlink                   none
//	10       Announce                 claim, list of key and grant from the root's child down, a grant for the
//	                                  receiver, beat
//	11       Want                     a bit for each tree (1)
//	12       HopAck                   number (2)
//	13, 14   Self, Found              locator
//	15       Publish                  trees (1), hops (1), origin (2), locator
//	16       Lookup                   id, sequence to exceed (8), tree (1), hops (1), origin (2): zero, or a hash of
//	                                  the address of the stranger who asked
//	17       Sample                   0 for hosts, 1 for public relays, 2 for punched relays (1)
//	18, 19   Ping, Pong               nonce (4), mode (1), hops (1). Modes: now, direct, lazy, and lazy after a
//	                                  miss; in a Pong the last says that the Ping had kept off some hubs.
//	20       Punch                    flags (1), NAT kind (1), own endpoint, the endpoint aimed at
//	21       Knock                    nonce (8), endpoint to knock at; empty to ask for knocks
//	22, 23   Size, Sized              a probe's length (2), with 0x8000 to ask for an answer that is padded to it
//	24       Spray                    flags (1): opened, refused; own endpoint; own nonce (8); the receiver's nonce
//	                                  (8), or zero; list of two vouchers for that nonce, or of none
//	25, 28   Vouch, Vouched           the id of the node whose nonce it is, nonce (8), a voucher's signature: zeros
//	                                  in the question, which is thus as long as the answer
//	26       PunchedRelays            list of up to 24 ids
//	27       Moved                    the receiver's new endpoint
//	29       Protocol                 the number of the format of the sender's datagrams (1). It is in both
//	                                  handshake messages, and means 1 if absent.
//
// # Structures
//
//	Structure  Fields
//	claim      tree (1), root's key, epoch (4), anchor (16), signature. Its purpose is "keyroute root claim v1".
//	grant      a signature of the neighbour's key. Its purpose is "keyroute link grant v1".
//	beat       tree (1), path version (2), count (2), value (16): SHA-256, cut to 16 and applied count times, gives
//	           the anchor. At count 4,095 the root has resigned.
//	locator    key, sequence (8), NAT kind (1), traits (1), packet limit (2), public endpoint, list of local
//	           endpoints, list of public relays (key, and endpoint if its port is open), label, with the last trait
//	           a list of up to 80 ASCII characters (host:port), signature. Its purpose is "keyroute locator v1".
//	voucher    a host's key, and its signature of the asker's key, the address that it asked from (16) and the nonce
//	           (8). Its purpose is "keyroute address voucher v1".
//
// NAT kinds are 0 unknown, 1 open, 2 address-restricted, 3 port-restricted and 4 symmetric. Keepalive flags, from the
// lowest bit: probe, follow, needy, surplus, stranger, parent, transit, rootless. Traits: brief holes, remaps, on a
// host's line, metered, testing for remapping, lasting address. Punch flags: presume, urgent, missed, reply.
package wire
