package consensus

import (
	"io"

	"github.com/klauspost/compress/s2"
)

// compressionRequest is the body of a request for a snapshot. Release 0.3.0 compresses its response only for this body.
const compressionRequest = "\xff\x06\x00\x00S2sTwO"

// writeCompressed writes the output of encode to destination as an S2 stream.
func writeCompressed(destination io.Writer, encode func(io.Writer) error) error {
	compressor := s2.NewWriter(destination, s2.WriterConcurrency(1))
	if err := encode(compressor); err != nil {
		return err
	}
	return compressor.Close()
}

// copyDecompressed copies source, which is an S2 stream, to destination.
func copyDecompressed(destination io.Writer, source io.Reader) error {
	_, err := io.Copy(destination, s2.NewReader(source))
	return err
}
