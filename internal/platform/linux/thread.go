package linux

// WakeSpareThread makes another thread wait in the runtime's network poller, if a processor is idle.
//
// The runtime runs a goroutine that the network poller has woken on the thread that polled, and starts no other. Raw system calls
// do not wake its monitor thread either. Such a goroutine calls WakeSpareThread before long work, or all other I/O waits for it.
func WakeSpareThread() { go func() {}() }
