// Package admission decides which API requests a replica serves now, delays or refuses.
//
// It has three independent mechanisms, all local to one replica and safe for concurrent use:
//   - RateLimiter enforces each tenant's configured request rate, whatever the load.
//   - MemoryPool bounds the memory held by requests in progress.
//   - Scheduler bounds the transactions in the commit pipeline, and serves the lightest tenant first.
package admission
