package record

// A table size is an upper bound in bytes on encoded entries. It is defined on records, so that results of Apply do
// not depend on the entry format.
const (
	NetworkEntrySize, PeerEntrySize = 128, 32 // Without a DNS domain, whose size is negligible.
	PortEntrySize, RuleEntrySize    = 160, 96 // Without names and addresses.
	AddressSize, GroupLengthSize    = 5, 2
	OutsideAccessSize               = 24
)
