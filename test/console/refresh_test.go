package console_test

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

var tenantAddress = "#/tenants/" + url.PathEscape(tenantName)

func (f *consoleFixture) createPort(port client.Port) {
	port.Network = "main"
	f.commitOperations(client.Operation{Type: client.OperationPortCreate, Tenant: tenantName, Port: &port})
}

func TestRefreshKeepsTheElementsThatTheUserHolds(t *testing.T) {
	f := startConsole(t)
	f.openPage(tenantAddress)
	f.waitForText("server")
	// Uncommitted text of an input method is part of the value, and its input event may be yet to come.
	f.evaluate(`window.link = document.querySelector("td [href$='/ports/server']"), window.filter = document.querySelector("[aria-label='Filter Rules']"),
		filter.value = "に", getSelection().selectAllChildren(link), link.focus()`)
	f.createPort(client.Port{Name: "added-before"})
	f.waitForText("added-before")
	require.Equal(t, "true,server,true,に", f.evaluate("[document.activeElement === link, getSelection(), filter.isConnected, filter.value]"))
}

func TestOpenTraceFollowsThePolicy(t *testing.T) {
	f := startConsole(t)
	f.openPage(buildTraceAddress("443"))
	f.waitForElementCount("#trace-result .ok", 3)
	f.commitOperations(client.Operation{Type: client.OperationRuleDelete, Tenant: tenantName, Name: ruleName})
	f.waitForElementCount("#trace-result .error", 3)
	f.setInput("[name=source_ip]", "10.0.0.200")
	f.clickElement("main [type=submit]")
	f.waitForText("as 10.0.0.200", "spoofed_source")
}

func TestBackShowsNothingOfThePreviousUser(t *testing.T) {
	f := startConsole(t)
	f.openPage(buildTraceAddress("443"))
	f.waitForText("Verdict")
	f.openPage("#/hosts")
	f.waitForText("hosts by rack")
	f.clickElement("#session button")
	f.signIn(f.createToken(client.Token{Name: "portal", Role: client.RoleTenantReadOnly, Tenant: "globex"}))
	f.waitForText("Rules (0)")
	f.evaluate("addEventListener('hashchange', () => window.hasGoneBack = true), history.back()")
	f.waitUntilTrue("window.hasGoneBack === true")
	f.waitForText("Rules (0)")
	require.Equal(t, "#/", f.evaluate("location.hash"))
}

func TestWaitingAndFailuresAreExplained(t *testing.T) {
	f := startConsole(t)
	f.waitUntilTrue(`/changes at \d\d:\d\d:\d\d, \d+ s ago|no recent change/.test(document.body.innerText)`)
	require.NoError(t, f.fabric.GetSwitch("host-b").Pause())
	f.openPage(buildTraceAddress("443"))
	f.waitUntilTrue("/Waiting for an answer|host_unreachable/.test(document.body.innerText)")
	require.NoError(t, f.fabric.Replicas[0].Pause())
	f.openPage("#/hosts")
	f.waitForText("Loading…")
	require.NoError(t, f.fabric.Replicas[0].Kill())
	f.waitForText("cannot be reached")
	require.NotContains(t, f.getText(), "Failed to fetch")
}

func TestLongestNameLeavesTheOtherColumnsInView(t *testing.T) {
	f := startConsole(t)
	f.createPort(client.Port{Name: strings.Repeat("w", 253)})
	f.openPage(tenantAddress)
	f.waitForText("Ports (3)")
	require.Equal(t, "true", f.evaluate("[...document.querySelectorAll('.table')].every((table) => table.scrollWidth <= table.clientWidth)"))
}
