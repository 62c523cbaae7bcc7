package client

import "norvale.example/fabric/client/apitypes"

// The types of package apitypes.
type (
	AuthorityCertificate = apitypes.AuthorityCertificate
	AuthorityStatus      = apitypes.AuthorityStatus
	AuthorityStep        = apitypes.AuthorityStep
	PendingNode          = apitypes.PendingNode
	Batch                = apitypes.Batch
	BatchResult          = apitypes.BatchResult
	BatchResults         = apitypes.BatchResults
	BlockedTunnel        = apitypes.BlockedTunnel
	Connection           = apitypes.Connection
	DisconnectedPort     = apitypes.DisconnectedPort
	Enforcement          = apitypes.Enforcement
	Enrollment           = apitypes.Enrollment
	EnrollmentRequest    = apitypes.EnrollmentRequest
	FenceResult          = apitypes.FenceResult
	Group                = apitypes.Group
	NetworkRuleHits      = apitypes.NetworkRuleHits
	PortProblem          = apitypes.PortProblem
	PortStatus           = apitypes.PortStatus
	RuleHits             = apitypes.RuleHits
	Usage                = apitypes.Usage
	UsageBytes           = apitypes.UsageBytes
	UsageSample          = apitypes.UsageSample
	Version              = apitypes.Version
	SearchItem           = apitypes.SearchItem
	SearchResults        = apitypes.SearchResults
	ResourceChange       = apitypes.ResourceChange
	HistoryEntry         = apitypes.HistoryEntry
	Host                 = apitypes.Host
	HostConnections      = apitypes.HostConnections
	HostCounters         = apitypes.HostCounters
	HostDifference       = apitypes.HostDifference
	HostImpact           = apitypes.HostImpact
	HostPort             = apitypes.HostPort
	HostStatus           = apitypes.HostStatus
	HostTable            = apitypes.HostTable
	Identity             = apitypes.Identity
	LatencySample        = apitypes.LatencySample
	List[Item any]       = apitypes.List[Item]
	Network              = apitypes.Network
	NextHop              = apitypes.NextHop
	Operation            = apitypes.Operation
	OperationSummary     = apitypes.OperationSummary
	OrderingKeys         = apitypes.OrderingKeys
	Page[Item any]       = apitypes.Page[Item]
	Peering              = apitypes.Peering
	PendingChange        = apitypes.PendingChange
	PendingChangeList    = apitypes.PendingChangeList
	PendingHost          = apitypes.PendingHost
	Policy               = apitypes.Policy
	Port                 = apitypes.Port
	PortLimits           = apitypes.PortLimits
	Problem              = apitypes.Problem
	Quota                = apitypes.Quota
	Replica              = apitypes.Replica
	ReplicaAdmission     = apitypes.ReplicaAdmission
	ReplicaStatus        = apitypes.ReplicaStatus
	RestoreReport        = apitypes.RestoreReport
	RevivedPort          = apitypes.RevivedPort
	Resource             = apitypes.Resource
	Route                = apitypes.Route
	Rule                 = apitypes.Rule
	Session              = apitypes.Session
	Status               = apitypes.Status
	TableEntry           = apitypes.TableEntry
	Tenant               = apitypes.Tenant
	TenantUsage          = apitypes.TenantUsage
	Token                = apitypes.Token
	Trace                = apitypes.Trace
	TraceRequest         = apitypes.TraceRequest
	TraceResult          = apitypes.TraceResult
	TraceRule            = apitypes.TraceRule
	VirtualIP            = apitypes.VirtualIP
	Transaction          = apitypes.Transaction
	TransactionResult    = apitypes.TransactionResult
	VersionEnforcement   = apitypes.VersionEnforcement
	VersionList          = apitypes.VersionList
	WatchEvent           = apitypes.WatchEvent
)

