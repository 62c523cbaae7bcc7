package api

import (
	"net/http"
	"time"

	"norvale.example/fabric/internal/controller/admission"
)

// streamResetTimeout is the time after which a canceled write closes its connection. HTTP/2 cannot reset a stream while the
// client does not read from the socket.
const streamResetTimeout = time.Second

// expiredDeadline makes a blocked read or write fail at once.
var expiredDeadline = time.Unix(1, 0)

// errUploadCanceled can result from other tenants' load, so it does not mark its tenant as flooding.
var errUploadCanceled = newProblem(codeOverloaded, "the replica needed this request's memory while it waited for the request body")

// waitForClient calls transfer, which may block on the client. If the pool needs the memory of r meanwhile, it calls interrupt,
// and r must end.
func (r *request) waitForClient(transfer, interrupt func()) (isCanceled bool) {
	if r.memorySize == 0 {
		transfer()
		return false
	}
	wait := admission.ClientWait{Owner: r.getOwnerID(), Size: r.memorySize, EarlierDuration: r.clientWaitDuration, Interrupt: interrupt}
	startTime := time.Now()
	r.memoryPool.BeginClientWait(&wait)
	defer func() {
		r.clientWaitDuration += time.Since(startTime)
		if isCanceled = r.memoryPool.EndClientWait(&wait); isCanceled {
			r.memorySize = 0
		}
	}()
	transfer()
	return false
}

// readFromClient is r.Body.Read, but returns errUploadCanceled if the pool cancels r.
func (r *request) readFromClient(buffer []byte) (size int, err error) {
	interrupt := func() {
		_ = http.NewResponseController(r.writer).SetReadDeadline(expiredDeadline) // This fails only on a closed connection.
	}
	if !r.waitForClient(func() { size, err = r.Body.Read(buffer) }, interrupt) {
		return size, err
	}
	if r.ProtoMajor == 1 { // The timeout cancels the context of the connection's later requests.
		r.writer.Header().Set("Connection", "close")
	}
	return 0, errUploadCanceled
}

// A cancelableWriter aborts its handler if the pool cancels the request during a write. Only the handler's goroutine may use it.
type cancelableWriter struct {
	http.ResponseWriter
	request *request
}

func (w cancelableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w cancelableWriter) Write(data []byte) (size int, err error) {
	w.runTransfer(func() { size, err = w.ResponseWriter.Write(data) })
	return size, err
}

func (w cancelableWriter) FlushError() (err error) {
	w.runTransfer(func() { err = http.NewResponseController(w.ResponseWriter).Flush() })
	return err
}

func (w cancelableWriter) runTransfer(transfer func()) {
	var closeTimer *time.Timer
	interrupt := func() {
		closeTimer = time.AfterFunc(streamResetTimeout, w.request.closeConnection)
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(expiredDeadline) // This fails only on a closed connection.
	}
	if w.request.waitForClient(transfer, interrupt) {
		closeTimer.Stop()
		panic(http.ErrAbortHandler)
	}
}
