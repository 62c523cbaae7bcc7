package apitypes

// The operations by which hosts bind ports themselves. They require feature level 4.
const (
	OperationPortGrant         = "port_grant"         // tenant, name, hosts; replaces the list
	OperationMigrationOffer    = "migration_offer"    // tenant, name; the consent of the port's host to one migration_begin by a grantee
	OperationMigrationWithdraw = "migration_withdraw" // tenant, name; ends an unused offer
	OperationHostDrain         = "host_drain"         // name; refuses new bindings
	OperationHostUndrain       = "host_undrain"       // name
)

// RoleHost is the Identity.Role of a request that a host has signed with the key of its certificate. No Token has it.
const RoleHost = "host"

// MaxGrantedHostCount is the largest length of Operation.Hosts.
const MaxGrantedHostCount = 64
