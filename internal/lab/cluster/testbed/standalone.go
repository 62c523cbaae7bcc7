package testbed

// NewNamespace returns a namespace that belongs to no Testbed. Its loopback device is down.
func NewNamespace() (*Namespace, error) { return createNamespace() }

// Release releases a namespace that NewNamespace returned.
func (n *Namespace) Release() error { return n.handle.Close() }