// The constants of package apitypes.
const (
	BarrierKey                      = apitypes.BarrierKey
	ActionAllow                     = apitypes.ActionAllow
	ActionDeny                      = apitypes.ActionDeny
	AddressFamilyIPv4               = apitypes.AddressFamilyIPv4
	CodeMissingPredecessor          = apitypes.CodeMissingPredecessor
	CodeStaleSequence               = apitypes.CodeStaleSequence
	CodeUnknownSession              = apitypes.CodeUnknownSession
	DirectionEgress                 = apitypes.DirectionEgress
	DirectionIngress                = apitypes.DirectionIngress
	DirectoryProofHeader            = apitypes.DirectoryProofHeader
	ExpectedMembershipVersionHeader = apitypes.ExpectedMembershipVersionHeader
	ExpectedReplicaIDHeader         = apitypes.ExpectedReplicaIDHeader
	QueryIDHeader                   = apitypes.QueryIDHeader
	FingerprintHeader               = apitypes.FingerprintHeader
	RoleHeader                      = apitypes.RoleHeader
	RoleHeaderFollower              = apitypes.RoleHeaderFollower
	RoleHeaderLeader                = apitypes.RoleHeaderLeader
	KeySequenceHeader               = apitypes.KeySequenceHeader
	AuthorityPrepared               = apitypes.AuthorityPrepared
	AuthorityReissued               = apitypes.AuthorityReissued
	AuthoritySteady                 = apitypes.AuthoritySteady
	OperationAuthorityStep          = apitypes.OperationAuthorityStep
	MaxBatchLength                  = apitypes.MaxBatchLength
	OperationFeatureLevelSet        = apitypes.OperationFeatureLevelSet
	OperationHostCreate             = apitypes.OperationHostCreate
	OperationHostDecommission       = apitypes.OperationHostDecommission
	OperationHostEnroll             = apitypes.OperationHostEnroll
	OperationHostFence              = apitypes.OperationHostFence
	OperationHostUnfence            = apitypes.OperationHostUnfence
	OperationHostUpdate             = apitypes.OperationHostUpdate
	OperationMigrationAbort         = apitypes.OperationMigrationAbort
	OperationMigrationBegin         = apitypes.OperationMigrationBegin
	OperationMigrationComplete      = apitypes.OperationMigrationComplete
	OperationNetworkCreate          = apitypes.OperationNetworkCreate
	OperationNetworkDelete          = apitypes.OperationNetworkDelete
	OperationNetworkUpdate          = apitypes.OperationNetworkUpdate
	OperationPeeringAccept          = apitypes.OperationPeeringAccept
	OperationPeeringCreate          = apitypes.OperationPeeringCreate
	OperationPeeringDelete          = apitypes.OperationPeeringDelete
	OperationPeeringRequest         = apitypes.OperationPeeringRequest
	OperationPortCreate             = apitypes.OperationPortCreate
	OperationPortDelete             = apitypes.OperationPortDelete
	OperationPortGrant              = apitypes.OperationPortGrant
	OperationMigrationOffer         = apitypes.OperationMigrationOffer
	OperationMigrationWithdraw      = apitypes.OperationMigrationWithdraw
	OperationHostDrain              = apitypes.OperationHostDrain
	OperationHostUndrain            = apitypes.OperationHostUndrain
	MaxGrantedHostCount             = apitypes.MaxGrantedHostCount
	OperationPortMove               = apitypes.OperationPortMove
	OperationPortRegroup            = apitypes.OperationPortRegroup
	OperationPortSuspend            = apitypes.OperationPortSuspend
	OperationPortResume             = apitypes.OperationPortResume
	OperationTenantSuspend          = apitypes.OperationTenantSuspend
	OperationTenantResume           = apitypes.OperationTenantResume
	OperationPortUnbind             = apitypes.OperationPortUnbind
	OperationPortUpdate             = apitypes.OperationPortUpdate
	OperationRestoreConfirm         = apitypes.OperationRestoreConfirm
	OperationRestoreRelease         = apitypes.OperationRestoreRelease
	OperationRouteDelete            = apitypes.OperationRouteDelete
	OperationRoutePut               = apitypes.OperationRoutePut
	OperationRuleDelete             = apitypes.OperationRuleDelete
	OperationRulePut                = apitypes.OperationRulePut
	OperationTenantCheck            = apitypes.OperationTenantCheck
	OperationTenantCreate           = apitypes.OperationTenantCreate
	OperationTenantDelete           = apitypes.OperationTenantDelete
	OperationTenantUpdate           = apitypes.OperationTenantUpdate
	OperationTokenCreate            = apitypes.OperationTokenCreate
	OperationTokenDelete            = apitypes.OperationTokenDelete
	OperationVirtualIPDelete        = apitypes.OperationVirtualIPDelete
	OperationVirtualIPPut           = apitypes.OperationVirtualIPPut
	OutcomeRefused                  = apitypes.OutcomeRefused
	OutcomeUnknown                  = apitypes.OutcomeUnknown
	PeeringActive                   = apitypes.PeeringActive
	PeeringRequested                = apitypes.PeeringRequested
	PortChangeBound                 = apitypes.PortChangeBound
	PortChangeDisabled              = apitypes.PortChangeDisabled
	PortChangeEnabled               = apitypes.PortChangeEnabled
	PortChangeFenced                = apitypes.PortChangeFenced
	PortChangeMoved                 = apitypes.PortChangeMoved
	PortChangeReaddressed           = apitypes.PortChangeReaddressed
	PortChangeRemoved               = apitypes.PortChangeRemoved
	PortChangeUnbound               = apitypes.PortChangeUnbound
	PortChangeUnfenced              = apitypes.PortChangeUnfenced
	ProtocolESP                     = apitypes.ProtocolESP
	ProtocolGRE                     = apitypes.ProtocolGRE
	ProtocolICMP                    = apitypes.ProtocolICMP
	ProtocolSCTP                    = apitypes.ProtocolSCTP
	ProtocolSyntax                  = apitypes.ProtocolSyntax
	ProtocolTCP                     = apitypes.ProtocolTCP
	ProtocolUDP                     = apitypes.ProtocolUDP
	ProtocolVRRP                    = apitypes.ProtocolVRRP
	ReasonNoQuorum                  = apitypes.ReasonNoQuorum
	ReplicaRoleRelay                = apitypes.ReplicaRoleRelay
	ReplicaRoleUnreachable          = apitypes.ReplicaRoleUnreachable
	RoleAdministrator               = apitypes.RoleAdministrator
	RoleHost                        = apitypes.RoleHost
	RoleOrchestrator                = apitypes.RoleOrchestrator
	RoleJoin                        = apitypes.RoleJoin
	RoleReadOnly                    = apitypes.RoleReadOnly
	ReasonPortSuspended             = apitypes.ReasonPortSuspended
	ReasonTenantSuspended           = apitypes.ReasonTenantSuspended
	RoleTenantReadOnly              = apitypes.RoleTenantReadOnly
	RoleTenant                      = apitypes.RoleTenant
	VerdictDeliver                  = apitypes.VerdictDeliver
	VerdictDrop                     = apitypes.VerdictDrop
	VerdictUnknown                  = apitypes.VerdictUnknown
	VersionMarksHeader              = apitypes.VersionMarksHeader
	WatchProgressInterval           = apitypes.WatchProgressInterval
)

