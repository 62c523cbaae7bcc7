package schedule

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// Values of client.HostStatus.Reason.
const (
	reasonDuplicate    = "duplicate"
	reasonUnregistered = "unregistered"
)

// runCheckpoint ends all faults, does the repairs that the manual leaves to the operator, and checks
// that the cluster converges.
func (r *run) runCheckpoint() {
	for _, step := range []func(){
		r.queryPendingVersions, r.bootAllMachines, r.waitForCanaries,
		r.endFaults, r.checkSavedWrites, r.recoverFromLostCommit, r.repairReplicas, r.finishRestore, r.repairRelays, r.queryPendingVersions,
		r.repairHosts, r.repairPublicIPs, r.createCanaries, r.waitForEnforcement, r.waitForAllowedFlows,
		r.checkSavedWrites, r.compareReplicas, r.compareRelays, r.checkRevokedTokens,
	} {
		r.runStep(step)
	}
}

// bootAllMachines starts the stopped machines, retired ones included, while the faults still last.
func (r *run) bootAllMachines() {
	r.logDetail("checkpoint")
	for _, m := range r.machines {
		r.startNode(m.node)
	}
	for _, m := range filterItems(r.machines, (*machine).isResponsive) {
		r.waitForBoot(m)
	}
}

// restartMembers starts the members that have exited, as their service manager does.
func (r *run) restartMembers() {
	r.ledger.isUnavailable = false
	for _, member := range r.listMembers() {
		if clock.Now()-member.startTime > bootDuration {
			r.startNode(member.node)
		}
	}
}

// repairReplicas waits until there are at least three members and all of them vote. It joins only
// replicas that are not listed or have lost their configuration: the others must recover by themselves.
func (r *run) repairReplicas() {
	r.waitUntil(checkConvergence, func(context.Context) error {
		r.restartMembers()
		var status client.Status
		err := r.callWritable("status", "", func(ctx context.Context, member *replica) (err error) {
			status, err = member.Client.GetLocalStatus(ctx)
			return err
		})
		if err != nil {
			return err
		}
		for _, candidate := range r.replicas {
			isListed := slices.ContainsFunc(status.Replicas, func(s client.ReplicaStatus) bool { return s.Name == candidate.Name })
			if candidate.isIntact && !isListed {
				return fmt.Errorf("%s is no longer a member", candidate.Name)
			}
			candidate.isMember = isListed
		}
		for _, candidate := range r.replicas {
			isBroken := candidate.isMember && (!candidate.isInstalled || candidate.hasDamagedConfiguration)
			if isBroken || !candidate.isMember && len(r.listMembers()) < initialReplicaCount {
				err = errors.Join(err, r.joinReplica(candidate))
			}
		}
		return err
	})
	r.waitForVoters()
}

func (r *run) waitForVoters() {
	r.waitUntil(checkConvergence, func(ctx context.Context) error {
		r.restartMembers()
		for _, member := range r.listMembers() {
			status, err := member.Client.GetStatus(ctx)
			if err != nil {
				return fmt.Errorf("status of %s: %w", member.Name, err)
			}
			isCatchingUp := func(s client.ReplicaStatus) bool {
				return !s.Relay && (!s.Voter || s.Role != "leader" && s.Role != "follower")
			}
			if !status.Quorum || slices.ContainsFunc(status.Replicas, isCatchingUp) {
				return fmt.Errorf("%s has quorum=%t and replicas %+v", member.Name, status.Quorum, status.Replicas)
			}
			r.recovery.isHeld = status.RestoreHeld
		}
		return nil
	})
	for _, member := range r.listMembers() {
		member.isIntact, member.isDamaged = true, false
	}
}

func (r *run) finishRestore() {
	r.waitUntil(checkConvergence, func(context.Context) error { return r.releaseRestore() })
}

// repairHosts gives each registered host one working machine, and switches off all other machines.
// It reinstalls only a machine that was cloned or lacks valid credentials.
func (r *run) repairHosts() {
	var hosts []client.HostStatus
	r.waitUntil(checkConvergence, func(ctx context.Context) (err error) {
		hosts, err = r.listMembers()[0].Client.ListHosts(ctx)
		return err
	})
	// A clone comes after its original, and must be gone before that enrolls again.
	for _, m := range slices.Backward(r.machines) {
		index := slices.IndexFunc(hosts, func(host client.HostStatus) bool {
			return host.Reason != reasonUnregistered && host.TunnelAddress == m.GetTunnelAddress().String()
		})
		m.isRetired, m.declaration = index < 0 || m.original != nil, nil
		if m.isRetired {
			r.eraseMachine(m)
			continue
		}
		if !m.isInstalled || m.hasDamagedConfiguration || m.hostID != hosts[index].ID || m.wasCloned {
			m.wasCloned = false
			r.reinstallUntilEnrolled(m)
		}
		if hosts[index].Fenced {
			r.waitUntil(checkConvergence, func(context.Context) error { return r.unfenceHost(m.HostName) })
		}
	}
	r.waitForHosts()
	r.evaluateDeliveries()
	for _, m := range r.machines {
		m.hasOldTable = false
		m.exemptions.EndAll(clock.Now())
	}
	r.recovery.restoreStep, r.recovery.discarded = 0, nil
}

