package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli"
	"norvale.example/fabric/internal/controller/intent"
)

func TestEveryKindOfResourceHasCommands(t *testing.T) {
	root := cli.NewCommand(client.Config{})
	for _, view := range intent.ResourceViews {
		verbs := []string{"list", "delete"}
		if view.Get != nil {
			verbs = append(verbs, "get")
		}
		for _, verb := range verbs {
			name := strings.ReplaceAll(view.Name, "_", "-")
			command, _, _ := root.Find([]string{name, verb})
			assert.Equal(t, verb, command.Name(), "fabricctl lacks the command %s %s", name, verb)
		}
	}
}
