package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// A deadlineRecorder keeps the last deadlines that a handler has set.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	readDeadline, writeDeadline time.Time
}

func (r *deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	r.readDeadline = deadline
	return nil
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.writeDeadline = deadline
	return nil
}

func TestLargeBodyLeavesNoDeadlineWithinTheWait(t *testing.T) {
	testutil.Simulate(t, testLargeBodyLeavesNoDeadlineWithinTheWait)
}

func testLargeBodyLeavesNoDeadlineWithinTheWait(t *testing.T) {
	f := newFixture(t)
	f.restartWithFairQueue()
	for target, body := range map[string]string{
		"/v1/enforcement":  `{"versions":[1]}`,
		"/v1/transactions": `{"operations":[{"type":"host_update","name":"hypervisor-1"}]}`,
	} {
		for _, size := range []int{16384, 16385, 20000} {
			recorder, waitEndTime := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}, time.Now().Add(5*time.Minute)
			paddedBody := strings.NewReader(fmt.Sprintf("%*s", size, body))
			f.handler.ServeHTTP(recorder, newHandlerRequest(t.Context(), f.Token, http.MethodPost, target+"?wait=5m", paddedBody))
			require.Equal(t, http.StatusOK, recorder.Code)
			assert.True(t, recorder.writeDeadline.After(waitEndTime), "write deadline of %s", target)
			assert.Zero(t, recorder.readDeadline, "read deadline of %s", target)
		}
	}
}
