package api

import "net/http"

// responseChunkSize is the most of an encoded response that a request holds in memory.
const responseChunkSize = 128 << 10

// A chunkWriter sends a response in chunks. Each is admitted and charged like a request, and no slot of the fair queue
// is held while the client reads.
type chunkWriter struct {
	request    *request
	buffer     []byte
	hasStarted bool
}

// writeResponse returns an error only if it has written nothing.
func (s *server) writeResponse(r *request, response any) error {
	chunks := chunkWriter{request: r}
	err := writeJSON(&chunks, response)
	if err == nil {
		chunks.buffer = append(chunks.buffer, '\n')
		err = chunks.flushBuffer(true)
	}
	if err != nil && chunks.hasStarted {
		panic(http.ErrAbortHandler) // The client must not take the truncated body for a complete one.
	}
	return err
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	w.buffer = append(w.buffer, data...)
	if len(w.buffer) < responseChunkSize {
		return len(data), nil
	}
	err := w.flushBuffer(false)
	// The status has been sent, so the next chunk can be delayed but not refused.
	r := w.request
	for err == nil && r.server.acquireWork(r, responseChunkSize*costPerResponseByte) != nil {
		err = r.waitAfterRefusal()
	}
	return len(data), err
}

func (w *chunkWriter) flushBuffer(isLast bool) error {
	r, size := w.request, len(w.buffer)
	r.server.finishWork(r, size)
	if size > smallBodySize {
		r.server.chargeResponse(r, size)
		r.extendWriteDeadline(getTransferDuration(int64(size)))
	}
	if !w.hasStarted {
		// The result of a write must not be replaced with a refusal.
		if size > smallBodySize && r.Method == http.MethodGet {
			if err := r.reserveMemory(int64(cap(w.buffer) + r.resourceCount*readResourceSize)); err != nil {
				return err
			}
		}
		if isLast {
			writeBody(r.writer, http.StatusOK, contentTypeJSON, w.buffer)
			return nil
		}
		setContentType(r.writer, contentTypeJSON)
		w.hasStarted = true
	}
	_, err := r.writer.Write(w.buffer)
	w.buffer = w.buffer[:0]
	return err
}
