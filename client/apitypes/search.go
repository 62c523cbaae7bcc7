package apitypes

// SearchResults lists the resources that match a query. Exact matches come first.
type SearchResults struct {
	Items     []SearchItem `json:"items"`
	Truncated bool         `json:"truncated,omitzero" doc:"More resources match than the limit."`
}

// A SearchItem identifies a resource.
type SearchItem struct {
	Kind   string `json:"kind" doc:"Such as tenant, port or host."`
	Tenant string `json:"tenant,omitempty" doc:"Absent for a resource of the provider."`
	Name   string `json:"name"`
	Match  string `json:"match" enum:"name,ip,mac,device,label" doc:"What the query matched."`
}
