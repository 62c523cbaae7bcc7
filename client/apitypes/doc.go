// Package apitypes defines the JSON types of the API. It does no I/O, so that the state machine can import it.
// Package client has an alias for every exported name.
package apitypes
