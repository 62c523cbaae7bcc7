// Package packet parses and builds the frames that the switch forwards:
// Ethernet, ARP, IPv4, TCP, UDP, ICMP and Geneve.
//
// No function retains its arguments unless its comment says so, and none
// allocates except by appending to a buffer that the caller supplies.
// Parsing does not verify checksums: that is left to the receiving guest.
package packet
