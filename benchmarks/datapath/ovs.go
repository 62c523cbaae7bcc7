package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
)

// ovsPipeline checks source addresses, tracks connections and forwards by destination IP. Table 1 has the rules.
// As in OVN, they apply to every packet of the initiator.
const ovsPipeline = `
table=0,priority=1,in_port=1,ip,dl_src=%[1]s,nw_src=%[2]s,actions=ct(table=1,zone=1)
table=0,priority=1,in_port=2,tun_id=1,ip,nw_src=%[3]s,actions=ct(table=1,zone=1)
table=1,priority=40000,ip,ct_state=+trk+est+rpl,actions=resubmit(,3)
table=2,priority=1,ip,ct_state=+trk+new,actions=ct(commit,zone=1),resubmit(,3)
table=2,priority=0,actions=resubmit(,3)
table=3,ip,nw_dst=%[2]s,actions=mod_dl_dst:%[1]s,output:1
table=3,ip,nw_dst=%[3]s,actions=set_tunnel:1,output:2
`

// ovsBridges follows Open vSwitch's guide to userspace tunneling. Its userspace
// data path cannot tunnel offloaded frames, so devices must compute their checksums.
const ovsBridges = `
ovs-vsctl add-br br-phy -- set bridge br-phy datapath_type=netdev -- add-port br-phy %[1]s
ip address flush dev %[1]s
ip address add %[2]s/24 dev br-phy
ip link set br-phy up
ip link set %[1]s arp off
ethtool --offload %[1]s tx off
ovs-vsctl add-br br-int -- set bridge br-int datapath_type=netdev fail_mode=secure \
	-- add-port br-int guest -- set interface guest ofport_request=1 \
	-- add-port br-int tunnel -- set interface tunnel ofport_request=2 type=geneve options:remote_ip=%[3]s options:key=flow
ovs-ofctl add-flows br-int "$OVS_RUNDIR/flows"
`

type ovsSystem struct {
	env  *environment
	pids [2]int
}

func startOVS(_ context.Context, e *environment) (policySystem, error) {
	o := &ovsSystem{env: e}
	return o, errors.Join(o.startHost(0), o.startHost(1), e.setGuestOffloads("off"))
}

func (o *ovsSystem) startHost(index int) (err error) {
	e := o.env
	flows := []string{fmt.Sprintf(ovsPipeline, guestPorts[index].MAC, guestPorts[index].IP, guestPorts[1-index].IP)}
	for _, rule := range listRules() {
		flows = append(flows, formatFlow(rule))
	}
	o.pids[index], err = ovsInstance{e.Testbed, e.Hosts[index]}.start(e.cpus.switches[index], strings.Join(flows, "\n"))
	if err := errors.Join(err, e.addGuestVeth(index)); err != nil {
		return err
	}
	_, err = o.runCommand(index, "sh", "-ec", fmt.Sprintf(ovsBridges, testbed.UnderlayDevice, e.Hosts[index].IP, e.Hosts[1-index].IP))
	return err
}

// An ovsInstance is the private Open vSwitch of one host.
type ovsInstance struct {
	testbed *testbed.Testbed
	host    *testbed.Host
}

// start returns the process id of ovs-vswitchd. It saves flows as $OVS_RUNDIR/flows.
func (i ovsInstance) start(cpus cpuSet, flows string) (pid int, err error) {
	database := filepath.Join(i.getDirectory(), "conf.db")
	if err := errors.Join(
		os.Mkdir(i.getDirectory(), 0o700),
		os.WriteFile(filepath.Join(i.getDirectory(), "flows"), []byte(flows), 0o600),
		i.host.RunScript("ovsdb-tool create %q", database),
	); err != nil {
		return 0, err
	}
	if _, err := i.testbed.StartProcess(i.host.Namespace, i.host.Name, i.wrapCommand("ovsdb-server", database, "--remote=punix:db.sock")...); err != nil {
		return 0, err
	}
	if _, err := i.runCommand("ovs-vsctl", "--retry", "--no-wait", "init"); err != nil {
		return 0, err
	}
	vswitchd, err := i.testbed.StartProcess(i.host.Namespace, i.host.Name, cpus.wrapCommand(i.wrapCommand("ovs-vswitchd", "--pidfile", "--disable-system")...)...)
	if err != nil {
		return 0, err
	}
	return vswitchd.PID, nil
}

func (i ovsInstance) getDirectory() string { return filepath.Join(i.testbed.Directory, i.host.Name) }

// wrapCommand confines command to the sockets of the instance.
func (i ovsInstance) wrapCommand(command ...string) []string {
	return append([]string{"env", "OVS_RUNDIR=" + i.getDirectory()}, command...)
}

func (i ovsInstance) runCommand(command ...string) (string, error) {
	return i.host.Run(i.wrapCommand(command...)...)
}

func formatMatch(rule client.Rule) string {
	match := fmt.Sprintf("table=1,priority=%d,%s,nw_src=%s", rule.Priority, rule.Protocol, rule.RemoteCIDR)
	if rule.PortMin == nil {
		return match
	}
	return fmt.Sprintf("%s,tp_dst=%d/%#x", match, *rule.PortMin, ^uint16(*rule.PortMax-*rule.PortMin))
}

func formatFlow(rule client.Rule) string {
	if rule.Action == client.ActionDeny {
		return formatMatch(rule) + ",actions=drop"
	}
	return formatMatch(rule) + ",actions=resubmit(,2)"
}

func (o *ovsSystem) runCommand(index int, command ...string) (string, error) {
	return ovsInstance{o.env.Testbed, o.env.Hosts[index]}.runCommand(command...)
}

func (o *ovsSystem) runOnBothHosts(command ...string) error {
	var group errgroup.Group
	for index := range o.env.Hosts {
		group.Go(func() error {
			_, err := o.runCommand(index, command...)
			return err
		})
	}
	return group.Wait()
}

func (o *ovsSystem) getPIDs() [2]int { return o.pids }

func (o *ovsSystem) countCachedFlows(context.Context) (count int, err error) {
	output, err := o.runCommand(0, "ovs-appctl", "dpctl/show")
	if err == nil {
		_, value, _ := strings.Cut(output, "flows:")
		_, err = fmt.Sscan(value, &count)
	}
	return count, err
}

func (o *ovsSystem) prepareTrial() error {
	return o.runOnBothHosts("sh", "-ec", "ovs-appctl revalidator/purge; ovs-appctl dpctl/flush-conntrack")
}

func (o *ovsSystem) setSinkRule(_ context.Context, isPresent bool) error {
	if isPresent {
		return o.runOnBothHosts("ovs-ofctl", "add-flow", "br-int", formatFlow(newSinkRule()))
	}
	if err := o.runOnBothHosts("ovs-ofctl", "--strict", "del-flows", "br-int", formatMatch(newSinkRule())); err != nil {
		return err
	}
	// Cached flows change only at revalidation. The first wait can end with a pass that began before the deletion.
	return o.runOnBothHosts("sh", "-ec", "ovs-appctl revalidator/wait; ovs-appctl revalidator/wait")
}
