package checker

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
)

// linearizabilityTimeout limits Porcupine's search over all keys.
const linearizabilityTimeout = 2 * time.Minute

// A registerWrite is legal only directly after the key's previous write. The writes of one batch are concurrent, and this
// keeps the search from trying every subset of them.
type registerWrite struct{ previousVersion, version uint64 }

// checkLinearizability treats each port and rule that was read as a register. Its state is the version
// of its last write; a read must return the model's value at that version.
func (c *checker) checkLinearizability() {
	operations := map[model.Key][]porcupine.Operation{}
	addOperation := func(key model.Key, input any, interval history.Interval) {
		operations[key] = append(operations[key], porcupine.Operation{Input: input, Call: int64(interval.Start), Return: int64(interval.End)})
	}
	for index := range c.Reads {
		read := &c.Reads[index]
		addOperation(model.Key{Kind: read.Kind, Tenant: read.Tenant, Name: read.Name}, read, read.Interval)
	}
	lastWrites := map[model.Key]*commit{}
	for key := range operations {
		lastWrites[key] = &commit{}
	}
	for _, commit := range c.log.commits {
		for _, key := range commit.Keys {
			if previous := lastWrites[key]; previous != nil && previous != commit {
				addOperation(key, registerWrite{previous.Version, commit.Version}, commit.Interval)
				lastWrites[key] = commit
			}
		}
	}

	register := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			if write, isWrite := input.(registerWrite); isWrite {
				return state == write.previousVersion && write.version > write.previousVersion, write.version
			}
			return c.isReadCorrect(input.(*history.Read), state.(uint64)), state
		},
	}
	result, deadline := c.results[CheckLinearizability], time.Now().Add(linearizabilityTimeout)
	for key, keyOperations := range operations {
		result.addChecked(len(keyOperations))
		// A timeout of 0 would mean none.
		switch porcupine.CheckOperationsTimeout(register, keyOperations, max(time.Until(deadline), 1)) {
		case porcupine.Illegal:
			result.addViolation("the %d reads and writes of %s %s/%s are not linearizable", len(keyOperations), key.Kind, key.Tenant, key.Name)
		case porcupine.Unknown:
			result.markIncomplete("the search timed out after %v, at %s %s/%s", linearizabilityTimeout, key.Kind, key.Tenant, key.Name)
			return
		}
	}
}

func (c *checker) isReadCorrect(read *history.Read, version uint64) bool {
	if read.Kind == history.KindRule {
		expected := c.log.FindRule(version, read.Tenant, read.Name)
		if expected == nil || read.Rule == nil {
			return expected == nil && read.Rule == nil
		}
		actual, err := model.ParseRule(*read.Rule)
		return err == nil && actual.Network == expected.Network && actual.Match == expected.Match
	}
	expected, actual := c.log.FindPort(version, read.Tenant, read.Name), read.Port
	if expected == nil || actual == nil {
		return expected == nil && actual == nil
	}
	state := expected.GetState(version)
	return actual.Network == expected.Network.Name && actual.Host == c.getHostName(state.Host) &&
		(expected.ID == 0 || actual.ID == expected.ID && actual.IP == expected.IP.String()) &&
		slices.Equal(model.NormalizeGroups(actual.Groups), model.NormalizeGroups(state.Groups))
}
