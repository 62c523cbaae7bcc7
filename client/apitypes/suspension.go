package apitypes

// The values of TraceResult.Reason for a suspension.
const (
	ReasonPortSuspended   = "port_suspended"
	ReasonTenantSuspended = "tenant_suspended"
)
