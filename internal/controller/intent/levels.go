package intent

import (
	"cmp"
	"fmt"
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The feature levels. Replicas of two releases apply one log during an upgrade, and a log entry replays with
// the result that it first had. So Apply changes its results, and a replica its stored formats, only once
// the committed level includes the change.
//
// From Level4, a result is the acceptance of a transaction, or the Code, Field and OperationIndex of its rejection. Nothing
// depends on the Message, on an estimate, or on the checks in proposal_checks.go.
const (
	Level1 = 1
	Level2 = 2
	Level3 = 3
	Level4 = 4
	// MinFeatureLevel is the lowest level at which this release serves writes and switches. It only replays the lower ones.
	MinFeatureLevel = Level3
	// MaxFeatureLevel is the highest feature level that this release implements.
	MaxFeatureLevel = Level4
)

// HasLevel reports whether the committed feature level is at least level.
func (s *State) HasLevel(level int) bool { return s.FeatureLevel() >= level }

// IsReplayOnly reports whether the state awaits the command of NewRaiseCommand.
func (s *State) IsReplayOnly() bool { return !s.HasLevel(MinFeatureLevel) }

// NewRaiseCommand returns the command that raises a replay-only state to MinFeatureLevel.
func NewRaiseCommand(now time.Time) Command {
	operation := apitypes.Operation{Type: apitypes.OperationFeatureLevelSet, FeatureLevel: MinFeatureLevel}
	return Command{Actor: SystemActor, Time: now, Operations: []apitypes.Operation{operation}}
}

// checkRaise refuses a raise that Apply might reject. Its log entry would stop the previous release although the
// level stayed.
func checkRaise(operation *apitypes.Operation, operationCount, featureLevel int) *Error {
	if err := validateFeatureLevel(operation.FeatureLevel, featureLevel, MaxFeatureLevel); err != nil {
		return err
	}
	if operation.FeatureLevel > featureLevel && (operationCount > 1 || listPresentFields(operation) != fieldFeatureLevel) {
		return syntax.NewError(CodeInvalid, "feature_level", "a transaction that raises the feature level must have no other operation or field")
	}
	return nil
}

func validateFeatureLevel(level, minimum, maximum int) *Error {
	if level < minimum || level > maximum {
		return syntax.NewInvalidError("feature_level", level, fmt.Sprintf("%d to %d", minimum, maximum))
	}
	return nil
}

func (t *transaction) setFeatureLevel(operation *apitypes.Operation) *Error {
	// The range depends on the entry and not on this release, so that every release that decodes it has one result.
	maximum := max(t.FeatureLevel(), int(t.command.getFormatVersion(t.FeatureLevel())))
	if err := cmp.Or(
		validateFeatureLevel(operation.FeatureLevel, t.FeatureLevel(), maximum),
		checkRaise(operation, len(t.command.Operations), t.FeatureLevel()),
	); err != nil {
		return err
	}
	wasLevel1 := !t.HasLevel(Level2)
	if !t.HasLevel(Level3) && operation.FeatureLevel >= Level3 {
		t.metadata.Level1Tokens = t.listLevel1Tokens()
		t.markPortsWithTunnelMTUChanged()
	}
	if !t.HasLevel(Level4) && operation.FeatureLevel >= Level4 {
		t.listUnverifiedHosts()
	}
	t.metadata.FeatureLevel = operation.FeatureLevel
	if wasLevel1 {
		t.markPortsWithoutEntryChanged()
	}
	return nil
}

// getFormatVersion returns the command format that a replica proposes at featureLevel. A raise already has
// the new format, on which a replica of the previous release stops. That replica would reject a raise that
// it can decode, continue, and number the later versions differently.
func (c *Command) getFormatVersion(featureLevel int) uint64 {
	maxLevel := MaxFeatureLevel
	if c.loggedFormatVersion != 0 {
		// The release that logged the command rejected a higher level. An entry of format 1 may raise to Level2.
		maxLevel = max(Level2, int(c.loggedFormatVersion))
	}
	for index := 0; index < len(c.Operations) && featureLevel < maxLevel && c.Actor.Role == apitypes.RoleAdministrator; index++ {
		if operation := &c.Operations[index]; operation.Type == apitypes.OperationFeatureLevelSet && operation.FeatureLevel <= maxLevel {
			featureLevel = max(featureLevel, operation.FeatureLevel)
		}
	}
	return uint64(featureLevel)
}
