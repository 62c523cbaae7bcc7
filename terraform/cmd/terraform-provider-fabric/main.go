// Command terraform-provider-fabric is the provider for Terraform and OpenTofu.
package main

import (
	"log"
	"os"

	"github.com/hashicorp/terraform-plugin-go/tfprotov6"
	"github.com/hashicorp/terraform-plugin-go/tfprotov6/tf6server"

	"norvale.example/fabric/terraform/internal/provider"
)

// version is set by the Makefile.
var version = "development"

func main() {
	// By default the framework formats trace records for every value of every rule, which Terraform then discards.
	if os.Getenv("TF_LOG")+os.Getenv("TF_LOG_PROVIDER")+os.Getenv("TF_LOG_SDK") == "" {
		os.Setenv("TF_LOG_SDK", "warn")
	}
	newServer := func() tfprotov6.ProviderServer { return provider.NewServer(version) }
	if err := tf6server.Serve("norvale.example/norvale/fabric", newServer); err != nil {
		log.Fatal(err)
	}
}
