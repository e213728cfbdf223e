Packages: page. Release: 0.7. Status: current.

# Tiles in the photo's own bucket, and a timeline from listings

Under 0.6 each member kept thumbnails in a bucket of their own. So every guest fetched every original: 45 MB for 20 tiles, against the owner's 0.1 MB. A former guest kept them, and nothing knew when a photo was taken.

## Where tiles lie

| Option | Why not |
|---|---|
| Under a hidden prefix of keys | Every S3 path would have to hide it: listings, versions, rules, history, DeleteBucket. One that forgot would make a mirror delete or copy tiles, and the prefix would be lost to members. |
| In a twin bucket with the same guests | Two policies cannot change in one step, so a guest's access to tiles could outlast that to photos. |
| In the photo's record | Adding one would be a write of the object: a new date and version, a line in the history, and a race with real writes. |
| **A record of its own kind, `t`** | Chosen. Listings, history and rescues already go by a record's kind, so none of them changed. The bucket's keys and policy cover it. |

A tile is named by the ETag, so it follows a move for nothing. It is fleeting, as a part is, so a deleted one is not kept for 30 days.

The thumbnail and the preview are two records. One record with a range for each would be fewer. But no byte of a guest's upload goes out before its whole MiB has matched its hash, so a thumbnail that a guest had made would have cost its preview too.

**What it costs:** up to two more records a photo, and about a tenth more bytes for camera photos. A host can tell a fleeting record from an object's, so it can count a bucket's tiles, as their sizes would let it anyway.

## Dates

The time taken is in the thumbnail's notes, which are in its summary. So a timeline is two listings, made side by side. A photo whose date has been read, but which has no picture yet, has a thumbnail of no bytes.
A file's own date is `x-amz-meta-mtime`, as for rclone. The summary repeats it, for 9 bytes more.

The browser reads the dates, with ExifReader. The node could do it for many more files at once, with a Go library. But it would then parse what guests send, and a second reader would still be needed for uploads, whose bytes the browser has at hand.

## Found on the way

- **A new guest could have seen deleted photos.** Guests cannot read the history, but an altered program can list tiles. So sharing now sweeps the bucket first, and fails if it cannot.
- **A range fetched up to 10 MB ahead,** as the page's downloads read on to the file's end. That did not matter for a player. It did for 128 kB of each of 20,000 photos.
- **Stored zip entries with their sizes at the end** cannot be unpacked from a stream. They now have deflate's frames, with no compression. Those held the first 64 kB back, so that an outage gave a refusal where it should have been waited out. Each write is now flushed.
- **A wrong guess:** that a failed tile could simply be tried again by each viewer. A damaged photo of 40 MB would then be fetched by every guest at every visit. It is now marked as plain, and tried again only when somebody opens it.

## What is left

A guest who may write can store a false tile for another's photo, and it stays after their access has ended. They could replace the photo too, but that would be in the history. *Download* is never affected, and Space removes all of a bucket's tiles.

## Figures as the manual once gave them

### A timeline

`go test ./e2e/page -run LargeTimeline -v -timeline 20000` stores 20,000 photos and their thumbnails, with dates from 16 years in a shuffled order. These are single runs, with three laptops on loopback, all on three busy cores with the browser.
They leave out home lines, over which the two listings would have to come.

| From the click, in | Chromium | Firefox |
|---|---|---|
| The whole timeline, on a node that has just started | 1.0 s | 1.4 s |
| Its first thumbnail | 1.1 s | 1.5 s |
| The whole timeline again | 0.7 s | 0.6 s |
| A frame while scrolling: the median, and the 95th percentile | 17 and 33 ms | 17 and 50 ms |

### A guest's first screen

`go test ./e2e/page -run GuestsGetTiles -v` counts what a guest's browser takes from its node, for a window of 1,200 by 800 pixels. The photos are noise, so their thumbnails are about as large as any.

| | Bytes |
|---|---|
| 20 thumbnails | 286 kB |
| All, with the page's own files and the listing | 544 kB |
