package intent

// Work is a count of the steps of transactions, each weighted by its approximate CPU time in nanoseconds. It includes
// the decoding of the command and the compilation of the change. No result of Apply depends on it.
type Work int64

// The compiler's BenchmarkRequestCost compares the weighted sum with measured time.
const (
	workPerTransaction  Work = 5000
	workPerCommandByte  Work = 12
	workPerOperation    Work = 1000
	workPerWrite        Work = 1500 // Of a record, and again for its rollback.
	workPerSharedWrite  Work = 150  // The part of a prepared write that the applier does.
	workPerAddress      Work = 200  // Added to or removed from an index.
	workPerEntry        Work = 1500 // A table entry that the compiler encodes or deletes.
	workPerSpan         Work = 1000 // A span whose reference counts change.
	workPerMembership   Work = 50   // A host that joins or leaves a span.
	workPerSortedItem   Work = 300  // One element of a sort, or one lookup in a tree.
	workPerBox          Work = 15   // One comparison of two rules.
	workPerStep         Work = 50   // One element of a scan, or one lookup in a hash table.
	workPerArrayElement Work = 3    // One element of a scan that follows no pointer.
)

// The weights of reads of the history.
const (
	workPerSkippedRecord Work = 20
	workPerDecodedRecord Work = 500
	workPerHistoryByte   Work = 7
	searchedBytesPerWork      = 4
)

// GetWork returns the total work of Apply and DryRun on this State, whether they accepted or rejected. The difference
// across one call is the work of that call. The total is not part of a snapshot.
func (s *State) GetWork() Work { return s.work }

func (s *State) addWork(weight Work, count int) { s.work += weight * Work(count) }
