// Package seal holds all encryption of members' data: names, records and contents. Only gateways
// import it.
//
// A member's root is the HKDF of their secret, and other keys are derived from that with HMAC-SHA-256.
//
// A record's sealed field is its format (1 byte), its key's ID (4), in format 2 the era (2), and then
// XChaCha20-Poly1305 ciphertext. The plaintext is padded with zeros to a multiple of 16 bytes.
//
// Contents are cut into chunks of 16 KiB. Each is sealed with AES-256-GCM under the upload's content key, with its
// number as the nonce. It ends with the signer's Ed25519 signature of its BLAKE3 hash, for "keyroute chunk v1". Chunks
// of releases up to 0.4 have no signature. An upload of over 8 MiB is sealed in stretches of that size. Each has its
// own key, derived from the content key, and numbers its chunks from zero.
package seal
