package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

// maxNamedPortCount bounds the ports that the refusal of a release names.
const maxNamedPortCount = 10

const disconnectPortsField = "disconnect_ports"

func (s *server) getRestoreReport(r *request) (client.RestoreReport, error) {
	report, err := readState(s, func(state *intent.State) (client.RestoreReport, error) {
		restore, exists := state.GetLastRestore()
		if !exists {
			return client.RestoreReport{}, newProblem(intent.CodeNotFound, "this cluster was not restored from a backup")
		}
		tokens, _, err := state.ListTokens(r.actor, intent.Page{})
		return client.RestoreReport{
			BackupVersion: restore.BackupVersion, Version: restore.Version, Held: state.IsRestoreHeld(), Tokens: tokens,
		}, err
	})
	if err != nil {
		return report, err
	}
	r.extendWriteDeadline(maxWait)
	err = s.Restore.CompareRestore(r.Context(), &report)
	return report, err
}

func (s *server) supersedeFormerReplicas(r *request) (result client.FenceResult, _ error) {
	isForced, err := r.getBoolean(forceParameter)
	if err != nil {
		return result, err
	}
	if node := s.Replica.Consensus(); len(node.GetMembership().FormerMembers) == 0 {
		return result, newProblem(intent.CodeNotFound,
			"the cluster of replica %q was not restored from a backup: use the URL of a restored replica", node.GetStatus().Name)
	}
	supersession, err := s.Replica.SupersedeFormerReplicas(r.Context(), isForced, func() error { return s.confirmToken(r) })
	if errors.Is(err, consensus.ErrFormerQuorum) {
		return result, newProblem(intent.CodeStateConflict, "%v, so nothing was stopped. To stop it permanently and discard its "+
			"changes since the backup, set force (fabricctl backup supersede --force). Never do that in a rehearsal", err)
	} else if err != nil {
		return result, err
	}
	for _, member := range supersession.Skipped {
		result.Skipped = append(result.Skipped, toClientReplica(member))
	}
	for _, member := range supersession.Unconfirmed {
		result.Unreachable = append(result.Unreachable, toClientReplica(member))
	}
	s.Logger.Info("former replicas superseded",
		"unreachable_count", len(result.Unreachable), "skipped_count", len(result.Skipped), "token", r.actor.Name)
	return result, nil
}

// checkRestoreRelease refuses a release that would disconnect a port without the operator's consent. That depends on the
// switches' tables, so it is decided before the proposal.
func (s *server) checkRestoreRelease(r *request, command *intent.Command) error {
	for index := range command.Operations {
		operation := &command.Operations[index]
		if !operation.IsRestoreRelease() || r.actor.Role != client.RoleAdministrator {
			continue
		}
		isHeld := false
		err := s.Replica.Read(r.Context(), func(state *intent.State) error {
			isHeld = state.IsRestoreHeld()

			return nil
		})
		if err == nil && isHeld {
			err = s.checkDisconnectedPorts(r, index, operation.DisconnectPorts)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDisconnectedPorts reads the tables even if mayDisconnect, because they can reveal unregistered machines.
func (s *server) checkDisconnectedPorts(r *request, operationIndex int, mayDisconnect bool) error {
	r.extendWriteDeadline(2 * maxWait) // For the queries, and for an enforcement wait after them.
	hosts, ports, err := s.Restore.GetRestoreImpact(r.Context())
	if err != nil || mayDisconnect {
		return err
	}
	var descriptions []string
	for _, port := range ports[:min(len(ports), maxNamedPortCount)] {
		descriptions = append(descriptions, port.String())
	}
	if len(ports) > maxNamedPortCount {
		descriptions = append(descriptions, fmt.Sprintf("%d more in the restore report", len(ports)-maxNamedPortCount))
	}
	if index := slices.IndexFunc(hosts, func(host client.HostImpact) bool { return host.BlocksRelease }); index >= 0 {
		descriptions = append(descriptions, fmt.Sprintf("possibly those of %s, whose switch did not send its table", hosts[index].Host))
	}
	if len(descriptions) == 0 {
		return nil
	}
	r.consistency = linearizable // GetRestoreImpact has waited for the switches, and no commit will check the token.
	if err := s.confirmToken(r); err != nil {
		return err
	}
	problem := newProblem(intent.CodeStateConflict,
		"the release would disconnect ports: %s. Repeat their changes first, or set disconnect_ports (fabricctl: --disconnect-ports)",
		strings.Join(descriptions, "; "))
	problem.Field, problem.OperationIndex = disconnectPortsField, &operationIndex
	return problem
}
