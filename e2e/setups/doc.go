// Package setups tests a gateway that serves other machines, directly or behind a proxy, on real processes.
package setups
