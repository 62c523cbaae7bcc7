package schedule

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"norvale.example/fabric/client"
)

// targetFeatureLevel is the level that the upgrade enables.
const targetFeatureLevel = 4

// An upgrade is the state of upgradeCluster.
type upgrade struct {
	*run
	connections []*connection
}

// upgradeCluster replaces the release's programs node by node as docs/operations.md says, and raises the
// feature level. Two switches are cut off during the raise, and one of them still runs the release. A relay joins after it.
func (r *run) upgradeCluster(programDirectories []string) {
	u := &upgrade{run: r}
	r.runStep(u.startTraffic)
	if r.ctx.Err() != nil {
		return
	}
	members, machines := shuffleItems(r.random, r.listMembers()), shuffleItems(r.random, r.listMachinesInService())
	r.config.ProgramDirectories = programDirectories
	var steps procedure
	for _, n := range []*node{members[0].node, members[1].node, members[2].node, machines[0].node, machines[1].node} {
		steps = append(steps, func() { u.restartNode(n) }, u.checkRefusals)
	}
	steps = append(steps, u.checkTraces, func() {
		r.deployment.ProgramDirectory = programDirectories[0]
		r.cutOffMachine(machines[1])
		r.cutOffMachine(machines[2])
	}, u.raiseFeatureLevel, r.endFaults, func() { r.sleepFor(bootDuration) }, func() { u.restartNode(machines[2].node) }, r.waitForHosts,
		func() { r.addRelayMachines(1) }, r.repairRelays, r.waitForHosts)
	// Every node must also open what it has stored since the raise.
	for _, n := range r.listNodes() {
		steps = append(steps, func() { u.restartNode(n) })
	}

	stopWriter := r.startWriter(r.config.Seed)
	for _, step := range steps {
		r.runStep(step)
		r.runStep(u.checkTraffic)
		r.runStep(r.makeChange)
		r.runStep(r.createRule)
		r.runStep(r.revokeAny)
	}
	stopWriter()
	r.runCheckpoint()
	r.runStep(u.checkTraffic)
}

// startTraffic opens the connections, and makes the background writer's changes affect every switch.
func (u *upgrade) startTraffic() {
	for _, m := range u.machines {
		port := client.Port{Name: m.Name, Network: "main", Host: m.HostName}
		_, err := u.commitOperations(client.Operation{Type: client.OperationPortCreate, Tenant: markerTenant, Port: &port})
		u.requireSuccess(err)
	}
	u.connections = u.openConnections()
}

func (u *upgrade) checkTraffic() {
	u.checkConnections(u.connections)
	u.waitForCanaries()
}

// checkTraces requires that an upgraded switch finds the tunnel to one of the release open, by its probes.
func (u *upgrade) checkTraces() {
	for _, traced := range u.connections {
		u.waitUntil(checkConnections, func(ctx context.Context) error {
			trace, err := u.listMembers()[0].Client.Trace(ctx, traced.tenant, traced.trace)
			if err == nil && (trace.Source.Verdict != client.VerdictDeliver || trace.Destination.Verdict != client.VerdictDeliver) {
				err = fmt.Errorf("trace %+v has source=%+v and destination=%+v", traced.trace, *trace.Source, *trace.Destination)
			}
			return err
		})
	}
}

// restartNode restarts n with the new programs, which must then catch up with a change.
func (u *upgrade) restartNode(n *node) {
	u.logAction("stop "+stopByTerminate, "%s", n.server.Name)
	if err := u.callWithTimeout(u.config.Timeout, n.server.Terminate); err != nil {
		u.reportViolation(checkNoExit, "%s after SIGTERM: %v", n.server.Name, err)
	}
	u.revokeAny()
	u.startNode(n)
	u.waitUntil(checkConvergence, n.server.CheckReady)
}

// checkRefusals sends the raise to every replica, while some node still runs the release.
func (u *upgrade) checkRefusals() {
	u.waitForHostsConnected()
	for _, member := range u.listMembers() {

		u.checkRefusal(member, client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: targetFeatureLevel}, "level")
		u.checkRelayRefusal(member)
	}
}

func (u *upgrade) checkRelayRefusal(member *replica) {
	u.waitUntil(checkFeatureGate, func(ctx context.Context) error {
		_, err := member.Client.AddReplica(ctx, client.Replica{
			Name: "early-relay", APIAddress: "127.1.0.99:1", PeerAddress: "127.1.0.99:2", SwitchAddress: "127.1.0.99:3", Relay: true,
		})
		if err == nil {
			u.reportViolation(checkFeatureGate, "%s accepted a relay in mid-upgrade", member.Name)
		}
		if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Status < http.StatusInternalServerError {
			return nil
		}
		return err
	})
}

// waitForHostsConnected is needed before a refusal, because the raise ignores disconnected switches.
func (u *upgrade) waitForHostsConnected() {
	for _, member := range u.listMembers() {
		u.waitUntil(checkConvergence, func(ctx context.Context) error {
			status, err := member.Client.GetStatus(ctx)
			if err == nil && status.ConnectedHostCount < status.HostCount {
				return errors.New(member.Name + " lists a host as disconnected")
			}
			return err
		})
	}
}

// checkRefusal requires a client error whose detail contains expectedText.
func (u *upgrade) checkRefusal(member *replica, operation client.Operation, expectedText string) {
	u.waitUntil(checkFeatureGate, func(ctx context.Context) error {
		version, err := member.Client.Commit(ctx, operation)
		if err == nil {
			u.reportViolation(checkFeatureGate, "%s accepted %s as version %d in mid-upgrade", member.Name, operation.Type, version)
		}
		problem, isProblem := errors.AsType[*client.Problem](err)
		if !isProblem || problem.Status >= http.StatusInternalServerError || !strings.Contains(problem.Detail, expectedText) {
			return err
		}
		u.logAction("refusal of "+operation.Type, "%s: %v", member.Name, err)
		return nil
	})
}

func (u *upgrade) raiseFeatureLevel() {
	// The raise is refused until the replicas have noticed that the release's switch is cut off.
	u.waitUntil(checkFeatureGate, func(context.Context) error {
		u.sleepFor(probeInterval)
		return u.callWritable("feature-level set", "", func(ctx context.Context, member *replica) error {
			_, err := member.RunCLI(ctx, nil, "feature-level", "set", strconv.Itoa(targetFeatureLevel))
			return err
		})
	})
	u.waitUntil(checkFeatureGate, func(ctx context.Context) error {
		status, err := u.listMembers()[0].Client.GetStatus(ctx)
		if err == nil && status.FeatureLevel != targetFeatureLevel {
			return fmt.Errorf("feature level %d, expected %d", status.FeatureLevel, targetFeatureLevel)
		}
		return err
	})
}
