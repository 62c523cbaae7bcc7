package apitypes

// TenantUsage is the work that a tenant has caused one replica, averaged over about the last minute.
type TenantUsage struct {
	Tenant            string  `json:"tenant" doc:"/multiple stands for administrators' transactions that name several tenants."`
	WriteShare        float64 `json:"write_share" doc:"Transactions sent to any replica, and dry runs. 1 is one core."`
	ReadShare         float64 `json:"read_share" doc:"Reads, traces and request bodies that this replica handled. 1 is one core."`
	RefusalsPerSecond float64 `json:"refusals_per_second" doc:"Requests that this replica refused because of their cost."`
}
