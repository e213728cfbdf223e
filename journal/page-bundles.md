Packages: page. Release: 0.7. Status: current.

# Small files go in bundles

3,000 small photos took the page over ten minutes, and rclone under one. The line was idle: a browser opens six connections to a node, and each file waited out several rounds among the laptops, and then again for its tile.

## The decision

The page sends up to 48 requests as one multipart form, and the node serves them side by side with the handlers that it already had. Each is checked for its own scope, and has its own reply. So a bundle adds no way of storing a file. The rounds of one bundle's writes are batched too.

| Other way | Why not |
|---|---|
| HTTP/2 | Browsers speak it only over TLS, and the page is on plain loopback. |
| More host names, for more connections | The session is bound to one origin. |
| The node walks the folder and stores all of it | The browser makes the tiles, and files that are picked one by one would stay slow. |

## What is left

The aim was 60 s, and it is [missed](page-bundles.md#figures-as-the-manual-once-gave-them). A tile is an object of its own, so the page writes twice the records that rclone does, and for photos this small nearly twice the bytes. At 20 Mbit/s the bytes alone take 77 s. To go lower, a photo that is hardly larger than its tile would have to serve as its own. Several calls to the index for each file are also still made one by one.

## Figures as the manual once gave them

### Many small photos

`go test ./e2e/page -run TimeMany -v -node DIR` adds 3,000 photos on the page of a running node. Here that was in a lab of 15 homes, on a line of 20 Mbit/s up. These are single runs, with every laptop and the browser on three cores, which were 94% busy.

| | Photos | Took | Sent |
|---|---|---|---|
| The page, a request for each file | 200 of 32 kB | 58 s, which would be 870 s for 3,000 | |
| The page, in bundles, with thumbnails | 3,000 of 21 kB | 115 s | 193 MB |
| rclone, which makes no thumbnails | The same | 43 s | 100 MB |
