// Package waits times what members wait for when they use real clients, on idle lines. It needs aws, rclone and restic.
package waits
