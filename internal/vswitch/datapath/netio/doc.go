// Package netio performs batched, non-blocking packet I/O on Linux UDP sockets
// and TAP devices.
//
// Packet I/O uses raw system calls. They never block, and an ordinary call would
// wake the runtime's monitor thread, which costs an idle process more than the packet.
// After warm-up, no packet operation allocates.
package netio