// waitForHosts waits until every member lists every host as connected, with nothing pending.
// After a restore, it decommissions the unregistered machines that the schedule has switched off.
func (r *run) waitForHosts() {
	r.waitUntil(checkConvergence, func(ctx context.Context) error {
		for _, member := range r.listMembers() {
			hosts, err := member.Client.ListHosts(ctx)
			for _, host := range hosts {
				if host.Reason == reasonUnregistered && r.recovery.restoreStep != 0 {
					r.decommissionUnregistered(host)
				}
				if !host.Connected || host.PendingVersion != 0 || host.Reason != "" {
					err = errors.Join(err, fmt.Errorf("%s lists %s at %s with connected=%t, pending_version=%d, reason=%q, detail=%q",
						member.Name, host.Name, host.TunnelAddress, host.Connected, host.PendingVersion, host.Reason, host.Detail))
				}
			}
			if err != nil {
				return err
			}
		}
		for _, m := range r.listMachinesInService() {
			if err := m.CheckReady(ctx); err != nil {
				return fmt.Errorf("%s is not ready: %w", m, err)
			}
		}
		return nil
	})
}

func (r *run) decommissionUnregistered(host client.HostStatus) {
	hasAddress := func(m *machine) bool { return m.GetTunnelAddress().String() == host.TunnelAddress }
	if slices.ContainsFunc(r.listMachinesInService(), hasAddress) {
		return // The machine has enrolled again, which must suffice.
	}
	_ = r.callWritable("decommission unregistered", host.Name, func(ctx context.Context, member *replica) error {
		_, err := member.RunCLI(ctx, nil, "host", "decommission", host.Name, "--tunnel-address", host.TunnelAddress)
		return err
	})
}

func (r *run) waitForEnforcement() {
	member := pickItem(r.random, r.listMembers())
	for _, v := range r.listPendingRevocations() {
		isEnforced := r.waitUntil(checkConvergence, func(ctx context.Context) error {
			enforcement, err := member.Client.GetEnforcement(ctx, v.write.version, client.EnforcementOptions{})
			if err == nil && !enforcement.Enforced {
				return fmt.Errorf("version %d (%s) is pending on %+v", v.write.version, v.description, enforcement.Pending)
			}
			return err
		})
		if isEnforced {
			r.recordEnforced("the status on "+member.Name, v)
		}
	}
}

// waitForAllowedFlows also shows that the probes would notice a leak.
func (r *run) waitForAllowedFlows() {
	start := clock.Now()
	r.waitUntil(checkConvergence, func(context.Context) error {
		r.prober.probeNow()
		r.evaluateDeliveries()
		for _, f := range r.prober.listFlows() {
			if f.onlyMachine == nil && f.IsActive() && r.observations.deliveryTimes[f] < start {
				return fmt.Errorf("no machine delivers %s", f)
			}
		}
		return nil
	})
}

// compareReplicas requires equal responses and equal state hashes from all members. It repeats the
// comparison, because a transaction whose outcome was unknown can commit in between.
func (r *run) compareReplicas() {
	r.report.Counts["state_comparisons"]++
	r.waitUntil(checkEqualReplicas, func(context.Context) error {
		return r.callWithTimeout(r.config.Timeout, func(ctx context.Context) error {
			members := r.listMembers()
			expected, err := readState(ctx, members[0])
			for _, member := range members[1:] {
				actual, readErr := readState(ctx, member)
				if err = errors.Join(err, readErr); err != nil {
					return err
				}
				for key := range expected {
					if actual[key] != expected[key] {
						return fmt.Errorf("%s is %.200q on %s and %.200q on %s",
							key, expected[key], members[0].Name, actual[key], member.Name)
					}
				}
			}
			return err
		})
	})
}

func readState(ctx context.Context, member *replica) (map[string]string, error) {
	tenants, err := member.Client.ListTenants(ctx)
	paths := []string{"/v1/tenants", "/v1/tokens", "/v1/history"}
	for _, tenant := range tenants {
		paths = append(paths, "/v1/tenants/"+tenant.Name+"/policy")
	}
	state := map[string]string{}
	for _, path := range paths {
		body, requestErr := member.ReadResource(ctx, path)
		state[path], err = string(body), errors.Join(err, requestErr)
	}
	hosts, hostsErr := member.Client.ListHosts(ctx)
	for _, host := range hosts {
		state["hosts"] += fmt.Sprintf("%+v", host.Host)
	}
	status, statusErr := member.Client.GetLocalStatus(ctx)
	for _, own := range filterItems(status.Replicas, func(listed client.ReplicaStatus) bool { return listed.Name == member.Name }) {
		state["version and state hash"] = fmt.Sprint(own.Version, " ", own.StateHash)
	}
	return state, errors.Join(err, hostsErr, statusErr)
}
