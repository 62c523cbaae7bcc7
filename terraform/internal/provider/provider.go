// Package provider manages the resources of one tenant. One generic resource serves every kind.
//
// Invariants:
//   - Each change of a resource is one transaction with an idempotency key, and has the resource's id as a precondition.
//   - The state records a committed change, even if its enforcement is pending or the read after it fails.
package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/datasource"
	"github.com/hashicorp/terraform-plugin-framework/provider"
	"github.com/hashicorp/terraform-plugin-framework/provider/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"norvale.example/fabric/client"
)

const defaultTimeout = "30s"

type fabricProvider struct{ version string }

type settings struct {
	URLs         []string `tfsdk:"urls"`
	Token        *string  `tfsdk:"token"`
	CAFile       *string  `tfsdk:"ca_file"`
	Tenant       *string  `tfsdk:"tenant"`
	Timeout      *string  `tfsdk:"timeout"`
	AllowPending *bool    `tfsdk:"allow_pending"`
}

func (p fabricProvider) Metadata(_ context.Context, _ provider.MetadataRequest, response *provider.MetadataResponse) {
	response.TypeName, response.Version = "fabric", p.version
}

func (fabricProvider) Schema(_ context.Context, _ provider.SchemaRequest, response *provider.SchemaResponse) {
	response.Schema.Attributes = map[string]schema.Attribute{
		"urls":    schema.ListAttribute{Optional: true, ElementType: types.StringType, Description: "The replicas' URLs. The default is $FABRIC_URLS."},
		"token":   schema.StringAttribute{Optional: true, Sensitive: true, Description: "The default is $FABRIC_TOKEN."},
		"ca_file": schema.StringAttribute{Optional: true, Description: "The path of the CA's certificate. The default is $FABRIC_CA_FILE."},
		"tenant":  schema.StringAttribute{Optional: true, Description: "The default is $FABRIC_TENANT, or else the token's tenant."},
		"timeout": schema.StringAttribute{Optional: true, Description: "The limit for each wait for enforcement, and for retries. The default is 30s."},
		"allow_pending": schema.BoolAttribute{
			Optional: true, Description: "Makes an update or a deletion that is not enforced in time a warning instead of an error.",
		},
	}
}

func (fabricProvider) Configure(ctx context.Context, request provider.ConfigureRequest, response *provider.ConfigureResponse) {
	if !request.Config.Raw.IsFullyKnown() {
		response.Diagnostics.AddError("Unknown provider settings", "The settings of the fabric provider must not depend on the result of the apply.")
		return
	}
	var input settings
	if response.Diagnostics.Append(request.Config.Get(ctx, &input)...); response.Diagnostics.HasError() {
		return
	}
	configured, err := input.connectToTenant(ctx)
	if err != nil {
		response.Diagnostics.AddError("Cannot use the fabric", err.Error())
		return
	}
	response.ResourceData, response.DataSourceData = configured, configured
}

// connectToTenant requires that the tenant exists. Otherwise a misspelled name would look like the deletion of every resource.
func (s settings) connectToTenant(ctx context.Context) (*tenant, error) {
	for name, value := range map[string]*string{"token": s.Token, "ca_file": s.CAFile, "tenant": s.Tenant} {
		if value != nil && *value == "" {
			return nil, fmt.Errorf("%s is empty: set it or omit it", name)
		}
	}
	timeoutText := *cmp.Or(s.Timeout, new(defaultTimeout))
	timeout, err := time.ParseDuration(timeoutText)
	if err != nil || timeout <= 0 {
		return nil, fmt.Errorf("timeout is %q, expected a positive duration such as %s", timeoutText, defaultTimeout)
	}
	config := client.LoadConfigFromEnvironment()
	config.Token, config.CAFile, config.RetryTimeout = *cmp.Or(s.Token, &config.Token), *cmp.Or(s.CAFile, &config.CAFile), timeout
	if s.URLs != nil {
		config.URLs = s.URLs
	}
	api, err := client.New(config)
	if err != nil {
		return nil, err
	}
	identity, err := api.GetIdentity(ctx)
	if err != nil {
		return nil, err
	}
	name := cmp.Or(*cmp.Or(s.Tenant, new(os.Getenv("FABRIC_TENANT"))), identity.Tenant)
	if name == "" {
		return nil, errors.New("no tenant is selected: set tenant or FABRIC_TENANT")
	}
	if _, err := api.GetTenant(ctx, name); err != nil {
		return nil, err
	}
	return &tenant{api: api, name: name, timeout: timeout, allowsPending: *cmp.Or(s.AllowPending, new(false))}, nil
}

func (fabricProvider) Resources(context.Context) (constructors []func() resource.Resource) {
	for _, kind := range kinds {
		constructors = append(constructors, kind.newResource)
	}
	return constructors
}

func (fabricProvider) DataSources(context.Context) (constructors []func() datasource.DataSource) {
	for _, kind := range kinds {
		if kind.hasName() {
			constructors = append(constructors, kind.newDataSource)
		}
	}
	return constructors
}