// The types of public addresses.
type (
	AddressPool     = apitypes.AddressPool
	PoolUsage       = apitypes.PoolUsage
	PortOutside     = apitypes.PortOutside
	PublicIP        = apitypes.PublicIP
	PublicIPTarget  = apitypes.PublicIPTarget
	RestoredAddress = apitypes.RestoredAddress
	SharedUsage     = apitypes.SharedUsage
)

// The constants of public addresses.
const (
	OperationAddressPoolCreate = apitypes.OperationAddressPoolCreate
	OperationAddressPoolDelete = apitypes.OperationAddressPoolDelete
	OperationPublicIPAttach    = apitypes.OperationPublicIPAttach
	OperationPublicIPCreate    = apitypes.OperationPublicIPCreate
	OperationPublicIPDelete    = apitypes.OperationPublicIPDelete
	OperationPublicIPDetach    = apitypes.OperationPublicIPDetach
	OperationPublicIPEnable    = apitypes.OperationPublicIPEnable
	OutsideActive              = apitypes.OutsideActive
	OutsideAddressDisabled     = apitypes.OutsideAddressDisabled
	OutsideBlocksExhausted     = apitypes.OutsideBlocksExhausted
)

// The variables of package apitypes.
var (
	ErrEmptyMatchField = apitypes.ErrEmptyMatchField
	StrictDecoding     = apitypes.StrictDecoding
)

// ComputeDirectoryProof shows that the holder of token can read ca-key.pem, whose content is authorityKeyFile.
func ComputeDirectoryProof(authorityKeyFile []byte, token string) string {
	return apitypes.ComputeDirectoryProof(authorityKeyFile, token)
}

// ListTenants returns the distinct values of Operation.Tenant, sorted. They include "" if an operation has no tenant.
func ListTenants(operations []Operation) []string { return apitypes.ListTenants(operations) }

// ListOrderingKeys returns the keys of a transaction.
func ListOrderingKeys(operations []Operation) OrderingKeys {
	return apitypes.ListOrderingKeys(operations)
}

// HasStatus reports whether err is a Problem with the given HTTP status.
func HasStatus(err error, status int) bool { return apitypes.HasStatus(err, status) }

// NormalizeDNSName returns a dns_name or dns_domain as it is stored.
func NormalizeDNSName(name string) string { return apitypes.NormalizeDNSName(name) }

// NewTokenSecret returns a random secret with at least 128 bits of entropy.
func NewTokenSecret() string { return apitypes.NewTokenSecret() }

// HashTokenSecret returns the Token.SecretHash of secret.
func HashTokenSecret(secret string) string { return apitypes.HashTokenSecret(secret) }

// ParseProtocol returns the number of an IP protocol, or 0 unless text has ProtocolSyntax.
func ParseProtocol(text string) uint8 { return apitypes.ParseProtocol(text) }

// FormatProtocol returns the name of an IP protocol, or else its number. It returns "" for 0.
func FormatProtocol(number uint8) string { return apitypes.FormatProtocol(number) }

// HasPorts reports whether rules can match the ports of an IP protocol.
func HasPorts(protocol uint8) bool { return apitypes.HasPorts(protocol) }

// IsTenantRole reports whether the tokens of role belong to a tenant.
func IsTenantRole(role string) bool { return apitypes.IsTenantRole(role) }
