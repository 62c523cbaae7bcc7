package datapath

// firstPrivilegedSourcePort starts the sourcePortCount UDP ports from which a switch sends. They are below the ports
// that bindresvport(3) and NFS choose, and are part of the wire format.
const firstPrivilegedSourcePort = 272

// isPrivilegedTunnelPort reports whether only a switch can send from port. Other ports below 1024 do not qualify:
// a running switch holds these ports, which keeps them from other users whatever the host's settings are.
func isPrivilegedTunnelPort(port uint16) bool {
	return port-firstPrivilegedSourcePort < sourcePortCount
}
