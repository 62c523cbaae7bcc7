package cluster

import (
	"context"
	"fmt"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/wire/pki"
)

const hostsPerTransaction = 1000

// addSwitches registers and enrolls all hosts, and starts the switches that are not deferred.
func (cluster *Cluster) addSwitches(ctx context.Context) error {
	for _, host := range cluster.config.Hosts {
		if err := cluster.defineSwitch(host); err != nil {
			return err
		}
	}
	hostIDs, err := topiclog.Share(ctx, cluster.config.TopicLog, "host ids", func() ([]uint64, error) { return cluster.registerHosts(ctx) })
	if err != nil {
		return fmt.Errorf("register hosts: %w", err)
	}
	authority, err := cluster.shareAuthority(ctx)
	if err != nil {
		return err
	}
	err = forEach(cluster.Switches, func(s *Switch) error {
		s.HostID = hostIDs[s.Index]
		return s.issueCredentials(authority)
	})
	if err != nil {
		return err
	}
	if err := cluster.startEmulators(ctx, authority); err != nil {
		return err
	}
	started := slices.DeleteFunc(slices.Clone(cluster.Switches), func(s *Switch) bool { return cluster.config.Hosts[s.Index].Deferred })
	return cluster.StartSwitches(ctx, started)
}

// registerHosts creates the hosts that do not exist, and returns the id of each switch's host.
func (cluster *Cluster) registerHosts(ctx context.Context) ([]uint64, error) {
	hostIDs, err := cluster.listHostIDs(ctx)
	if err != nil {
		return nil, err
	}
	var operations []client.Operation
	for _, s := range cluster.Switches {
		if hostIDs[s.Index] == 0 {
			operations = append(operations, client.Operation{
				Type: client.OperationHostCreate, Name: s.Name, Rack: s.Rack, TunnelAddress: s.TunnelAddress.String(),
			})
		}
	}
	for chunk := range slices.Chunk(operations, hostsPerTransaction) {
		if _, err := cluster.Client.Commit(ctx, chunk...); err != nil {
			return nil, err
		}
	}
	return cluster.listHostIDs(ctx)
}

// listHostIDs returns the id of each switch's host, or 0 if it is not registered.
func (cluster *Cluster) listHostIDs(ctx context.Context) ([]uint64, error) {
	hosts, err := cluster.Client.ListHosts(ctx)
	idsByName := make(map[string]uint64, len(hosts))
	for _, host := range hosts {
		idsByName[host.Name] = host.ID
	}
	hostIDs := make([]uint64, len(cluster.Switches))
	for index, s := range cluster.Switches {
		hostIDs[index] = idsByName[s.Name]
	}
	return hostIDs, err
}

// issueCredentials signs a certificate for a local switch that has none. That is the result of
// `fabric-switch enroll` without a process and a transaction per host.
func (s *Switch) issueCredentials(authority *pki.Authority) error {
	if !s.IsLocal || s.IsEmulated {
		return nil
	}
	identity := s.getIdentity()
	if stored, err := pki.LoadCredentials(s.CredentialsDirectory); err == nil && stored.Identity() == identity {
		return nil
	}
	bundle, err := authority.Issue(pki.Subject{Identity: identity})
	if err != nil {
		return fmt.Errorf("issue a certificate for %s: %w", s.Name, err)
	}
	return bundle.Save(s.CredentialsDirectory)
}

func (s *Switch) getIdentity() pki.Identity {
	return pki.Identity{Role: pki.RoleHost, Name: s.Name, ID: s.HostID}
}
