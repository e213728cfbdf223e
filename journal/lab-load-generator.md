Packages: lab. Release: 0.1. Status: current.

# A load generator that checks every byte on half a core

**Problem.** `evening-peak` moves about 170 MB/s, and the generator shares its machine with 1,000 nodes.

**Content.** Block n of version v is AES(0, v, n) under one key from the seed. Keeping the objects would
take 12.5 GB, and a hash per object cannot check a range. This checks any range at 6.9 GB/s. With one key
for all versions, rather than one each, any 16 aligned bytes decrypt to their version and offset. That
gives two things:

- A wrong reply says whose bytes it had.
- The audit finds plaintext on a disk without marks in the content, which must be random. It decrypts at 16
  consecutive offsets in each KiB. With the search for names, that runs at 4.4 GB/s on one core.

**HTTP.** Go's `http.Transport` repeats a GET when a reused connection closes before the reply, which would
hide a failure, and the workload forbids retries. The generator keeps its own idle connections and uses
`Request.Write` and `ReadResponse`. I did not compare their speed. Payloads are unsigned, so the gateways'
SHA-256 of uploads is not in the lab's CPU figures.

**Measured** against one Garage 2.2.0 node on loopback, with `evening-peak`'s rates for 15 s, a twentieth of
its objects and 20 gateways: 1,493 requests/s and 173 MB/s took 0.60 cores, lateness p99 was 1.2 ms, and
61,241 observations raised no false alarm.

**Private buckets.** "Any live key" and "a random sender" conflict: `packs` has 60 objects in 400 private
buckets, so a random sender would find its own bucket empty 85% of the time at the start, and score an
easy 404. The key is picked first and its owner sends. The report counts 404s by stream so that such a
thing shows.

**One addition to the format.** 200 requests from random senders among 200 come from about 127 of them, so
"200 gateways fetch one object" could not be written. `in_turn` deals the senders in order.
