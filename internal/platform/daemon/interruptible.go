package daemon

import "context"

// RunInterruptibly returns the result of run, or the cause of ctx as soon as that ends. It is for a command that exits afterwards,
// while run may still block in opening, reading or writing a pipe.
func RunInterruptibly[Result any](ctx context.Context, run func() (Result, error)) (Result, error) {
	var result Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = run()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return *new(Result), context.Cause(ctx)
	}
}
