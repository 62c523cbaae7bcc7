package flowtable

// The outside end of a connection has the id of the public address's allocation, with these flags. That id takes the place of
// a port id in a tunnel header and in a connection's key. So a connection ends with its allocation, and is charged to it.
const (
	outsideFlag = 1 << 63
	sharedFlag  = 1 << 62
)

// NewOutsideID returns the id of the outside end for an allocation. isShared means that the address is divided into port blocks.
func NewOutsideID(allocationID uint64, isShared bool) uint64 {
	if isShared {
		return allocationID | outsideFlag | sharedFlag
	}
	return allocationID | outsideFlag
}

// IsOutsideID reports whether id is a result of NewOutsideID, and not a port's.
func IsOutsideID(id uint64) bool { return id&outsideFlag != 0 }

// IsSharedID reports whether id is the outside end of a shared address.
func IsSharedID(id uint64) bool { return id >= outsideFlag|sharedFlag }
