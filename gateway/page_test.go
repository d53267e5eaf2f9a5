package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func browser(t *testing.T) context.Context {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WindowSize(1200, 900))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

func shows(id, text string) chromedp.Action[chromedp.Void] {
	return chromedp.Poll[chromedp.Void](fmt.Sprintf("document.getElementById(%q).innerText.includes(%q)", id, text))
}

func TestThePageSaysThatItsGatewayHasFallenSilent(t *testing.T) {
	t.Parallel()
	var silent atomic.Bool
	g := newGateway(newLargeRing(), "secret")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if silent.Load() {
			<-r.Context().Done()
			return
		}
		g.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	ctx := browser(t)
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(server.URL+"/status#token=secret"), shows("summary", "in cohorts")))
	_, err := chromedp.Run(ctx, chromedp.Evaluate[bool](`{
		const timeout = AbortSignal.timeout.bind(AbortSignal);
		AbortSignal.timeout = ms => timeout(ms / 10); // the page's patience passes quickly
	} true`))
	require.NoError(t, err)
	silent.Store(true)
	require.NoError(t, chromedp.Do(ctx, shows("problem", "does not answer")))
}

func TestThePageAsksAgainForATokenThatNoHeaderCanCarry(t *testing.T) {
	t.Parallel()
	c := serveLarge(t)
	require.NoError(t, chromedp.Do(browser(t),
		chromedp.Navigate(c.server.URL+"/status#token=%D0%BF%E2%80%A6"), shows("problem", "token"),
		chromedp.SendKeys("#token", "secret\r"), shows("summary", "in cohorts"),
	))
}
