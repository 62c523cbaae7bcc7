package datapath

// GetGuestMTU returns the largest inner IP packet that fits the host's own link to the underlay.
func (d *Datapath) GetGuestMTU() int { return d.tunnelMTU }
