package console_test

import (
	"context"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// browserTimeout ends a browser that hangs.
const browserTimeout = 10 * time.Minute

// A browser is one tab of headless Chromium. An uncaught exception or a violation of the content security
// policy fails the test.
type browser struct {
	t   testing.TB
	ctx context.Context
}

func startBrowser(t testing.TB) *browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("skipping the console test: chromium is not on PATH")
	}
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	ctx, cancelTimeout := context.WithTimeout(t.Context(), browserTimeout)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))...)
	ctx, closeTab := chromedp.NewContext(ctx)

	messages := chromedp.Console(ctx)
	scriptErrors := make(chan []string, 1)
	go func() {
		var texts []string
		for message, err := range messages {
			if err != nil {
				break
			}
			if message.IsException() || message.Type == chromedp.ConsoleError && message.Source != "network" {
				texts = append(texts, message.Text)
			}
		}
		scriptErrors <- texts
	}()
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		cancelTimeout()
		assert.Empty(t, <-scriptErrors)
	})
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1440, 900)))
	return &browser{t: t, ctx: ctx}
}

// evaluate returns the value of a JavaScript expression as a string.
func (b *browser) evaluate(format string, arguments ...any) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+fmt.Sprintf(format, arguments...)+")"))
	require.NoError(b.t, err)
	return value
}

func (b *browser) getText() string {
	return b.evaluate("document.body.innerText")
}

func (b *browser) waitUntilTrue(format string, arguments ...any) {
	b.t.Helper()
	defer func() {
		if b.t.Failed() {
			b.t.Log("page text:\n" + b.getText())
		}
	}()
	testutil.WaitUntil(b.t, fmt.Sprintf(format, arguments...), func() bool { return b.evaluate(format, arguments...) == "true" })
}

func (b *browser) waitForText(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.waitUntilTrue("document.body.innerText.includes(%q)", text)
	}
}

func (b *browser) waitForElementCount(selector string, expectedCount int) {
	b.t.Helper()
	b.waitUntilTrue("document.querySelectorAll(%q).length === %d", selector, expectedCount)
}

// clickElement finds and clicks in one script, so that a refresh cannot replace the element in between.
func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.waitUntilTrue("document.querySelector(%[1]q) !== null && (document.querySelector(%[1]q).click(), true)", selector)
}

func (b *browser) setInput(selector, value string) {
	b.t.Helper()
	b.waitForElementCount(selector, 1)
	b.evaluate("Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event('input'))", selector, value)
}

func (b *browser) signIn(token string) {
	b.t.Helper()
	b.setInput("[name=token]", token)
	b.clickElement("#sign-in [type=submit]")
}

func (b *browser) loadURL(url string) {
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.Navigate(url)))
}
