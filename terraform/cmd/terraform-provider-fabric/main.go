// Command terraform-provider-fabric is the provider for Terraform and OpenTofu.
package main

import (
	"context"
	"log"

	"github.com/hashicorp/terraform-plugin-framework/provider"
	"github.com/hashicorp/terraform-plugin-framework/providerserver"

	fabricprovider "norvale.example/fabric/terraform/internal/provider"
)

// version is set by the Makefile.
var version = "development"

func main() {
	newProvider := func() provider.Provider { return fabricprovider.New(version) }
	if err := providerserver.Serve(context.Background(), newProvider, providerserver.ServeOpts{Address: "norvale.example/norvale/fabric"}); err != nil {
		log.Fatal(err)
	}
}
