package policyfile

import (
	"cmp"

	"norvale.example/fabric/client"
)

var publicIPKind = &kind[client.PublicIP]{
	name:      "public_ip",
	normalize: func(_ string, publicIP *client.PublicIP) string { return publicIP.Name },
	listNetworks: func(publicIP *client.PublicIP) []networkReference {
		if network := getTarget(publicIP).Network; network != "" {
			return []networkReference{{"target", network}}
		}
		return nil
	},
	// No allocation may take an address that the policy names.
	compareWriteOrder: func(a, b change[client.PublicIP]) int {
		return cmp.Compare(min(len(b.resource.Address), 1), min(len(a.resource.Address), 1))
	},
	planWrite: planPublicIP,
	planDeletion: func(_ *tenantPlanner, publicIP *client.PublicIP) (*client.Operation, error) {
		return &client.Operation{Type: client.OperationPublicIPDelete, Name: publicIP.Name, ExpectedID: &publicIP.ID}, nil
	},
}

func getTarget(publicIP *client.PublicIP) client.PublicIPTarget {
	return *cmp.Or(publicIP.Target, &client.PublicIPTarget{})
}

// planPublicIP attaches in the final steps, after every detachment, so that two addresses can exchange their targets.
func planPublicIP(p *tenantPlanner, c change[client.PublicIP]) error {
	desired, current := &c.resource, c.current
	if err := cmp.Or(
		checkReferenceKept[client.Port](p, c.source, "target", getTarget(desired).Port),
		checkReferenceKept[client.VirtualIP](p, c.source, "target", getTarget(desired).VirtualIP),
	); err != nil {
		return err
	}
	if c.exists {
		desired.Pool, desired.Address = cmp.Or(desired.Pool, current.Pool), cmp.Or(desired.Address, current.Address)
		if desired.Address != current.Address || desired.Pool != current.Pool {
			return c.source.newError("", "public IP %q has address %s of pool %q, which cannot change: delete it first",
				c.name, current.Address, current.Pool)
		}
	}
	if !c.recordDifference(p) {
		return nil
	}
	operation := client.Operation{Type: client.OperationPublicIPDetach, Name: c.name, ExpectedVersion: &current.Version}
	if !c.exists {
		operation = client.Operation{
			Type: client.OperationPublicIPCreate, PublicIP: &client.PublicIP{Name: c.name, Pool: desired.Pool, Address: desired.Address},
		}
	} else if p.options.Prune { // The deletion of its port changes its version. The tenant's version is a precondition instead.
		operation.ExpectedVersion = nil
	}
	p.addOperation(c.source, operation)
	if desired.Target != nil {
		p.finalSteps = append(p.finalSteps, func() {
			p.addOperation(c.source, client.Operation{Type: client.OperationPublicIPAttach, Name: c.name, Target: desired.Target})
		})
	}
	return nil
}
