// Package idempotency stores the first results of requests, by idempotency key or by session, so that a retry commits nothing.
//
// What it retains and evicts is a result of Apply: it depends only on logged commands, and changes only with a feature level.
package idempotency
