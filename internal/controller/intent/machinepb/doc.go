// Package machinepb holds the snapshot schema of the replicated state about machines.
package machinepb
