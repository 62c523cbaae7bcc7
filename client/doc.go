// Package client is the Go client of the fabric's HTTPS API. Its JSON types are aliases of those in package apitypes.
//
// Every write is a transaction of Operation values. A Client retries a failed call on the next replica. It
// sends each write with an idempotency key, so a retry never applies a transaction twice.
package client
