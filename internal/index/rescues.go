package index

// RememberRescues has the client keep in a file the rescues that it has seen, so that it never goes back to seats which they
// gave up. It must come before any request.
func (c *Client) RememberRescues(path string) { c.directory.RememberRescues(path) }
