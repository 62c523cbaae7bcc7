package intent

import (
	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/controller/intent/span"
)

// The types of the subpackages that appear in the methods of a State.
type (
	HashChain   = hashchain.Chain
	VersionHash = hashchain.Hash
	Requirement = span.Requirement
)
