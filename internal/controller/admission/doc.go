// Package admission decides which API connections and requests a replica serves now, delays or refuses.
//
// Its mechanisms are independent, decide for one replica, and are safe for concurrent use:
//   - ConnectionPool bounds the open connections, at the expense of the owner that has most.
//   - RateLimiter enforces each tenant's configured request rate, whatever the load.
//   - MemoryPool bounds the memory held by requests in progress.
//   - FairQueue charges the work that requests cause, and bounds the share of the tenants that cause most.
//   - CongestionGate delays the changes of a network whose switches do not keep up.
//   - Scheduler bounds the transactions in the commit pipeline, and serves the lightest tenant first.
package admission
