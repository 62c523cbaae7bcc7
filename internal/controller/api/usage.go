package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
)

const (
	maxUsagePageSize = 1000
	// usageMetricTenantCount bounds the cardinality of the tenant label.
	usageMetricTenantCount = 10
)

func (s *server) listUsageRoutes() []route {
	return []route{{
		id: "list_tenant_usage", method: http.MethodGet, path: "/v1/usage", roles: operators, consistency: confirmedIfPossible,
		summary:    "List the tenants that cause this replica the most work",
		parameters: []parameter{limitParameter},
		handler:    newJSONHandler(s.listTenantUsage),
	}}
}

func (s *server) listTenantUsage(r *request) (list client.List[client.TenantUsage], err error) {
	limit, err := r.getLimit(maxUsagePageSize)
	if err != nil {
		return list, err
	}
	for _, usage := range s.fairQueue.ListTopUsage(limit) {
		list.Items = append(list.Items, client.TenantUsage{
			Tenant: usage.Tenant, WriteShare: usage.GetWriteShare(), ReadShare: usage.Shares[admission.ClassRead],
			RefusalsPerSecond: usage.RefusalsPerSecond,
		})
	}
	return list, nil
}

var (
	workDescription = prometheus.NewDesc("fabric_api_work_seconds_total",
		"Work charged to tenants, in nominal CPU seconds.", []string{"class"}, nil)
	tenantShareDescription = prometheus.NewDesc("fabric_api_tenant_work_ratio",
		"Work of the busiest tenants over about a minute, as a share of one core.", []string{"tenant", "class"}, nil)
)

// usageCollector implements prometheus.Collector.
type usageCollector struct{ fairQueue *admission.FairQueue }

func (usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- workDescription
	descriptions <- tenantShareDescription
}

func (c usageCollector) Collect(samples chan<- prometheus.Metric) {
	usages := c.fairQueue.ListBusiestUsage(usageMetricTenantCount)
	for _, class := range []admission.Class{admission.ClassWrite, admission.ClassRead, admission.ClassPreparation} {
		samples <- prometheus.MustNewConstMetric(workDescription, prometheus.CounterValue,
			c.fairQueue.GetTotalCost(class).Seconds(), class.String())
		for _, usage := range usages {
			if usage.Shares[class] < admission.MinBusyShare {
				continue
			}
			// An operator's path can name a tenant in invalid UTF-8, which no label can hold.
			sample, err := prometheus.NewConstMetric(tenantShareDescription, prometheus.GaugeValue,
				usage.Shares[class], usage.Tenant, class.String())
			if err == nil {
				samples <- sample
			}
		}
	}
}
