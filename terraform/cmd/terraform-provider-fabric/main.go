// Command terraform-provider-fabric is the provider for Terraform and OpenTofu.
package main

import (
	"context"
	"log"
	"os"

	"github.com/hashicorp/terraform-plugin-framework/provider"
	"github.com/hashicorp/terraform-plugin-framework/providerserver"

	fabricprovider "norvale.example/fabric/terraform/internal/provider"
)

// version is set by the Makefile.
var version = "development"

func main() {
	// By default the framework formats trace records for every value of every rule, which Terraform then discards.
	if os.Getenv("TF_LOG")+os.Getenv("TF_LOG_PROVIDER")+os.Getenv("TF_LOG_SDK") == "" {
		os.Setenv("TF_LOG_SDK", "warn")
	}
	newProvider := func() provider.Provider { return fabricprovider.New(version) }
	if err := providerserver.Serve(context.Background(), newProvider, providerserver.ServeOpts{Address: "norvale.example/norvale/fabric"}); err != nil {
		log.Fatal(err)
	}
}
