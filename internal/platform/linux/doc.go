// Package linux wraps the Linux interfaces that the standard library lacks.
//
// Conn and Timer use system calls that
// do not block and do not notify the Go scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls
// every 20 µs and moves the processor to another thread if the call lasts. In
// a process that is otherwise idle, that costs more than applying a delta.
// Goroutines here wait in the runtime's network poller instead.
package linux
